//! Writes each target's examples to `checks/fuzz/corpus`, where libFuzzer starts from them.

use std::{fs, io, path::Path};

use keelbox_fuzz::{
    anchors, api, archives, blocks, browsers, certificates, decrees, heads, locations, log, records, relays,
    requests, rows, s3, scripts, segments, volumes,
};

fn main() -> io::Result<()> {
    for (target, examples) in [
        ("anchors", anchors::examples()),
        ("api", api::examples()),
        ("archives", archives::examples()),
        ("blocks", blocks::examples()),
        ("browsers", browsers::examples()),
        ("certificates", certificates::examples()),
        ("decrees", decrees::examples()),
        ("heads", heads::examples()),
        ("locations", locations::examples()),
        ("log", log::examples()),
        ("records", records::examples()),
        ("relays", relays::examples()),
        ("requests", requests::examples()),
        ("rows", rows::examples()),
        ("s3", s3::examples()),
        ("scripts", scripts::examples()),
        ("segments", segments::examples()),
        ("volumes", volumes::examples()),
    ] {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
        fs::create_dir_all(&folder)?;
        for (index, example) in examples.iter().enumerate() {
            fs::write(folder.join(format!("example-{index}")), example)?;
        }
    }
    Ok(())
}

use anyhow::{Result, bail};
use keelbox_shapes::Tree;

fn main() -> Result<()> {
    let (tree, words) = (Tree::this(), Vec::from_iter(std::env::args().skip(1)));
    match words.split_first().map(|(verb, names)| (verb.as_str(), names)) {
        Some(("record", [])) => tree.record(false),
        Some(("freeze", [])) => tree.record(true),
        Some(("same-bytes", names @ [_, ..])) => tree.same_bytes(names),
        _ => bail!("usage: scripts/shapes record | freeze | same-bytes NAME..."),
    }
}

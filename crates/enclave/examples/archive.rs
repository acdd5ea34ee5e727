//! A document archive that runs inside the enclave, and keeps files and records in step.
//!
//! Run it with `cargo run -p keelbox-enclave --example archive`.

mod support;

use std::error::Error;

use bytes::Bytes;
use futures::TryStreamExt;
use keelbox_enclave::files::{Content, FileError, Files, Labels};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    let fleet = support::start(folder.path()).await?;
    let files = fleet.session.files();
    files.put(b"audit.log", Content::default()).await?;

    // A stream of any length goes to disk in bounded memory. It is no file yet.
    let mut writer = files.writer();
    for line in 0..200_000 {
        writer.write(format!("line {line:06} of the annual report\n").into()).await?;
    }
    let number = file_away(&files, writer.finish().await?).await?;
    let draft = format!("drafts/{number}");
    println!("stored {draft}");

    // This reader keeps the version that it opened, whatever happens to the file next.
    let (opened, reader) = files.open(draft.as_bytes(), 0..u64::MAX).await?;
    files.write_at(draft.as_bytes(), 0, "LINE".into()).await?;
    files.truncate(draft.as_bytes(), 68).await?;
    files.rename(draft.as_bytes(), b"published/report").await?;
    let read_bytes = reader.try_fold(0, async |sum, piece| Ok(sum + piece.len() as u64)).await?;
    println!("read {read_bytes} of the draft's {} bytes", opened.len);

    for entry in files.list(b"", b"", 100).await? {
        let text = files.read_at(&entry.name, 0, 1000).await?;
        println!("{}: {:?}", String::from_utf8_lossy(&entry.name), String::from_utf8_lossy(&text));
    }
    Ok(())
}

/// Takes the next number from a record, stores the document under it and logs that: all three, or none.
async fn file_away(files: &Files, document: Content) -> Result<u64, FileError> {
    files
        .transact(move |txn| {
            let filed = txn.record(b"documents filed")?;
            let number = filed.and_then(|text| str::from_utf8(&text).ok()?.parse().ok()).unwrap_or(0) + 1;
            txn.put_record(b"documents filed", format!("{number}").into())?;
            txn.put(format!("drafts/{number}").as_bytes(), &document, Labels::default())?;

            let log = txn.metadata(b"audit.log")?.ok_or(FileError::NotFound)?;
            let line = Bytes::from(format!("filed document {number}, {} bytes\n", document.len()));
            txn.write_at(b"audit.log", log.len, &line)?;
            Ok(number)
        })
        .await
}

//! The host reads every log and disk. It must find no panic, and nothing of a tenant's in the clear.

use super::{disk, processes::Fleet};
use crate::recorder::Recorder;
use keelbox_history::Promise;
use memchr::memmem;
use std::path::Path;

pub fn search(fleet: &Fleet, recorder: &Recorder) {
    // The prefix starts every key, and names the bucket.
    let mut private = vec![("a tenant's key", recorder.prefix.clone())];
    private
        .extend(recorder.accounts.iter().map(|account| ("a tenant's secret", account.secret.lock().clone())));
    let logs = fleet.hosts[0].process.log.parent().unwrap_or(Path::new(""));
    for folder in fleet.nodes().map(|node| node.disk()).chain([logs]) {
        for file in disk::files(folder, disk::whole()).into_iter().map(|file| folder.join(file)) {
            let bytes = std::fs::read(&file).unwrap_or_default();
            let panic = (folder == logs).then(|| ("a panic", "panicked at".to_owned()));
            let found = private
                .iter()
                .chain(&panic)
                .find(|(_, text)| memmem::find(&bytes, text.as_bytes()).is_some());
            let what = || format!("{} holds {}", file.display(), found.map_or("", |(what, _)| what));
            recorder.verify(Promise::Interface, found.is_none(), what);
        }
    }
}

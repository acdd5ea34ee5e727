//! Where the scrub has got to in each folder. A pass takes most of an hour, so it must outlast the process.
//!
//! The file is written in place and never synced. One that is torn or lost only has the passes begin again.

use std::{collections::BTreeMap, io, path::Path, time::Duration};

use keelbox_chain::TenantId;
use keelbox_machine::{Disk, Open};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{ScrubCursor, Store, read_exact};

const FILE: &str = "scrubbed";
const VERSION: u8 = 1;
const MAX_FILE_BYTES: u64 = 4 << 20;
const SAVE_EVERY: Duration = Duration::from_secs(5);
/// A pass that is younger than this is as well begun again, so a host of small tenants writes nothing.
const WORTH_SAVING: Duration = Duration::from_secs(30);
/// A pass that has not moved for this long is of a folder that has gone.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

type Saved = Vec<(TenantId, ScrubCursor)>;

/// Of the passes that are under way.
#[derive(Default)]
pub struct Bookmarks(Mutex<BTreeMap<TenantId, Bookmark>>);

struct Bookmark {
    cursor: ScrubCursor,
    saved_from: Instant,
    moved_at: Instant,
}

impl Bookmarks {
    pub fn get(&self, tenant: TenantId) -> ScrubCursor {
        self.0.lock().get(&tenant).map(|mark| mark.cursor.clone()).unwrap_or_default()
    }

    pub fn set(&self, tenant: TenantId, cursor: ScrubCursor) {
        let (marks, now) = (&mut *self.0.lock(), Instant::now());
        let saved_from = marks.remove(&tenant).map_or(now + WORTH_SAVING, |mark| mark.saved_from);
        if cursor != ScrubCursor::default() {
            marks.insert(tenant, Bookmark { cursor, saved_from, moved_at: now });
        }
    }

    fn worth_saving(&self) -> Saved {
        let (marks, now) = (&mut *self.0.lock(), Instant::now());
        marks.retain(|_, mark| now < mark.moved_at + FORGOTTEN_AFTER);
        let lasting = marks.iter().filter(|(_, mark)| mark.saved_from <= now);
        lasting.map(|(&tenant, mark)| (tenant, mark.cursor.clone())).collect()
    }
}

impl Store {
    /// Reads where an earlier process's scrub had got to, and saves this one's, for as long as it runs.
    pub(crate) async fn keep_bookmarks(self) {
        let (disk, path) = (self.machine().disk.clone(), self.disk_dir().join(FILE));
        let (from, at) = (disk.clone(), path.clone());
        let mut saved = self.machine().blocking(move || load(&*from, &at)).await.unwrap_or_default();
        let now = Instant::now();
        for (tenant, cursor) in saved.clone() {
            self.0.bookmarks.0.lock().insert(tenant, Bookmark { cursor, saved_from: now, moved_at: now });
        }
        loop {
            sleep(SAVE_EVERY).await;
            let marks = self.0.bookmarks.worth_saving();
            if marks != saved {
                // The room of a full disk is for deletes.
                let how = if self.headroom().is_full() { Open::Existing } else { Open::OrCreate };
                let (disk, path) = (disk.clone(), path.clone());
                let job = move || save(&*disk, &path, how, &marks).map(|()| marks);
                saved = self.machine().blocking(job).await.unwrap_or(saved);
            }
        }
    }
}

/// Blocking.
fn save(disk: &dyn Disk, path: &Path, how: Open, marks: &Saved) -> io::Result<()> {
    disk.open(path, how)?.write_at(&encode(marks), 0)
}

/// Blocking.
fn load(disk: &dyn Disk, path: &Path) -> Option<Saved> {
    let file = disk.open(path, Open::ToRead).ok()?;
    decode(&read_exact(&*file, 0, file.size().ok()?.min(MAX_FILE_BYTES) as usize).ok()??)
}

fn encode(marks: &Saved) -> Vec<u8> {
    let body = postcard::to_stdvec(marks).expect("bookmarks are plain data");
    postcard::to_stdvec(&(VERSION, blake3::hash(&body).as_bytes(), body)).expect("so are bytes")
}

fn decode(bytes: &[u8]) -> Option<Saved> {
    let (version, hash, body): (u8, [u8; 32], &[u8]) = postcard::from_bytes(bytes).ok()?;
    postcard::from_bytes(Some(body).filter(|_| version == VERSION && blake3::hash(body) == hash)?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_damaged_or_cut_has_no_bookmarks_and_a_longer_ones_end_is_ignored() {
        let marks = vec![(TenantId([7; 16]), ScrubCursor::default())];
        let bytes = encode(&marks);
        assert_eq!((bytes[0], &bytes[33..]), (1, &[&[35, 1][..], &[7; 16], &[0; 18]].concat()[..]));
        assert_eq!(decode(&[&bytes[..], b"rest"].concat()), Some(marks));
        for place in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[place] ^= 1;
            assert_eq!((decode(&damaged), decode(&bytes[..place])), (None, None));
        }
    }
}

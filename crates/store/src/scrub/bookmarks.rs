//! Where the scrub has got to in each folder, and when it last got through. A round of a full host takes hours or days,
//! so both must outlast the process.
//!
//! The file is written in place and never synced. One that is torn or lost only has the passes begin again.

use std::{collections::BTreeMap, io, path::Path, time::Duration};

use keelbox_chain::TenantId;
use keelbox_machine::{Disk, Open};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{ScrubCursor, Store, read_exact};

const FILE: &str = "scrubbed";
const VERSION: u8 = 2;
const MAX_FILE_BYTES: u64 = 4 << 20;
const SAVE_EVERY: Duration = Duration::from_secs(5);
/// What each folder adds to that, so that a long file is written less often.
const SAVE_TIME_EACH: Duration = Duration::from_millis(5);
/// A pass that is younger than this is as well begun again.
const WORTH_SAVING: Duration = Duration::from_secs(30);
/// How often a host saves that has no such pass, for the sake of the ages alone.
const SAVE_AGES_EVERY: Duration = Duration::from_secs(3600);
/// A folder that nobody has scrubbed for this long has gone.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

/// Of the host's running time, since an enclave reads no wall clock.
type Millis = u64;
/// When this process began. Earlier processes' passes ended before that.
const START: Millis = 1 << 50;
/// Each folder's place, and the age of its last pass.
type Saved = Vec<(TenantId, ScrubCursor, Millis)>;

#[derive(Default)]
pub struct Bookmarks(Mutex<State>);

#[derive(Default)]
struct State {
    marks: BTreeMap<TenantId, Bookmark>,
    started: Option<Instant>,
}

struct Bookmark {
    cursor: ScrubCursor,
    /// When its last pass ended, or else when the folder was first seen.
    passed_at: Millis,
    /// Since when this pass has been under way, or waiting for its first turn.
    due_since: Option<Instant>,
    scrubs: u32,
    left_at: Instant,
}

impl State {
    fn now(&mut self) -> Millis {
        START + self.started.get_or_insert_with(Instant::now).elapsed().as_millis() as u64
    }

    fn mark(&mut self, tenant: TenantId) -> &mut Bookmark {
        let (cursor, passed_at, left_at) = (ScrubCursor::default(), self.now(), Instant::now());
        self.marks.entry(tenant).or_insert(Bookmark {
            cursor,
            passed_at,
            due_since: None,
            scrubs: 0,
            left_at,
        })
    }
}

impl Bookmarks {
    pub fn get(&self, tenant: TenantId) -> ScrubCursor {
        self.0.lock().marks.get(&tenant).map(|mark| mark.cursor.clone()).unwrap_or_default()
    }

    pub fn enter(&self, tenant: TenantId) {
        self.0.lock().mark(tenant).scrubs += 1;
    }

    pub fn leave(&self, tenant: TenantId) {
        let state = &mut *self.0.lock();
        let mark = state.mark(tenant);
        (mark.scrubs, mark.left_at) = (mark.scrubs - 1, Instant::now());
    }

    /// A step is due. Returns when the last pass ended.
    pub fn begin(&self, tenant: TenantId) -> Millis {
        let state = &mut *self.0.lock();
        let mark = state.mark(tenant);
        mark.due_since.get_or_insert_with(Instant::now);
        mark.passed_at
    }

    pub fn set(&self, tenant: TenantId, cursor: ScrubCursor, has_passed: bool) {
        let state = &mut *self.0.lock();
        let (now, mark) = (state.now(), state.mark(tenant));
        mark.cursor = cursor;
        if has_passed {
            (mark.passed_at, mark.due_since) = (now, None);
        }
    }

    /// Also says whether some pass is worth saving.
    fn list(&self) -> (Saved, bool) {
        let state = &mut *self.0.lock();
        let (now, marks) = (state.now(), &mut state.marks);
        marks.retain(|_, mark| mark.scrubs > 0 || mark.left_at.elapsed() < FORGOTTEN_AFTER);
        let oldest = marks.values().filter_map(|mark| mark.due_since).min();
        let list = marks.iter().map(|(&tenant, mark)| (tenant, mark.cursor.clone(), now - mark.passed_at));
        (list.collect(), oldest.is_some_and(|since| since.elapsed() >= WORTH_SAVING))
    }
}

impl Store {
    /// Reads where an earlier process's scrub had got to, and gives this one's a `share` of the disk's time. Call it
    /// before any scrub begins. What it returns saves the scrub's place, for as long as that runs.
    pub async fn resume_scrub(&self, share: f64) -> impl Future<Output = ()> + use<> {
        self.0.scrub_turns.set_share(share);
        let (disk, path) = (self.machine().disk.clone(), self.disk_dir().join(FILE));
        let saved = self.machine().blocking(move || load(&*disk, &path)).await.unwrap_or_default();
        let state = &mut *self.0.bookmarks.0.lock();
        for (tenant, cursor, age) in saved {
            let mark = state.mark(tenant);
            let is_under_way = cursor != ScrubCursor::default();
            mark.due_since = Instant::now().checked_sub(WORTH_SAVING).filter(|_| is_under_way);
            (mark.cursor, mark.passed_at) = (cursor, START.saturating_sub(age));
        }
        self.clone().keep_bookmarks()
    }

    /// The longest that a folder in use here has gone without a whole pass. No I/O.
    pub fn scrub_age(&self) -> Duration {
        let state = &mut *self.0.bookmarks.0.lock();
        let (now, in_use) = (state.now(), state.marks.values().filter(|mark| mark.scrubs > 0));
        Duration::from_millis(in_use.map(|mark| now.saturating_sub(mark.passed_at)).max().unwrap_or(0))
    }

    async fn keep_bookmarks(self) {
        let (mut folders, mut saved_at, mut was_worth_it) = (0, Instant::now(), false);
        loop {
            sleep(SAVE_EVERY + SAVE_TIME_EACH * folders).await;
            let (marks, is_worth_it) = self.0.bookmarks.list();
            folders = marks.len() as u32;
            if folders > 0 && (is_worth_it || was_worth_it || saved_at.elapsed() >= SAVE_AGES_EVERY) {
                // The room of a full disk is for deletes.
                let how = if self.headroom().is_full() { Open::Existing } else { Open::OrCreate };
                let (disk, path) = (self.machine().disk.clone(), self.disk_dir().join(FILE));
                let job = move || save(&*disk, &path, how, &marks);
                if self.machine().blocking(job).await.is_ok() {
                    (saved_at, was_worth_it) = (Instant::now(), is_worth_it);
                }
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
    match Some(version).filter(|_| blake3::hash(body) == hash)? {
        // It has no ages, so its folders count as first seen now.
        1 => {
            let cursors: Vec<(TenantId, ScrubCursor)> = postcard::from_bytes(body).ok()?;
            Some(cursors.into_iter().map(|(tenant, cursor)| (tenant, cursor, 0)).collect())
        }
        VERSION => postcard::from_bytes(body).ok(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn marks(age: Millis) -> Saved {
        vec![(TenantId([7; 16]), ScrubCursor::default(), age)]
    }

    #[test]
    fn every_format_is_read_and_the_newest_is_written() {
        let (first, second) = (
            include_bytes!("../../tests/golden/scrubbed-1"),
            include_bytes!("../../tests/golden/scrubbed-2"),
        );
        assert_eq!((decode(first), decode(second)), (Some(marks(0)), Some(marks(300))));
        assert_eq!(encode(&marks(300)), second);
    }

    #[test]
    fn a_file_that_is_damaged_or_cut_has_no_bookmarks_and_a_longer_ones_end_is_ignored() {
        let bytes = encode(&marks(300));
        assert_eq!(decode(&[&bytes[..], b"rest"].concat()), Some(marks(300)));
        for place in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[place] ^= 1;
            assert_eq!((decode(&damaged), decode(&bytes[..place])), (None, None));
        }
    }
}

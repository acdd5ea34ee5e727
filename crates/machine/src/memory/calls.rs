//! The calls that product code makes, and where they fail.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use rustix::io::Errno;

use super::{
    MemoryDisk, ROOMY_BYTES, State,
    held::Caught,
    tree::{BLOCK_BYTES, Change, Contents, Luck, Node, names},
};
use crate::{Disk, File, Open, Space};

/// A write or truncation past this is a bug in its caller, and gets an error rather than all the memory.
const MAX_FILE_BYTES: u64 = 1 << 32;

fn injected() -> io::Error {
    io::Error::other("injected disk fault")
}

impl State {
    pub(super) fn has_stopped(&self) -> bool {
        self.stops_at.is_some_and(|steps| self.counts.steps > steps)
    }

    fn roll(&mut self, chance: f64) -> io::Result<()> {
        if chance > 0.0 && self.rng.random_bool(chance) { Err(injected()) } else { Ok(()) }
    }
}

impl MemoryDisk {
    fn running(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.0.lock();
        if state.has_stopped() { Err(io::Error::other("the disk has stopped")) } else { Ok(state) }
    }

    /// Begins a change or a sync.
    fn step(&self, path: &Path) -> io::Result<MutexGuard<'_, State>> {
        let hook = self.0.lock().before_step.clone();
        if let Some(hook) = hook {
            hook(self, path);
        }
        self.0.lock().counts.steps += 1;
        self.running()
    }

    /// Begins a change to a folder.
    fn folder_step(&self, path: &Path) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.step(path)?;
        let chance = state.faults.write;
        state.roll(chance).map(|()| state)
    }

    fn unlink(&self, path: &Path, check: impl FnOnce(Node) -> io::Result<()>) -> io::Result<()> {
        let state = self.folder_step(path)?;
        check(state.root.find(path)?)?;
        let (folder, name) = state.root.parent(path)?;
        folder.lock().change(vec![(name, None)]);
        Ok(())
    }

    /// The node at `path`, made by `new` if there is none.
    fn find_or_link(&self, path: &Path, new: fn() -> Node) -> io::Result<Node> {
        if let Ok(node) = self.running()?.root.find(path) {
            return Ok(node);
        }
        let state = self.folder_step(path)?;
        // As on btrfs, where names count too.
        if state.quota_bytes.is_some_and(|quota| state.root.used_bytes() >= quota) {
            return Err(Errno::DQUOT.into());
        }
        let (folder, name) = state.root.parent(path)?;
        let mut folder = folder.lock();
        if !folder.visible.contains_key(&name) {
            folder.change(vec![(name.clone(), Some(new()))]);
        }
        Ok(folder.visible[&name].clone())
    }
}

impl Disk for MemoryDisk {
    fn open(&self, path: &Path, how: Open) -> io::Result<Arc<dyn File>> {
        let node = match how {
            Open::ToRead | Open::PastCache | Open::Existing => self.running()?.root.find(path)?,
            Open::New if self.running()?.root.find(path).is_ok() => {
                return Err(ErrorKind::AlreadyExists.into());
            }
            Open::OrCreate | Open::New => self.find_or_link(path, || Node::File(Arc::default()))?,
        };
        let (power_cuts, contents) = (self.0.lock().power_cuts, node.file()?);
        contents.lock().open_files += 1;
        let failures_heard = contents.lock().failed_syncs.into();
        Ok(Arc::new(Handle {
            disk: self.clone(),
            path: path.to_owned(),
            contents,
            power_cuts,
            failures_heard,
        }))
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        Ok(self.running()?.root.find(path)?.file()?.lock().visible.len() as u64)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        Ok(self.running()?.root.find(dir)?.folder()?.lock().visible.keys().cloned().collect())
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        let mut path = PathBuf::from("/");
        for name in names(dir) {
            path.push(name);
            self.find_or_link(&path, Node::new_folder)?.folder()?;
        }
        Ok(())
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        let mut state = self.step(dir)?;
        state.counts.syncs += 1;
        let chance = state.faults.sync;
        state.roll(chance)?;
        state.root.find(dir)?.folder()?.lock().sync();
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let state = self.folder_step(to)?;
        let node = state.root.find(from)?;
        let ((source, old), (target, new)) = (state.root.parent(from)?, state.root.parent(to)?);
        if Arc::ptr_eq(&source, &target) {
            source.lock().change(vec![(old, None), (new, Some(node))]);
        } else {
            source.lock().change(vec![(old, None)]);
            target.lock().change(vec![(new, Some(node))]);
        }
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.unlink(path, |node| node.file().map(drop))
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        self.unlink(dir, |node| {
            let empty = node.folder()?.lock().visible.is_empty();
            if empty { Ok(()) } else { Err(ErrorKind::DirectoryNotEmpty.into()) }
        })
    }

    fn space(&self, dir: &Path) -> io::Result<Space> {
        let state = self.running()?;
        state.root.find(dir)?;
        let total_bytes = state.capacity_bytes;
        Ok(Space { free_bytes: total_bytes.saturating_sub(state.root.used_bytes()), total_bytes })
    }
}

struct Handle {
    disk: MemoryDisk,
    path: PathBuf,
    contents: Arc<Mutex<Contents>>,
    power_cuts: u64,
    failures_heard: Mutex<u64>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        let (mut state, mut contents) = (self.disk.0.lock(), self.contents.lock());
        contents.open_files -= 1;
        if contents.open_files == 0 && state.loses_on_close {
            contents.fail_sync(&mut Luck { keep: 0.0, rng: &mut state.rng });
        }
    }
}

impl Handle {
    fn alive<'a>(&self, state: MutexGuard<'a, State>) -> io::Result<MutexGuard<'a, State>> {
        if state.power_cuts == self.power_cuts {
            Ok(state)
        } else {
            Err(io::Error::other("the power was cut"))
        }
    }

    fn len(&self) -> u64 {
        self.contents.lock().visible.len() as u64
    }

    /// Begins a change that makes the file at least `len` bytes long.
    fn growing_step(&self, len: u64) -> io::Result<MutexGuard<'_, State>> {
        let state = self.alive(self.disk.step(&self.path)?)?;
        if len > MAX_FILE_BYTES {
            return Err(ErrorKind::FileTooLarge.into());
        }
        let growth = len.saturating_sub(self.len());
        let limited = growth > 0 && state.capacity_bytes < ROOMY_BYTES;
        if limited && state.root.used_bytes() + growth > state.capacity_bytes {
            return Err(ErrorKind::StorageFull.into());
        }
        if growth > 0 && state.quota_bytes.is_some_and(|quota| state.root.used_bytes() + growth > quota) {
            return Err(Errno::DQUOT.into());
        }
        Ok(state)
    }
}

impl File for Handle {
    fn reserve(&self, _: u64, _: u64) {}

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = self.alive(self.disk.running()?)?;
        let chance = state.faults.read;
        state.roll(chance)?;
        state.counts.reads += 1;
        state.counts.read_bytes += buffer.len() as u64;
        let contents = self.contents.lock();
        if contents.bad_within(offset..offset.saturating_add(buffer.len() as u64)).next().is_some() {
            return Err(Errno::IO.into());
        }
        let rest = contents.visible.get(offset as usize..).unwrap_or_default();
        buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let end = offset.saturating_add(bytes.len() as u64);
        let mut state = self.growing_step(end)?;
        // An append also changes a part of the file's last block.
        let touched = offset - offset % BLOCK_BYTES..end;
        if self.contents.lock().bad_within(touched).any(|block| block.start < offset || block.end > end) {
            return Err(Errno::IO.into());
        }
        let chance = state.faults.write;
        let result = state.roll(chance);
        let len = if result.is_ok() { bytes.len() } else { state.rng.random_range(0..=bytes.len()) };
        if len > 0 {
            state.counts.written_bytes += len as u64;
            self.contents
                .lock()
                .change(Change::Write { offset: offset as usize, bytes: bytes[..len].to_vec() });
        }
        result
    }

    fn size(&self) -> io::Result<u64> {
        self.alive(self.disk.running()?).map(|_| self.len())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut state = self.growing_step(size)?;
        let chance = state.faults.write;
        state.roll(chance)?;
        self.contents.lock().change(Change::Truncate(size as usize));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.alive(self.disk.step(&self.path)?)?;
        state.counts.syncs += 1;
        state.synced.iter_mut().for_each(|synced| synced.push(self.path.clone()));
        let chance = state.faults.sync;
        let held = state.hold.as_mut().and_then(|hold| hold.catch(&self.path));
        let is_doomed = held.as_ref().is_some_and(|held| held.is_doomed);
        let (result, keep) = if is_doomed { (Err(injected()), 0.0) } else { (state.roll(chance), 0.5) };
        match result {
            Ok(()) => self.contents.lock().sync(),
            Err(_) => self.contents.lock().fail_sync(&mut Luck { keep, rng: &mut state.rng }),
        }
        let failures = self.contents.lock().failed_syncs;
        let is_news = std::mem::replace(&mut *self.failures_heard.lock(), failures) != failures;
        drop(state);
        held.into_iter().for_each(Caught::wait);
        if is_news { Err(injected()) } else { result }
    }
}

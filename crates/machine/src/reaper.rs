//! Gives a removed file's space back a little at a time.
//!
//! Freeing blocks can hold up every sync on a disk, for about half a millisecond a megabyte where the filesystem
//! discards them. The name goes at once, so to everyone who opens files by name this is an ordinary removal.

use std::{
    fs, io,
    os::{
        fd::{BorrowedFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::Path,
    sync::{
        LazyLock,
        mpsc::{SyncSender, sync_channel},
    },
    thread,
    time::Instant,
};

use rustix::fs::{AtFlags, Mode, OFlags};

use crate::drive::open_folder;

/// What is freed at once.
const PIECE_BYTES: u64 = 512 << 10;
/// After each piece the disk is left to others for this many times as long as the piece took.
const REST_FACTOR: u32 = 2;
/// Files that may wait their turn. Further ones are freed at once, and so are longer ones.
const MAX_WAITING_FILES: usize = 32;
const MAX_FILE_BYTES: u64 = 128 << 20;
/// With less free space than twice the most that can be waiting, whoever removes a file may need its room now.
const ROOMY_BYTES: u64 = 2 * MAX_WAITING_FILES as u64 * MAX_FILE_BYTES;

/// Each file, with the folder that named it.
static WAITING: LazyLock<SyncSender<(OwnedFd, fs::File)>> = LazyLock::new(|| {
    let (waiting, files) = sync_channel(MAX_WAITING_FILES);
    // The removal is made durable first, or a power cut could bring the name back on a shortened file.
    let reap = |(dir, file): (OwnedFd, _)| drop(rustix::fs::fsync(dir).map(|()| shrink(&file)));
    // With no thread the channel is closed, and every file is freed at once.
    drop(thread::Builder::new().name("reaper".into()).spawn(move || files.into_iter().for_each(reap)));
    waiting
});

/// Keeps a file whole for as long as this stays open, even if it is removed.
pub(crate) fn spare(file: &fs::File) {
    let _ = file.try_lock_shared();
}

pub(crate) fn remove(base: BorrowedFd, path: &Path) -> io::Result<()> {
    // The host may have put a link or a pipe in the file's place.
    let flags = OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = rustix::fs::openat(base, path, flags, Mode::empty()).map(fs::File::from);
    rustix::fs::unlinkat(base, path, AtFlags::empty())?;
    if let (Ok(file), Some(dir)) = (file, path.parent())
        && is_worth_pacing(&file).unwrap_or(false)
        && let Ok(dir) = open_folder(base, dir, OFlags::RDONLY)
    {
        drop(WAITING.try_send((dir, file)));
    }
    Ok(())
}

fn is_worth_pacing(file: &fs::File) -> io::Result<bool> {
    let (metadata, disk) = (file.metadata()?, rustix::fs::fstatvfs(file)?);
    // A file that has another name, as in a snapshot made of hard links, must stay whole.
    Ok(metadata.nlink() == 0
        && !matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock))
        && (PIECE_BYTES..=MAX_FILE_BYTES).contains(&metadata.len())
        && disk.f_bavail * disk.f_frsize >= ROOMY_BYTES)
}

#[allow(clippy::disallowed_methods)]
fn shrink(file: &fs::File) -> io::Result<()> {
    for piece in (0..file.metadata()?.len().div_ceil(PIECE_BYTES)).rev() {
        let began = Instant::now();
        file.set_len(piece * PIECE_BYTES)?;
        thread::sleep(began.elapsed() * REST_FACTOR);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_another_name_is_left_whole() {
        let remove = |path| remove(rustix::fs::CWD, path);
        let dir = tempfile::tempdir().unwrap();
        let [file, hard, soft] = ["file", "hard", "soft"].map(|name| dir.path().join(name));
        fs::write(&file, vec![7; 3 * PIECE_BYTES as usize]).unwrap();
        fs::hard_link(&file, &hard).unwrap();
        std::os::unix::fs::symlink(&hard, &soft).unwrap();
        let open = fs::File::options().write(true).open(&file).unwrap();
        remove(&file).unwrap();
        remove(&soft).unwrap();
        assert!(!file.exists() && !soft.is_symlink());
        assert!(!is_worth_pacing(&open).unwrap());
        assert_eq!(fs::metadata(&hard).unwrap().len(), 3 * PIECE_BYTES);

        remove(&hard).unwrap();
        shrink(&open).unwrap();
        assert_eq!(open.metadata().unwrap().len(), 0);
        assert_eq!(remove(&hard).unwrap_err().kind(), io::ErrorKind::NotFound);
    }
}

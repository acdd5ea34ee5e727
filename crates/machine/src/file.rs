//! A real file.
//!
//! Linux reads ahead in units of many blocks, and keeps one that has a bad block in its cache. Every read of the unit
//! then fails, and so does every write to a part of it. Any other reader can bring the unit back at any moment, so
//! only a read that goes past the cache says which blocks are bad.
#![allow(clippy::disallowed_methods)]

use std::{
    fs, io,
    os::{fd::AsRawFd, unix::fs::FileExt},
};

use rustix::{
    fs::{Advice, AtFlags, Mode, OFlags, StatxFlags},
    io::Errno,
};

use crate::{File, is_bad_block};

/// Once a file's times have been looked at, Linux stamps its next write afresh, and its next sync has an inode to write.
pub(crate) const WITHOUT_TIMES: StatxFlags = StatxFlags::TYPE.union(StatxFlags::SIZE);

/// A read that goes past the cache is of whole blocks, into memory that is aligned like them.
const BLOCK_BYTES: u64 = 4096;
/// How often a write to good blocks is made again, while readers keep caching a bad unit around them.
const WRITE_TRIES: usize = 64;
const XFS_MAGIC: u32 = 0x5846_5342;

/// Only such files have seals. `fstatfs` would tell too, but on FUSE or NFS it waits for the server.
fn is_in_memory(file: &fs::File) -> bool {
    rustix::fs::fcntl_get_seals(file).is_ok()
}

impl File for fs::File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match self.read_exact_at(buffer, offset) {
            Err(error) if is_bad_block(&error) => read_past_cache(self, buffer, offset),
            outcome => outcome,
        }
    }

    fn read_without_waiting(&self, buffer: &mut [u8], offset: u64) -> bool {
        let (len, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
        match rustix::io::preadv2(self, &mut [io::IoSliceMut::new(buffer)], offset, flags) {
            // tmpfs refuses the flag, though it has no disk to wait for.
            Err(Errno::OPNOTSUPP) if is_in_memory(self) => rustix::io::pread(self, buffer, offset) == Ok(len),
            read => read == Ok(len),
        }
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut outcome = self.write_all_at(bytes, offset);
        for _ in 0..WRITE_TRIES {
            if !outcome.as_ref().is_err_and(is_bad_block) {
                break;
            }
            // Only a block that is written in part has to be read.
            for end in [offset, offset + bytes.len() as u64].into_iter().filter(|end| end % BLOCK_BYTES != 0)
            {
                match read_past_cache(self, &mut [0], end - 1) {
                    Err(error) if is_bad_block(&error) => return Err(error),
                    _ => {}
                }
            }
            // Without the advice, the write only fails again.
            _ = rustix::fs::fadvise(self, 0, None, Advice::DontNeed);
            outcome = write_by_blocks(self, bytes, offset);
        }
        outcome
    }

    fn size(&self) -> io::Result<u64> {
        Ok(rustix::fs::statx(self, "", AtFlags::EMPTY_PATH, WITHOUT_TIMES)?.stx_size)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size).map(|()| crate::btrfs::note_truncation())
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn start_sync(&self) {
        // SAFETY: the call takes no pointer. With no flag that waits, it does not use up the report of a failure.
        #[allow(unsafe_code)]
        let _ = unsafe { libc::sync_file_range(self.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    }

    fn reserve(&self, offset: u64, len: u64) {
        let _ = rustix::fs::fallocate(self, rustix::fs::FallocateFlags::KEEP_SIZE, offset, len);
    }

    /// XFS allocates ahead of a file that grows, and shows those blocks as used for minutes.
    fn fit(&self, offset: u64, len: u64) {
        if rustix::fs::fstatfs(self).is_ok_and(|it| it.f_type as u32 == XFS_MAGIC) {
            self.reserve(offset, len);
        }
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        if crate::btrfs::holds(self) {
            return crate::btrfs::allocate(self, size);
        }
        Ok(rustix::fs::fallocate(self, rustix::fs::FallocateFlags::empty(), 0, size)?)
    }
}

/// A file that is open for reading past the cache.
pub(crate) struct Uncached(pub fs::File);

impl File for Uncached {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match read_past_cache(&self.0, buffer, offset) {
            // Some filesystems have no such reads.
            Err(error) if !is_bad_block(&error) => self.0.read_exact_at(buffer, offset),
            outcome => outcome,
        }
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn reserve(&self, _: u64, _: u64) {}
}

/// A longer write makes a unit of its own, and reads all of one that it covers in part.
fn write_by_blocks(file: &fs::File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let (block, size) = (BLOCK_BYTES as usize, file.size()?);
    let (first, rest) = bytes.split_at(bytes.len().min(block - (offset % BLOCK_BYTES) as usize));
    let later = (offset + first.len() as u64..).step_by(block).zip(rest.chunks(block));
    let mut pieces = Vec::from_iter(std::iter::once((offset, first)).chain(later));
    // A unit that a reader is using stays in the cache. Whole blocks need no read, and mend it for the two ends.
    // The file still grows in order.
    pieces.sort_by_key(|&(at, piece)| piece.len() < block || at + BLOCK_BYTES > size);
    pieces.into_iter().try_for_each(|(at, piece)| file.write_all_at(piece, at))
}

fn read_past_cache(file: &fs::File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    // The flag would change the file's own descriptor for all the threads that share it.
    let (path, flags) = (format!("/proc/self/fd/{}", file.as_raw_fd()), OFlags::DIRECT | OFlags::CLOEXEC);
    let direct = fs::File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let (block, skipped) = (BLOCK_BYTES as usize, (offset % BLOCK_BYTES) as usize);
    let len = (skipped + buffer.len()).next_multiple_of(block);
    // Not zeros, since btrfs goes through its cache for memory that has never been touched.
    let mut memory = vec![1; len + block];
    let aligned = memory.as_ptr().align_offset(block);
    let blocks = &mut memory[aligned..][..len];
    let mut filled = 0;
    while filled < skipped + buffer.len() {
        let read = FileExt::read_at(&direct, &mut blocks[filled..], offset - skipped as u64 + filled as u64)?;
        filled += read;
        if filled < skipped + buffer.len() && (read == 0 || read % block != 0) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    buffer.copy_from_slice(&blocks[skipped..][..buffer.len()]);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_in_memory_is_read_without_waiting() {
        let (file, mut buffer) = (tempfile::tempfile_in("/dev/shm").unwrap(), [0; 3]);
        File::write_at(&file, b"abcd", 0).unwrap();
        assert!(file.read_without_waiting(&mut buffer, 1));
        assert_eq!(&buffer, b"bcd");
        assert!(!file.read_without_waiting(&mut buffer, 2));
    }
}

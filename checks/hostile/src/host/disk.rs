//! Snapshots of a disk, and tampering that can be undone.
//!
//! Undoing relies on one fact about regions: a byte of a segment has one legal value for ever. So the
//! right bytes can be laid back over whatever the enclave has appended since.

use rand::{Rng, seq::IndexedRandom};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const MAX_LITTER_BYTES: usize = 64 << 10;

/// A running enclave may delete a file at any time.
fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn with_parent(path: PathBuf) -> io::Result<PathBuf> {
    path.parent().map_or(Ok(()), fs::create_dir_all).map(|()| path)
}

/// The files under `root/part`, relative to `root`, in order.
pub fn files(root: &Path, part: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(root.join(part)).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.filter_map(|entry| Some(entry.path().strip_prefix(root).ok()?.into())).collect()
}

pub fn whole() -> &'static Path {
    Path::new("")
}

/// A tenant's folder, relative to a disk.
pub fn region(tenant: &str) -> PathBuf {
    Path::new("tenants").join(tenant)
}

pub fn copy(from: &Path, to: &Path, part: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for file in files(from, part) {
        unless_gone(fs::copy(from.join(&file), with_parent(to.join(&file))?).map(drop))?;
    }
    Ok(())
}

/// Where a host keeps the newest commits of all its tenants, until their folders have them.
pub const LOG: &str = "log";
const TENANT_ID_BYTES: usize = 16;

/// Snapshots a tenant's folder.
pub fn snapshot_copy(disk: &Path, snapshot: &Path, tenant: &str) -> io::Result<()> {
    copy(disk, snapshot, &region(tenant))
}

/// Takes a tenant back to [`snapshot_copy`], and its commits out of the log.
pub fn rewind_copy(
    disk: &Path,
    snapshot: &Path,
    tenant: &str,
    scratch: &Path,
    rng: &mut impl Rng,
) -> io::Result<Tampering> {
    let mut tampering = Tampering::begin(disk, scratch)?;
    copy(disk, tampering.originals.path(), Path::new(LOG))?;
    strike_from_log(disk, tenant)?;
    tampering.rewind(&region(tenant), snapshot, 1.0, rng)?;
    Ok(tampering)
}

/// Removes all that a disk holds of a tenant.
pub fn lose_copy(disk: &Path, tenant: &str) -> io::Result<()> {
    empty(&disk.join(region(tenant)))?;
    strike_from_log(disk, tenant)
}

/// Spoils the id that stands before the tenant's name in each record, so that a replay passes its commits over.
fn strike_from_log(disk: &Path, tenant: &str) -> io::Result<()> {
    let name = [&[tenant.len() as u8], tenant.as_bytes()].concat();
    for path in files(disk, Path::new(LOG)).into_iter().map(|file| disk.join(file)) {
        let mut bytes = fs::read(&path)?;
        let names: Vec<_> =
            memchr::memmem::find_iter(&bytes, &name).filter(|&at| at >= TENANT_ID_BYTES).collect();
        names.into_iter().for_each(|at| bytes[at - TENANT_ID_BYTES..at].fill(0));
        fs::write(path, bytes)?;
    }
    Ok(())
}

pub fn empty(disk: &Path) -> io::Result<()> {
    unless_gone(fs::remove_dir_all(disk))?;
    fs::create_dir_all(disk)
}

/// Gives `to` every byte that `from` has. A zero may be a hole, so it overwrites nothing. A log file is used again
/// and again, so it comes back under a name of its own.
pub fn merge(from: &Path, to: &Path) -> io::Result<()> {
    for file in files(from, whole()) {
        let (theirs, path) = (fs::read(from.join(&file))?, with_parent(to.join(&file))?);
        if file.starts_with(LOG) {
            // Whole at once, as a running enclave may replay it at any moment.
            let mut whole = tempfile::NamedTempFile::new_in(to)?;
            whole.write_all(&theirs)?;
            let name = whole.path().file_name().map(|name| path.with_file_name(name)).unwrap_or(path);
            whole.persist(name)?;
            continue;
        }
        let mut merged = fs::read(&path).unwrap_or_default();
        merged.resize(theirs.len(), 0);
        merged
            .iter_mut()
            .zip(theirs)
            .filter(|(_, theirs)| *theirs != 0)
            .for_each(|(ours, theirs)| *ours = theirs);
        File::options().create(true).write(true).truncate(false).open(path)?.write_all_at(&merged, 0)?;
    }
    Ok(())
}

/// Appends random bytes, or a stretch of its own, to each file, and leaves a stranger beside it.
pub fn litter(disk: &Path, part: &Path, rng: &mut impl Rng) -> io::Result<()> {
    for path in files(disk, part).into_iter().map(|file| disk.join(file)) {
        let mut bytes = fs::read(&path)?;
        bytes.truncate(rng.random_range(1..MAX_LITTER_BYTES));
        if rng.random() {
            rng.fill(&mut bytes[..]);
        }
        File::options().append(true).open(&path)?.write_all(&bytes)?;
        fs::write(path.with_file_name("stranger"), bytes)?;
    }
    Ok(())
}

/// Changes to one disk. Paths are relative to it.
pub struct Tampering {
    disk: PathBuf,
    /// The files as they were. One that was moved here still takes what an enclave appends to it.
    originals: tempfile::TempDir,
    flipped: Vec<(PathBuf, u64, u8)>,
    planted: Vec<PathBuf>,
}

impl Tampering {
    /// `scratch` is on the same file system as `disk`.
    pub fn begin(disk: &Path, scratch: &Path) -> io::Result<Self> {
        let originals = tempfile::tempdir_in(scratch)?;
        Ok(Self { disk: disk.into(), originals, flipped: Vec::new(), planted: Vec::new() })
    }

    pub fn remove(&mut self, part: &Path) -> io::Result<()> {
        for file in files(&self.disk, part) {
            unless_gone(fs::rename(self.disk.join(&file), with_parent(self.originals.path().join(&file))?))?;
        }
        match self.disk.join(part) {
            disk if part == whole() => empty(&disk),
            folder if folder.is_dir() => fs::remove_dir_all(folder),
            _ => Ok(()),
        }
    }

    /// Opens the very file that an enclave may have open.
    fn edit(&self, file: &Path) -> io::Result<File> {
        fs::copy(self.disk.join(file), with_parent(self.originals.path().join(file))?)?;
        File::options().read(true).write(true).open(self.disk.join(file))
    }

    /// Puts back the snapshot's state of this share of the files under `part`.
    pub fn rewind(&mut self, part: &Path, snapshot: &Path, share: f64, rng: &mut impl Rng) -> io::Result<()> {
        let in_place = rng.random();
        for file in files(&self.disk, part).into_iter().chain(files(snapshot, part)).collect::<BTreeSet<_>>()
        {
            let old = snapshot.join(&file);
            if !rng.random_bool(share) {
                continue;
            } else if in_place && old.exists() && self.disk.join(&file).exists() {
                let (mut target, bytes) = (self.edit(&file)?, fs::read(old)?);
                target.set_len(0)?;
                target.write_all(&bytes)?;
            } else {
                self.remove(&file)?;
                copy(snapshot, &self.disk, &file)?;
            }
        }
        Ok(())
    }

    pub fn truncate(&mut self, file: &Path, rng: &mut impl Rng) -> io::Result<()> {
        let file = self.edit(file)?;
        file.set_len(place(&file, rng)?)
    }

    pub fn flip_bits(&mut self, part: &Path, bits: usize, rng: &mut impl Rng) -> io::Result<()> {
        let candidates = files(&self.disk, part);
        for _ in 0..bits {
            let Some(name) = candidates.choose(rng) else { break };
            if name.starts_with(LOG) && !self.originals.path().join(name).exists() {
                // It may have been replayed and removed by the time that this is undone.
                self.edit(name)?;
            }
            let file = File::options().read(true).write(true).open(self.disk.join(name))?;
            let (offset, mut byte) = (place(&file, rng)?, [0]);
            if file.read_at(&mut byte, offset)? == 1 {
                file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
                self.flipped.extend((!name.starts_with(LOG)).then(|| (name.clone(), offset, byte[0])));
            }
        }
        Ok(())
    }

    /// Replaces each file with a named pipe, on which a reader waits for ever.
    pub fn hang(&mut self, part: &Path) -> io::Result<()> {
        for file in files(&self.disk, part) {
            self.remove(&file)?;
            rustix::fs::mkfifoat(rustix::fs::CWD, self.disk.join(&file), rustix::fs::Mode::RWXU)?;
            self.planted.push(file);
        }
        Ok(())
    }

    pub fn swap(&mut self, first: &Path, second: &Path) -> io::Result<()> {
        self.remove(first)?;
        self.remove(second)?;
        for (from, to) in [(first, second), (second, first)] {
            copy(&self.originals.path().join(from), &self.disk.join(to), whole())?;
            self.planted.extend(files(&self.disk, to));
        }
        Ok(())
    }

    /// No enclave that ran during the tampering may still be running: it could hold a removed file open.
    pub fn undo(self) -> io::Result<()> {
        for file in &self.planted {
            unless_gone(fs::remove_file(self.disk.join(file)))?;
        }
        merge(self.originals.path(), &self.disk)?;
        for (name, offset, byte) in self.flipped.iter().rev() {
            let file = File::options().write(true).open(self.disk.join(name));
            unless_gone(file.and_then(|file| file.write_all_at(&[*byte], *offset)))?;
        }
        Ok(())
    }
}

/// An offset in a file: anywhere, or near the end, where the newest bytes are.
fn place(file: &File, rng: &mut impl Rng) -> io::Result<u64> {
    let length = written_bytes(file)?;
    let reach = if rng.random() { length } else { length.min(16 << 10) };
    Ok(length - rng.random_range(reach.min(1)..=reach))
}

/// A file's length without the zeros that a log ends in.
fn written_bytes(file: &File) -> io::Result<u64> {
    let (mut end, mut block) = (file.metadata()?.len(), [0; 4096]);
    while end > 0 {
        let start = end.saturating_sub(block.len() as u64);
        let read = file.read_at(&mut block, start)?;
        if let Some(last) = block[..read].iter().rposition(|&byte| byte != 0) {
            return Ok(start + last as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{SeedableRng, rngs::StdRng};

    #[test]
    fn damage_lands_before_the_zeros_that_a_log_ends_in() -> io::Result<()> {
        for seed in 0..20 {
            let (rng, scratch) = (&mut StdRng::seed_from_u64(seed), tempfile::tempdir()?);
            let (disk, log, written) = (scratch.path().join("disk"), Path::new("log"), [7; 5000]);
            fs::write(with_parent(disk.join(log))?, [&written[..], &[0; 128 << 10]].concat())?;
            let mut tampering = Tampering::begin(&disk, scratch.path())?;
            if seed % 2 == 0 {
                tampering.flip_bits(log, 1, rng)?
            } else {
                tampering.truncate(log, rng)?
            }
            assert!(!fs::read(disk.join(log))?.starts_with(&written), "seed {seed}");
        }
        Ok(())
    }

    #[test]
    fn undoing_restores_every_byte_and_keeps_later_appends() -> io::Result<()> {
        for seed in 0..50 {
            let (rng, scratch) = (&mut StdRng::seed_from_u64(seed), tempfile::tempdir()?);
            let (disk, snapshot) = (scratch.path().join("disk"), scratch.path().join("snapshot"));
            let (a, b) = (region("a"), region("b"));
            let segment = File::create(with_parent(disk.join(&a).join("1"))?)?;
            fs::write(with_parent(disk.join(&b).join("2"))?, b"other")?;
            segment.write_all_at(b"old\0", 0)?;
            copy(&disk, &snapshot, whole())?;
            segment.write_all_at(b"new\0", 4)?;
            let mut tampering = Tampering::begin(&disk, scratch.path())?;
            match seed % 5 {
                0 => tampering.rewind(whole(), &snapshot, 1.0, rng)?,
                1 => tampering.truncate(&a.join("1"), rng)?,
                2 => tampering.flip_bits(&a, 1, rng)?,
                3 => tampering.swap(&a, &b)?,
                _ => tampering.remove(whole())?,
            }
            assert_ne!(fs::read(disk.join(&a).join("1")).unwrap_or_default(), b"old\0new\0");
            segment.write_all_at(b"later", 8)?;
            tampering.undo()?;
            assert_eq!(files(&disk, whole()), [a.join("1"), b.join("2")]);
            assert_eq!(fs::read(disk.join(&a).join("1"))?, b"old\0new\0later");
            assert_eq!(fs::read(disk.join(&b).join("2"))?, b"other");
        }
        Ok(())
    }
}

//! The file that `--secret-file` names.
//!
//! One name cannot be hidden in a filesystem that a program sees, since a rename or a hard link gives the file another.
//! Neither can leave its filesystem. So a run takes its secret only from one that the sandbox leaves out whole.
#![allow(clippy::disallowed_methods, reason = "the simulator names no such file")]

use crate::sandbox::mounts::{self, Mounted};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const MAX_FILE_BYTES: u64 = 1 << 10;
/// A filesystem with more was not made for secrets.
const MAX_ENTRIES: usize = 1000;
/// tmpfs and ramfs. Any other kind may show the same bytes elsewhere, as an overlay or a network's does.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];
/// Programs need these, however little they hold.
const COMMON_FOLDERS: [&str; 12] = [
    "/",
    "/dev",
    "/dev/shm",
    "/etc",
    "/home",
    "/root",
    "/run",
    "/run/lock",
    "/run/shm",
    "/tmp",
    "/var",
    "/var/tmp",
];
/// Each user has a folder in these.
const USERS_FOLDERS: [&str; 2] = ["/home", "/run/user"];
const WAY_OUT: &str = "move it to a tmpfs of its own, such as a systemd credential or a Kubernetes secret, and \
                       leave no copy";

pub struct SecretFile {
    path: PathBuf,
    /// The devices of the filesystems that the command sees, if there is a command.
    shown: Option<BTreeSet<u64>>,
    taken: Mutex<Taken>,
}

/// What a run has had from its file. A fresh start inherits it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Taken {
    pub secret: String,
    /// Those of the filesystems on which the file has been.
    pub devices: BTreeSet<u64>,
}

impl SecretFile {
    /// For a run, which `inherited` a secret if this is a fresh start. The file may then have gone.
    pub fn for_a_run(path: &Path, inherited: Option<Taken>) -> Result<Self> {
        let table = mounts::table().context("cannot read /proc/self/mountinfo")?;
        let mut taken = inherited.unwrap_or_default();
        if taken.secret.is_empty() || path.exists() {
            let file = open(path).with_context(|| cannot_take(path))?;
            ensure!(
                !is_our_input(&file),
                "{}: it is also the standard input, which the command gets; name the file itself, and give \
                 another input",
                cannot_take(path)
            );
            taken.devices.insert(own_device(&file, &table).with_context(|| cannot_take(path))?);
            if taken.secret.is_empty() {
                taken.secret = parse(file).with_context(|| cannot_take(path))?;
            }
        }
        let shown = table.iter().map(|it| it.device).filter(|it| !taken.devices.contains(it)).collect();
        Ok(Self { path: path.into(), shown: Some(shown), taken: taken.into() })
    }

    /// For a process that runs no program.
    pub fn anywhere(path: &Path) -> Self {
        Self { path: path.into(), shown: None, taken: Mutex::default() }
    }

    pub fn taken(&self) -> Taken {
        self.taken.lock().clone()
    }

    /// Takes the next secret, unless the command could read that.
    pub fn read_again(&self) -> Result<String> {
        let Some(shown) = &self.shown else { return read(&self.path) };
        let read = || {
            let file = open(&self.path)?;
            let device = file.metadata()?.dev();
            ensure!(
                is_in_memory(&file)? && !shown.contains(&device),
                "it is now on a filesystem that the command can read; {WAY_OUT}"
            );
            let (secret, mut taken) = (parse(file)?, self.taken.lock());
            taken.devices.insert(device);
            taken.secret.clone_from(&secret);
            Ok(secret)
        };
        read().with_context(|| cannot_take(&self.path))
    }

    /// The mounts that the command will not see, if they hold any file but the secret and `ca`.
    pub fn hides_others(&self, ca: &Path) -> Vec<PathBuf> {
        let (devices, ours) = (self.taken().devices, [&self.path, ca].map(|it| it.canonicalize().ok()));
        let is_other = |it: &PathBuf| it.is_file() && !ours.contains(&it.canonicalize().ok());
        let left_out = mounts::table().into_iter().flatten().filter(|it| devices.contains(&it.device));
        left_out.filter(|it| entries(it).iter().any(is_other)).map(|it| it.point).collect()
    }
}

/// For a command that runs no program, and so takes it from anywhere.
pub fn read(path: &Path) -> Result<String> {
    open(path).and_then(parse).with_context(|| cannot_take(path))
}

fn cannot_take(path: &Path) -> String {
    format!("cannot take the secret from {}", path.display())
}

fn open(path: &Path) -> Result<File> {
    // A pipe could not be read again.
    ensure!(path.metadata()?.is_file(), "it is not a regular file");
    Ok(File::open(path)?)
}

fn parse(file: File) -> Result<String> {
    let mut text = String::new();
    file.take(MAX_FILE_BYTES).read_to_string(&mut text)?;
    let secret = text.trim_start_matches('\u{feff}').trim();
    let is_one_word = !secret.is_empty() && secret.bytes().all(|byte| byte.is_ascii_alphanumeric());
    ensure!(is_one_word, "it must hold the secret and nothing else");
    Ok(secret.to_owned())
}

fn is_our_input(file: &File) -> bool {
    let [ours, input] = [file.as_fd(), rustix::stdio::stdin()]
        .map(|it| rustix::fs::fstat(it).map(|it| (it.st_dev, it.st_ino)));
    ours == input
}

fn is_in_memory(file: &File) -> Result<bool> {
    Ok(IN_MEMORY.contains(&(rustix::fs::fstatfs(file)?.f_type as u32)))
}

/// The device of the file's filesystem, if the sandbox can do without that.
fn own_device(file: &File, table: &[Mounted]) -> Result<u64> {
    ensure!(is_in_memory(file)?, "the command could read it there; {WAY_OUT}");
    let device = file.metadata()?.dev();
    for mount in table.iter().filter(|it| it.device == device) {
        ensure!(
            !is_common(&mount.point) && entries(mount).len() <= MAX_ENTRIES,
            "the command could read it there, since {} is not for secrets alone; {WAY_OUT}",
            mount.point.display()
        );
    }
    Ok(device)
}

fn is_common(folder: &Path) -> bool {
    let is_among = |names: &[&str], path: &Path| names.iter().any(|it| path == Path::new(it));
    is_among(&COMMON_FOLDERS, folder) || folder.parent().is_some_and(|it| is_among(&USERS_FOLDERS, it))
}

/// It stops soon after [`MAX_ENTRIES`].
fn entries(mount: &Mounted) -> Vec<PathBuf> {
    let (mut found, mut next) = (vec![mount.point.clone()], 0);
    while let Some(path) = found.get(next).filter(|_| found.len() <= MAX_ENTRIES) {
        if fs::symlink_metadata(path).is_ok_and(|it| it.is_dir() && it.dev() == mount.device) {
            let below = fs::read_dir(path).into_iter().flatten().flatten();
            found.extend(below.take(MAX_ENTRIES).map(|it| it.path()));
        }
        next += 1;
    }
    found
}

//! `/tmp` and `/dev/shm`: folders that are [listed](super::listed), and left writable.
//!
//! So the command can add to them, and cannot change, replace or remove anything of the machine's. Such a change would
//! seem to work, and be gone at the next run.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

pub const FOLDERS: [&str; 2] = ["/tmp", "/dev/shm"];

fn is_folder(path: &Path) -> bool {
    FOLDERS.iter().any(|own| path == Path::new(own))
}

/// A folder of the machine's, such as `/tmp/user/1000`, can take no temporary files.
pub fn take_temporary_files(command: &mut Command) {
    let folder = PathBuf::from(env::var_os("TMPDIR").unwrap_or_default());
    let is_own = super::lasts(&folder) || is_folder(&folder);
    if folder.is_absolute() && !is_own && folder.is_dir() {
        command.env("TMPDIR", "/tmp");
    }
}

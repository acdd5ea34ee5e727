//! Where, and with what environment, a command starts in the sandbox, and what to say if it cannot.

use super::channel::CannotRun;
use super::{VOLUME, home, scratch};
use crate::{SECRET_VARIABLE, restart};
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::Command;

const CANNOT_RUN: u8 = 126;
const NOT_FOUND: u8 = 127;

#[derive(Clone)]
pub(super) struct Launch {
    pub has_volume: bool,
    /// The one in which `keelbox run` was started.
    pub callers_folder: PathBuf,
    /// What the sandbox cannot show of the machine.
    pub left_out: String,
}

impl Launch {
    pub fn command(&self, words: &[OsString]) -> Command {
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).env_remove(SECRET_VARIABLE).env_remove(restart::VARIABLE);
        command.current_dir(VOLUME).env("PWD", VOLUME);
        home::move_in(&mut command, self.has_volume);
        scratch::take_temporary_files(&mut command);
        command
    }

    /// Call it in the sandbox's root.
    pub fn choose_folder(&self, command: &mut Command) {
        if !self.has_volume {
            let folder = if self.callers_folder.is_dir() { &self.callers_folder } else { Path::new("/tmp") };
            command.current_dir(folder).env("PWD", folder);
        }
    }

    pub fn cannot_run(&self, words: &[OsString], error: &io::Error) -> CannotRun {
        let program = Path::new(&words[0]);
        let mut why = format!("cannot run {}: {error}{}", program.display(), self.left_out);
        if error.kind() != ErrorKind::NotFound {
            return CannotRun::new(CANNOT_RUN, why);
        }
        let is_relative_path = program.is_relative() && words[0].as_encoded_bytes().contains(&b'/');
        if let Some(hint) = is_relative_path.then(|| self.misplaced(program)).flatten() {
            why = format!("{why}; {hint}");
        }
        CannotRun::new(NOT_FOUND, why)
    }

    /// `keelbox run -- python app.py` looks for `app.py` in the volume, which is seldom what a new user meant.
    pub fn misplaced(&self, path: &Path) -> Option<String> {
        let full = self.callers_folder.join(path);
        (full.is_file() && !Path::new(VOLUME).join(path).exists()).then(|| {
            let (path, full) = (path.display(), full.display());
            format!("the command starts in the volume, which has no {path}; did you mean {full}?")
        })
    }
}

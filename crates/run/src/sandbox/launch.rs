//! Where, and with what environment, a command starts in the sandbox, and what to say if it cannot.

use super::channel::CannotRun;
use super::{Plan, home, scratch, volume};
use crate::{SECRET_VARIABLE, restart};
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::Command;

const CANNOT_RUN: u8 = 126;
const NOT_FOUND: u8 = 127;
/// What container engines give an image that names no other.
const IMAGES_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

#[derive(Clone)]
pub(super) struct Launch {
    has_volume: bool,
    has_image: bool,
    variables: Vec<(OsString, OsString)>,
    /// The one in which `keelbox run` was started, or an image's root.
    callers_folder: PathBuf,
    /// What the sandbox cannot show of the machine.
    pub left_out: String,
}

impl Launch {
    pub fn new(plan: &Plan) -> Self {
        let (has_volume, has_image) = (plan.has_volume, plan.image.is_some());
        let callers_folder = if has_image { "/".into() } else { plan.callers_folder.clone() };
        Self {
            has_volume,
            has_image,
            variables: plan.variables.clone(),
            callers_folder,
            left_out: String::new(),
        }
    }

    pub fn command(&self, words: &[OsString]) -> Command {
        let (mut command, home) = (Command::new(&words[0]), home::path(self.has_volume));
        if self.has_image {
            // Ours may hold the operator's secrets, and names the machine's files.
            command
                .env_clear()
                .env("PATH", IMAGES_PATH)
                .envs(std::env::var_os("TERM").map(|it| ("TERM", it)));
        } else {
            command.env_remove(SECRET_VARIABLE).env_remove(restart::VARIABLE);
            home::move_in(&mut command, home);
            scratch::take_temporary_files(&mut command);
        }
        command.args(&words[1..]).current_dir(volume()).env("PWD", volume()).env("HOME", home);
        command.envs(self.variables.iter().cloned());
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
        // An image's links could show us what the command cannot see.
        (!self.has_image && full.is_file() && !volume().join(path).exists()).then(|| {
            let (path, full) = (path.display(), full.display());
            format!("the command starts in the volume, which has no {path}; did you mean {full}?")
        })
    }
}

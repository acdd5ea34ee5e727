//! The command's home folder: a second root of the volume's filesystem, so it lasts as the volume does.

use super::mounts::{self, WRITABLE};
use super::{HOME, volume};
use crate::volume::tree::HOME_DOOR;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::{env, io, thread};

/// Installers that look for their programs under `HOME` unless a variable says where those are: the variable, its
/// default, and what is there once anything is installed.
const INSTALLERS: [(&str, &str, &str); 5] = [
    ("NVM_DIR", ".nvm", "versions"),
    ("PYENV_ROOT", ".pyenv", "versions"),
    ("PYTHONUSERBASE", ".local", "lib"),
    ("RBENV_ROOT", ".rbenv", "versions"),
    ("RUSTUP_HOME", ".rustup", "toolchains"),
];
/// The home folder of a run with no volume.
const SCRATCH_HOME: &str = "/tmp";
/// Parts of a home folder that programs expect to write.
const PARTS: [&str; 4] = ["XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_DATA_HOME", "XDG_STATE_HOME"];

/// The volume must be served by now.
pub fn mount() -> io::Result<()> {
    mounts::bind(&volume().join(OsStr::from_bytes(HOME_DOOR)), WRITABLE, Path::new(HOME))
}

/// Gives a way to [`mount`] it after this thread has given up its privileges.
pub fn mount_later() -> io::Result<impl FnOnce() -> io::Result<()>> {
    let (hold, released) = mpsc::channel();
    let mounter = thread::Builder::new().spawn(move || released.recv().map_or(Ok(()), |()| mount()))?;
    Ok(move || {
        hold.send(()).map_err(io::Error::other)?;
        mounter.join().expect("it does not panic")
    })
}

pub fn path(has_volume: bool) -> &'static str {
    if has_volume { HOME } else { SCRATCH_HOME }
}

/// Sends the command's state to `home`, and leaves its installed programs in the user's own home folder.
///
/// It may look the user up, which loads libraries. So it must never run in an image's root.
pub fn move_in(command: &mut Command, home: &str) {
    let Some(users) = env::home_dir().filter(|home| home.is_absolute()) else { return };
    for (variable, folder, sign) in INSTALLERS {
        if env::var_os(variable).is_none() && users.join(folder).join(sign).is_dir() {
            command.env(variable, users.join(folder));
        }
    }
    for variable in PARTS {
        let path = PathBuf::from(env::var_os(variable).unwrap_or_default());
        if let Ok(part) = path.strip_prefix(&users)
            && !super::lasts(&path)
        {
            command.env(variable, Path::new(home).join(part));
        }
    }
}

//! The control socket's file.

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{self, Mode, OFlags};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

const BACKLOG: i32 = 1024;

/// Removes the file when dropped.
pub struct ControlSocket {
    path: PathBuf,
    inode: u64,
}

impl ControlSocket {
    /// Gives a non-blocking listener. It replaces the socket of a run that has died.
    pub fn listen(path: &Path) -> Result<(Self, OwnedFd)> {
        if let Ok(found) = path.symlink_metadata() {
            ensure!(found.file_type().is_socket(), "it exists, and is not a socket");
            match connect(path) {
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => std::fs::remove_file(path)?,
                Err(error) => return Err(error).context("it is in use"),
                Ok(_) => bail!("another run uses it; to work beside that run, use `keelbox exec`"),
            }
        }
        let listener = socket(SocketFlags::NONBLOCK)?;
        // The file is made with this mode.
        fs::fchmod(&listener, Mode::RUSR | Mode::WUSR)?;
        at(path, |address| net::bind(&listener, address))?;
        net::listen(&listener, BACKLOG)?;
        Ok((Self { path: path.into(), inode: path.symlink_metadata()?.ino() }, listener))
    }
}

impl Drop for ControlSocket {
    fn drop(&mut self) {
        if self.path.symlink_metadata().is_ok_and(|found| found.ino() == self.inode) {
            let _ = std::fs::remove_file(&self.path);
        }
    }
}

pub fn connect(path: &Path) -> io::Result<OwnedFd> {
    let socket = socket(SocketFlags::empty())?;
    at(path, |address| net::connect(&socket, address)).map(|()| socket)
}

fn socket(flags: SocketFlags) -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags | SocketFlags::CLOEXEC, None)?)
}

/// An address holds only 108 bytes, so it names the folder by a descriptor.
fn at(path: &Path, call: impl FnOnce(&SocketAddrUnix) -> Result<(), Errno>) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let folder = fs::open(folder, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    let name = path.file_name().ok_or(Errno::ISDIR)?;
    Ok(call(&SocketAddrUnix::new(Path::new(&format!("/proc/self/fd/{}", folder.as_raw_fd())).join(name))?)?)
}

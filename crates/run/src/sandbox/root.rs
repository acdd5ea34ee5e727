//! The sandbox's root folder.

use super::image::Image;
use super::machine::Machine;
use super::mounts::{self, DEVICES, READ_ONLY, WRITABLE, path_of};
use super::outlets::Guard;
use super::{HOME, Plan, VOLUME, network, scratch, volume};
use crate::sys;
use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::mount::{self, MountAttrFlags, MountPropagationFlags, UnmountFlags};
use rustix::process::{self, getegid, geteuid};
use std::collections::BTreeSet;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// These are not the machine's.
const OWN_FOLDERS: [&str; 6] = ["/dev", "/proc", "/sys", "/tmp", VOLUME, HOME];
const HARMLESS_DEVICES: [&str; 6] = ["null", "zero", "full", "random", "urandom", "tty"];
const DEVICE_LINKS: [(&str, &str); 5] = [
    ("fd", "/proc/self/fd"),
    ("stdin", "/proc/self/fd/0"),
    ("stdout", "/proc/self/fd/1"),
    ("stderr", "/proc/self/fd/2"),
    ("ptmx", "pts/ptmx"),
];

/// Only a descriptor that was opened in this user namespace can be mounted in it.
pub fn open_fuse() -> Result<fs::File> {
    let fuse = fs::File::options().read(true).write(true).open("/dev/fuse");
    fuse.context("it needs FUSE, and cannot open /dev/fuse")
}

pub struct Root {
    /// The volume's `/dev/fuse`, which nobody serves yet.
    pub fuse: OwnedFd,
    /// What follows the machine's files, if those are shown.
    pub machine: Option<Machine>,
    pub guard: Guard,
    /// The gate's Unix sockets, which do not listen yet.
    pub sockets: Vec<OwnedFd>,
}

/// Builds a new root and moves into it.
pub fn build(plan: &Plan) -> Result<Root> {
    let fuse = open_fuse()?;
    mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
        .context("this machine allows no mounts in a new namespace")?;
    let covered = mounts::cover(&plan.secrets_devices).context("cannot hide the secret's filesystem")?;
    let table = mounts::table().context("cannot read /proc/self/mountinfo")?;
    let mount_points = table.into_iter().map(|it| it.point).collect();
    // Mounted over `/`, it hides nothing: paths start below it until we move in.
    let stage = mounts::create("tmpfs", &[("mode", "755")], WRITABLE, Path::new("/"))
        .context("cannot mount a tmpfs; it needs Linux 6.6 or later")?
        .root;
    let top = match &plan.image {
        Some(image) => image.mount_in(Path::new(&path_of(&stage)), plan)?,
        None => stage,
    };
    let root = PathBuf::from(path_of(&top));
    let inside = |path: &str| root.join(&path[1..]);
    let (mut machine, guard) = match plan.image {
        Some(_) => (None, Guard::for_an_image()?),
        None => show_machine(plan, &root, mount_points, &covered).map(|(it, guard)| (Some(it), guard))?,
    };
    let sockets = devices(&inside("/dev"), plan.image.as_ref()).context("cannot make its /dev")?;
    for folder in scratch::FOLDERS {
        let shown = match &mut machine {
            Some(machine) => machine.show_as_scratch(Path::new(folder)),
            None => mounts::create("tmpfs", &[], WRITABLE, &inside(folder)).map(drop).map_err(Into::into),
        };
        shown.with_context(|| format!("cannot show {folder}"))?;
    }

    let processes = mounts::create("proc", &[], WRITABLE, &inside("/proc"))
        .context("cannot mount its /proc; a container must not mask parts of its own")?;
    network::keep_closed_sockets(&inside("/proc")).context("cannot configure its network")?;
    sys::restrict_mount(processes.root.as_fd(), READ_ONLY, false).context("it needs Linux 6.6 or later")?;
    if plan.has_volume {
        mount_fuse(&fuse, &root.join(volume().strip_prefix("/")?))
            .context("this machine refuses a FUSE mount")?;
    }

    sys::restrict_mount(top.as_fd(), READ_ONLY, false).context("it needs Linux 6.6 or later")?;
    process::fchdir(&top)?;
    process::pivot_root(".", ".").context("cannot change to its root")?;
    // The old root now lies on ours, with whatever was mounted on it. Only `..` leads to the topmost of those.
    while mount_id(Path::new("/.."))? != mount_id(Path::new("/"))? {
        mount::unmount(".", UnmountFlags::DETACH).context("cannot leave the machine's root")?;
    }
    Ok(Root { fuse: fuse.into(), machine, guard, sockets })
}

fn mount_id(path: &Path) -> io::Result<u64> {
    Ok(statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID)?.stx_mnt_id)
}

/// Fills the empty folder `root` with all but the sandbox's own folders.
fn show_machine(
    plan: &Plan,
    root: &Path,
    mount_points: BTreeSet<PathBuf>,
    covered: &BTreeSet<PathBuf>,
) -> Result<(Machine, Guard)> {
    let inside = |path: &str| root.join(&path[1..]);
    OWN_FOLDERS.iter().try_for_each(|folder| fs::create_dir(inside(folder)))?;
    // The sandbox's `/dev` will cover this.
    let workshop = mounts::create("tmpfs", &[], WRITABLE, &inside("/dev"))?.root;
    let guard = Guard::probe(&inside("/dev")).context("cannot try Landlock")?;
    fs::create_dir(inside("/dev/empty"))?;
    let mut machine = Machine::new(mount_points, root, mounts::locate(&inside("/dev/empty"))?, covered);
    for entry in fs::read_dir("/")? {
        let path = entry?.path();
        if !OWN_FOLDERS.iter().any(|own| path == Path::new(own)) {
            machine.show(&path, guard)?;
        }
    }
    plan.names.cover_files(&inside("/dev"), &inside("/etc")).context("cannot give it its names")?;
    sys::restrict_mount(workshop.as_fd(), READ_ONLY, false).context("it needs Linux 6.6 or later")?;
    mounts::bind(Path::new("/sys"), READ_ONLY, &inside("/sys")).context("cannot show /sys")?;
    Ok((machine, guard))
}

/// Gives the sockets that it makes for an image.
fn devices(dev: &Path, image: Option<&Image>) -> io::Result<Vec<OwnedFd>> {
    let folder = mounts::create("tmpfs", &[("mode", "755")], WRITABLE, dev)?;
    for name in HARMLESS_DEVICES {
        fs::File::create(dev.join(name))?;
        let flags = DEVICES | MountAttrFlags::MOUNT_ATTR_RDONLY;
        mounts::bind(&Path::new("/dev").join(name).canonicalize()?, flags, &dev.join(name))?;
    }
    DEVICE_LINKS.iter().try_for_each(|(name, target)| symlink(target, dev.join(name)))?;
    ["pts", "shm"].iter().try_for_each(|name| fs::create_dir(dev.join(name)))?;
    mounts::create("devpts", &[("ptmxmode", "666")], DEVICES, &dev.join("pts"))?;
    let sockets = image.map_or(Ok(Vec::new()), |it| it.bind_sockets(dev))?;
    sys::restrict_mount(folder.root.as_fd(), READ_ONLY, false).map(|()| sockets)
}

pub fn mount_fuse(fuse: &fs::File, at: &Path) -> io::Result<()> {
    let [fuse, user, group] =
        [fuse.as_raw_fd() as u32, geteuid().as_raw(), getegid().as_raw()].map(|number| number.to_string());
    let options = [
        ("source", "keelbox"),
        ("subtype", "keelbox"),
        ("fd", &fuse),
        ("rootmode", "40000"),
        ("user_id", &user),
        ("group_id", &group),
        ("allow_other", ""),
        ("default_permissions", ""),
        // A write returns only once its pages have been written back.
        ("sync", ""),
    ];
    mounts::create("fuse", &options, WRITABLE | MountAttrFlags::MOUNT_ATTR_NOATIME, at).map(drop)
}

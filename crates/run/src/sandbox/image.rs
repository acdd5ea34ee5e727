//! A container image as the sandbox's root.
//!
//! An image is a stranger's files, so nothing is made in it or mounted through its links. The root is an overlay of two
//! read-only layers. The upper is ours, and has every mount point and the folders that lead there. So it hides whatever
//! the image has under those names. The overlay has inodes of its own, so the image's sockets and pipes lead nowhere,
//! and it is mounted so that no device opens.

use super::mounts::{self, READ_ONLY, WRITABLE, path_of};
use super::{HOME, Plan, network, volume};
use anyhow::{Context, Result, bail, ensure};
use rustix::net::{self, AddressFamily, SocketAddrUnix};
use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

/// As many as Linux follows in one path.
const MAX_LINKS: usize = 40;
/// The image's own are hidden.
const OWN_FOLDERS: [&str; 5] = ["/dev", "/proc", "/sys", "/tmp", HOME];
/// All that it sees of `/sys`. Runtimes count the processors there.
const PROCESSORS: &str = "/sys/devices/system";

/// Its paths inside have no links in them, and none leads to another.
pub struct Image {
    folder: PathBuf,
    /// Where the volume is mounted, if there is one.
    pub mount: Option<PathBuf>,
    etc: PathBuf,
    /// Where the command finds each of the gate's Unix sockets.
    pub sockets: Vec<PathBuf>,
}

impl Image {
    pub fn open<'a>(
        folder: &Path,
        mount: Option<&Path>,
        sockets: impl Iterator<Item = &'a Path>,
    ) -> Result<Self> {
        let folder = folder.canonicalize()?;
        ensure!(folder.is_dir(), "it is not a folder; unpack the image into one");
        ensure!(
            !["oci-layout", "repositories"].iter().any(|it| folder.join(it).is_file())
                || folder.join("etc").symlink_metadata().is_ok(),
            "it holds an image's layers, and not its files; unpack it with `docker export` or `umoci unpack`"
        );
        // A link that leads to nothing of the image's own is hidden.
        let etc = follow(&folder, Path::new("/etc")).ok();
        let etc = etc.filter(|it| !OWN_FOLDERS.iter().any(|own| overlap(it, Path::new(own))));
        let etc = etc.unwrap_or_else(|| "/etc".into());
        let mut taken = Vec::from_iter(OWN_FOLDERS.map(PathBuf::from));
        taken.extend(["hosts", "resolv.conf"].map(|name| etc.join(name)));
        let mut place = |path: &Path| {
            let real = place_of(&folder, path).with_context(|| format!("cannot use {}", path.display()))?;
            if let Some(other) = taken.iter().find(|other| overlap(&real, other)) {
                bail!("cannot use {}, since the sandbox needs {}", path.display(), other.display());
            }
            taken.push(real.clone());
            Ok(real)
        };
        let (mount, sockets) =
            (mount.map(&mut place).transpose()?, sockets.map(place).collect::<Result<_>>()?);
        Ok(Self { folder, mount, etc, sockets })
    }

    /// Mounts the root in the empty folder `stage`, with nothing in its own folders yet.
    pub(super) fn mount_in(&self, stage: &Path, plan: &Plan) -> Result<OwnedFd> {
        let (layer, root) = (stage.join("layer"), stage.join("root"));
        fs::create_dir(&root)?;
        fs::create_dir(&layer)?;
        let layer = mounts::create("tmpfs", &[("mode", "755")], WRITABLE, &layer)?.root;
        self.lay_out(Path::new(&path_of(&layer)), plan).context("cannot make its mount points")?;
        let image = mounts::locate(&self.folder)?;
        let layers = [path_of(&layer), path_of(&image)].join(":");
        let made = mounts::create("overlay", &[("lowerdir", &layers), ("xino", "off")], READ_ONLY, &root);
        let overlay = made.with_context(|| {
            format!(
                "cannot show {} through overlayfs; without root, nothing may be mounted inside that folder",
                self.folder.display()
            )
        })?;
        if Path::new(PROCESSORS).is_dir() {
            let at = below(Path::new(&path_of(&overlay.root)), Path::new(PROCESSORS));
            mounts::bind(Path::new(PROCESSORS), READ_ONLY, &at).context("cannot show /sys")?;
        }
        Ok(overlay.root)
    }

    fn lay_out(&self, layer: &Path, plan: &Plan) -> io::Result<()> {
        for own in OWN_FOLDERS.iter().chain([&PROCESSORS]).map(Path::new).chain([volume()]) {
            self.make_folders(layer, own)?;
        }
        self.make_folders(layer, &self.etc)?;
        plan.names.write_for_an_image(&below(layer, &self.etc))?;
        for (number, path) in self.sockets.iter().enumerate() {
            self.make_folders(layer, path.parent().expect("it is not the root"))?;
            symlink(Path::new("/dev").join(socket_name(number)), below(layer, path))?;
        }
        Ok(())
    }

    /// Each has the owner and mode of the image's, if that has such a folder.
    fn make_folders(&self, layer: &Path, path: &Path) -> io::Result<()> {
        let (mut ours, mut theirs) = (layer.to_path_buf(), Some(self.folder.clone()));
        for name in path.iter().skip(1) {
            ours.push(name);
            let found = theirs.map(|it| it.join(name)).and_then(|it| Some((it.symlink_metadata().ok()?, it)));
            let metadata;
            (metadata, theirs) = found.filter(|(it, _)| it.is_dir()).unzip();
            match (fs::create_dir(&ours), metadata) {
                (Err(error), _) if error.kind() == io::ErrorKind::AlreadyExists => {}
                (Err(error), _) => return Err(error),
                (Ok(()), Some(metadata)) => super::machine::copy_owner_and_mode(&metadata, &ours)?,
                (Ok(()), None) => fs::set_permissions(&ours, fs::Permissions::from_mode(0o755))?,
            }
        }
        Ok(())
    }

    /// Makes the gate's sockets in the sandbox's `dev`, in the order of [`Self::sockets`].
    /// They refuse every call until [the network is up](super::network::set_up), so a rehearsal reaches nobody.
    pub(super) fn bind_sockets(&self, dev: &Path) -> io::Result<Vec<OwnedFd>> {
        let bind = |number| {
            let (path, socket) = (dev.join(socket_name(number)), network::stream(AddressFamily::UNIX)?);
            net::bind(&socket, &SocketAddrUnix::new(&path)?)?;
            fs::set_permissions(path, fs::Permissions::from_mode(0o666)).map(|()| socket)
        };
        (0..self.sockets.len()).map(bind).collect()
    }
}

fn socket_name(number: usize) -> String {
    format!("keelbox-{number}.sock")
}

fn below(folder: &Path, path: &Path) -> PathBuf {
    folder.join(path.strip_prefix("/").unwrap_or(path))
}

fn overlap(one: &Path, other: &Path) -> bool {
    one.starts_with(other) || other.starts_with(one)
}

/// Where something of ours must lie for `path` to name it. It takes the place of the last name, even if that is a link.
fn place_of(image: &Path, path: &Path) -> Result<PathBuf> {
    ensure!(path.is_absolute(), "write a full path, like /var/lib/app");
    let (folder, name) = path.parent().zip(path.file_name()).context("write a path like /var/lib/app")?;
    let real = follow(image, folder)?.join(name);
    // The kernel's list of a process's mappings could not be read back.
    ensure!(real.to_str().is_some_and(|it| !it.contains(char::is_control)), "{real:?} is not plain text");
    Ok(real)
}

/// Follows links as the command will: none leaves the image. What is missing counts as a folder.
fn follow(image: &Path, path: &Path) -> Result<PathBuf> {
    let steps = |path: &Path| Vec::from_iter(path.components().map(|it| PathBuf::from(it.as_os_str())));
    let (mut real, mut rest, mut links) = (PathBuf::from("/"), VecDeque::from(steps(path)), 0);
    while let Some(step) = rest.pop_front() {
        match step.components().next() {
            Some(Component::ParentDir) => drop(real.pop()),
            Some(Component::RootDir) => real = step,
            Some(Component::Normal(name)) => {
                real.push(name);
                let is_own = OWN_FOLDERS.iter().any(|own| real.starts_with(own));
                if !is_own && let Ok(target) = fs::read_link(below(image, &real)) {
                    links += 1;
                    ensure!(links <= MAX_LINKS, "the image has too many links on the way there");
                    real.pop();
                    steps(&target).into_iter().rev().for_each(|it| rest.push_front(it));
                }
            }
            _ => {}
        }
    }
    Ok(real)
}

//! Keeps the file that holds the tenant's secret out of the sandbox, however it is replaced.
//!
//! A mount on the file, or on a folder above it, would go as soon as that was replaced. So the overlays that lead to it
//! get a layer that takes its name out. A link on its path may be pointed at a new version, whose name is not known. So
//! the link is taken out too, and the folder into which it leads shows nothing new. Neither is done where that would
//! touch other files, which may be the program's, except in a volume of Kubernetes.

use super::machine::{copy_owner_and_mode, stand_in};
use super::mounts::{self, READ_ONLY, WRITABLE, path_of};
use crate::sys;
use rustix::fs::{CWD, FileType, Mode};
use std::collections::BTreeSet;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::{fs, io};

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

/// The link to the present version of a volume of Kubernetes.
const KUBERNETES_LINK: &str = "..data";

pub struct Hidden {
    /// With no links in it.
    file: PathBuf,
    /// The file, and the links on its path that lead to nothing else.
    pub names: BTreeSet<PathBuf>,
    /// The folders that are to show nothing new, the outer ones first.
    pub folders_of_versions: BTreeSet<PathBuf>,
    /// Stands for `/`, and has only the ways to the names.
    masks: OwnedFd,
}

impl Hidden {
    /// `None` if the file has no name, as one in memory. The masks are made at `masks`.
    pub fn new(path: &Path, masks: &Path) -> io::Result<Option<Self>> {
        let file = match path.canonicalize() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        fs::create_dir(masks)?;
        let mut names = BTreeSet::from([file.clone()]);
        let (mut folders_of_versions, mut ways, mut links) =
            (BTreeSet::new(), vec![std::path::absolute(path)?], BTreeSet::new());
        while let Some(way) = ways.pop().filter(|_| links.len() <= MAX_LINKS) {
            for link in way.ancestors().filter(|it| it.is_symlink()) {
                let link = with_real_folder(link)?;
                if links.insert(link.clone()) {
                    let target =
                        PathBuf::from_iter(link.with_file_name("").join(link.read_link()?).components());
                    let may_freeze = |it: &&Path| link.ends_with(KUBERNETES_LINK) || leads_only_to(it, &file);
                    folders_of_versions
                        .extend(with_real_folder(&target)?.parent().filter(may_freeze).map(Into::into));
                    if leads_only_to(&link.canonicalize()?, &file) {
                        names.insert(link);
                    }
                    ways.push(target);
                }
            }
        }
        names.iter().try_for_each(|name| make_mask(Path::new("/"), name, masks))?;
        Ok(Some(Self { file, names, folders_of_versions, masks: mounts::locate(masks)? }))
    }

    /// The top layer for an overlay of this folder, which has no links in it, if it leads to one of the names.
    pub fn mask(&self, folder: &Path) -> io::Result<Option<OwnedFd>> {
        let below_root = folder
            .strip_prefix("/")
            .ok()
            .filter(|_| self.names.iter().any(|it| it.starts_with(folder) && it != folder));
        below_root.map(|it| mounts::locate(&Path::new(&path_of(&self.masks)).join(it))).transpose()
    }

    /// Has `at`, which shows this folder, keep the entries that it has now.
    pub fn freeze(&self, folder: &Path, at: &Path) -> io::Result<()> {
        let shown = mounts::locate(at)?;
        let frozen = mounts::create("tmpfs", &[("mode", "755")], WRITABLE, at)?.root;
        // A folder that we may not list shows nothing.
        for entry in fs::read_dir(path_of(&shown)).into_iter().flatten().flatten() {
            // Its neighbours may be links through a version that is about to be removed.
            let real = folder.join(entry.file_name()).canonicalize().ok();
            let source = real.filter(|it| it.is_file() && it.starts_with(folder)).unwrap_or(entry.path());
            let Some(kind) = fs::symlink_metadata(&source).ok().filter(|_| source != self.file) else {
                continue;
            };
            stand_in(&source, &kind, &at.join(entry.file_name()))?;
            if kind.is_file() || kind.is_dir() {
                mounts::bind(&source, READ_ONLY, &at.join(entry.file_name()))?;
            }
        }
        copy_owner_and_mode(&fs::metadata(folder)?, at)?;
        sys::restrict_mount(frozen.as_fd(), READ_ONLY, false)
    }
}

/// Whether `path` is `file`, or a folder with nothing but ways to it. Neither has links in it.
fn leads_only_to(path: &Path, file: &Path) -> bool {
    let is_way = |entry: fs::DirEntry| {
        entry.path().canonicalize().is_ok_and(|it| it.starts_with(path) && file.starts_with(it))
    };
    let mut folders = file.ancestors().skip(1).take_while(|it| it.starts_with(path));
    file.starts_with(path)
        && folders.all(|it| fs::read_dir(it).is_ok_and(|entries| entries.flatten().all(is_way)))
}

/// Fills `mask`, which stands for `folder`, with the folders down to `file`, and a whiteout in place of that.
fn make_mask(folder: &Path, file: &Path, mask: &Path) -> io::Result<()> {
    let name = file.iter().nth(folder.iter().count()).ok_or(io::ErrorKind::IsADirectory)?;
    let (next, mask) = (folder.join(name), mask.join(name));
    if next == file {
        return Ok(rustix::fs::mknodat(CWD, mask, FileType::CharacterDevice, Mode::empty(), 0)?);
    }
    fs::create_dir_all(&mask)?;
    make_mask(&next, file, &mask)?;
    copy_owner_and_mode(&fs::metadata(next)?, &mask)
}

fn with_real_folder(path: &Path) -> io::Result<PathBuf> {
    match (path.parent(), path.file_name()) {
        (Some(folder), Some(name)) => Ok(folder.canonicalize()?.join(name)),
        _ => path.canonicalize(),
    }
}

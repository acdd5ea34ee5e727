//! Which of the machine's names hold the tenant's secret, as its file is replaced and the links on its path are moved.
//!
//! A mount on the file, or on a folder above it, would go as soon as that was replaced. So each folder on the way to it
//! is [listed](super::listed), and shows an entry only once the path has been followed again. A folder that cannot be
//! listed is behind an overlay, with a layer that takes the name out.

use super::machine::copy_owner_and_mode;
use super::mounts::{self, READ_ONLY, path_of};
use super::scratch;
use super::versions::{Inode, Places, Versions, inode_of};
use crate::sys;
use rustix::fs::{CWD, FileType, Mode};
use rustix::thread::UnshareFlags;
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::{fs, io, thread};

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

/// The link to the present version of a volume of Kubernetes. The name of each version begins with two dots too.
const KUBERNETES_LINK: &str = "..data";

pub struct Hidden {
    pub trail: Trail,
    /// A thread that keeps the machine's view of its files, and gives each trail's successor.
    scout: (Sender<Trail>, Receiver<io::Result<Trail>>),
    /// Stands for `/`, and has only the ways to the first trail's names.
    masks: OwnedFd,
}

/// Where the secret's path leads. No path here has a link among its folders.
#[derive(Clone, Default, PartialEq)]
pub struct Trail {
    /// The file, which may be missing, and its earlier versions that are still there.
    files: Places,
    /// With their targets.
    links: BTreeMap<PathBuf, PathBuf>,
    /// Those of the links that lead to nothing else.
    own_links: BTreeSet<PathBuf>,
    /// The folders into which a link has led while they held nothing but the secret.
    folders_of_versions: BTreeSet<PathBuf>,
}

struct Scout {
    path: PathBuf,
    versions: Versions,
}

impl Scout {
    fn follow(&mut self, trail: Trail) -> Trail {
        let (mut trail, file) = trail.follow(&self.path);
        self.versions.locate(&file, &mut trail.files);
        trail
    }
}

impl Hidden {
    /// `None` if the file has no name, as one in memory. The masks are made at `masks`. [`Versions`] has the `notes`.
    pub fn new(path: &Path, notes: fs::File, masks: &Path) -> io::Result<Option<Self>> {
        match path.canonicalize() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let path = std::path::absolute(path)?;
        let ((orders, trails), (report, reports)) = (mpsc::channel::<Trail>(), mpsc::channel());
        thread::Builder::new().spawn(move || {
            let unshared = sys::unshare(UnshareFlags::NEWNS);
            let (versions, files) = Versions::recall(notes);
            let (mut scout, first) = (Scout { path, versions }, Trail { files, ..Trail::default() });
            report.send(unshared.map(|()| scout.follow(first))).ok()?;
            trails.into_iter().try_for_each(|trail| report.send(Ok(scout.follow(trail))).ok())
        })?;
        let trail = reports.recv().map_err(io::Error::other)??;
        fs::create_dir(masks)?;
        trail.names().try_for_each(|name| make_mask(Path::new("/"), name, masks))?;
        Ok(Some(Self { trail, scout: (orders, reports), masks: mounts::locate(masks)? }))
    }

    /// Follows the path again, and says whether anything on it has changed.
    pub fn follow(&mut self) -> bool {
        let _ = self.scout.0.send(self.trail.clone());
        let Ok(Ok(trail)) = self.scout.1.recv() else { return false };
        trail.cover_files();
        std::mem::replace(&mut self.trail, trail) != self.trail
    }

    /// The top layer for an overlay of this folder, which has no links in it, if it has one.
    pub fn mask(&self, folder: &Path) -> Option<OwnedFd> {
        mounts::locate(&Path::new(&path_of(&self.masks)).join(folder.strip_prefix("/").ok()?)).ok()
    }
}

impl Trail {
    /// Also gives where the path leads now.
    fn follow(mut self, path: &Path) -> (Self, PathBuf) {
        let (file, links) = resolve(path);
        let is_there = |path: &Path| path.canonicalize().is_ok_and(|it| it == path);
        self.files.retain(|file, known| is_there(file) && known.is_some() && inode_of(file) == *known);
        self.files.insert(file.clone(), inode_of(&file));
        self.folders_of_versions.retain(|folder| is_there(folder));
        self.own_links.clear();
        for (link, target) in &links {
            let folder = link.with_file_name("").join(target).parent().map(|it| resolve(it).0);
            self.folders_of_versions.extend(folder.filter(|it| leads_only_to(it, &file)));
            if leads_only_to(&resolve(link).0, &file) {
                self.own_links.insert(link.clone());
            }
        }
        (Self { links, ..self }, file)
    }

    fn names(&self) -> impl Iterator<Item = &PathBuf> {
        self.files.keys().chain(&self.own_links)
    }

    pub fn hides(&self, path: &Path) -> bool {
        self.names().any(|it| it == path)
    }

    /// Whether it is a version, under whatever name.
    pub fn has(&self, inode: Inode) -> bool {
        self.files.values().any(|it| *it == Some(inode))
    }

    pub fn passes(&self, path: &Path) -> bool {
        self.files.keys().chain(self.links.keys()).any(|it| it.starts_with(path))
    }

    /// A link that has moved since it was followed may lead to a version that is yet to be hidden.
    pub fn allows_link(&self, link: &Path, target: &Path) -> bool {
        !self.passes(link) || self.links.get(link).is_some_and(|it| it == target)
    }

    /// Whether a new entry is likely to be the next version, to which no link leads yet.
    pub fn expects(&self, path: &Path) -> bool {
        let (Some(folder), Some(name)) = (path.parent(), path.file_name()) else { return false };
        let is_scratch = || scratch::shown_at(folder).is_some_and(|it| scratch::is_folder(&it));
        !self.passes(path)
            && match self.links.contains_key(&folder.join(KUBERNETES_LINK)) {
                true => name.as_encoded_bytes().starts_with(b".."),
                false => self.folders_of_versions.contains(folder) && !is_scratch(),
            }
    }

    /// A version may have been shown before a link led to it. It becomes a device that cannot be opened.
    fn cover_files(&self) {
        for (file, inode) in self.files.iter().filter(|(file, _)| !super::lasts(file)) {
            for path in scratch::shown_at(file).iter().chain([file]) {
                if fs::symlink_metadata(path)
                    .is_ok_and(|it| it.is_file() && Some(it.ino()) == inode.map(|it| it.number))
                {
                    let _ = mounts::bind(Path::new("/dev/null"), READ_ONLY, path);
                }
            }
        }
    }
}

/// Where an absolute path leads, or will once its missing parts are there, and the links on the way.
fn resolve(path: &Path) -> (PathBuf, BTreeMap<PathBuf, PathBuf>) {
    let steps_of = |path: &Path| Vec::from_iter(path.iter().rev().map(PathBuf::from));
    let (mut reached, mut steps, mut links) = (PathBuf::new(), steps_of(path), Vec::new());
    while let Some(step) = steps.pop() {
        if step == Path::new("..") {
            reached.pop();
        } else if step != Path::new(".") {
            reached.push(step);
        }
        if let Some(target) = reached.read_link().ok().filter(|_| links.len() < MAX_LINKS) {
            steps.extend(steps_of(&target));
            links.push((reached.clone(), target));
            reached.pop();
        }
    }
    (reached, links.into_iter().collect())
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

//! What an archive in a folder needs beyond the library.

use std::{
    fs,
    io::{self, ErrorKind::NotFound},
    os::unix::fs::{MetadataExt, fchown},
    path::{Path, PathBuf},
    sync::Arc,
};

use keelbox_machine::Machine;
use rustix::fs::{Mode, OFlags, openat};

use crate::{Fault, format::PackId};

/// The library puts this, and a number, after the name of a file that it is still writing.
const UNFINISHED: char = '#';

/// Makes a folder and those above it, so that they outlast a power cut.
pub(crate) fn create(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(|parent| fs::File::open(parent)?.sync_all())
}

/// Gives an `object` that root has made, and its folders, to the archive's owner, whose archiver must go on with them.
/// A filesystem that refuses this has owners of its own choosing.
pub(crate) async fn hand_over(archive: Arc<Path>, object: String) {
    let work = move || {
        let mut file = fs::File::open(archive)?;
        let owner = file.metadata()?;
        for name in object.split('/').take_while(|_| owner.uid() != 0) {
            // The owner could have put a link here, to a file that it must not get.
            let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            file = openat(&file, name, flags, Mode::empty())?.into();
            let found = file.metadata()?;
            if found.uid() == 0 && (found.is_dir() || found.nlink() == 1) {
                fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
            }
        }
        io::Result::Ok(())
    };
    if rustix::process::geteuid().is_root() {
        let _ = Machine::os().blocking(work).await;
    }
}

/// Each object's name and size. The library leaves out one that it cannot examine, or that is deleted meanwhile, so it
/// could hide a pack from `forget`, or show a late manifest as the highest.
pub(crate) async fn list(folder: PathBuf) -> Result<Vec<(String, u64)>, Fault> {
    with_names(folder, |folder, names| {
        let sized = |name: String| match fs::metadata(folder.join(&name)) {
            Err(error) if error.kind() == NotFound => Ok((name, 0)),
            found => Ok((name, found?.len())),
        };
        names.into_iter().filter(|name| !name.contains(UNFINISHED)).map(sized).collect()
    })
    .await
}

/// Removes the unfinished packs of manifests up to `number`, and makes all of the folder's removals outlast a power cut.
pub(crate) async fn sweep(folder: PathBuf, number: u64) -> Result<(), Fault> {
    with_names(folder, move |folder, names| {
        for name in names {
            let pack = name.split_once(UNFINISHED).and_then(|(pack, _)| PackId::parse(pack));
            if pack.is_some_and(|pack| pack.manifest <= number) {
                match fs::remove_file(folder.join(name)) {
                    Err(error) if error.kind() == NotFound => {}
                    removed => removed?,
                }
            }
        }
        fs::File::open(folder)?.sync_all()
    })
    .await
}

/// A folder that has yet to be made needs no `job`.
async fn with_names<T: Default + Send + 'static>(
    folder: PathBuf,
    job: impl FnOnce(&Path, Vec<String>) -> io::Result<T> + Send + 'static,
) -> Result<T, Fault> {
    let work = move || {
        let name = |file: io::Result<fs::DirEntry>| Ok(file?.file_name().to_string_lossy().into_owned());
        let outcome = match fs::read_dir(&folder).and_then(|files| files.map(name).collect()) {
            Err(error) if error.kind() == NotFound => Ok(T::default()),
            names => names.and_then(|names| job(&folder, names)),
        };
        outcome.map_err(|error| Fault::Store(format!("{}: {error}", folder.display())))
    };
    Machine::os().blocking(work).await
}

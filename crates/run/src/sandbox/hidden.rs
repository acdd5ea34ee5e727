//! Keeps the file that holds the tenant's secret out of the sandbox.
//!
//! A mount on the file itself would go as soon as the file was replaced. So its folder is shown without that name.

use super::mounts::{self, READ_ONLY};
use rustix::fs::{CWD, FileType, Mode};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

pub struct Hidden {
    /// With no links in it.
    pub file: PathBuf,
    pub folder: PathBuf,
    /// An overlay's top layer, which takes the name out. `None` if the next secret will have another path.
    pub mask: Option<OwnedFd>,
}

impl Hidden {
    /// `None` if the file has no name, as one in memory. The mask is made at `mask`.
    pub fn new(path: &Path, mask: &Path) -> io::Result<Option<Self>> {
        let file = match path.canonicalize() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        if leads_through_versions(path) {
            let folder = std::path::absolute(path)?.with_file_name("").canonicalize()?;
            return Ok(Some(Self { file, folder, mask: None }));
        }
        let (Some(folder), Some(name)) = (file.parent(), file.file_name()) else { return Ok(None) };
        super::machine::stand_in(folder, &fs::metadata(folder)?, mask)?;
        let permissions = fs::metadata(mask)?.permissions();
        rustix::fs::chmod(mask, Mode::RWXU)?;
        rustix::fs::mknodat(CWD, mask.join(name), FileType::CharacterDevice, Mode::empty(), 0)?;
        fs::set_permissions(mask, permissions)?;
        Ok(Some(Self { folder: folder.into(), mask: Some(mounts::locate(mask)?), file }))
    }

    /// Shows the folder's other files in the empty folder `at`, as they are now.
    pub fn show_other_files(&self, at: &Path) -> io::Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if let Some(file) = entry.path().canonicalize().ok().filter(|it| it.is_file() && *it != self.file)
            {
                fs::File::create(at.join(entry.file_name()))?;
                mounts::bind(&file, READ_ONLY, &at.join(entry.file_name()))?;
            }
        }
        Ok(())
    }
}

/// Kubernetes makes each secret a link through `..data`, which it points at a new folder for each version.
fn leads_through_versions(path: &Path) -> bool {
    fs::read_link(path).is_ok_and(
        |to| matches!(to.components().next(), Some(Component::Normal(first)) if first.as_bytes().starts_with(b"..")),
    )
}

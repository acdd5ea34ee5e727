//! Reading the two files that a node starts from.

use std::{
    fs,
    io::{self, Read},
    path::{Path, PathBuf},
};

use zeroize::Zeroizing;

use crate::{Bundle, Error, PlatformKey, Sealer};

/// Far more than the bundle of the largest ledger needs.
const MAX_FILE_BYTES: u64 = 16 << 20;
const KEY_FILE_ROOM: usize = 4096;

/// Why a node's file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {}: {}", .0.display(), .1)]
    Unreadable(PathBuf, io::Error),
    #[error("cannot use {}: {}", .0.display(), .1)]
    Unusable(PathBuf, Error),
    #[error(
        "cannot unseal {}: it was sealed under another platform key, or has been changed. If the node has a new \
         key, put that in the node's folder under the fleet's nodes/, run `keelbox init` again, and copy the new \
         bundle here. The node's data stays readable",
        .0.display()
    )]
    OtherKey(PathBuf),
}

fn read(path: &Path) -> Result<Zeroizing<Vec<u8>>, FileError> {
    // A buffer that grew would leave a copy of the platform key behind.
    let mut bytes = Zeroizing::new(Vec::with_capacity(KEY_FILE_ROOM));
    let read = fs::File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes));
    read.map(|_| bytes).map_err(|error| FileError::Unreadable(path.into(), error))
}

impl PlatformKey {
    pub fn read(path: &Path) -> Result<Self, FileError> {
        String::from_utf8_lossy(&read(path)?).parse().map_err(|error| FileError::Unusable(path.into(), error))
    }
}

impl Bundle {
    pub fn read(path: &Path, sealer: &dyn Sealer) -> Result<Self, FileError> {
        Self::unseal(&read(path)?, sealer).map_err(|error| match error {
            Error::NotAuthentic => FileError::OtherKey(path.into()),
            other => FileError::Unusable(path.into(), other),
        })
    }
}

//! Where a tenant's volumes are kept in its region. `docs/internals/volumes.md` describes it.

use keelbox_enclave::{
    Space, Txn,
    files::{Extents, FileError},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::holder::Holder;

pub const FORMAT: u8 = 1;
/// A read of a few bytes decrypts a whole extent, and each extent costs a key.
pub const EXTENT_BYTES: usize = 16 << 10;

/// The first byte of a key in [`Space::Volumes`].
#[derive(Clone, Copy)]
pub enum Kind {
    /// The tenant's [`Counters`].
    Counters = 0,
    /// Then a name: a [`Volume`].
    Volume = 1,
    /// Then a volume's id: it has been deleted, and its rows and files have yet to be.
    Deleted = 2,
    /// Then a volume's id and the client's key.
    Row = 3,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub volumes_made: u32,
    /// What volumes have added since the tenant went over its quota.
    pub overdraft_bytes: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Volume {
    pub format: u8,
    pub id: VolumeId,
}

/// Never used again within a tenant's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeId(pub [u8; 4]);

impl VolumeId {
    pub fn row(self, key: &[u8]) -> Vec<u8> {
        [&[Kind::Row as u8], &self.0[..], key].concat()
    }

    /// Starts the keys of its files in [`Space::Extents`], far from those of S3's files.
    pub fn files(self) -> Vec<u8> {
        [&[0xff], &self.0[..]].concat()
    }

    pub fn file<'a, 'txn>(self, txn: &'a mut Txn<'txn>, file: u64) -> Result<Extents<'a, 'txn>, FileError> {
        Extents::open(txn, &[self.files(), file.to_be_bytes().into()].concat(), EXTENT_BYTES)
    }

    /// The id after this one, whose keys end this one's.
    pub fn next(self) -> Self {
        Self((u32::from_be_bytes(self.0) + 1).to_be_bytes())
    }

    /// Holders are in a space that a restore leaves out, so no session outlives one.
    pub fn holder(self, txn: &mut Txn) -> Result<Option<Holder>, FileError> {
        get(txn, Space::Holders, &self.0)
    }
}

pub fn key(kind: Kind, rest: &[u8]) -> Vec<u8> {
    [&[kind as u8], rest].concat()
}

pub fn volume(txn: &mut Txn, name: &str) -> Result<Option<VolumeId>, FileError> {
    match get::<Volume>(txn, Space::Volumes, &key(Kind::Volume, name.as_bytes()))? {
        Some(Volume { format, .. }) if format != FORMAT => Err(FileError::UnknownFormat),
        found => Ok(found.map(|volume| volume.id)),
    }
}

pub fn counters(txn: &mut Txn) -> Result<Counters, FileError> {
    Ok(get(txn, Space::Volumes, &key(Kind::Counters, &[]))?.unwrap_or_default())
}

pub fn put(txn: &mut Txn, space: Space, key: &[u8], value: &impl Serialize) -> Result<(), FileError> {
    Ok(txn.put(space, key, postcard::to_stdvec(value).expect("it is plain data").into())?)
}

fn get<T: DeserializeOwned>(txn: &mut Txn, space: Space, key: &[u8]) -> Result<Option<T>, FileError> {
    let decode = |value: bytes::Bytes| postcard::from_bytes(&value).map_err(|_| FileError::UnknownFormat);
    txn.get(space, key)?.map(decode).transpose()
}

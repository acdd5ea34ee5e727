//! Hashes: each field is the name of an entry.

use bytes::Bytes;
use keelbox_enclave::{Blob, Txn};

use super::{Header, Keyspace, Kind, Result};

#[derive(Clone, Copy)]
pub struct Hash(pub Header<0>);

impl Hash {
    /// An empty one if the key is missing.
    pub fn open(keys: &mut Keyspace, key: &[u8]) -> Result<Self> {
        keys.open(key, Kind::Hash).map(Self)
    }

    /// A field's value, which is not read.
    pub fn get(&self, txn: &mut Txn, field: &[u8]) -> Result<Option<Blob>> {
        self.0.entries.blob(txn, field)
    }

    /// Up to `limit` fields in order, from `from` and before `to`.
    pub fn scan(
        &self,
        txn: &mut Txn,
        from: &[u8],
        to: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Blob)>> {
        self.0.entries.scan(txn, from, to, limit.min(self.0.len as usize))
    }

    pub fn set(&mut self, txn: &mut Txn, field: &[u8], value: Bytes) -> Result<()> {
        let old_len = self.get(txn, field)?.map(|old| old.len());
        self.0.len += u64::from(old_len.is_none());
        self.0.entries.put(txn, field, old_len, Blob::prepare(value))
    }

    /// Says whether the field was there.
    pub fn delete(&mut self, txn: &mut Txn, field: &[u8]) -> Result<bool> {
        txn.expect_write();
        let Some(old) = self.get(txn, field)?.filter(|_| self.0.len > 0) else { return Ok(false) };
        self.0.len -= 1;
        self.0.entries.delete(txn, field, old.len()).map(|()| true)
    }
}

//! Hashes. Each field is an entry of its own under the hash's number, so changing one costs a small commit, and
//! deleting or renaming the hash changes only its header.

use bytes::Bytes;
use keelbox_enclave::{
    Blob,
    Space::{Due, Fields, Records},
    Txn, TxnError,
};

use super::{
    Keyspace, Meta, Result, after,
    meta::{DUE_FIELDS, pack, unpack, unreadable},
    wrong_type,
};

/// A hash of up to this many fields is deleted at once. A larger one leaves them to the background.
const FEW_FIELDS: u64 = 64;
/// The key in `Fields` of the last number given to a hash.
const COUNTER: &[u8] = b"";
/// The hash's number, and how many fields it has.
const HEADER_BYTES: usize = 16;
const COPY_ROUND_FIELDS: usize = 1024;

/// A hash, as its header describes it. One with no fields does not exist.
#[derive(Clone, Copy)]
pub struct Hash {
    /// Zero until it gets its first field.
    number: u64,
    pub len: u64,
    /// The count in its stored header.
    stored_len: u64,
    meta: Meta,
}

impl Hash {
    fn field_key(&self, field: &[u8]) -> Vec<u8> {
        field_key(self.number, field)
    }

    fn header(&self) -> Bytes {
        [self.number.to_be_bytes(), self.len.to_be_bytes()].concat().into()
    }
}

pub(super) fn field_key(number: u64, field: &[u8]) -> Vec<u8> {
    [&number.to_be_bytes(), field].concat()
}

/// A field of the hash that has this header, if it is one. It is only for filling the cache.
pub fn peek_field(txn: &mut Txn, header: &Blob, field: &[u8]) -> Result<Option<Blob>, TxnError> {
    if header.len() != HEADER_BYTES {
        return Ok(None);
    }
    let number = txn.read(header)?.slice(..size_of::<u64>());
    txn.blob(Fields, &[&number, field].concat())
}

impl Keyspace<'_, '_> {
    /// An empty one if the key is missing.
    pub fn hash(&mut self, key: &[u8]) -> Result<Hash> {
        match self.find(key)? {
            None => Ok(Hash { number: 0, len: 0, stored_len: 0, meta: Meta::PLAIN }),
            Some(meta) if meta.is_hash => self.header(key).map(|hash| Hash { meta, ..hash }),
            Some(_) => Err(wrong_type().into()),
        }
    }

    fn header(&mut self, key: &[u8]) -> Result<Hash> {
        let header = self.txn.get(Records, key)?.ok_or_else(unreadable)?;
        unpack(&header).map(|([number, len], _)| Hash { number, len, stored_len: len, meta: Meta::PLAIN })
    }

    /// A field's value, which is not read.
    pub fn field(&mut self, hash: &Hash, field: &[u8]) -> Result<Option<Blob>> {
        if hash.len == 0 { Ok(None) } else { Ok(self.txn.blob(Fields, &hash.field_key(field))?) }
    }

    /// Up to `limit` fields in order, from `from` and before `to`.
    pub fn fields(
        &mut self,
        hash: &Hash,
        from: &[u8],
        to: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Blob)>> {
        if hash.len == 0 {
            return Ok(Vec::new());
        }
        let to = to.map_or_else(|| field_key(hash.number + 1, b""), |to| hash.field_key(to));
        let rows = self.txn.scan_range(Fields, &hash.field_key(from), Some(&to), limit)?;
        Ok(rows.into_iter().map(|(key, value)| (key.slice(size_of::<u64>()..), value)).collect())
    }

    /// Says whether the field is new. Call [`Keyspace::save`] after the last change.
    pub fn set_field(&mut self, hash: &mut Hash, field: &[u8], value: Bytes) -> Result<bool> {
        let is_new = self.field(hash, field)?.is_none();
        if hash.number == 0 {
            hash.number = self.next_number()?;
        }
        self.txn.put_blob(Fields, &hash.field_key(field), Blob::prepare(value))?;
        hash.len += u64::from(is_new);
        Ok(is_new)
    }

    /// Says whether the field was there. Call [`Keyspace::save`] after the last change.
    pub fn delete_field(&mut self, hash: &mut Hash, field: &[u8]) -> Result<bool> {
        let was_there = hash.len > 0 && self.txn.delete(Fields, &hash.field_key(field))?;
        hash.len -= u64::from(was_there);
        Ok(was_there)
    }

    /// Stores the header of a hash whose fields have changed.
    pub fn save(&mut self, key: &[u8], hash: &Hash) -> Result<()> {
        if hash.len == 0 {
            self.txn.delete(Records, key)?;
            return self.change_meta(key, hash.meta, Meta::PLAIN);
        }
        if hash.len == hash.stored_len {
            self.txn.touch(Records, key);
            return Ok(());
        }
        self.txn.replace(Records, key, hash.meta.is_hash.then_some(HEADER_BYTES), Some(hash.header()))?;
        self.change_meta(key, hash.meta, Meta { is_hash: true, ..hash.meta })
    }

    fn next_number(&mut self) -> Result<u64> {
        let last = self.txn.get(Fields, COUNTER)?.map(|last| unpack(&last).map(|([last], _)| last));
        let number = last.transpose()?.unwrap_or(0) + 1;
        self.txn.put(Fields, COUNTER, Bytes::copy_from_slice(&number.to_be_bytes()))?;
        Ok(number)
    }

    /// Deletes the fields of the hash at `key`, now or in the background.
    pub(super) fn drop_fields(&mut self, key: &[u8]) -> Result<()> {
        let Hash { number, len, .. } = self.header(key)?;
        if len <= FEW_FIELDS {
            self.txn.delete_range(
                Fields,
                &field_key(number, b""),
                &field_key(number + 1, b""),
                len as usize,
            )?;
        } else {
            self.txn.put(Due, &pack(DUE_FIELDS, &[number], b""), Bytes::new())?;
            self.agenda.has_garbage = true;
        }
        Ok(())
    }

    /// Makes a hash with the same fields as the one at `key`, and returns its header. The values are shared.
    pub(super) fn copy_fields(&mut self, key: &[u8]) -> Result<Bytes> {
        let original = self.header(key)?;
        let (copy, mut from) = (Hash { number: self.next_number()?, ..original }, Bytes::new());
        loop {
            let fields = self.fields(&original, &from, None, COPY_ROUND_FIELDS)?;
            let Some((last, _)) = fields.last() else { return Ok(copy.header()) };
            from = after(last);
            for (field, value) in fields {
                self.txn.put_blob(Fields, &copy.field_key(&field), value)?;
            }
        }
    }
}

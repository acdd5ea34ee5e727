//! Modes, owners, times and extended attributes.

use bytes::Bytes;
use keelbox_volume::protocol::MAX_ROW_BYTES;
use rustix::{fs::XattrFlags, io::Errno};

use super::{
    MAX_NAME_BYTES, Tree,
    contents::within_limit,
    format::{self, Inode, Part, Time, key, key_after},
};
use crate::volume::store::{MAX_CALL_STEPS, Stop};

/// Of one inode. They are all freed with it, in one call.
const MAX_ATTRIBUTES: u16 = MAX_CALL_STEPS as u16 / 2;
/// Access control lists, in `system.`, would be stored but not enforced. So they are refused.
const NAMESPACES: [&[u8]; 3] = [b"user.", b"trusted.", b"security."];
const PERMISSION_BITS: u32 = 0o7777;

/// `None` leaves a field as it is.
#[derive(Clone, Copy, Default)]
pub struct SetInode {
    pub permissions: Option<u32>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    /// `Some(None)` is now.
    pub accessed: Option<Option<Time>>,
    pub modified: Option<Option<Time>>,
    /// `None` is now.
    pub changed: Option<Time>,
}

impl SetInode {
    pub(in crate::volume) fn has_only_a_writes_times(&self) -> bool {
        (self.permissions, self.uid, self.gid, self.size) == (None, None, None, None)
            && self.accessed.is_none()
    }
}

impl Tree<'_> {
    pub fn set_inode(&mut self, number: u64, set: SetInode) -> Result<Inode, Stop> {
        let mut inode = self.inode(number)?;
        set.size.map(within_limit).transpose()?;
        self.store.admit(0)?;
        if let Some(size) = set.size {
            self.resize(number, &mut inode, size);
        }
        if set.modified.is_some() {
            self.mounted.handles.undated.remove(&number);
        }
        // If a write's time moved the clock, each write would have a new one to send.
        let may_be_write = set.has_only_a_writes_times() && self.mounted.handles.is_writable(number);
        self.mounted.has_used_time |= !may_be_write;
        let time = |new: Option<Option<Time>>, old| new.map_or(old, |new| new.unwrap_or_else(|| self.now()));
        let permissions = set.permissions.unwrap_or(inode.mode) & PERMISSION_BITS;
        let inode = Inode {
            mode: inode.mode & !PERMISSION_BITS | permissions,
            uid: set.uid.unwrap_or(inode.uid),
            gid: set.gid.unwrap_or(inode.gid),
            accessed: time(set.accessed, inode.accessed),
            modified: time(set.modified, inode.modified),
            changed: set.changed.unwrap_or_else(|| self.now()),
            ..inode
        };
        self.store_inode(number, &inode);
        Ok(inode)
    }

    pub fn attribute(&mut self, number: u64, name: &[u8]) -> Result<Bytes, Stop> {
        Ok(self.store.get(&attribute_key(number, name)?)?.ok_or(Errno::NODATA)?)
    }

    /// The names, each with a zero byte after it.
    pub fn attribute_names(&mut self, number: u64) -> Result<Vec<u8>, Stop> {
        let inode = self.inode(number)?;
        let keys = self.attribute_keys(number, &inode)?;
        Ok(keys.iter().flat_map(|key| [format::rest(key), &[0]]).flatten().copied().collect())
    }

    /// Sets an extended attribute, or removes it.
    pub fn set_attribute(
        &mut self,
        number: u64,
        name: &[u8],
        value: Option<&Bytes>,
        flags: XattrFlags,
    ) -> Result<(), Stop> {
        let (mut inode, key) = (self.inode(number)?, attribute_key(number, name)?);
        let exists = self.store.get(&key)?.is_some();
        inode.attributes = inode.attributes + u16::from(value.is_some()) - u16::from(exists);
        match value {
            Some(_) if exists && flags.contains(XattrFlags::CREATE) => Err(Errno::EXIST),
            _ if !exists && (value.is_none() || flags.contains(XattrFlags::REPLACE)) => Err(Errno::NODATA),
            Some(value) if value.len() > MAX_ROW_BYTES => Err(Errno::TOOBIG),
            _ if inode.attributes > MAX_ATTRIBUTES => Err(Errno::NOSPC),
            _ => Ok(()),
        }?;
        self.store.admit(value.map_or(0, |value| name.len() + value.len()))?;
        self.store.set(key, value.cloned());
        self.put_inode(number, &mut inode);
        Ok(())
    }

    pub(super) fn attribute_keys(&mut self, number: u64, inode: &Inode) -> Result<Vec<Bytes>, Stop> {
        let (mut keys, mut from) = (Vec::new(), key(number, Part::Attribute, &[]));
        while keys.len() < usize::from(inode.attributes)
            && let Some((key, _)) = self.store.first(&from, &key_after(number, Part::Attribute))?
        {
            from = [&key[..], &[0]].concat().into();
            keys.push(key);
        }
        Ok(keys)
    }
}

fn attribute_key(number: u64, name: &[u8]) -> Result<Bytes, Errno> {
    if name.len() > MAX_NAME_BYTES {
        Err(Errno::RANGE)
    } else if NAMESPACES.iter().any(|namespace| name.starts_with(namespace)) {
        Ok(key(number, Part::Attribute, name))
    } else {
        Err(Errno::OPNOTSUPP)
    }
}

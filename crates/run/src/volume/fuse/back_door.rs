//! A folder through which the sandbox's first process reaches files that may have no name. See [`crate::sandbox::syncer`].
//!
//! It is not stored or listed. A lookup in it takes no lock that a program's call could hold.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, time::Duration};

use fuser::{INodeNo, OpenFlags, ReplyEntry, ReplyStatfs};
use rustix::{fs::FileType, io::Errno, process};

use super::{FOREVER, GENERATION, Mount, Shown, convert, give_entry, reference};
use crate::{
    sandbox::syncer,
    volume::tree::{Access, Tree, format::Inode},
};

pub const FOLDER: INodeNo = INodeNo(u64::MAX);

pub fn leads_there(parent: INodeNo, name: &OsStr) -> bool {
    parent == FOLDER || (parent == INodeNo::ROOT && name.as_bytes() == syncer::BACK_DOOR)
}

pub fn asks_to_drop_pages(flags: OpenFlags) -> bool {
    Access::of(flags.0) == Access::Neither && flags.0 & syncer::DROP_PAGES.bits() as i32 != 0
}

pub fn folder() -> Shown {
    let (uid, gid) = (process::geteuid().as_raw(), process::getegid().as_raw());
    let inode =
        Inode { mode: FileType::Directory.as_raw_mode() | 0o500, uid, gid, links: 2, ..Inode::default() };
    Shown { attributes: convert::attributes(FOLDER.0, &inode), lasts: FOREVER }
}

impl Mount {
    pub(super) fn look_behind(&self, reply: ReplyEntry, parent: INodeNo, name: &OsStr) {
        if parent != FOLDER {
            return give_entry(reply, folder());
        }
        let name = name.to_str().and_then(|name| name.parse().ok());
        let find = move |tree: &mut Tree| {
            let found = name.map_or(Ok(None), |name| tree.take_alias(name))?.ok_or(Errno::NOENT)?;
            Ok(reference(tree, found))
        };
        self.call(reply, find, |reply, Shown { attributes, lasts }| {
            reply.entry_with_ttls(&lasts, &Duration::ZERO, &attributes, GENERATION);
        });
    }

    /// The command's processes have all gone. The mount goes next, and with it any page that is still on its way.
    pub(super) fn collect_for_the_last_time(&self, reply: ReplyStatfs) {
        self.start(|served| async move {
            served.volume.collect_for_the_last_time().await;
            reply.statfs(0, 0, 0, 0, 0, 0, 0, 0);
        });
    }
}

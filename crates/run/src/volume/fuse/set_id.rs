//! Takes a file's set-id bits away just before the write that would.
//!
//! The kernel sends that one write past its write-back, in a call that a kill takes away while the pages keep the bytes.
//! So such a file's attributes do not last while it is open for writing. The write then asks for them first, as it does
//! for [room](super::room), and finds a plain file.

use rustix::{
    fs::{FileType, Mode},
    io::Errno,
};

use super::{
    Served,
    caller::{Doing, doing, keeps_set_id},
};
use crate::volume::tree::{Access, Tree, format::Inode};

/// Whether each write to this file must ask first.
pub fn must_ask(tree: &Tree, number: u64, inode: &Inode) -> bool {
    Mode::from_raw_mode(inode.mode).intersects(Mode::SUID | Mode::SGID)
        && inode.kind() == FileType::RegularFile
        && tree.mounted.handles.is_writable(number)
}

impl Served {
    pub(super) async fn drop_set_id(&self, thread: u32, inode: u64, access: Access) -> Result<(), Errno> {
        let is_set_id = |tree: &mut Tree| tree.inode(inode).map(|it| must_ask(tree, inode, &it));
        if !access.writes() || !self.volume.call(is_set_id).await? {
            return Ok(());
        }
        let writes = match doing(&self.processes, thread).await {
            Doing::Writing(bytes) => bytes != Some(0),
            Doing::Copying | Doing::Unknown => access == Access::Write,
            Doing::SomethingElse => false,
        };
        if writes && !keeps_set_id(&self.processes, thread) {
            self.volume.call(|tree| tree.drop_set_id(inode)).await?;
        }
        Ok(())
    }
}

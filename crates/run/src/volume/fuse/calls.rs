//! Each call of the kernel's, and what it becomes.

use std::{
    ffi::OsStr,
    io::{self, IoSlice},
    os::unix::ffi::OsStrExt,
    path::Path,
};

use bytes::Bytes;
use fuser::{
    FallocateFlags, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, KernelConfig, LockOwner, Mode,
    OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyDirectoryPlus,
    ReplyEmpty, ReplyEntry, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId,
    SecurityContext, SetAttr, Whence, WriteFlags, XattrFlags,
};
use keelbox_volume::protocol::MAX_FILE_BYTES;
use rustix::{fs, io::Errno};

use super::{
    FOREVER, GENERATION, Mount, Reply, access, back_door,
    convert::{self, attributes, bytes, entry_kind, new_inode},
    describe, give_attributes, give_entry, handle, reference, room, show,
};
use crate::volume::tree::{
    Access, Allocate, BLOCK_BYTES, MAX_NAME_BYTES, NewInode, Tree,
    format::{Entry, Inode},
};

impl Filesystem for Mount {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        super::agree_on_features(config)
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if back_door::leads_there(parent, name) {
            return self.look_behind(reply, parent, name);
        }
        let name = bytes(name);
        let find = move |tree: &mut Tree| {
            let found = tree.lookup(parent.0, &name)?.map(|found| reference(tree, found));
            // Unlike `ENOENT`, the number 0 lets the kernel remember that there is no such name.
            Ok(found.unwrap_or_else(|| describe(tree, 0, &Inode::default())))
        };
        self.call(reply, find, give_entry);
    }

    fn forget(&self, _: &Request, inode: INodeNo, count: u64) {
        self.start(|served| async move {
            if served.volume.call(|tree| Ok(tree.forget(inode.0, count))).await == Ok(true) {
                // Whoever opens the volume next does what cannot be done now.
                let _ = served.volume.call(|tree| tree.reap(inode.0)).await;
            }
        });
    }

    fn getattr(&self, request: &Request, inode: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        if inode == back_door::FOLDER {
            return give_attributes(reply, back_door::folder());
        }
        let thread = request.pid();
        self.start(|served| async move {
            let shown = async {
                if let Some(handle) = handle {
                    served.admit_caller(thread, inode.0, access(handle)).await?;
                }
                served
                    .volume
                    .call(|tree| tree.inode(inode.0).map(|it| show(tree, inode.0, &it, Some(thread))))
                    .await
            };
            reply.give(shown.await, give_attributes);
        });
    }

    fn setattr(
        &self,
        _: &Request,
        inode: INodeNo,
        new: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let set = convert::set_inode(&new);
        // The kernel sends a written file's times with a handle, and ignores the attributes in our answer.
        let is_write_back = handle.is_some() && set.has_only_a_writes_times();
        let change = move |tree: &mut Tree| {
            let changed = tree.set_inode(inode.0, set)?;
            Ok(if is_write_back {
                describe(tree, inode.0, &changed)
            } else {
                show(tree, inode.0, &changed, None)
            })
        };
        self.start(|served| async move {
            if set.size.is_none() {
                return reply.give(served.change(change).await, give_attributes);
            }
            // A new size makes the kernel drop all the file's pages.
            served.settle_edges(inode.0).await;
            reply.give(served.volume.call(change).await, give_attributes);
        });
    }

    fn readlink(&self, _: &Request, inode: INodeNo, reply: ReplyData) {
        self.call(reply, move |tree| tree.target(inode.0), |reply, target| reply.data(&target));
    }

    fn mknod(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _umask: Mode,
        device: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(reply, parent, name, NewInode { device, ..new_inode(kind, mode, owner) });
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(reply, parent, name, new_inode(FileType::Directory, mode, owner));
    }

    fn symlink(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let link = new_inode(FileType::Symlink, Mode::S_IRWXU | Mode::S_IRWXG | Mode::S_IRWXO, owner);
        self.make(reply, parent, name, NewInode { target: Some(bytes(target.as_os_str())), ..link });
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        self.make_open(reply, parent, Some(name), new_inode(FileType::RegularFile, mode, owner), flags);
    }

    fn tmpfile(
        &self,
        _: &Request,
        parent: INodeNo,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        self.make_open(reply, parent, None, new_inode(FileType::RegularFile, mode, owner), flags);
    }

    fn link(&self, _: &Request, inode: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = bytes(name);
        self.hand_out(reply, move |tree| tree.link(inode.0, parent.0, &name));
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = bytes(name);
        self.change(reply, move |tree| tree.remove(parent.0, &name, false));
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = bytes(name);
        self.change(reply, move |tree| tree.remove(parent.0, &name, true));
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let (name, new_name, flags) =
            (bytes(name), bytes(new_name), fs::RenameFlags::from_bits_retain(flags.bits()));
        self.change(reply, move |tree| tree.rename((parent.0, &name), (new_parent.0, &new_name), flags));
    }

    fn open(&self, _: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let access = Access::of(flags.0);
        let open = move |tree: &mut Tree| {
            access.writes().then(|| tree.store.require_writable()).transpose()?;
            let written = access.writes().then(|| tree.inode(inode.0)).transpose()?;
            tree.mounted.handles.open(inode.0, access);
            // Until a file is open for writing, nobody notes who has been told of it.
            tree.mounted.handles.note_shown(inode.0, None);
            tree.mounted.has_used_time |= access.writes();
            Ok(room::must_ask(tree, inode.0) || written.is_some_and(|it| it.size == 0))
        };
        self.start(|served| async move {
            reply.give(served.volume.call(open).await, |reply, must_expire| {
                if must_expire {
                    served.expire_attributes(inode.0);
                }
                let keeps_cache = !back_door::asks_to_drop_pages(flags);
                let flags = if keeps_cache { FopenFlags::FOPEN_KEEP_CACHE } else { FopenFlags::empty() };
                reply.opened(handle(access), flags);
            });
        });
    }

    fn release(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.start(|served| async move {
            if served.volume.release(inode.0, access(handle)) {
                served.expire_attributes(inode.0);
            }
            reply.ok();
        });
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(handle(Access::Read), FopenFlags::empty());
        self.spinner.lock().wait();
    }

    fn releasedir(&self, _: &Request, inode: INodeNo, _: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        if inode == back_door::FOLDER {
            self.served.wait().markers.send_modify(|count| *count += 1);
        }
        reply.ok();
        self.spinner.lock().wait();
    }

    fn read(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        // A read for the page cache has no owner.
        let (thread, is_direct) = (request.pid(), owner.is_some());
        self.start(|served| async move {
            let read = async {
                if is_direct {
                    served.admit_direct_read(thread).await?;
                }
                served.volume.call(|tree| tree.read_pages(inode.0, offset, len as usize)).await
            };
            reply.give(read.await, |reply, (parts, is_first_hole)| {
                if is_first_hole {
                    served.expire_attributes(inode.0);
                }
                reply.data_vectored(&parts.iter().map(|part| IoSlice::new(part)).collect::<Vec<_>>());
            });
        });
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (len, data) = (data.len() as u32, Bytes::copy_from_slice(data));
        self.start(|served| async move {
            let written = served.write_pages(inode.0, offset, data).await;
            reply.give(written, |reply, ()| reply.written(len));
        });
    }

    fn interrupt(&self, _: &Request, interrupted: RequestId) -> Result<(), fuser::Errno> {
        self.served.wait().allocations.lock().remove(&interrupted);
        Ok(())
    }

    fn fallocate(
        &self,
        request: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u64,
        flags: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let job = Allocate::new(
            offset..offset.saturating_add(len),
            flags.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE),
            flags.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE),
        );
        let (id, thread) = (request.request_id(), request.pid());
        self.start(|served| async move {
            reply.give(served.allocate(id, thread, inode.0, job).await, |reply, ()| reply.ok());
        });
    }

    fn lseek(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        self.start(|served| async move {
            let found = async {
                // Or the end of a write that is under way would pass for a hole, and be copied as zeros.
                if served.volume.call(|tree| Ok(tree.mounted.handles.is_writable(inode.0))).await? {
                    drop(served.turn_at(inode.0, MAX_FILE_BYTES).await?);
                }
                served.volume.call(|tree| tree.seek(inode.0, offset, whence == Whence::Data)).await
            };
            reply.give(found.await, ReplyLseek::offset);
        });
    }

    fn readdir(&self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, reply: ReplyDirectory) {
        let add = |_: &mut Tree, reply: &mut ReplyDirectory, position, entry: Entry| {
            Ok(reply.add(INodeNo(entry.inode), position, entry_kind(&entry), OsStr::from_bytes(&entry.name)))
        };
        self.list(reply, (inode, offset), add, ReplyDirectory::ok);
    }

    fn readdirplus(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        reply: ReplyDirectoryPlus,
    ) {
        let add = |tree: &mut Tree, reply: &mut ReplyDirectoryPlus, position, entry: Entry| {
            let name = OsStr::from_bytes(&entry.name);
            // Attributes are most of a listing's cost, and the kernel keeps those that it has been given.
            if name == "." || name == ".." || tree.is_referenced(entry.inode) {
                return Ok(reply.add_without_attr(INodeNo(entry.inode), position, entry_kind(&entry), name));
            }
            let attributes = attributes(entry.inode, &tree.inode(entry.inode)?);
            let is_full = reply.add(position, name, &FOREVER, &attributes, GENERATION);
            if !is_full {
                tree.reference(entry.inode);
            }
            Ok(is_full)
        };
        self.list(reply, (inode, offset), add, ReplyDirectoryPlus::ok);
    }

    fn statfs(&self, _: &Request, inode: INodeNo, reply: ReplyStatfs) {
        if inode == back_door::FOLDER {
            return self.collect_for_the_last_time(reply);
        }
        self.start(|served| async move {
            served.volume.wait_for_frees().await;
            let mut has_asked = false;
            let usage = served.volume.call(|tree| tree.usage(&mut has_asked)).await;
            reply.give(usage, |reply, usage| {
                let blocks = usage.quota_bytes / BLOCK_BYTES;
                let free = usage.quota_bytes.saturating_sub(usage.used_bytes) / BLOCK_BYTES;
                let (block, name) = (BLOCK_BYTES as u32, MAX_NAME_BYTES as u32);
                // Inodes come out of the same quota, and sixteen take about a block.
                reply.statfs(blocks, free, free, blocks * 16, free * 16, block, name, block);
            });
        });
    }

    fn getxattr(&self, request: &Request, inode: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        let (thread, may_begin_write, name) =
            (request.pid(), name == room::CAPABILITIES && room == 0, bytes(name));
        self.start(|served| async move {
            if may_begin_write && served.admit_unasked(thread, inode.0).await == Err(Errno::NOSPC) {
                return reply.size(1);
            }
            let get = |tree: &mut Tree| tree.attribute(inode.0, &name);
            let value =
                if may_begin_write { served.change(get).await } else { served.volume.call(get).await };
            reply.give(value, |reply, it| fit(reply, &it, room));
        });
    }

    fn listxattr(&self, _: &Request, inode: INodeNo, room: u32, reply: ReplyXattr) {
        self.call(reply, move |tree| tree.attribute_names(inode.0), move |reply, it| fit(reply, &it, room));
    }

    fn setxattr(
        &self,
        _: &Request,
        inode: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let (name, value) = (bytes(name), Bytes::copy_from_slice(value));
        let flags = fs::XattrFlags::from_bits_retain(flags.bits() as u32);
        self.change(reply, move |tree| tree.set_attribute(inode.0, &name, Some(&value), flags));
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (thread, may_begin_write, name) = (request.pid(), name == room::CAPABILITIES, bytes(name));
        self.start(|served| async move {
            let removed = async {
                let is_write = may_begin_write && served.admit_unasked(thread, inode.0).await?;
                let remove =
                    |tree: &mut Tree| tree.set_attribute(inode.0, &name, None, fs::XattrFlags::empty());
                match served.change(remove).await {
                    // It has found room after all.
                    Err(Errno::NODATA) if is_write => Ok(()),
                    removed => removed,
                }
            };
            reply.give(removed.await, |reply, ()| reply.ok());
        });
    }
}

/// With no room given, the caller asks how much it needs.
fn fit(reply: ReplyXattr, value: &[u8], room: u32) {
    match room as usize {
        0 => reply.size(value.len() as u32),
        room if room < value.len() => reply.fail(Errno::RANGE),
        _ => reply.data(value),
    }
}

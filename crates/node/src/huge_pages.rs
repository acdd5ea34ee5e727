//! Gives the allocator its first memory from one fixed run of huge pages, which it never gives back.
//!
//! Huge pages for the whole heap have no bound: the kernel fills the holes that the allocator believes it has given back. A
//! fixed run can take no more than its length. The allocator reuses its oldest memory first, so the run stays busy.
#![allow(unsafe_code)]

use std::{
    ffi::{CString, c_uint, c_void},
    io, ptr,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use tikv_jemalloc_sys::{extent_hooks_t, mallctl};

/// What is free of it counts as the allocator's slack. 256 MiB would save 4% more of a busy host's processor time, but the
/// cap has no room for that: see journal/guided-builds-and-huge-pages.md.
const RUN_BYTES: usize = 48 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// As in the allocator's settings.
const ARENAS: u32 = 8;

struct Run {
    start: usize,
    end: usize,
    /// Where the part begins that no arena has.
    next: AtomicUsize,
    /// The allocator's own.
    usual: extent_hooks_t,
}

static RUN: OnceLock<Run> = OnceLock::new();

fn run() -> &'static Run {
    RUN.get().expect("it is set before any hook")
}

/// Call it once, before any thread starts. A failure costs only speed.
pub fn reserve() -> io::Result<()> {
    let (bytes, both) = (RUN_BYTES, ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: a new mapping, with advice on a part of it. It is never unmapped.
    let start = unsafe {
        let mapped = mmap_anonymous(ptr::null_mut(), bytes + 2 * HUGE_PAGE_BYTES, both, MapFlags::PRIVATE)?;
        let start = (mapped.expose_provenance() + 1).next_multiple_of(HUGE_PAGE_BYTES);
        madvise(ptr::with_exposed_provenance_mut(start), bytes, Advice::LinuxHugepage)?;
        start
    };
    // SAFETY: the allocator's own hooks are a static.
    let usual = unsafe { *swap_hooks(0, None)? };
    RUN.get_or_init(|| Run { start, end: start + bytes, next: start.into(), usual });
    let hooks =
        extent_hooks_t { alloc: Some(take), purge_lazy: None, purge_forced: Some(give_back), ..usual };
    let hooks = ptr::from_mut(Box::leak(Box::new(hooks)));
    (0..ARENAS).try_for_each(|arena| swap_hooks(arena, Some(hooks)).map(drop))?;
    Ok(rustix::thread::disable_transparent_huge_pages(false)?)
}

fn swap_hooks(arena: u32, mut new: Option<*mut extent_hooks_t>) -> io::Result<*mut extent_hooks_t> {
    let name = CString::new(format!("arena.{arena}.extent_hooks"))?;
    let (mut old, mut len) = (ptr::null_mut::<extent_hooks_t>(), size_of::<usize>());
    let (new, new_len) = new.as_mut().map_or((ptr::null_mut(), 0), |new| (ptr::from_mut(new).cast(), len));
    // SAFETY: that setting is one pointer.
    match unsafe { mallctl(name.as_ptr(), (&raw mut old).cast(), &raw mut len, new, new_len) } {
        0 => Ok(old),
        error => Err(io::Error::from_raw_os_error(error)),
    }
}

unsafe extern "C" fn take(
    hooks: *mut extent_hooks_t,
    wanted: *mut c_void,
    bytes: usize,
    alignment: usize,
    is_zeroed: *mut bool,
    is_committed: *mut bool,
    arena: c_uint,
) -> *mut c_void {
    let Run { next, end, usual, .. } = run();
    let after = |next: usize| Some(next.next_multiple_of(alignment) + bytes).filter(|after| after <= end);
    // SAFETY: the allocator gives valid flags, and no other call gets these bytes, which have never been touched.
    unsafe {
        if wanted.is_null()
            && let Ok(next) = next.fetch_update(Relaxed, Relaxed, after)
        {
            (*is_zeroed, *is_committed) = (true, true);
            return ptr::with_exposed_provenance_mut(next.next_multiple_of(alignment));
        }
        usual.alloc.map_or(ptr::null_mut(), |take| {
            take(hooks, wanted, bytes, alignment, is_zeroed, is_committed, arena)
        })
    }
}

/// True if the pages are kept.
unsafe extern "C" fn give_back(
    hooks: *mut extent_hooks_t,
    extent: *mut c_void,
    extent_bytes: usize,
    offset: usize,
    bytes: usize,
    arena: c_uint,
) -> bool {
    let Run { start, end, usual, .. } = run();
    // SAFETY: the arguments are passed on as they came.
    (*start..*end).contains(&extent.addr())
        || usual
            .purge_forced
            .is_none_or(|purge| unsafe { purge(hooks, extent, extent_bytes, offset, bytes, arena) })
}

#[cfg(test)]
mod tests {
    use tikv_jemalloc_sys::{calloc, free};

    use super::*;

    #[test]
    fn the_run_is_used_first_and_again_and_no_more_than_it() {
        if !std::path::Path::new("/sys/kernel/mm/transparent_hugepage").exists() {
            return assert!(reserve().is_err());
        }
        reserve().unwrap();
        const BLOCK_BYTES: usize = 1 << 20;
        for _ in 0..3 {
            // SAFETY: each block is used within its length, and freed once. Purging takes no argument.
            unsafe {
                let blocks = Vec::from_iter((0..2 * RUN_BYTES / BLOCK_BYTES).map(|_| calloc(1, BLOCK_BYTES)));
                let inside = blocks.iter().filter(|it| (run().start..run().end).contains(&it.addr())).count();
                assert!((RUN_BYTES / 2..=RUN_BYTES).contains(&(inside * BLOCK_BYTES)), "{inside}");
                for block in blocks {
                    let bytes = std::slice::from_raw_parts_mut(block.cast::<u8>(), BLOCK_BYTES);
                    assert!(bytes.iter().all(|it| *it == 0), "pages that were kept must be zeroed by hand");
                    bytes.fill(7);
                    free(block);
                }
                let (every_arena, none) = (c"arena.4096.purge".as_ptr(), ptr::null_mut());
                assert_eq!(mallctl(every_arena, none, ptr::null_mut(), none, 0), 0);
            }
        }
    }
}

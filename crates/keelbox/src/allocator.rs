//! The process's allocator, and how a replica uses it.

use tikv_jemalloc_ctl::{Access, AsName, Result, arenas};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Longer than a busy replica takes to fill a volume, write it out and free it.
const REPLICA_DECAY_MILLIS: isize = 10_000;

/// An enclave gives freed memory back at once, since it has a cap. A replica has none, and would fault the same pages in
/// again a moment later. Call it before any thread starts.
pub fn keep_freed_memory() -> Result<()> {
    b"arenas.dirty_decay_ms\0".name().write(REPLICA_DECAY_MILLIS)?;
    // That holds only for the arenas that have yet to be made.
    for arena in 0..arenas::narenas::read()? {
        if format!("arena.{arena}.initialized\0").name().read()? {
            format!("arena.{arena}.dirty_decay_ms\0").name().write(REPLICA_DECAY_MILLIS)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_keeps_freed_memory_in_old_arenas_and_new() {
        keep_freed_memory().unwrap();
        for name in [&b"arena.0.dirty_decay_ms\0"[..], b"arenas.dirty_decay_ms\0"] {
            assert_eq!(name.name().read(), Ok(REPLICA_DECAY_MILLIS));
        }
    }
}

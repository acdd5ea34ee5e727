//! The allocator that Keelbox's programs install.

use libmimalloc_sys::{mi_option_set, mi_option_t};
pub use mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;

/// Never gives freed memory back to the system. For a process that frees much and soon needs as much again: both
/// giving it back and faulting it in again stop whichever thread does so, for tens of milliseconds in a virtual machine.
pub fn keep_freed_memory() {
    // SAFETY: it stores one integer, and callers do so before they start threads.
    #[allow(unsafe_code)]
    unsafe {
        mi_option_set(PURGE_DELAY, -1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_option_is_still_the_purge_delay() {
        // SAFETY: nothing else in this test program uses the allocator.
        #[allow(unsafe_code)]
        let delay_ms = || unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) };
        assert_eq!(delay_ms(), 1000);
        keep_freed_memory();
        assert_eq!(delay_ms(), -1);
    }
}

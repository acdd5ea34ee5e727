//! Keeping a panic within the tenant whose work caused it.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind, set_hook},
};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// One tenant's work panicked. Whatever it was changing must not be used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a bug in the enclave ended this tenant's work")]
pub struct Panicked;

/// Runs one tenant's work, so that its panic does not end the process.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Panicked> {
    let outer = IS_CONTAINED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(outer);
    result.map_err(|_| Panicked)
}

/// Makes a panic outside [`contain`] end the process. A host that had lost its committer or its link to the ledger
/// would otherwise look alive and serve nobody.
pub fn abort_on_uncontained_panic() {
    set_hook(Box::new(|panic| {
        // A formatted message could quote a tenant's data, and the host reads the log.
        let message = panic.payload().downcast_ref::<&str>().copied().unwrap_or("(withheld)");
        let (at, is_contained) = (panic.location().map(ToString::to_string), IS_CONTAINED.get());
        tracing::error!(at, cause = message, is_contained, "panicked");
        if !is_contained {
            std::process::abort();
        }
    }));
}

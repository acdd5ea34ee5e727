//! The moment after which a request's write may no longer begin, since its client may have left and written again.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use tokio::sync::SetOnce;

use crate::error::{Failure, Result, unavailable};

#[derive(Clone, Default)]
pub struct Cutoff(Arc<State>);

#[derive(Default)]
struct State {
    passed: SetOnce<()>,
    may_have_begun: AtomicBool,
}

impl Cutoff {
    /// Call it before each try of a write: inside its transaction, or as it is relayed.
    pub fn begin(&self) -> Result<()> {
        if self.has_passed() {
            return Err(has_left());
        }
        self.0.may_have_begun.store(true, SeqCst);
        Ok(())
    }

    /// Says whether the write may have begun. Dropping such a request would undo nothing, and only hide its fate.
    pub fn pass(&self) -> bool {
        let _ = self.0.passed.set(());
        self.0.may_have_begun.load(SeqCst)
    }

    pub fn has_passed(&self) -> bool {
        self.0.passed.initialized()
    }

    pub async fn passed(&self) {
        self.0.passed.wait().await;
    }
}

pub fn has_left() -> Failure {
    unavailable("UNKNOWN", "the client seems to have left").into()
}

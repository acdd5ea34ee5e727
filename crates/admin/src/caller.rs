//! Operations whose caller can go away while their process runs on, as in the HTTPS API.
//!
//! Such a caller goes on to other orders, which an abandoned one must not undo. So an operation that has sent no change ends
//! with its caller. One that has sent a change sees it through, but makes no further try.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use tokio_util::sync::CancellationToken;

use crate::Code;

struct Caller {
    gone: CancellationToken,
    has_sent_a_change: AtomicBool,
}

tokio::task_local! {
    static CALLER: Caller;
}

/// Runs `operation` for a caller that has left once `gone` is cancelled.
pub async fn for_caller<T>(gone: CancellationToken, operation: impl Future<Output = Result<T>>) -> Result<T> {
    let caller = Caller { gone: gone.clone(), has_sent_a_change: false.into() };
    let is_unbegun = async {
        gone.cancelled().await;
        !CALLER.with(|it| it.has_sent_a_change.load(Relaxed))
    };
    let watched = async {
        tokio::select! {
            biased;
            true = is_unbegun => Err(abandoned()),
            outcome = operation => outcome,
        }
    };
    CALLER.scope(caller, watched).await
}

pub(crate) fn note_change() {
    let _ = CALLER.try_with(|it| it.has_sent_a_change.store(true, Relaxed));
}

/// Comes before each try, and after the reading of the head that the try names. So any order that the caller gives after it has
/// left voids the try.
pub(crate) fn require_present() -> Result<()> {
    if CALLER.try_with(|it| it.gone.is_cancelled()).unwrap_or(false) { Err(abandoned()) } else { Ok(()) }
}

/// For a call of the ledger, which is sent again for as long as it is awaited.
pub(crate) async fn while_present<T>(call: impl Future<Output = T>) -> Result<T> {
    let gone = CALLER.try_with(|it| it.gone.clone()).unwrap_or_default();
    gone.run_until_cancelled(call).await.ok_or_else(abandoned)
}

fn abandoned() -> anyhow::Error {
    Code::Unavailable.saying("the caller has hung up").into()
}

//! An idle owner does not learn that it has been replaced, and its waiters and subscribers would stay there for ever. While it
//! has any, it asks the ledger now and then. One that cannot ask gives them up, since it may have a successor.

use std::{
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    task::Context,
    time::Duration,
};

use keelbox_enclave::Session;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::{
    sync::{CancellationToken, WaitForCancellationFutureOwned},
    task::AbortOnDropHandle,
};

/// Between two questions. The time without an answer is counted in these too, so that a pause of the process is none.
const PAUSE: Duration = Duration::from_secs(2);
/// For a host that hears no neighbour either.
const PAUSES_ALONE: u32 = 3;
/// If it does hear one, the ledger is probably out for all, and nobody can take over.
const PAUSES_IN_COMPANY: u32 = 15;

#[derive(Default)]
pub(super) struct Post(Mutex<Weak<Watch>>);

struct Watch {
    blind: CancellationToken,
    _task: AbortOnDropHandle<()>,
}

/// One client's part in its tenant's watch.
pub struct Lookout {
    blind: Pin<Box<WaitForCancellationFutureOwned>>,
    _watch: Arc<Watch>,
}

impl Post {
    pub fn join(&self, session: &Session) -> Lookout {
        let shared = &mut *self.0.lock();
        let watch = shared.upgrade().filter(|it| !it.blind.is_cancelled()).unwrap_or_else(|| {
            let blind = CancellationToken::new();
            let task = tokio::spawn(watch(session.for_upkeep(), blind.clone()));
            Arc::new(Watch { blind, _task: AbortOnDropHandle::new(task) })
        });
        *shared = Arc::downgrade(&watch);
        Lookout { blind: Box::pin(watch.blind.clone().cancelled_owned()), _watch: watch }
    }
}

impl Lookout {
    /// Whether the tenant may be served elsewhere, unknown to this owner.
    pub fn is_blind(&mut self, context: &mut Context) -> bool {
        self.blind.as_mut().poll(context).is_ready()
    }
}

async fn watch(session: Session, blind: CancellationToken) {
    let unanswered = AtomicU32::new(0);
    let ask = async {
        loop {
            sleep(PAUSE).await;
            // A fence ends the session, and its runners then see their clients off.
            if session.check().await.is_ok() || session.has_left() {
                unanswered.store(0, Relaxed);
            }
        }
    };
    let run_out = async {
        loop {
            sleep(PAUSE).await;
            let pauses = unanswered.fetch_add(1, Relaxed) + 1;
            if pauses >= PAUSES_IN_COMPANY || pauses >= PAUSES_ALONE && session.is_host_alone_for(PAUSE) {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        () = ask => {}
        () = run_out => blind.cancel(),
    }
}

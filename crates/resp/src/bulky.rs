//! Transactions of thousands of keys, which hold their tenant's lock for up to a good part of a second.
//!
//! A tenant runs one at a time, on a thread that serves nobody else. Meanwhile its other connections wait without
//! holding a thread. Otherwise a few such connections would stop every tenant on the host.

use std::{
    future::poll_fn,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use tokio::{
    sync::{Mutex, Notify},
    task::block_in_place,
    time::sleep,
};

/// A transaction of more keys than this is bulky.
const MAX_LIGHT_KEYS: usize = 2048;
/// The gap between two, in which the tenant's other connections have their turn.
const GAP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Bulky {
    turn: Mutex<()>,
    is_running: AtomicBool,
    paused: Notify,
}

impl Bulky {
    /// Awaits the submission of a transaction that touches `keys` keys.
    pub async fn run<T>(&self, keys: usize, submission: impl Future<Output = T>) -> T {
        let mut submission = pin!(submission);
        if keys <= MAX_LIGHT_KEYS {
            while self.is_running.load(SeqCst) {
                let paused = self.paused.notified();
                if self.is_running.load(SeqCst) {
                    paused.await;
                }
            }
            return submission.await;
        }
        let _turn = match self.turn.try_lock() {
            Ok(turn) => turn,
            Err(_) => {
                let turn = self.turn.lock().await;
                sleep(GAP).await;
                turn
            }
        };
        poll_fn(|context| {
            self.is_running.store(true, SeqCst);
            let poll = block_in_place(|| submission.as_mut().poll(context));
            self.is_running.store(false, SeqCst);
            self.paused.notify_waiters();
            poll
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use futures::FutureExt;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_bulky_transaction_holds_up_its_own_tenant_and_no_other() {
        let (busy, neighbour) = (Arc::new(Bulky::default()), Bulky::default());
        let (finish, finished) = mpsc::channel();
        let (began, has_begun) = tokio::sync::oneshot::channel();
        let work = async move { (began.send(()), finished.recv_timeout(Duration::from_secs(30))) };
        let running = tokio::spawn({
            let busy = busy.clone();
            async move { busy.run(MAX_LIGHT_KEYS + 1, work).await }
        });
        has_begun.await.unwrap();
        for keys in [1, MAX_LIGHT_KEYS + 1] {
            assert_eq!(busy.run(keys, async {}).now_or_never(), None);
        }
        tokio::spawn(async move { neighbour.run(1, async { finish.send(()) }).await });
        assert_eq!(running.await.unwrap(), (Ok(()), Ok(())));
        assert_eq!(busy.run(1, async {}).now_or_never(), Some(()));
    }
}

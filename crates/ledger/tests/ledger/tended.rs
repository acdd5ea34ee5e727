//! A pipe whose links are tended all the time, as the committer tends its own, while a test does something else.

use std::{future::poll_fn, sync::Arc, task::Poll};

use keelbox_ledger_client::{Client, Outcome, Outcomes, Pipe};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

pub struct Tended<Tag> {
    pipe: Arc<Mutex<Pipe<Tag>>>,
    outcomes: mpsc::UnboundedReceiver<Outcomes<Tag>>,
    _task: AbortOnDropHandle<()>,
}

impl<Tag: Send + 'static> Tended<Tag> {
    /// Attends the first group.
    pub fn new(client: &Client) -> Self {
        let (pipe, (sender, outcomes)) = (Arc::new(Mutex::new(client.pipe())), mpsc::unbounded_channel());
        pipe.lock().attend(0);
        let tended = pipe.clone();
        let task = tokio::spawn(poll_fn(move |context| {
            let mut outcomes = Vec::new();
            if tended.lock().poll_recv(context, &mut outcomes).is_ready() {
                drop(sender.send(outcomes));
            }
            Poll::Pending
        }));
        Self { pipe, outcomes, _task: AbortOnDropHandle::new(task) }
    }

    pub fn lock(&self) -> MutexGuard<'_, Pipe<Tag>> {
        self.pipe.lock()
    }

    pub async fn recv(&mut self, outcomes: &mut Vec<(Tag, Outcome)>) {
        outcomes.extend(self.recv_timed().await.into_iter().map(|(tag, outcome, _)| (tag, outcome)));
    }

    pub async fn recv_timed(&mut self) -> Outcomes<Tag> {
        self.outcomes.recv().await.expect("the task runs until this is dropped")
    }
}

//! Blocking jobs that come in steps, so that a simulator on one thread can interleave them.

use std::{task::Poll, time::Duration};

use futures::future::BoxFuture;

/// Ends one step of a job from [`crate::System::spawn_steps`]. The job must hold no lock here.
pub async fn next_step() {
    let mut has_paused = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_paused, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// Runs a job from [`crate::System::spawn_steps`] in a task of this runtime, with a `pause` before each step.
pub fn spawn_paused_steps(
    mut job: BoxFuture<'static, ()>,
    mut pause: impl FnMut() -> Duration + Send + 'static,
) {
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(pause()).await;
            // The second poll only says that the job can go on.
            let mut has_stepped = false;
            let step = std::future::poll_fn(|context| match std::mem::replace(&mut has_stepped, true) {
                false => job.as_mut().poll(context).map(|()| true),
                true => Poll::Ready(false),
            });
            if step.await {
                return;
            }
        }
    });
}

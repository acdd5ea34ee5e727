//! Says on standard error when the fleet has kept output waiting for long, why, and when that ends.
//!
//! These words do not pass the gate, so they must not depend on the command. The link asks the fleet every second even if
//! there is no output, and only that is watched.

use crate::signals::STOP_PATIENCE;
use crate::volume::Volume;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

/// Seconds are counted one by one, so that a pause of this process does not look like silence. A failover takes less.
const FIRST_NOTICE_SECONDS: u64 = 5;
const REMINDER_SECONDS: u64 = 60;
/// The run's other work waits for a notice to be written, but no longer than this.
const WRITE_PATIENCE: Duration = Duration::from_millis(500);

/// Keeps watch until `work` is done. `wants_stop` is set at each signal that asks for one.
pub async fn during<T, E>(
    volume: &Volume,
    wants_stop: &AtomicBool,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    watch(|| volume.next_answer(), || volume.trouble(), say, wants_stop, work).await
}

async fn watch<T, E, Answer: Future<Output = ()>>(
    next_answer: impl Fn() -> Answer,
    trouble: impl Fn() -> Option<String>,
    say: impl AsyncFn(String),
    wants_stop: &AtomicBool,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let (mut work, mut answer) = (pin!(work), Box::pin(next_answer()));
    let (mut silent_seconds, mut due, mut has_spoken) = (0, FIRST_NOTICE_SECONDS, false);
    // After a signal to stop, the wait will most likely be cut short, with a message of its own. An answer does not end
    // this, since it may have come before the signal.
    let mut hushed_seconds: u64 = 0;
    loop {
        let done = tokio::select! {
            biased;
            done = &mut work => Some(done?),
            // A busy link answers thousands of times a second, so it is looked at only once in each.
            () = &mut answer, if has_spoken => None,
            () = sleep(Duration::from_secs(1)) => {
                let wants_stop = wants_stop.swap(false, Relaxed);
                hushed_seconds = if wants_stop { 2 * STOP_PATIENCE.as_secs() } else { hushed_seconds.saturating_sub(1) };
                if futures::poll!(&mut answer).is_pending() {
                    silent_seconds += 1;
                    if silent_seconds >= due && hushed_seconds == 0 {
                        (due, has_spoken) = (silent_seconds + REMINDER_SECONDS, true);
                        let why = trouble().unwrap_or_else(|| "its host is slow to answer".into());
                        let what = "output is held, as the fleet has confirmed nothing";
                        say(format!("{what} for {silent_seconds} s: {why}")).await;
                    }
                    continue;
                }
                None
            }
        };
        answer.set(next_answer());
        if has_spoken {
            say(format!("output is no longer held, after {silent_seconds} s")).await;
        }
        (silent_seconds, due, has_spoken) = (0, FIRST_NOTICE_SECONDS, false);
        if let Some(done) = done {
            return Ok(done);
        }
    }
}

async fn say(message: String) {
    let _ = timeout(WRITE_PATIENCE, spawn_blocking(move || crate::say(&message))).await;
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::{sync::Notify, time::Instant};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_signal_in_the_second_of_the_last_answer_puts_the_notice_off_until_the_stop_is_overdue() {
        let (answers, wants_stop, spoke) = (Notify::new(), AtomicBool::new(false), Cell::new(None));
        let work = async {
            sleep(Duration::from_millis(1200)).await;
            answers.notify_waiters();
            sleep(Duration::from_millis(700)).await;
            wants_stop.store(true, Relaxed);
            let signalled = Instant::now();
            sleep(4 * STOP_PATIENCE).await;
            Ok::<_, ()>(signalled)
        };
        let say = async |_| spoke.set(spoke.get().or(Some(Instant::now())));
        let signalled = watch(|| answers.notified(), || None, say, &wants_stop, work).await.unwrap();
        assert!(spoke.get().unwrap() - signalled >= 2 * STOP_PATIENCE);
    }
}

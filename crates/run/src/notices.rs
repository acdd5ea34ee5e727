//! Says on standard error when the fleet has kept output waiting for long, why, and when that ends.
//!
//! These words do not pass the gate, so they must not depend on the command. The link asks the fleet every second even if
//! there is no output, and only that is watched.

use crate::volume::Volume;
use std::pin::pin;
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

/// Seconds are counted one by one, so that a pause of this process does not look like silence. A failover takes less.
const FIRST_NOTICE_SECONDS: u64 = 5;
const REMINDER_SECONDS: u64 = 60;
/// The run's other work waits for a notice to be written, but no longer than this.
const WRITE_PATIENCE: Duration = Duration::from_millis(500);

/// Keeps watch until `work` is done.
pub async fn during<T, E>(volume: &Volume, work: impl Future<Output = Result<T, E>>) -> Result<T, E> {
    let (mut work, mut answer) = (pin!(work), Box::pin(volume.next_answer()));
    let mut silent_seconds = 0;
    loop {
        let done = tokio::select! {
            biased;
            done = &mut work => Some(done?),
            // A busy link answers thousands of times a second, so it is looked at only once in each.
            () = &mut answer, if silent_seconds >= FIRST_NOTICE_SECONDS => None,
            () = sleep(Duration::from_secs(1)) => {
                if futures::poll!(&mut answer).is_pending() {
                    silent_seconds += 1;
                    if silent_seconds == FIRST_NOTICE_SECONDS || silent_seconds % REMINDER_SECONDS == 0 {
                        let why = volume.trouble().unwrap_or_else(|| "its host is slow to answer".into());
                        say(format!("output is held, as the fleet has confirmed nothing for {silent_seconds} s: {why}")).await;
                    }
                    continue;
                }
                None
            }
        };
        answer.set(volume.next_answer());
        if silent_seconds >= FIRST_NOTICE_SECONDS {
            say(format!("output is no longer held, after {silent_seconds} s")).await;
        }
        silent_seconds = 0;
        if let Some(done) = done {
            return Ok(done);
        }
    }
}

async fn say(message: String) {
    let _ = timeout(WRITE_PATIENCE, spawn_blocking(move || crate::say(&message))).await;
}

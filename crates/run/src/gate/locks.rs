//! Holds the program's locks on the machine's files. Whoever waits for a job's lock takes its end to mean that the work is done.

use super::Gate;
use crate::sandbox::lock_calls::{LockCall, LockCalls, LockedFile};
use crate::volume::Lost;
use std::time::Duration;
use tokio::time::sleep;

/// Nothing tells us that a file has been closed, so we look this often while the program has locked any.
const LOOK_PERIOD: Duration = Duration::from_millis(20);

/// Lets each call, and each closing of a locked file, take effect only behind a barrier.
pub async fn hold_locks(gate: Gate, mut calls: LockCalls) -> Result<(), Lost> {
    let mut kept: Vec<LockedFile> = Vec::new();
    loop {
        let mut waiting = Vec::new();
        tokio::select! {
            1.. = calls.recv_many(&mut waiting, usize::MAX) => {}
            () = sleep(LOOK_PERIOD), if !kept.is_empty() => {}
            else => return Ok(()),
        }
        // A call must not find a lock that the program has ended before it.
        let mut closed: Vec<_> = kept.extract_if(.., |file| !file.is_open_inside()).collect();
        if waiting.is_empty() && closed.is_empty() {
            continue;
        }
        gate.pass().await?;
        closed.retain_mut(LockedFile::is_open_inside);
        kept.extend(closed);
        for file in waiting.into_iter().map(LockCall::resume) {
            if !kept.iter().any(|it| it.is_same(&file)) {
                kept.push(file);
            }
        }
    }
}

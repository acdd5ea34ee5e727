//! Waiting for something that is promised to happen.

use anyhow::Result;
use std::time::{Duration, Instant};

/// How long recovery may take before it counts as not happening. Far above what it should take, since speed
/// is the benchmarks' business and the machine may be busy.
pub const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Tries until it succeeds, or gives the last failure.
pub async fn persist<T>(patience: Duration, mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt().await {
            Err(_) if start.elapsed() < patience => tokio::time::sleep(RETRY_PAUSE).await,
            result => return result,
        }
    }
}

/// Ends at SIGINT or SIGTERM.
pub fn interrupted() -> Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Drops the work at SIGINT or SIGTERM, which stops the processes that it started.
pub async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        result = work => result,
        () = interrupted()? => anyhow::bail!("interrupted"),
    }
}

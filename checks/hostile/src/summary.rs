//! What clients went through, besides the verdict.

use crate::recorder::Recorder;
use std::time::Duration;

const ERRORS_SHOWN: usize = 15;

pub fn print(recorder: &Recorder, most_in_flight: u64) {
    let mut errors: Vec<_> = recorder.errors().into_iter().collect();
    errors.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    for (error, count) in errors.iter().take(ERRORS_SHOWN) {
        println!("{count:9} x {error}");
    }
    println!("up to {most_in_flight} writes were in flight at once");
}

/// Only for a load in which no tenant sleeps.
pub fn print_stalls(recorder: &Recorder) {
    let mut stalls = recorder.with_history(|history| {
        // For each tenant, when it last had a write acknowledged, and its longest wait for the next.
        let mut tenants = vec![(None, Duration::ZERO); recorder.accounts.len()];
        for write in history.operations.iter().filter(|operation| operation.is_acknowledged_write()) {
            let (last, longest) = &mut tenants[write.tenant as usize];
            *longest = (*longest).max(write.returned.saturating_sub(last.unwrap_or(write.returned)));
            *last = Some(write.returned);
        }
        tenants.into_iter().map(|(_, longest)| longest).collect::<Vec<_>>()
    });
    stalls.sort_unstable();
    println!(
        "the longest time without an acknowledged write: {:.2?} for the median tenant, {:.2?} for the worst",
        stalls[stalls.len() / 2],
        stalls[stalls.len() - 1],
    );
}

//! Finding damage before a client does: a quick look for missing files, and a paced read of every byte.

use std::sync::Arc;

use keelbox_region::Error as RegionError;
use keelbox_store::{Scrub, ScrubCursor};
use tokio::time::{Instant, sleep};

use crate::{
    Error, chores::contained, first_sync::boot_again_if_it_fails, phase::Entry, rekey::rewrite_old_segments,
    serving::Serving,
};

pub(crate) async fn run(entry: Arc<Entry>, serving: Arc<Serving>) {
    tokio::join!(
        check_presence(&serving),
        scrub(&entry, &serving),
        boot_again_if_it_fails(&serving),
        rewrite_old_segments(&serving)
    );
}

async fn check_presence(serving: &Arc<Serving>) {
    let (env, store) = (&serving.env, serving.env.store.files());
    let (interval, mut losses) = (env.limits.presence_interval, store.losses());
    loop {
        if let rounds @ 2.. = store.quiet_rounds() {
            tokio::select! {
                biased;
                () = serving.written.notified() => {}
                _ = losses.changed() => {}
                () = sleep(env.machine.jitter(interval * (rounds - 1))) => {}
            }
        }
        sleep(env.machine.jitter(interval)).await;
        let region = serving.region.clone();
        // Open files may no longer be the ones in the folder, so only a new generation is sure of its bytes.
        let present = env.machine.blocking(move || region.check_presence()).await;
        if let Err(error @ RegionError::Io(_)) = present {
            serving.fail(env.disk_error(serving.folder.name(), error));
        } else if let Err(error) = present.and_then(|()| Ok(serving.shipper.check_faults()?)) {
            store.note_loss();
            serving.fail(Error::TryAgain(format!("the region changed under the enclave: {error}")));
        }
    }
}

async fn scrub(entry: &Entry, serving: &Arc<Serving>) {
    let env = &serving.env;
    let (period, longest_gap) = (env.limits.scrub_period, env.limits.presence_interval);
    let mut scrub = Scrub::new(&serving.folder, longest_gap);
    let is_under_way = serving.folder.scrubbed_to() != ScrubCursor::default();
    sleep(env.machine.jitter(if is_under_way { longest_gap / 10 } else { longest_gap * 2 })).await;
    loop {
        let (region, began) = (serving.region.clone(), Instant::now());
        let step = move |cursor: &mut _| contained(|| region.scrub(cursor, Scrub::STEP_BYTES));
        let gap = match scrub.step(step).await {
            Ok(scrubbed) => scrub.gap(began, scrubbed, serving.region.stats().disk_bytes, period),
            Err(error @ RegionError::Mismatch(_)) => match Box::pin(serving.recover(error)).await {
                Ok(()) => longest_gap / 100,
                Err(_) => longest_gap,
            },
            Err(error) => {
                let error = env.disk_error(&entry.name, error);
                tracing::warn!(tenant = %entry.name, %error, "the scrub cannot read");
                // Soon enough for the faults to count as one trouble.
                longest_gap / 2
            }
        };
        sleep(gap.saturating_sub(began.elapsed())).await;
    }
}

//! Writes and dates the parts of this replica's trail. Writing waits for no leader, since the witness's files wait for it.

use std::{io, time::Duration};

use tokio::time::sleep;

use super::{incarnation::Incarnation, volumes::blocking};
use crate::{protocol::Tier, raft::Raft};

const DATING_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn run(incarnation: &Incarnation, raft: &Raft) -> io::Result<()> {
    tokio::select! {
        biased;
        ended = write(incarnation) => ended,
        ended = date(incarnation, raft) => ended,
    }
}

async fn write(incarnation: &Incarnation) -> io::Result<()> {
    loop {
        incarnation.store.trail.closed().await;
        blocking(incarnation, |store| store.trail.write()).await?;
    }
}

async fn date(incarnation: &Incarnation, raft: &Raft) -> io::Result<()> {
    let open_volume = || incarnation.store.state.lock().catalogue(Tier::Anchors).retained().end;
    let mut last = open_volume();
    loop {
        // A quiet group's volumes end by their age, and its parts must end with them.
        if std::mem::replace(&mut last, open_volume()) != last {
            incarnation.store.trail.hurry();
        }
        incarnation.group.metrics.trail_bytes.set(incarnation.store.trail.bytes().0 as i64);
        let parts = incarnation.store.trail.undated();
        if !parts.is_empty() {
            incarnation.apply_all_committed(raft).await?;
            let open = open_volume();
            blocking(incarnation, move |store| parts.iter().try_for_each(|&it| store.trail.date(it, open)))
                .await?;
        }
        sleep(DATING_INTERVAL).await;
    }
}

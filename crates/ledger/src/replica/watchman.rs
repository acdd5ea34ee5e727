//! Finds trouble that no request would show, for `status` and the alerts. Nothing here decides anything.

use std::{collections::BTreeSet, time::Duration};

use keelbox_machine::Open;
use tokio::time::{Instant, sleep};

use super::incarnation::Incarnation;
use crate::store::UNFINISHED;

const INTERVAL: Duration = Duration::from_secs(1);
/// A disk that has taken this long over one sync is reported as hung, and a host that has been silent for this long as lost.
const TOO_LONG: Duration = Duration::from_secs(2);

pub(super) async fn run(incarnation: &Incarnation) -> ! {
    let (never, _) = tokio::join!(biased; probe_disk(incarnation), count_orphans(incarnation));
    never
}

/// An idle replica writes nothing, so its disk could hang unseen until the group needed its vote.
async fn probe_disk(incarnation: &Incarnation) -> ! {
    loop {
        sleep(INTERVAL).await;
        let folder = incarnation.store.folder.clone();
        *incarnation.probed_at.lock() = Some(Instant::now());
        // The next start removes the file. A disk that fails has answered, and fails the log's writes too.
        let probe = move || {
            let file = folder.open(&format!("probe{UNFINISHED}"), Open::OrCreate)?;
            file.write_at(&[0], 0).and_then(|()| file.sync())
        };
        drop(incarnation.store.folder.blocking(probe).await);
        *incarnation.probed_at.lock() = None;
    }
}

pub(super) fn is_disk_hung(incarnation: &Incarnation) -> bool {
    let probed_for = incarnation.probed_at.lock().map(|at| at.elapsed());
    probed_for.unwrap_or_default().max(incarnation.store.log.stalled_for()) >= TOO_LONG
}

/// Hosts hear nothing of an archive that no archiver can read.
fn archives_behind(incarnation: &Incarnation) -> usize {
    let now = incarnation.time_unasked().earliest.as_millis();
    incarnation.store.state.lock().stored.register.archives.values().filter(|it| it.is_behind(now)).count()
}

/// A host that is down exports nothing, so only the ledger can count the tenants that nobody has taken from it.
async fn count_orphans(incarnation: &Incarnation) -> ! {
    loop {
        sleep(INTERVAL).await;
        let leader = incarnation.leader.borrow().clone().filter(|leader| leader.began.elapsed() > TOO_LONG);
        incarnation
            .group
            .metrics
            .archives_behind
            .set(leader.as_ref().map_or(0, |_| archives_behind(incarnation)) as i64);
        let orphans = leader.map_or(0, |leader| {
            let (_, listed) = leader.presence.lock().hosts_since(0);
            let heard = BTreeSet::from_iter(
                listed.iter().filter(|it| it.silence < TOO_LONG).map(|it| &it.owner.host),
            );
            incarnation.store.state.lock().count_owned(|host| !heard.contains(host))
        });
        incarnation.group.metrics.orphaned_tenants.set(orphans as i64);
    }
}

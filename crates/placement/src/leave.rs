//! Stopping a host without stopping its tenants: each is handed to a mirror first.

use std::time::Duration;

use futures::{StreamExt, stream};
use keelbox_chain::{Descriptor, Head, HostName};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Placer, calls::Status, liveness::Opinion, upkeep::HANDOVERS_AT_ONCE};

/// When a whole fleet is stopped, its hosts are told at nearly the same time. By now they all refuse tenants.
const SIGNAL_SPREAD: Duration = Duration::from_millis(100);
/// A tenant that has not been taken by then is stopped with the host.
const DEADLINE: Duration = Duration::from_secs(3);
/// Tenants go a few at a time, or each would stand drained while its heir opened all the others. This many turns fit
/// the deadline.
const WAVES: usize = 12;
/// While the fleet carries on, clients' last requests are relayed for this long. A write that met a broken
/// connection instead would have an unknown fate.
const LINGER: Duration = Duration::from_millis(500);
/// After that, Redis clients are waited for. Each is seen off within 15 s, and is then owed its last replies.
const LAST_CLIENTS: Duration = Duration::from_secs(19);
const NEIGHBOURS_DEADLINE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(10);

impl Placer {
    /// Hands over the tenants that another host can take, and then drains the enclave.
    pub async fn leave(&self) {
        self.env.leaving.cancel();
        self.heartbeat
            .send_modify(|heartbeat| (heartbeat.status.willing, heartbeat.status.leaving) = (false, true));
        if self.env.copies > 1 {
            sleep(SIGNAL_SPREAD).await;
            let shipped = self.env.mirrors.shipped();
            let at_once = shipped.len().div_ceil(WAVES).max(HANDOVERS_AT_ONCE);
            let pass_on = async |(head, _)| self.pass_on(&head).await.unwrap_or_default();
            let _ = timeout(DEADLINE, stream::iter(shipped).for_each_concurrent(at_once, pass_on)).await;
        }
        self.enclave.stop_serving().await;
        // A neighbour that is stopping too needs this host as a mirror for its last writes.
        let began = Instant::now();
        while began.elapsed() < NEIGHBOURS_DEADLINE && self.any_neighbour(|it| it.leaving && it.owned > 0) {
            sleep(POLL).await;
        }
        if self.any_neighbour(|status| status.willing) {
            sleep_until(began + LINGER).await;
        }
        self.env.relayed_clients.close();
        let _ = timeout(LAST_CLIENTS, self.env.relayed_clients.wait()).await;
        self.enclave.drain().await;
    }

    fn any_neighbour(&self, is: impl Fn(&Status) -> bool) -> bool {
        let liveness = self.liveness.lock();
        liveness.opinions(Instant::now()).any(|(_, it)| matches!(it, Opinion::Alive(it, _) if is(&it.status)))
    }

    pub(crate) fn is_leaving(&self) -> bool {
        self.env.leaving.is_cancelled()
    }

    async fn pass_on(&self, head: &Head) -> Option<()> {
        let name = &head.descriptor().name;
        let busy = loop {
            match self.busy(name) {
                Some(busy) => break busy,
                None => sleep(POLL).await,
            }
        };
        let (head, progress) = self.enclave.known(name)?.served().await.ok()?;
        let descriptor = head.descriptor();
        for heir in heirs(descriptor).filter(|heir| progress.whole.contains(heir)) {
            if self.heard_status(heir).is_some_and(|status| status.willing) {
                match self.hand_over(&busy, heir, self.placement_after_loss(descriptor), None).await {
                    Ok(_) => break,
                    Err(error) => tracing::debug!(tenant = %name, %heir, %error, "could not hand over"),
                }
            }
        }
        Some(())
    }
}

/// The mirrors, with the tenant's home first if it is one of them.
fn heirs(descriptor: &Descriptor) -> impl Iterator<Item = &HostName> {
    let mut mirrors = Vec::from_iter(&descriptor.mirrors);
    mirrors.sort_by_key(|mirror| Some(*mirror) != descriptor.placement.home.as_ref());
    mirrors.into_iter()
}

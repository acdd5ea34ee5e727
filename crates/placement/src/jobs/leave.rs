//! Stopping a host without stopping its tenants: each is handed to a mirror first.

use std::time::Duration;

use futures::{StreamExt, stream};
use keelbox_chain::TenantName;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Placer, calls::Status, planner::HANDOVERS_AT_ONCE, view::tenants::Lineup};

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
        if self.env.succession.retired.is_cancelled() {
            self.enclave.stop_serving().await;
            sleep(LINGER).await;
            return self.see_clients_off().await;
        }
        self.env.mirrors.beat(&self.ask(|planner| planner.view().heartbeat()).await);
        if self.env.copies > 1 {
            sleep(SIGNAL_SPREAD).await;
            let owned =
                self.ask(|planner| Vec::from_iter(planner.view().tenants.owned.names().cloned())).await;
            let at_once = owned.len().div_ceil(WAVES).max(HANDOVERS_AT_ONCE);
            let pass_on = async |name| self.pass_on(&name).await.unwrap_or_default();
            let _ = timeout(DEADLINE, stream::iter(owned).for_each_concurrent(at_once, pass_on)).await;
        }
        self.enclave.stop_serving().await;
        // A neighbour that is stopping too needs this host as a mirror for its last writes.
        let began = Instant::now();
        while began.elapsed() < NEIGHBOURS_DEADLINE
            && self.any_neighbour(|it| it.leaving && it.owned > 0).await
        {
            sleep(POLL).await;
        }
        if self.any_neighbour(|status| status.willing).await {
            sleep_until(began + LINGER).await;
        }
        self.see_clients_off().await;
        self.enclave.drain().await;
    }

    async fn see_clients_off(&self) {
        self.env.relayed_clients.close();
        let _ = timeout(LAST_CLIENTS, self.env.relayed_clients.wait()).await;
    }

    async fn any_neighbour(&self, is: fn(&Status) -> bool) -> bool {
        self.ask(move |planner| planner.view().statuses().any(|(_, status)| is(status))).await
    }

    /// Tries the whole mirrors, and the tenant's home first if it is one of them.
    async fn pass_on(&self, name: &TenantName) -> Option<()> {
        let _busy = self.reserve(name).await;
        let (head, progress) = self.enclave.known(name)?.served().await.ok()?;
        let lineup = Lineup::of(head.descriptor(), self.env.layout.group_of(name));
        let plan = self.ask(move |planner| {
            let mut heirs = lineup.mirrors.clone();
            heirs.retain(|heir| progress.whole.contains(heir) && planner.view().is_willing(heir));
            heirs.sort_by_key(|heir| Some(heir) != lineup.placement.home.as_ref());
            (heirs, planner.view().placement_after_loss(&lineup))
        });
        let (heirs, placement) = plan.await;
        for heir in heirs {
            match self.hand_over(name, &heir, placement.clone(), None, None).await {
                Ok(_) => break,
                Err(error) => tracing::debug!(tenant = %name, %heir, %error, "could not hand over"),
            }
        }
        Some(())
    }
}

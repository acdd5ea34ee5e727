//! Every boot that nobody has ordered takes turns, so that one with a client, or a failover, waits for few others.
//!
//! It needs two. Its ledger group's [turn](super::line) is held for as long as that group is behind, and so paces boots to what
//! the path carries. The host's is given up after [`BOOT_TURN`] in any case, so that no group or region holds up another.

use std::{pin::pin, time::Duration};

use futures::FutureExt;
use keelbox_chain::Head;
use tokio::time::{Instant, timeout};

use super::{Lifecycle, Next};
use crate::{boot::BOOT_TURN, phase::Phase};

/// Longer than any boot waits for its turn.
const IN_LINE: Duration = Duration::from_secs(3600);

impl Lifecycle {
    /// One that has to read its head first obeys orders while it waits, as it does between tries.
    pub(super) async fn boot_in_turn(&mut self, head: Option<Head>) -> Next {
        let (env, entry) = (self.env.clone(), self.entry.clone());
        let group = env.layout.group_of(&entry.name);
        let (mut ticket, mut host_turn) = (env.boot_lines[group].join(), None);
        let mut is_wanted = entry.wanted.notified().now_or_never().is_some();
        let (mut is_postponed, mut order) = (false, None);
        loop {
            if is_wanted {
                ticket.hurry();
            }
            let has_turn = ticket.has_turn();
            host_turn = host_turn.or_else(|| has_turn.then(|| env.starts.try_acquire().ok()).flatten());
            if has_turn && (is_wanted || host_turn.is_some()) || order.is_some() {
                break;
            }
            // A client that comes meanwhile hurries the boot, and so has the whole of its wait ahead.
            if !is_wanted && !is_postponed && self.has_patience() {
                is_postponed = true;
                self.set_patience(IN_LINE);
            } else if is_wanted && std::mem::take(&mut is_postponed) {
                self.set_patience(env.limits.boot_wait);
            }
            tokio::select! {
                biased;
                () = env.stopping.cancelled() => return Next::Stop,
                () = ticket.turn(), if !has_turn => {}
                turn = env.starts.acquire(), if has_turn => host_turn = turn.ok(),
                () = entry.wanted.notified() => is_wanted = true,
                Some(given) = self.orders.recv(), if head.is_none() => order = Some(given),
            }
        }
        if is_postponed {
            self.set_patience(env.limits.boot_wait);
        }
        // For the turn at the disk.
        if is_wanted {
            entry.wanted.notify_one();
        }
        if let Some(order) = order {
            drop((ticket, host_turn));
            return self.obey(order, None).await;
        }
        let mut boot = pin!(self.boot(head));
        loop {
            if let Ok(next) = timeout(BOOT_TURN, &mut boot).await {
                return next;
            }
            drop(host_turn.take());
            if !env.ledger.is_behind(group) {
                drop(ticket);
                return boot.await;
            }
            ticket.is_late = true;
        }
    }

    fn has_patience(&self) -> bool {
        matches!(*self.entry.phase.borrow(), Phase::Booting { patience, .. } if patience > Instant::now())
    }
}

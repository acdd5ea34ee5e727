//! Asking the holders for their commits. One holder's copy is enough to keep a commit, and one holder's record that it has
//! failed is enough to drop it. Each is asked directly, since the holder with the copy may not reach the one with the record.

use std::collections::BTreeSet;

use keelbox_chain::{Digest, Head, HostName};
use keelbox_enclave::admin::{Order, Outcome};
use keelbox_machine::level::Level;
use keelbox_region::Beyond;

use super::Dispute;
use crate::{Admin, ORDER, Place};

impl Admin {
    /// Gives `dispute` what the `holders` have beyond `head`, but for what any of them knows to be void.
    pub(super) async fn hear_beyond(&self, dispute: &mut Dispute, head: &Head, holders: &[&Place]) {
        let (mut answers, voids) = self.ask_beyond(head, holders, BTreeSet::new()).await;
        if !voids.is_empty() && answers.iter().any(|(_, it)| it.newest.is_some()) {
            // A holder that does not know them to be void keeps the tenant from booting.
            dispute.note_commits(&answers);
            (answers, _) = self.ask_beyond(head, holders, voids).await;
        }
        dispute.hear(head, answers);
    }

    /// With the voids that they have recorded.
    async fn ask_beyond(
        &self,
        head: &Head,
        holders: &[&Place],
        voids: BTreeSet<Digest>,
    ) -> (Vec<(HostName, Beyond)>, BTreeSet<Digest>) {
        let order = match self.machine.levels.allow(Level::TEN) {
            true => Order::BeyondWithout(head.clone(), Vec::from_iter(voids)),
            false => Order::Beyond(head.clone()),
        };
        let (mut answers, mut recorded) = (Vec::new(), BTreeSet::new());
        for (place, outcome) in self.ask_all(holders.iter().copied(), order, ORDER).await {
            let (beyond, voids) = match outcome {
                Outcome::Beyond(beyond) => (beyond, Vec::new()),
                Outcome::BeyondAndVoids(beyond, voids) => (beyond, voids),
                _ => continue,
            };
            answers.push((place.host.clone(), beyond));
            recorded.extend(voids);
        }
        (answers, recorded)
    }
}

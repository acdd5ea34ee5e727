//! Why a drain stands still, if that is for lack of room.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::join_all;
use keelbox_chain::{Head, HostName, TenantName};
use keelbox_enclave::admin::{Order, Outcome};

use crate::{Admin, Place, QUESTION};

impl Admin {
    /// Names a tenant whose copy must leave `host`, and fits on none of the `others`. A host that does not answer may
    /// have room.
    pub(crate) async fn lack_of_room(&self, host: &HostName, others: &[Place]) -> Result<Option<String>> {
        let mut heads = self.heads_on(host).await?;
        heads.retain(|head| !head.is_deleted() && needs_a_new_holder(head, others));
        let (sizes, rooms) = tokio::join!(
            self.sizes_of(&heads),
            join_all(Vec::from_iter(others.iter().map(|it| self.bytes_at(it, Order::Room))))
        );
        for head in &heads {
            let (name, Some(&bytes)) = (&head.descriptor().name, sizes.get(&head.descriptor().name)) else {
                continue;
            };
            let takers = Vec::from_iter(others.iter().zip(&rooms).filter(|(it, _)| !holds(head, &it.host)));
            if takers.iter().any(|(_, room)| room.is_none_or(|room| room >= bytes)) {
                continue;
            }
            // What a host has of the tenant already needs no room.
            let with_arrived = async |&(place, room): &(&Place, &Option<u64>)| {
                let arrived = self.bytes_at(place, Order::Weigh(name.clone())).await?;
                Some((arrived.saturating_add((*room)?), place.host.clone()))
            };
            let rooms =
                Option::<Vec<_>>::from_iter(join_all(Vec::from_iter(takers.iter().map(with_arrived))).await);
            if let Some((room, roomiest)) =
                rooms.into_iter().flatten().max().filter(|(room, _)| *room < bytes)
            {
                return Ok(Some(format!(
                    "no host has room for {name}: it takes {} MiB of disk, and {roomiest}, which has the most, has room \
                     for {} MiB",
                    bytes.div_ceil(1 << 20),
                    room >> 20
                )));
            }
        }
        Ok(None)
    }

    /// As their owners give them when they ask for room.
    async fn sizes_of(&self, heads: &[Head]) -> BTreeMap<TenantName, u64> {
        let owners = BTreeSet::from_iter(heads.iter().map(|head| Place::from(&head.descriptor().owner)));
        let reports =
            join_all(Vec::from_iter(owners.iter().map(|it| self.order(it, Order::Report, QUESTION))));
        let tenants = reports.await.into_iter().flat_map(|outcome| match outcome {
            Ok(Outcome::Report(report)) => report.tenants,
            _ => Vec::new(),
        });
        tenants.filter_map(|it| Some((it.name, it.served?.disk_bytes))).collect()
    }

    pub(crate) async fn bytes_at(&self, place: &Place, order: Order) -> Option<u64> {
        match self.order(place, order, QUESTION).await {
            Ok(Outcome::Weight { bytes }) => Some(bytes),
            _ => None,
        }
    }
}

fn holds(head: &Head, host: &HostName) -> bool {
    head.descriptor().holders().any(|holder| holder == host)
}

/// Whether too few of the `others` hold the tenant for it to keep its number of copies.
fn needs_a_new_holder(head: &Head, others: &[Place]) -> bool {
    others.iter().filter(|it| holds(head, &it.host)).count() <= head.descriptor().mirrors.len()
}

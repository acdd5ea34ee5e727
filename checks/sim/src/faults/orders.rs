//! What the administrator orders in the middle of a storm. Nobody waits for the outcome.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};
use tokio::time::timeout;

use super::Storm;
use crate::shape::pick;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Order {
    Move,
    DrainHost,
    RotateSecret,
    DeleteAndRecreate,
}

impl Order {
    pub const ALL: [Self; 4] = [Self::Move, Self::DrainHost, Self::RotateSecret, Self::DeleteAndRecreate];
}

impl Storm<'_> {
    /// Half of them are followed by another fault while the new key is on its way to the holders.
    pub(super) fn rekey(&mut self) -> String {
        let world = &mut self.fleet.world;
        let (soon, tenant) =
            (world.now() + world.rng.random_range(1..150), world.rng.random_range(0..self.fleet.names.len()));
        self.aftershocks.extend(world.rng.random::<bool>().then_some(soon));
        self.fleet.rekey(tenant);
        self.fleet.names[tenant].to_string()
    }

    pub(super) fn order(&mut self, order: Order) -> String {
        let (a_while, fleet) = (Duration::from_millis(self.a_while()), &mut *self.fleet);
        let name = fleet.names.choose(&mut fleet.world.rng).expect("there is a tenant").clone();
        let host = pick(&mut fleet.world.rng, &fleet.hosts);
        let (host, log, quota_bytes) = (fleet.host_name(host), fleet.log.clone(), fleet.shape.quota_bytes);
        let detail = format!("({name}, {host})");
        let secrets = log.lock().secrets.get(&name).cloned().unwrap_or_default();
        fleet.administer(async move |admin| {
            let done = match order {
                Order::Move => admin.move_tenant(&name, &host).await,
                Order::DrainHost => {
                    let _ = timeout(a_while, admin.drain(&host, |_| ())).await;
                    admin.resume(&host).await
                }
                Order::RotateSecret => admin.rotate_secret(&name).await.map(drop),
                Order::DeleteAndRecreate => admin.delete(&name).await.map(drop),
            };
            let is_done = done.is_ok();
            log.lock()
                .tell(format!("{order:?} ({name}, {host}): {:?}", done.map_err(|error| error.to_string())));
            log.lock().count(format!("done: {order:?}"), is_done.into());
            if is_done && matches!(order, Order::RotateSecret | Order::DeleteAndRecreate) {
                log.lock().retired.extend(secrets);
            }
            match order {
                Order::DeleteAndRecreate => drop(admin.create(&name, quota_bytes, Some(&host)).await),
                Order::DrainHost if !is_done => while admin.resume(&host).await.is_err() {},
                _ => {}
            }
        });
        detail
    }
}

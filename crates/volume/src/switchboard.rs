//! Which runs are attached to each generation here, so that they can reach one another.
//!
//! A packet never crosses from one generation to another, and one for a run that is not attached is dropped. Both ends
//! number their packets, and ask for them again whenever they attach.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use keelbox_enclave::{Charge, Early, Generation, Session};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::{
    attachment::Outlet,
    claims::AllClaims,
    holder::SessionId,
    presence::Presences,
    protocol::{PEER_PATIENCE, Reply},
};

/// A run is remembered as gone until its peers would have given it up by themselves.
const MOURNING: Duration = PEER_PATIENCE;

#[derive(Default)]
pub struct Switchboard {
    seats: Mutex<BTreeMap<Key, Seat>>,
    /// Of all runs with a volume, attached or not.
    pub(crate) presences: Arc<Presences>,
    pub(crate) claims: Arc<AllClaims>,
}

type Key = (Generation, [u8; 16]);

enum Seat {
    Attached { outlet: Outlet, ended: CancellationToken },
    Gone,
}

/// A connection's seat, which is given up when this is dropped.
pub struct Line {
    switchboard: Arc<Switchboard>,
    key: Key,
    outlet: Outlet,
}

impl Switchboard {
    /// Ends the run's earlier connection, if that is still here.
    pub fn connect(self: &Arc<Self>, early: &Early, run: SessionId, outlet: Outlet) -> Line {
        let key = (early.generation(), run.0);
        let seat = Seat::Attached { outlet: outlet.clone(), ended: early.ended().clone() };
        self.seats.lock().insert(key, seat).into_iter().for_each(Seat::vacate);
        Line { switchboard: self.clone(), key, outlet }
    }

    /// Tells the others that a run has been replaced or given up, so that they need not wait for it.
    pub fn bury(self: &Arc<Self>, session: &Session, generation: Generation, run: SessionId) {
        let Ok(charge) = session.share().connection_charge(size_of::<(Key, Seat)>()) else { return };
        let (key, mut seats) = ((generation, run.0), self.seats.lock());
        seats.insert(key, Seat::Gone).into_iter().for_each(Seat::vacate);
        for (_, seat) in seats.range(all_of(generation)) {
            // Without room, a peer learns of it with its next packet.
            session
                .share()
                .try_charge(2 * size_of::<Reply>())
                .into_iter()
                .for_each(|it| seat.tell(Reply::Gone(run), it));
        }
        let switchboard = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(MOURNING).await;
            let mut seats = switchboard.seats.lock();
            if matches!(seats.get(&key), Some(Seat::Gone)) {
                seats.remove(&key);
            }
            drop(charge);
        });
    }

    pub fn pass(
        &self,
        generation: Generation,
        from: SessionId,
        to: SessionId,
        packet: Bytes,
        charge: Charge,
    ) {
        let seats = self.seats.lock();
        match (seats.get(&(generation, to.0)), seats.get(&(generation, from.0))) {
            (Some(Seat::Gone), Some(sender)) => sender.tell(Reply::Gone(to), charge),
            (Some(seat), ..) => seat.tell(Reply::Packet { from, packet }, charge),
            (None, ..) => {}
        }
    }
}

impl Seat {
    fn tell(&self, reply: Reply, charge: Charge) {
        if let Self::Attached { outlet, .. } = self {
            let _ = outlet.send((reply, Some(charge)));
        }
    }

    fn vacate(self) {
        if let Self::Attached { ended, .. } = self {
            ended.cancel();
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let mut seats = self.switchboard.seats.lock();
        if matches!(seats.get(&self.key), Some(Seat::Attached { outlet, .. }) if outlet.same_channel(&self.outlet))
        {
            seats.remove(&self.key);
        }
    }
}

fn all_of(generation: Generation) -> RangeInclusive<Key> {
    (generation, [0; 16])..=(generation, [u8::MAX; 16])
}

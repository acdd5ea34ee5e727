//! The short form in which anchors and confirmations travel to a witness. No I/O.
//!
//! Every replica hears every anchor, so their bytes are most of its traffic. Half of an anchor repeats the one before it,
//! and both ends of a link remember each tenant's last.

use std::{collections::HashMap, io};

use keelbox_chain::{Record, Sequel, TenantId};
use serde::{Deserialize, Serialize};

use crate::{
    LedgerTime,
    protocol::{Op, Read, Write},
};

/// The tenants that a link remembers. Further ones take the places in turn.
const MAX_TENANTS: usize = 4096;

#[derive(Debug, Serialize, Deserialize)]
pub enum Claim {
    Whole(Op),
    /// An anchor, which is remembered in this place, and its deadline if it is dated.
    First(usize, Record, Option<LedgerTime>),
    /// The anchor after the one in this place, which it replaces.
    Next(usize, Sequel, Option<LedgerTime>),
    /// A confirmation of the generation of the anchor in this place.
    Confirm(usize),
}

/// The last anchor of each tenant that has gone over one link. One end shortens, and the other restores in the same order.
#[derive(Default)]
pub struct LastAnchors {
    anchors: Vec<Record>,
    places: HashMap<TenantId, usize>,
    newcomers: usize,
}

impl LastAnchors {
    pub fn shorten(&mut self, op: &Op) -> Claim {
        match op {
            Op::Write(Write::Append(anchor)) => self.shorten_anchor(anchor, None),
            Op::Write(Write::AppendBy(anchor, deadline)) => self.shorten_anchor(anchor, Some(*deadline)),
            Op::Read(Read::Confirm(tenant, generation)) => match self.places.get(tenant) {
                Some(&place) if self.anchors[place].generation() == *generation => Claim::Confirm(place),
                _ => Claim::Whole(op.clone()),
            },
            _ => Claim::Whole(op.clone()),
        }
    }

    fn shorten_anchor(&mut self, anchor: &Record, deadline: Option<LedgerTime>) -> Claim {
        let (place, sequel) = match self.places.get(&anchor.tenant()) {
            Some(&place) => (
                place,
                anchor
                    .as_anchor()
                    .zip(self.anchors[place].as_anchor())
                    .and_then(|(it, last)| it.as_sequel_to(&last)),
            ),
            None => {
                let place = self.newcomers % MAX_TENANTS;
                self.newcomers += 1;
                if let Some(displaced) = self.anchors.get(place) {
                    self.places.remove(&displaced.tenant());
                }
                self.places.insert(anchor.tenant(), place);
                (place, None)
            }
        };
        self.remember(place, anchor);
        sequel.map_or_else(
            || Claim::First(place, anchor.clone(), deadline),
            |sequel| Claim::Next(place, sequel, deadline),
        )
    }

    /// Fetches from memory, side by side, the anchors that restoring these will read.
    pub fn prefetch(&self, claims: &[Claim]) {
        keelbox_machine::prefetch(claims, |claim| match claim {
            Claim::Next(place, ..) | Claim::Confirm(place) => {
                self.anchors.get(*place).map_or(0, Record::sample)
            }
            Claim::Whole(_) | Claim::First(..) => 0,
        });
    }

    pub fn restore(&mut self, claim: Claim) -> io::Result<Op> {
        let unknown = || io::Error::other("a client names an anchor that its link does not remember");
        let (place, anchor, deadline) = match claim {
            Claim::Whole(op) => return Ok(op),
            Claim::Confirm(place) => {
                let last = self.anchors.get(place).ok_or_else(unknown)?;
                return Ok(Op::Read(Read::Confirm(last.tenant(), last.generation())));
            }
            Claim::Next(place, sequel, deadline) => {
                (place, self.anchors.get(place).ok_or_else(unknown)?.followed_by(&sequel), deadline)
            }
            Claim::First(place, anchor, deadline) if place <= self.anchors.len() && place < MAX_TENANTS => {
                (place, anchor, deadline)
            }
            Claim::First(..) => return Err(unknown()),
        };
        self.remember(place, &anchor);
        Ok(Op::Write(match deadline {
            Some(deadline) => Write::AppendBy(anchor, deadline),
            None => Write::Append(anchor),
        }))
    }

    fn remember(&mut self, place: usize, anchor: &Record) {
        match self.anchors.get_mut(place) {
            Some(last) => *last = anchor.clone(),
            None => self.anchors.push(anchor.clone()),
        }
    }
}

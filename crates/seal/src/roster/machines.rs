//! Which of a replica's later machines count.
//!
//! One needs an appointment that **stands**: its signer is not revoked, or a revocation has spared it. One that is disowned never
//! stands. Level 8 excepts any machine that the authority has signed, until spares are ended.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::{Digest, Label};

use super::{Act, Decree, Roster};
use crate::Serial;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Machines {
    /// By the ids of their decrees.
    appointments: BTreeMap<Digest, Appointment>,
    /// What any revocation has spared.
    spared: BTreeSet<Digest>,
    pub disowned: BTreeSet<Digest>,
    /// For each replica, the last serial that needs no appointment. `None` until spares are ended.
    unappointed: Option<BTreeMap<String, Serial>>,
    endings: usize,
}

#[derive(Clone, Debug, PartialEq)]
struct Appointment {
    replica: String,
    serial: Serial,
    by: (Label, Digest),
}

impl Machines {
    pub fn insert(&mut self, decree: &Decree) {
        match decree.act.clone() {
            Act::Issue { .. } => {}
            Act::Appoint { replica, serial, .. } => {
                let by = (decree.by.clone(), Digest::of(&decree.certificate));
                self.appointments.insert(decree.id(), Appointment { replica, serial, by });
            }
            Act::Revoke { spared, .. } => {
                self.spared.extend(spared);
                self.endings += 1;
            }
            Act::Disown { appointments } => {
                self.disowned.extend(appointments);
                self.endings += 1;
            }
            Act::EndSpares { in_use } => {
                let unappointed = self.unappointed.get_or_insert_default();
                for (replica, serial) in in_use {
                    let last = unappointed.entry(replica).or_default();
                    *last = serial.max(*last);
                }
                self.endings += 1;
            }
        }
    }
}

impl Roster {
    pub fn has_ended_spares(&self) -> bool {
        self.machines.unappointed.is_some()
    }

    /// How many of its decrees can make a machine cease to count.
    pub fn endings(&self) -> usize {
        self.machines.endings
    }

    fn standing(&self) -> impl Iterator<Item = (&Digest, &Appointment)> {
        self.machines.appointments.iter().filter(|(id, it)| self.stands(id, it))
    }

    fn stands(&self, id: &Digest, Appointment { by, .. }: &Appointment) -> bool {
        self.upholds(id, self.has_revoked(by.0.as_str(), by.1))
    }

    fn upholds(&self, id: &Digest, is_signer_revoked: bool) -> bool {
        (!is_signer_revoked || self.machines.spared.contains(id)) && !self.machines.disowned.contains(id)
    }

    /// Whether an appointment would stand. A revocation may spare one that only its signer had met.
    pub fn would_stand(&self, decree: &Decree) -> bool {
        self.upholds(&decree.id(), self.has_revoked_signer_of(decree))
    }

    /// The ids of those that stand. A revocation spares them all, since their machines have started.
    pub fn appointments(&self) -> BTreeSet<Digest> {
        self.standing().map(|(id, _)| *id).collect()
    }

    pub fn has_appointed(&self, replica: &str, serial: Serial) -> bool {
        self.standing().any(|(_, it)| it.replica == replica && it.serial == serial)
    }

    /// The decrees that issued the signer of `decree` and that one's issuers, the oldest first. With them, anybody can tell that it
    /// is authentic.
    pub fn pedigree_of(&self, decree: &Decree) -> Vec<Decree> {
        let issuing = |(label, certificate): (Label, Digest)| {
            let issues_it = |it: &&Decree| matches!(&it.act, Act::Issue { label: named, certificate: digest, .. } if (named, digest) == (&label, &certificate));
            self.decrees.iter().find(issues_it).cloned()
        };
        self.ancestry(&decree.by, Digest::of(&decree.certificate))
            .into_iter()
            .rev()
            .filter_map(issuing)
            .collect()
    }

    /// Whether it has the appointment with this id, and that stands.
    pub fn has_standing(&self, appointment: Digest) -> bool {
        self.machines.appointments.get(&appointment).is_some_and(|it| self.stands(&appointment, it))
    }

    /// Whether an earlier release may have let a later machine with this serial in with no appointment.
    pub fn may_be_a_bare_spare(&self, replica: &str, serial: Serial) -> bool {
        let last = self.machines.unappointed.as_ref();
        last.is_none_or(|last| serial <= last.get(replica).copied().unwrap_or_default())
    }
}

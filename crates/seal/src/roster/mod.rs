//! Who may administer a fleet.
//!
//! The **roster** is a set of signed [`Decree`]s that only grows, so any two copies merge, and no merge revives a
//! credential. An issued credential's certificate is signed by its own key, and counts because the roster lists it. So
//! issuing needs no key but an operator's own. A certificate of the fleet's authority counts until its label is revoked.

mod decree;
mod machines;

use std::collections::{BTreeMap, BTreeSet};

pub use decree::{Act, Decree};
use keelbox_chain::{Digest, Label};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::{Fleet, Peer, Role};

/// That of every `admin.toml` that `keelbox init` has written.
pub const FIRST_LABEL: &str = "admin";
/// With the revoked ones, since every node keeps those for good.
pub const MAX_ADMINISTRATORS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Decree>", into = "Vec<Decree>")]
pub struct Roster {
    /// In the order of their arrival.
    decrees: Vec<Decree>,
    ids: BTreeSet<Digest>,
    /// By label and certificate. A label has two only if a ledger that had gone back gave it out again.
    issued: BTreeMap<Label, BTreeMap<Digest, Administrator>>,
    /// Each revoked label, with the certificates that all its revocations spare.
    revoked: BTreeMap<Label, BTreeSet<Digest>>,
    machines: machines::Machines,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Administrator {
    pub label: Label,
    pub role: Role,
    /// `None` if the fleet's authority has issued it.
    pub issued_by: Option<Label>,
    pub is_revoked: bool,
    issuers_certificate: Digest,
    /// It fell with its issuer, so all that it has issued falls too.
    is_void: bool,
}

impl Administrator {
    /// The digest of its certificate, if the fleet's authority has signed that. The first operator's is not known, and is zeros.
    pub fn authoritys_certificate(&self) -> Option<Digest> {
        self.issued_by.is_none().then_some(self.issuers_certificate)
    }
}

/// Why a new decree is turned down.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("the credential {0} has been revoked")]
    SignerIsRevoked(Label),
    #[error(
        "the label {0} has been given out before, and `audit` must name one credential by it; choose another"
    )]
    LabelIsTaken(Label),
    #[error("a fleet can issue at most {MAX_ADMINISTRATORS} credentials, with those that are revoked")]
    Full,
    #[error(
        "{0} is the last operator; first issue another with `keelbox admin issue LABEL --role operator --out FILE`"
    )]
    LastOperator(Label),
}

impl Roster {
    pub fn decrees(&self) -> &[Decree] {
        &self.decrees
    }

    pub fn has(&self, decree: Digest) -> bool {
        self.ids.contains(&decree)
    }

    /// The same for two rosters that have the same decrees.
    pub fn summary(&self) -> Digest {
        Digest::of(&Vec::from_iter(self.ids.iter().flat_map(|id| id.0)))
    }

    /// Whether this certificate has been issued, with the very role and label that it claims. It may have been revoked.
    pub fn lists(&self, certificate: &CertificateDer) -> bool {
        Peer::from_certificate(certificate).is_ok_and(|Peer { role, name }| {
            self.entry(&name, Digest::of(certificate)).is_some_and(|it| it.role == role)
        })
    }

    fn entry(&self, label: &str, certificate: Digest) -> Option<&Administrator> {
        self.issued.get(label)?.get(&certificate)
    }

    pub fn has_revoked(&self, label: &str, certificate: Digest) -> bool {
        self.revoked.contains_key(label) || self.entry(label, certificate).is_some_and(|it| it.is_void)
    }

    pub fn has_revoked_signer_of(&self, decree: &Decree) -> bool {
        self.has_revoked(decree.by.as_str(), Digest::of(&decree.certificate))
    }

    /// Whether no credential with this label is left.
    pub fn has_ended(&self, label: &Label) -> bool {
        self.revoked.contains_key(label)
            || self.issued.get(label).is_some_and(|all| all.values().all(|it| it.is_void))
    }

    /// In the order of their labels.
    pub fn administrators(&self) -> Vec<Administrator> {
        let first = Administrator {
            label: FIRST_LABEL.parse().expect("it is a label"),
            role: Role::Administrator,
            issued_by: None,
            is_revoked: self.revoked.contains_key(FIRST_LABEL),
            issuers_certificate: Digest::default(),
            is_void: false,
        };
        let mut all = Vec::from_iter(self.issued.values().flat_map(BTreeMap::values).cloned().chain([first]));
        all.sort_by(|a, b| a.label.cmp(&b.label));
        all
    }

    /// The certificates that `issuer` has issued.
    pub fn issued_by(&self, issuer: &Label) -> BTreeSet<Digest> {
        let own = self.issued.values().flatten().filter(|(_, it)| it.issued_by.as_ref() == Some(issuer));
        own.map(|(certificate, _)| *certificate).collect()
    }

    /// The working credentials that `issuer` has issued, and those in turn, but for `except` and what stems from that.
    pub fn stemming_from(&self, issuer: &Label, except: &Label) -> BTreeSet<Label> {
        let mut by_issuer = BTreeMap::<_, Vec<_>>::new();
        for entry in self.issued.values().flat_map(BTreeMap::values).filter(|it| it.label != *except) {
            by_issuer.entry(entry.issued_by.as_ref()).or_default().push(entry);
        }
        let (mut working, mut issuers) = (BTreeSet::new(), vec![issuer]);
        while let Some(issuer) = issuers.pop() {
            for entry in by_issuer.remove(&Some(issuer)).unwrap_or_default() {
                working.extend((!entry.is_revoked).then(|| entry.label.clone()));
                issuers.push(&entry.label);
            }
        }
        working
    }

    /// Whether `decree` would end nothing that its label has issued or appointed.
    pub fn is_spared_by(&self, decree: &Decree) -> bool {
        let Act::Revoke { label, spared } = &decree.act else { return true };
        self.has(decree.id()) || (&self.issued_by(label) | &self.appointments()).is_subset(spared)
    }

    /// A credential's label and certificate, then its issuer's, and so on.
    pub fn ancestry(&self, label: &Label, certificate: Digest) -> Vec<(Label, Digest)> {
        let issuer = |(label, certificate): &(Label, Digest)| {
            let entry = self.entry(label.as_str(), *certificate)?;
            Some((entry.issued_by.clone()?, entry.issuers_certificate))
        };
        std::iter::successors(Some((label.clone(), certificate)), issuer)
            .take(self.decrees.len() + 1)
            .collect()
    }

    /// Adds a new decree, unless the rules forbid it. One that would change nothing is left out.
    pub fn enact(&mut self, decree: &Decree) -> Result<(), Objection> {
        match &decree.act {
            _ if self.has(decree.id()) => return Ok(()),
            _ if self.has_revoked_signer_of(decree) => {
                return Err(Objection::SignerIsRevoked(decree.by.clone()));
            }
            Act::Issue { label, .. } if self.knows(label) => {
                return Err(Objection::LabelIsTaken(label.clone()));
            }
            // The authority can still get in after a thief has filled the roster.
            Act::Issue { label, .. } if self.issued.len() >= MAX_ADMINISTRATORS && *label != decree.by => {
                return Err(Objection::Full);
            }
            Act::Revoke { label, .. } if !self.knows(label) => return Ok(()),
            _ => {}
        }
        let mut next = self.clone();
        next.merge(std::slice::from_ref(decree));
        let after = next.administrators();
        if !after.iter().any(|it| it.role == Role::Administrator && !it.is_revoked) {
            return Err(Objection::LastOperator(decree.by.clone()));
        }
        if after != self.administrators()
            || next.has_ended_spares() != self.has_ended_spares()
            || next.machines.disowned != self.machines.disowned
        {
            *self = next;
        }
        Ok(())
    }

    pub fn knows(&self, label: &Label) -> bool {
        label.as_str() == FIRST_LABEL || self.issued.contains_key(label) || self.revoked.contains_key(label)
    }

    /// Adds the decrees of another copy that operators of `fleet` have signed. Each must come after its signer's own.
    /// Returns whether any was new.
    pub fn learn(&mut self, decrees: &[Decree], fleet: &Fleet) -> bool {
        self.add(decrees, |roster, decree| decree.is_authentic(fleet, roster))
    }

    /// [`learn`](Self::learn) for decrees that have been checked.
    pub fn merge(&mut self, decrees: &[Decree]) -> bool {
        self.add(decrees, |_, _| true)
    }

    /// Whether [`learn`](Self::learn) would leave none of them out.
    pub fn would_learn(&self, decrees: &[Decree], fleet: &Fleet) -> bool {
        let mut trial = self.clone();
        trial.learn(decrees, fleet);
        decrees.iter().all(|decree| trial.has(decree.id()))
    }

    fn add(&mut self, decrees: &[Decree], is_authentic: impl Fn(&Self, &Decree) -> bool) -> bool {
        let before = self.decrees.len();
        for decree in decrees {
            if !self.has(decree.id()) && is_authentic(self, decree) {
                self.insert(decree.clone());
            }
        }
        let has_grown = self.decrees.len() > before;
        if has_grown {
            self.settle();
        }
        has_grown
    }

    fn insert(&mut self, decree: Decree) {
        match decree.act.clone() {
            Act::Issue { label, role, certificate } => {
                let issuers_certificate = Digest::of(&decree.certificate);
                let issued_by = (issuers_certificate != certificate).then(|| decree.by.clone());
                self.issued.entry(label.clone()).or_default().entry(certificate).or_insert(Administrator {
                    label,
                    role,
                    issued_by,
                    is_revoked: false,
                    issuers_certificate,
                    is_void: false,
                });
            }
            Act::Revoke { label, spared } => {
                let by_all = self.revoked.entry(label).or_insert_with(|| spared.clone());
                by_all.retain(|certificate| spared.contains(certificate));
            }
            Act::Appoint { .. } | Act::EndSpares { .. } | Act::Disown { .. } => {}
        }
        self.machines.insert(&decree);
        self.ids.insert(decree.id());
        self.decrees.push(decree);
    }

    /// Works out what the revocations end.
    fn settle(&mut self) {
        let (mut falling, mut by_issuer) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (&certificate, entry) in self.issued.values_mut().flatten() {
            entry.is_revoked |= self.revoked.contains_key(&entry.label);
            let Some(issuer) = entry.issued_by.clone() else { continue };
            if self.revoked.get(&issuer).is_some_and(|spared| !spared.contains(&certificate)) {
                falling.push((certificate, entry));
            } else {
                by_issuer.entry((issuer, entry.issuers_certificate)).or_default().push((certificate, entry));
            }
        }
        while let Some((certificate, entry)) = falling.pop() {
            (entry.is_revoked, entry.is_void) = (true, true);
            falling.extend(by_issuer.remove(&(entry.label.clone(), certificate)).unwrap_or_default());
        }
    }
}

impl From<Vec<Decree>> for Roster {
    fn from(decrees: Vec<Decree>) -> Self {
        let mut roster = Self::default();
        roster.merge(&decrees);
        roster
    }
}

impl From<Roster> for Vec<Decree> {
    fn from(roster: Roster) -> Self {
        roster.decrees
    }
}

//! Issuing, listing and revoking administrators' credentials.
//!
//! The ledger's first group judges each decree. The command then copies it to the other groups, and waits for the running nodes
//! to hear it.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, ensure};
use futures::{FutureExt, future::join_all};
use keelbox_chain::{Digest, Label};
use keelbox_ledger_client::protocol::FIRST_GROUP;
use keelbox_seal::{Act, Administrator, Decree, Identity, LedgerId, Objection, Peer, Power, Role, Roster};
use keelbox_wire::{ROSTER_SERVICE, rpc};
use tokio::{sync::watch, time::Instant};

use crate::{
    Admin, Code, Deadline, QUESTION,
    upgrade::{Nodes, Whereabouts},
};

impl Admin {
    /// Fails at once if the nodes would refuse this credential's role.
    pub fn require(&self, power: Power) -> Result<()> {
        self.identity.peer.require(power).map_err(|cause| anyhow!(Code::Forbidden.saying(cause)))
    }

    /// That of every node which this credential has a link with.
    pub fn ledger_id(&self) -> LedgerId {
        self.identity.ledger()
    }

    /// With this, the administrator's file is from the very folder in which `init --new-ledger` drew the ledger's id.
    pub fn having_drawn_ledger_id(self, drew_ledger_id: bool) -> Self {
        Self { drew_ledger_id, ..self }
    }

    /// Without that, an earlier fleet may have had the id, though no archive or backup shows it.
    pub fn drew_ledger_id(&self) -> bool {
        self.drew_ledger_id
    }

    /// Whether the ledger has said that this connection's own credential is revoked.
    pub fn is_revoked_credential(&self) -> bool {
        self.node.dismissal().is_cancelled()
    }

    /// Returns once the ledger has said so.
    pub fn dismissed(&self) -> impl Future<Output = anyhow::Error> + Send + use<> {
        self.node.dismissal().clone().cancelled_owned().map(|()| dismissed())
    }

    /// All that there have been, in the order of their labels.
    pub async fn administrators(&self) -> Result<Vec<Administrator>> {
        Ok(self.roster().await?.administrators())
    }

    /// The roster as it was last heard.
    pub fn heard_roster(&self) -> watch::Ref<'_, Roster> {
        self.node.administrators().roster()
    }

    /// Returns once that has all that was issued before this call.
    pub async fn refresh_roster(&self) -> Result<()> {
        self.of_ledger(self.ledger.refresh_roster(FIRST_GROUP)).await
    }

    pub(crate) async fn roster(&self) -> Result<Roster> {
        // Any answer of the ledger brings the roster.
        self.of_ledger(self.ledger.hosts()).await?;
        Ok(self.node.administrators().roster().clone())
    }

    /// Has the fleet take `credential`, with the role and label that it names. It is safe to repeat.
    pub async fn issue(&self, credential: &Identity) -> Result<()> {
        self.require(Power::Operate)?;
        let (Peer { role, name }, certificate) = (&credential.peer, Digest::of(&credential.certificate));
        let (label, roster): (Label, _) = (name.parse()?, self.roster().await?);
        if roster.has_revoked(name, certificate) {
            return Err(coded(Objection::LabelIsTaken(label)));
        }
        let is_listed = roster.lists(&credential.certificate.as_slice().into());
        self.decree(false, |_| {
            Ok((!is_listed).then(|| Act::Issue { label: label.clone(), role: *role, certificate }))
        })
        .await
    }

    /// Revokes a credential for good, and returns all the administrators as they then are. `with_issued` also revokes those
    /// that it has issued, and theirs in turn, except for the caller and what stems from it. It must be given if there are any.
    pub async fn revoke_administrator(
        &self,
        label: &Label,
        with_issued: Option<bool>,
    ) -> Result<Vec<Administrator>> {
        self.require(Power::Operate)?;
        let roster = self.roster().await?;
        ensure!(
            roster.knows(label),
            Code::Usage
                .saying(format!("no administrator has the label {label}; `keelbox admin list` shows them"))
        );
        if roster.administrators().iter().any(|it| it.label == *label && it.role == Role::Administrator) {
            // A command that is turned down must have changed nothing.
            let trial = Act::Revoke { label: label.clone(), spared: roster.issued_by(label) };
            roster.clone().enact(&Decree::sign(&self.identity, trial)?).map_err(coded)?;
            self.require_choice(&roster, label, with_issued)?;
        }
        let revocation = |roster: &Roster, label: &Label, issued: BTreeSet<Digest>| {
            Ok(Some(Act::Revoke { label: label.clone(), spared: &issued | &roster.appointments() }))
        };
        if with_issued == Some(true) {
            // To spare the caller, a decree must spare its issuers. So each of those then gets a decree of its own.
            let line =
                roster.ancestry(&self.identity.peer.name.parse()?, Digest::of(&self.identity.certificate));
            let certificates = BTreeSet::from_iter(line.iter().map(|(_, certificate)| *certificate));
            let depth = line.iter().position(|(it, _)| it == label).unwrap_or(0);
            let issuers = line[..depth].iter().skip(1).rev().map(|(issuer, _)| issuer);
            let labels = Vec::from_iter([label].into_iter().chain(issuers));
            for label in labels {
                self.decree(false, |now| revocation(now, label, &now.issued_by(label) & &certificates))
                    .await?;
            }
        } else {
            self.decree(true, |now| {
                self.require_choice(now, label, with_issued)?;
                revocation(now, label, now.issued_by(label))
            })
            .await?;
        }
        Ok(self.node.administrators().roster().administrators())
    }

    /// A thief's deputies must end, and a leaver's sign-up service must not, so neither is a default.
    fn require_choice(&self, roster: &Roster, label: &Label, with_issued: Option<bool>) -> Result<()> {
        if with_issued.is_some() || roster.has_ended(label) {
            return Ok(());
        }
        let issued = roster.stemming_from(label, &self.identity.peer.name.parse()?);
        ensure!(
            issued.is_empty(),
            Code::Refused.saying(format!(
                "{label} is NOT revoked yet, since these credentials stem from it: {}. Add --with-issued to revoke them \
                 too, as for a stolen file, or --keep-issued to keep them. In the API, set with_issued",
                Vec::from_iter(issued.iter().map(Label::as_str)).join(", ")
            ))
        );
        Ok(())
    }

    /// Succeeds only once this fleet turns away every credential that an earlier fleet's `decrees` have revoked. That takes
    /// nothing if this fleet's ledger has an id of its own.
    ///
    /// Only those that the authority has signed work in both fleets, so those are listed here too. No other credential is taken
    /// over from the decrees, since whoever kept them may have left its revocation out.
    pub async fn uphold_revocations(&self, decrees: &[Decree]) -> Result<()> {
        self.require(Power::Operate)?;
        let mut earlier = Roster::default();
        while earlier.learn(decrees, &self.identity.fleet()) {}
        for administrator in earlier.administrators() {
            let Some(certificate) = administrator.authoritys_certificate() else { continue };
            let (Administrator { label, role, is_revoked, .. }, roster) =
                (administrator, self.roster().await?);
            if !roster.knows(&label) {
                // Only a known label is listed, and can be revoked.
                self.decree(false, |_| Ok(Some(Act::Issue { label: label.clone(), role, certificate })))
                    .await?;
                if is_revoked {
                    self.revoke_administrator(&label, Some(true)).await?;
                }
                continue;
            }
            ensure!(
                !is_revoked || roster.has_revoked(label.as_str(), Digest::default()) || is_namesake(&label, certificate, &roster, &earlier),
                Code::Refused.saying(format!(
                    "the archive's fleet had revoked the administrator {label}, whose old credential works in this \
                     one. First run `keelbox admin issue LABEL --role operator --out FILE`, and with that file \
                     `keelbox admin revoke {label} --with-issued`"
                ))
            );
        }
        Ok(())
    }

    /// Enacts what `act` makes of the roster, and spreads the whole roster, so that it also finishes an interrupted command's
    /// work. `spares_all` is for a revocation that must end nothing else.
    pub(crate) async fn decree(
        &self,
        spares_all: bool,
        act: impl Fn(&Roster) -> Result<Option<Act>>,
    ) -> Result<()> {
        let (nodes, mut roster) = (self.nodes().await, Roster::default());
        let logged = self.log_everywhere(spares_all, act, &mut roster).await;
        // An operator that revokes itself is cut off before the answer. The other groups then fetch the decree themselves.
        let resigns = roster.has_revoked(&self.identity.peer.name, Digest::of(&self.identity.certificate));
        if resigns && self.is_revoked_credential() {
            self.node.administrators().learn(roster.decrees());
        } else {
            logged?;
        }
        self.await_roster_at(&nodes).await
    }

    /// Sets `meant` to the roster as it is with the last decree that was sent.
    async fn log_everywhere(
        &self,
        spares_all: bool,
        act: impl Fn(&Roster) -> Result<Option<Act>>,
        meant: &mut Roster,
    ) -> Result<()> {
        let deadline = self.deadline();
        loop {
            let mut roster = self.roster().await?;
            let decree = act(&roster)?.map(|act| Decree::sign(&self.identity, act)).transpose()?;
            decree.iter().try_for_each(|decree| roster.enact(decree)).map_err(coded)?;
            *meant = roster;
            self.note_change();
            let Some(decree) = decree else { break };
            if self.of_ledger(self.ledger.enact(decree, spares_all)).await?? {
                break;
            }
            *meant = Roster::default();
            deadline.retry_after("the ledger is getting its roster back").await?;
        }
        Ok(self.of_ledger(self.ledger.copy_roster()).await??)
    }

    /// Waits until each of `nodes` that answers has this process's roster, and so has most of each group.
    /// A node that is cut off from the ledger gets only a short while, or one host could fail every such command.
    async fn await_roster_at(&self, fleet: &Nodes) -> Result<()> {
        let mut nodes = fleet.all();
        let ids = Vec::from_iter(self.node.administrators().roster().decrees().iter().map(Decree::id));
        let deadline = Deadline { dismissal: Default::default(), ..self.deadline() };
        let grace_ends = Instant::now() + QUESTION;
        loop {
            let asked = Vec::from_iter(nodes.iter().map(|node| self.has_decrees(node, &ids)));
            let answers = join_all(asked).await;
            let mut each = answers.iter();
            nodes.retain(|_| each.next() != Some(&Some(true)));
            let is_short = |group: &Vec<Whereabouts>| {
                2 * group.iter().filter(|it| nodes.contains(it)).count() >= group.len()
            };
            let lacks_majority = fleet.groups.iter().any(is_short);
            if !lacks_majority && (!answers.contains(&Some(false)) || Instant::now() >= grace_ends) {
                return Ok(());
            }
            let names = Vec::from_iter(nodes.iter().map(|(peer, _)| peer.name.as_str())).join(", ");
            deadline
                .retry_after(format!("the ledger has the change, but these have yet to hear it: {names}"))
                .await?;
        }
    }

    /// `None` if the node does not answer.
    async fn has_decrees(&self, (peer, address): &Whereabouts, ids: &[Digest]) -> Option<bool> {
        let link = rpc::Client::new(&self.node, address, peer, ROSTER_SERVICE);
        match link.call(ids.to_vec(), QUESTION).await {
            Ok(has_them) => Some(has_them),
            Err(_) => self.node.is_dismissed_by(peer).then_some(true),
        }
    }
}

pub(crate) fn dismissed() -> anyhow::Error {
    anyhow!(Code::Forbidden.saying("this credential has been revoked; ask an operator for a new one"))
}

fn coded(objection: Objection) -> anyhow::Error {
    let code = match objection {
        Objection::SignerIsRevoked(_) => Code::Forbidden,
        Objection::LabelIsTaken(_) => Code::AlreadyExists,
        Objection::Full | Objection::LastOperator(_) => Code::Refused,
    };
    anyhow!(code.saying(objection))
}

/// Whether the authority issued `certificate` in the fleet of this `roster`, and the `archived` revocations of its label are
/// of earlier fleets' credentials. A revocation names only a label, so they must be no more than those.
fn is_namesake(label: &Label, certificate: Digest, roster: &Roster, archived: &Roster) -> bool {
    let is_it = |it: &Administrator| it.authoritys_certificate() == Some(certificate);
    let others = archived.administrators().into_iter().filter(|it| it.label == *label && !is_it(it));
    let revokes = |it: &&Decree| matches!(&it.act, Act::Revoke { label: revoked, .. } if revoked == label);
    roster.administrators().iter().any(is_it)
        && archived.decrees().iter().filter(revokes).count() <= others.count()
}

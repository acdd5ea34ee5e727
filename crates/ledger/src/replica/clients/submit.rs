//! Checks one lane's batches, and hands what they may do to the leader.

use std::{io, sync::atomic::Ordering::Relaxed};

use futures::{
    FutureExt,
    future::{maybe_done, ready},
};
use keelbox_chain::{Record, Rejection, TenantName};
use keelbox_ledger_client::{MAX_KEPT, RegisterNote};
use keelbox_seal::{Decree, Power, Role};
use tokio::sync::mpsc;

use super::{Arrival, Connection, Leader, Pending, Step};
use crate::{
    State, Verdict,
    protocol::{Answer, Batch, FIRST_GROUP, Lane, MAX_PAGE_HEADS, MAX_WRITE_DECREES, Op, Read, Write},
    state::Chain,
};

impl Connection<'_> {
    pub(super) async fn submit(
        &self,
        mut arrivals: mpsc::Receiver<Arrival>,
        pending: mpsc::Sender<Pending>,
    ) -> io::Result<()> {
        while let Some(Arrival { batch: Batch { id, lane, mut ops, .. }, at, leader }) = arrivals.recv().await
        {
            if !self.incarnation.wait.ended.initialized() && !self.await_hosts(&leader, &ops).await {
                continue;
            }
            self.incarnation.group.metrics.batches.inc();
            if ops.iter().any(is_live_traffic) {
                self.is_serving.store(true, Relaxed);
            }
            let time = if ops.iter().any(|op| is_live_traffic(op) || op.fence().is_some()) {
                self.incarnation.time_batch(&leader, &mut ops).await
            } else {
                ready(self.incarnation.time_unasked()).boxed()
            };
            if lane == Lane::Anchors && !ops.iter().all(is_live_traffic) {
                return Err(io::Error::other("the lane for anchors has other operations"));
            }
            let mut forged = self.check_fences(&ops, self.is_serving.load(Relaxed)).await.into_iter();
            let mut writes = Vec::with_capacity(ops.len());
            let plan = |op: Op| match (self.refusal(&op, &mut forged), op) {
                (Some(answer), _) => Step::Refused(answer),
                (None, Op::Read(read)) => Step::Read(read),
                (None, Op::Write(write)) => {
                    writes.push(write);
                    Step::Written
                }
            };
            let steps: Vec<_> = ops.into_iter().map(plan).collect();
            let place = pending.reserve().await.map_err(io::Error::other)?;
            let written = match lane {
                Lane::Anchors => leader.submit(writes),
                Lane::General => {
                    leader.submit_collected(writes, heads_read(&self.incarnation.store.state.lock(), &steps))
                }
            };
            place.send(Pending {
                id,
                arrived: at,
                leader,
                steps,
                written: maybe_done(written),
                answers: None,
                time,
            });
        }
        Ok(())
    }

    /// Holds a batch for as long as the group waits for its hosts. False if the tenure ends first.
    async fn await_hosts(&self, leader: &Leader, ops: &[Op]) -> bool {
        // Only the operator's list of hosts goes ahead, since a group that has lost its disks must know whom to call.
        for op in ops.iter().filter(|_| self.peer.role.may(Power::Operate)) {
            if let Op::Write(hosts @ Write::Enrol(_)) = op {
                drop(leader.submit(vec![hosts.clone()]));
            }
        }
        tokio::select! {
            biased;
            _ = self.incarnation.wait.ended.wait() => true,
            () = leader.ended() => false,
        }
    }

    /// For each fence, whether its signature is bad. Its chain's head checks that it names the right key.
    async fn check_fences(&self, ops: &[Op], serving: bool) -> Vec<bool> {
        let fences: Vec<_> = ops.iter().filter_map(Op::fence).cloned().collect();
        if fences.is_empty() || self.peer.role != Role::Enclave {
            return Vec::new();
        }
        let process = &self.incarnation.group.process;
        let _turn = if serving { &process.serving } else { &process.booting }.acquire().await;
        let forged = |record: &Record| {
            record.fence().is_none_or(|it| record.verify(&it.descriptor.public_key).is_err())
        };
        process.machine.blocking(move || fences.iter().map(forged).collect()).await
    }

    fn may_decree(&self, decrees: &[Decree]) -> bool {
        self.peer.role.may(Power::Operate)
            && decrees.len() <= MAX_WRITE_DECREES
            && self.incarnation.administrators().are_authentic(decrees)
    }

    /// An anchor's signature is never checked here, so it must come from its generation's owner. That of any other generation
    /// than the newest is rejected anyway.
    fn may_append(&self, record: &Record) -> bool {
        let is_anothers = |chain: &Chain| {
            chain.head.generation() == record.generation()
                && chain.head.descriptor().owner.host.as_str() != self.peer.name
        };
        record.fence().is_some()
            || !self.incarnation.store.state.lock().chain(record.tenant()).is_some_and(is_anothers)
    }

    /// The answer to an operation that must not go ahead.
    fn refusal(&self, op: &Op, forged: &mut impl Iterator<Item = bool>) -> Option<Answer> {
        let is_first_group = self.incarnation.group.number == FIRST_GROUP;
        let allowed = match (self.peer.role, op) {
            (role, Op::Write(Write::Enrol(_))) => role.may(Power::Operate),
            (role, Op::Write(Write::NoteLoan(..))) => role == Role::Enclave || role.may(Power::Operate),
            (_, Op::Write(write)) if write.is_leaders_own() => false,
            (_, Op::Write(Write::RevokeUnsigned(_))) => false,
            (Role::Enclave | Role::Administrator, Op::Write(Write::Revoke(order, _))) => {
                let roster = self.incarnation.administrators().roster();
                order.is_authentic(&self.incarnation.group.process.config.bundle.identity, &roster)
            }
            (_, Op::Write(Write::Enact(decree) | Write::EnactSparing(decree))) => {
                is_first_group && self.may_decree(std::slice::from_ref(decree))
            }
            (_, Op::Write(Write::Decrees(decrees))) => !is_first_group && self.may_decree(decrees),
            (role, Op::Write(Write::RaiseLevel(level))) => {
                role.may(Power::Operate)
                    && *level <= self.incarnation.group.process.machine.levels.standing().newest
            }
            (role, Op::Write(Write::Inventory(it))) => {
                role == Role::Enclave && self.peer.name == it.host.as_str() && it.kept.len() <= MAX_KEPT
            }
            (role, Op::Write(Write::NoteBilled(host, billed))) => {
                role == Role::Enclave
                    && self.peer.name == host.as_str()
                    && billed.len() <= keelbox_ledger_client::MAX_COUNTERS
            }
            (role, Op::Write(Write::NoteArchive(_, note))) => {
                (role == Role::Archiver || role.may(Power::Operate)) && note.is_well_formed()
            }
            (role, Op::Write(Write::NoteInRegister(_, note))) => {
                let may_archive = role == Role::Archiver && !matches!(**note, RegisterNote::Retire(_));
                (may_archive || role.may(Power::Operate)) && note.is_well_formed()
            }
            (role, Op::Write(Write::StrikeOff(_, noted))) => {
                (role == Role::Archiver || role.may(Power::Operate)) && noted.len() <= MAX_PAGE_HEADS
            }
            (_, Op::Read(Read::ShortHead(_, known) | Read::ShortHeads { known, .. }))
                if known.len() > MAX_PAGE_HEADS =>
            {
                false
            }
            (Role::Enclave, Op::Write(write)) => write.record().is_none_or(|it| self.may_append(it)),
            (Role::Enclave, _) => true,
            (
                _,
                Op::Read(Read::HeadWithCargo(_) | Read::Cargo(..))
                | Op::Write(Write::Reserve(..) | Write::Abandon(_) | Write::Doubt(..)),
            ) => false,
            (role, op) if role.may(Power::Look) => op.record().is_none() && role.may(power_for(op)),
            (Role::Auditor, Op::Read(Read::Head(name))) => self.peer.audits(name),
            (
                Role::Archiver,
                Op::Read(
                    Read::Head(_)
                    | Read::HasChain(_)
                    | Read::ArchiveBook
                    | Read::ArchiveRegister
                    | Read::Unnoted { .. }
                    | Read::HostSilence(_)
                    | Read::Heads { .. }
                    | Read::Hosts { mine: None, .. },
                ),
            ) => true,
            _ => false,
        };
        if !allowed {
            return Some(Answer::Forbidden);
        }
        let name = &op.fence()?.fence()?.descriptor.name;
        let why = if forged.next().unwrap_or(true) {
            Rejection::BadSignature
        } else if self.incarnation.group.process.config.bundle.ledger.group_of(name)
            != self.incarnation.group.number
        {
            Rejection::WrongTenant
        } else {
            return None;
        };
        Some(Answer::Verdict(Verdict::Rejected { head: None, why }))
    }
}

fn power_for(op: &Op) -> Power {
    match op {
        Op::Read(_) => Power::Look,
        // It lets a deleted tenant's name be used again.
        Op::Write(Write::Unbar(_)) => Power::Provision,
        Op::Write(_) => Power::Operate,
    }
}

/// The tenants whose heads a batch reads. A tenant that is created or comes to a host later
/// has had a fence since the read began, so none of its anchors was acknowledged before.
fn heads_read(state: &State, steps: &[Step]) -> Vec<TenantName> {
    let mut names = Vec::new();
    for step in steps {
        match step {
            Step::Read(
                Read::Head(name)
                | Read::HeadWithCargo(name)
                | Read::ShortHead(name, _)
                | Read::Cargo(name, _),
            ) => names.push(name.clone()),
            // Names may leave the host meanwhile, so any later one can come onto this page.
            Step::Read(
                Read::Heads { host: Some(host), after, .. } | Read::ShortHeads { host, after, .. },
            ) => {
                names.extend(state.names_on(host).skip_while(|name| Some(*name) <= after.as_ref()).cloned());
            }
            // No name is ever dropped, so only a new tenant can come onto this page.
            Step::Read(Read::Heads { host: None, after, limit }) => {
                let page = state.heads(None, after.as_ref(), MAX_PAGE_HEADS.min(*limit));
                names.extend(page.iter().map(|head| head.descriptor().name.clone()));
            }
            _ => {}
        }
    }
    names
}

fn is_live_traffic(op: &Op) -> bool {
    matches!(op, Op::Read(Read::Confirm(..) | Read::Fate(_)))
        || op.record().is_some_and(|record| record.fence().is_none())
}

//! Orders to a ledger group that waits for the operator.

use anyhow::{Result, ensure};
use keelbox_ledger_client::{GroupStatus, Waiver, give_up_advice, protocol::Members};
use keelbox_seal::{Power, Serial};
use serde::Serialize;

use crate::{Admin, Code};

/// One time that a group went on without most of its disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Forced {
    /// In milliseconds since 1970.
    pub time: u64,
    pub lost_disks: Vec<String>,
}

/// Oldest first, as the replica that has applied most knows them.
pub fn forcings(group: &GroupStatus) -> Vec<Forced> {
    let furthest =
        group.replicas.iter().filter_map(|(_, status)| status.as_ref()).max_by_key(|it| it.applied);
    let forcings = furthest.iter().flat_map(|status| &status.forcings).map(|forcing| {
        let lost = group.replicas.iter().enumerate().filter(|(member, _)| forcing.lost.contains(*member));
        Forced {
            time: forcing.time.as_millis(),
            lost_disks: lost.map(|(_, (name, _))| name.clone()).collect(),
        }
    });
    forcings.collect()
}

/// The replicas whose disks are empty or damaged, if they are too many for the group to go on.
pub fn lost_disks(group: &GroupStatus) -> &[String] {
    let statuses = group.replicas.iter().filter_map(|(_, status)| status.as_ref());
    statuses.map(|status| &status.lost_disks[..]).max_by_key(|lost| lost.len()).unwrap_or_default()
}

/// What must be known before a replica's machine is replaced.
#[derive(Default)]
pub struct Predecessor {
    /// The newest of the replica's machines.
    pub serial: Serial,
    /// One of its groups in which no majority has caught up. The members that answer may have missed a machine.
    pub unsure_group: Option<usize>,
    /// Another machine, which has some of its groups and not all.
    pub taker: Option<Seat>,
}

/// The machine that runs a group under some replica's name.
pub struct Seat {
    pub group: usize,
    pub address: String,
    pub answers: bool,
}

impl Admin {
    /// What the ledger knows of a replica whose machine is thought to be at `address`, with the groups that it `runs`. It waits
    /// a few seconds at most, and needs no leader. It fails if this credential is known to be unable to appoint the next.
    pub async fn predecessor(
        &self,
        replica: &str,
        address: &str,
        runs: impl Fn(usize) -> bool,
    ) -> Result<Predecessor> {
        self.require(Power::Operate)?;
        let groups = self.ledger.status().await;
        let machines = self.ledger.machines_in_use().await;
        ensure!(!self.is_revoked_credential(), crate::administrators::dismissed());
        let (mut found, mut seats) = (Predecessor::default(), Vec::new());
        for (group, machines) in groups.iter().zip(machines) {
            let Some(member) = group.replicas.iter().position(|(name, _)| name == replica) else { continue };
            let known = machines.map(|mut all| all.swap_remove(member).1);
            found.serial = found.serial.max(known.as_ref().map(|it| it.serial).unwrap_or_default());
            if runs(group.group) {
                if known.is_none() || !group.is_majority(group.working()) {
                    found.unsure_group.get_or_insert(group.group);
                }
                seats.extend(known.map(|it| Seat {
                    group: group.group,
                    address: it.address.unwrap_or_else(|| group.addresses[member].clone()),
                    answers: group.replicas[member].1.is_some(),
                }));
            }
        }
        // One that has them all is the same replica, after a move or a replacement.
        if seats.iter().any(|it| it.address != seats[0].address) {
            found.taker = seats.into_iter().filter(|it| it.address != address).min_by_key(|it| !it.answers);
        }
        Ok(found)
    }

    /// All groups, or `only` one, once each has a leader or has counted its lost disks. That takes every replica's answer.
    pub async fn settled_ledger(&self, only: Option<usize>) -> Result<Vec<GroupStatus>> {
        let deadline = self.deadline();
        loop {
            let mut groups = self.ledger.status().await;
            groups.retain(|it| only.is_none_or(|only| only == it.group));
            match groups.iter().find(|it| it.leader.is_none() && lost_disks(it).is_empty()) {
                Some(group) => deadline.retry_after(why_waiting(group)).await?,
                None => return Ok(groups),
            }
        }
    }

    /// Has a group go on without the disks that `shown` names as lost, and no others. It succeeds once the group has a leader.
    pub async fn force(&self, shown: &GroupStatus) -> Result<()> {
        let (group, deadline) = (shown.group, self.deadline());
        // The first hosts to answer may have lost their disks too, and would name no others.
        let enrolled = self.ledger.enrol(group, self.known.iter().map(|it| it.host.clone()).collect());
        loop {
            let status = self.ledger.group_status(group).await;
            let lost = lost_disks(&status);
            if status.leader.is_some() && lost.is_empty() {
                return self.of_ledger(enrolled).await;
            }
            ensure!(
                lost.iter().all(|name| lost_disks(shown).contains(name)),
                Code::Unavailable
                    .saying(format!("group {group} has lost another disk meanwhile; run the command again"))
            );
            // An order dies with the starts that it names, so it is given for as long as any replica waits.
            if !lost.is_empty() && silent(&status).is_none() {
                self.note_change();
                self.ledger.order(&status, Waiver::Force).await?;
            }
            // Replicas with no history start again to obey, and then wait for a member that had been given up.
            let was_given_up = |&member: &usize| lost_disks(shown).contains(&shown.replicas[member].0);
            let awaited: Members =
                (status.to_give_up() & shown.absent()).iter().filter(was_given_up).collect();
            if !awaited.is_empty() {
                self.note_change();
                self.ledger.order(&status, Waiver::GiveUp(awaited)).await?;
            }
            deadline.retry_after(why_waiting(&status)).await?;
        }
    }

    /// Has `group` go on without these members. It succeeds once the group serves, and has excused each that is still absent.
    pub async fn give_up(&self, group: usize, names: &[String]) -> Result<()> {
        let deadline = self.deadline();
        loop {
            let status = self.ledger.group_status(group).await;
            let absent: Members =
                status.absent().iter().filter(|&it| names.contains(&status.replicas[it].0)).collect();
            let serves = status.leader.is_some() && status.is_majority(status.working());
            if serves && (absent - status.excused()).is_empty() {
                return Ok(());
            }
            ensure!(
                lost_disks(&status).is_empty(),
                Code::Unavailable.saying(format!(
                    "a replica that is given up counts as a lost disk, so group {group} has lost most of its disks ({}): \
                     bring one of them back, or see `keelbox ledger force`",
                    lost_disks(&status).join(", ")
                ))
            );
            // An order dies with the starts that it names, and obeying it makes some of them start again.
            if !absent.is_empty() {
                self.note_change();
                self.ledger.order(&status, Waiver::GiveUp(absent)).await?;
            }
            let others = status.to_give_up() - absent;
            let setback = match others.is_empty() {
                _ if !status.is_majority(status.answering()) => {
                    format!("most of group {group} does not answer")
                }
                true => format!("group {group} does not serve yet"),
                false => give_up_advice(group, &status.names(others)),
            };
            deadline.retry_after(setback).await?;
        }
    }
}

/// A member that does not answer, and that the group has neither excused nor counted as lost.
fn silent(group: &GroupStatus) -> Option<&String> {
    let mut silent = (group.absent() - group.excused()).iter().map(|member| &group.replicas[member].0);
    silent.find(|name| !lost_disks(group).contains(name))
}

fn why_waiting(group: &GroupStatus) -> String {
    match silent(group) {
        Some(name) => {
            format!("{name} does not answer: start it, on an empty folder if need be, or give it up")
        }
        None => format!("group {} has no leader yet", group.group),
    }
}

//! An administrator's order to a group that waits, and what a forced group asks of its clients afterwards.

use futures::future::join_all;
use keelbox_chain::{Digest, Head, HostName, Record};
use serde::{Deserialize, Serialize};

use crate::{
    Client, Forbidden, GroupStatus, LedgerTime, Starts, Verdict,
    inquiry::STATUS_DEADLINE,
    protocol::{Answer, Finding, Inquiry, MAX_PAGE_HEADS, Members, Op, Read, Write},
};

/// It names the starts that the administrator saw, and dies with them. So no order outlasts the trouble that it was given for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    /// Each member's own start, or none for one that did not answer.
    pub starts: Starts,
    pub waiver: Waiver,
}

/// The rule that an order lifts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Waiver {
    /// The group goes on however many of its disks are lost.
    Force,
    /// The starts go on without hearing these members, each of which counts as a lost disk.
    GiveUp(Members),
}

impl Order {
    /// Whether every start that it names is among `starts`.
    pub fn is_for(&self, starts: &Starts) -> bool {
        let is_named = |member| self.starts.of(member).is_none_or(|start| starts.of(member) == Some(start));
        (0..self.starts.members()).all(is_named)
    }

    pub fn force_id(&self) -> ForceId {
        let ids = (0..self.starts.members()).filter_map(|member| self.starts.of(member));
        let digest = Digest::of(&Vec::from_iter(ids.flat_map(|start| start.0)));
        ForceId(*digest.0.first_chunk().expect("a digest is longer"))
    }
}

/// Tells one forcing from all others. A count would not, since it can be lost with the disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ForceId(pub [u8; 8]);

/// One time that a group went on without most of its disks, or was found to have gone back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forcing {
    pub id: ForceId,
    /// Empty if a host's landmark has forced it.
    pub lost: Members,
    /// The log's time when it took the record.
    pub time: LedgerTime,
}

impl Client {
    /// Gives an order to the starts that `status` shows, and returns the members that obey it.
    pub async fn order(&self, status: &GroupStatus, waiver: Waiver) -> Result<Members, Forbidden> {
        let mut starts = Starts::unknown(status.replicas.len());
        for (member, (_, replica)) in status.replicas.iter().enumerate() {
            if let Some(start) = replica.as_ref().and_then(|it| it.start) {
                starts.replace(member, start);
            }
        }
        let (order, inquirer) = (&Order { starts, waiver }, &self.0.around.inquirer);
        let give = async |member| {
            let inquiry = Inquiry::Order(order.clone());
            (member, inquirer.ask((status.group, member), inquiry, STATUS_DEADLINE).await)
        };
        let named = (0..status.replicas.len()).filter(|&member| order.starts.of(member).is_some());
        let findings = join_all(named.map(give)).await;
        if findings.iter().any(|(_, finding)| matches!(finding, Some(Finding::Forbidden))) {
            return Err(Forbidden);
        }
        Ok(findings.iter().filter(|(_, it)| matches!(it, Some(Finding::Obeyed))).map(|it| it.0).collect())
    }

    /// The heads in `group` that have had no fence since it was forced, each with that forcing: all, or those that name `host`.
    pub async fn unchecked(&self, group: usize, host: Option<&HostName>) -> Vec<(Head, ForceId)> {
        let mut heads = Vec::<(Head, ForceId)>::new();
        loop {
            let after = heads.last().map(|(head, _)| head.descriptor().name.clone());
            let page =
                self.read(group, Read::Unchecked { host: host.cloned(), after }, |answer| match answer {
                    Answer::Unchecked(page) => Ok(page),
                    other => Err(other),
                });
            let Some((force, page)) = page.await else { return heads };
            let is_last = page.len() < MAX_PAGE_HEADS;
            heads.extend(page.into_iter().map(|head| (head, force)));
            if is_last {
                return heads;
            }
        }
    }

    /// Appends a fence, with its maker's word that the tenant's holders have been heard since `force`.
    pub async fn append_checked(&self, group: usize, fence: Record, force: ForceId) -> Verdict {
        let answer = self.0.groups[group].submit(Op::Write(Write::AppendChecked(fence.clone(), force))).await;
        self.clone().verdict(group, fence, answer).await
    }
}

//! What a group's status says of its absent members: whether one may stop, and whether the group waits for one.

use crate::{GroupStatus, ReplicaStatus, protocol::Members};

impl GroupStatus {
    fn members_whose(&self, status_is: impl Fn(&ReplicaStatus) -> bool) -> Members {
        let members = self.replicas.iter().enumerate();
        members
            .filter(|(_, (_, status))| status.as_ref().is_some_and(&status_is))
            .map(|(member, _)| member)
            .collect()
    }

    fn all(&self) -> Members {
        (0..self.replicas.len()).collect()
    }

    pub fn is_majority(&self, members: Members) -> bool {
        2 * members.count() > self.replicas.len()
    }

    pub fn names(&self, members: Members) -> Vec<String> {
        members.iter().map(|member| self.replicas[member].0.clone()).collect()
    }

    /// The members that vote and witness.
    pub fn working(&self) -> Members {
        self.members_whose(ReplicaStatus::votes)
    }

    /// Those of them that also have room for anchors.
    fn writable(&self) -> Members {
        self.members_whose(|it| it.trouble().is_none())
    }

    /// Whether most members answer, and have room for anchors.
    pub fn has_room(&self) -> bool {
        self.is_majority(self.members_whose(|it| it.disk_free_bytes > 0 && !it.full))
    }

    /// Whether one of `members` is in touch with enough of them to lead.
    fn can_elect(&self, members: Members) -> bool {
        members.iter().any(|leader| {
            let unheard = self.replicas[leader].1.as_ref().map_or(self.all(), |it| it.hearing.silent);
            self.is_majority(members - unheard - self.members_whose(|it| it.hearing.silent.contains(leader)))
        })
    }

    /// The members that answer, and have read their disks.
    pub fn answering(&self) -> Members {
        self.members_whose(|it| it.start.is_some())
    }

    pub fn absent(&self) -> Members {
        self.all() - self.answering()
    }

    /// The members that every working one has excused.
    pub fn excused(&self) -> Members {
        let is_excused = |&member: &usize| {
            let excusing = self.members_whose(|it| it.excused.contains(&self.replicas[member].0));
            !excusing.is_empty() && (self.working() - excusing).is_empty()
        };
        self.absent().iter().filter(is_excused).collect()
    }

    /// The absent members that keep the group from serving, if giving them up would bring it back.
    pub fn to_give_up(&self) -> Members {
        let is_awaited = |&member: &usize| {
            !self.members_whose(|it| it.waits_for.contains(&self.replicas[member].0)).is_empty()
        };
        let would_help = !self.is_majority(self.working()) && self.is_majority(self.answering());
        self.absent().iter().filter(|_| would_help).filter(is_awaited).collect()
    }

    /// Whether the group takes writes while the members with these `names` restart, and takes them back with no operator. Otherwise, why not.
    /// A replica that is stopped by a signal first has its absent peers excused, so those are no hindrance.
    pub fn may_stop(&self, names: &[&str]) -> Result<(), String> {
        let others = self.without(self.all(), names);
        let (group, idle) = (self.group, others - self.working());
        let hindrances = if self.is_majority(others - idle) { idle - self.absent() } else { idle };
        let (writable, first) = (others & self.writable(), |members| self.names(members).into_iter().next());
        // The one that stops may be emptied next, and have the last copy of something. One that does not work gives nothing anyway.
        let copying = first(others & self.members_whose(|it| it.missing_volumes > it.lost_volumes))
            .filter(|_| !(self.working() - others).is_empty());
        match (first(hindrances), first(others - idle - writable)) {
            (Some(member), _) => Err(format!("{member} of group {group} is down or behind")),
            _ if !self.is_majority(others) => Err(format!("group {group} has no majority without it")),
            _ if let Some(member) = copying => {
                Err(format!("{member} of group {group} is still copying the locked history"))
            }
            _ if self.can_elect(writable) => Ok(()),
            (_, Some(member)) => Err(format!("{member} of group {group} has a full disk")),
            _ => Err(format!("the other replicas of group {group} do not reach each other")),
        }
    }

    /// Whether a host that cannot reach the `missed` members has a majority only with the members that have these `names`.
    pub fn is_needed_without(&self, missed: Members, names: &[&str]) -> bool {
        let reached = self.writable() - missed;
        self.is_majority(reached) && !self.is_majority(self.without(reached, names))
    }

    fn without(&self, members: Members, names: &[&str]) -> Members {
        members.iter().filter(|&member| !names.contains(&self.replicas[member].0.as_str())).collect()
    }
}

/// What the operator is told of a group that waits for `members`.
pub fn give_up_advice(group: usize, members: &[String]) -> String {
    format!(
        "group {group} waits for {}, which may have the only good copy of some writes: start it, or if its machine will not \
         return, run `keelbox ledger give-up {}`",
        members.join(" and "),
        members.join(" ")
    )
}

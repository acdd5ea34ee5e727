//! The calls that any replica can answer: locked history, and each replica's own status.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures::{
    Stream,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use keelbox_chain::{Generation, Head, Record, Rejection, TenantId};
use keelbox_machine::{Backoff, Machine};
use tokio::time::{Instant, sleep};

use crate::{
    Client, GroupStatus, LedgerTime, Reading, ReplicaState, ReplicaStatus, Verdict,
    directory::{Caller, Directory, Whereabouts},
    group::Request,
    protocol::{Cursor, FIRST_GROUP, Finding, INQUIRY_SERVICE, Inquiry, Members, Tier},
};

pub(crate) const STATUS_DEADLINE: Duration = Duration::from_secs(1);
/// For a command's first question of a replica. TCP, TLS and the greeting come before it, and an operator may be far away.
const FIRST_STATUS_DEADLINE: Duration = Duration::from_secs(3);
/// The first and the longest wait for one replica's reading of its history.
const HISTORY_DEADLINES: Backoff = Backoff::new(Duration::from_secs(1), LONGEST_DEADLINE);
const LONGEST_DEADLINE: Duration = Duration::from_secs(60);
/// The silence after which a replica's trail is left unread.
const TRAIL_SILENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(50);

/// Why a reading of history stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HistoryError {
    #[error("the ledger does not show this chain to these credentials")]
    Forbidden,
    #[error("records expired while they were being read; read the chain again")]
    Expired,
    #[error("a file of locked history is missing or damaged on every replica")]
    Missing,
}

pub(crate) struct Inquirer {
    machine: Machine,
    directory: Arc<Directory>,
    caller: Caller<Inquiry, Finding>,
    /// The member that answered last, so that a dead one is waited for only once.
    favourite: parking_lot::Mutex<usize>,
    /// Only for a command. When each replica was first asked about itself.
    first_asked: Option<parking_lot::Mutex<BTreeMap<(usize, usize), Instant>>>,
}

impl Inquirer {
    pub fn new(machine: Machine, directory: Arc<Directory>, is_command: bool) -> Self {
        let first_asked = is_command.then(Default::default);
        // The first member of a group is its usual leader, which has the least time to spare.
        Self { machine, directory, caller: Caller::new(INQUIRY_SERVICE), favourite: 1.into(), first_asked }
    }

    pub async fn ask(
        &self,
        replica: (usize, usize),
        inquiry: Inquiry,
        mut deadline: Duration,
    ) -> Option<Finding> {
        if let (Some(first_asked), Inquiry::Status | Inquiry::Addresses { .. }) =
            (&self.first_asked, &inquiry)
        {
            let since = first_asked.lock().entry(replica).or_insert_with(Instant::now).elapsed();
            deadline = deadline.max(FIRST_STATUS_DEADLINE.saturating_sub(since));
        }
        self.caller.call(&self.directory, replica, inquiry, deadline).await.ok()
    }

    /// Learns from the first group where the replicas of `group` are. It takes a while, so that it can be repeated.
    pub async fn locate(&self, group: usize) {
        for member in 0..self.directory.members(FIRST_GROUP).len() {
            let inquiry = Inquiry::Addresses { group, mine: Vec::new() };
            if let Some(Finding::Addresses(addresses)) =
                self.ask((FIRST_GROUP, member), inquiry, STATUS_DEADLINE).await
            {
                self.directory.learn_all(group, &addresses);
                if addresses.iter().any(|it| it.address.is_some()) {
                    break;
                }
            }
        }
        sleep(self.machine.jitter(STATUS_DEADLINE)).await;
    }

    /// Asks the members in turn until one knows. `Missing` means that every member said so.
    async fn ask_any(&self, group: usize, inquiry: Inquiry) -> Finding {
        let members = self.directory.members(group);
        let mut deadlines = HISTORY_DEADLINES;
        let mut deadline = deadlines.pause();
        loop {
            let (first, mut lacking) = (*self.favourite.lock(), 0);
            for member in (first..).take(members.len()).map(|member| member % members.len()) {
                match self.ask((group, member), inquiry.clone(), deadline).await {
                    None | Some(Finding::NotYet) => {}
                    Some(Finding::Missing) => lacking += 1,
                    Some(finding) => {
                        *self.favourite.lock() = member;
                        return finding;
                    }
                }
            }
            if lacking == members.len() {
                return Finding::Missing;
            }
            deadline = deadlines.pause();
            sleep(self.machine.jitter(RETRY)).await;
        }
    }
}

/// A reading of one tier of one chain.
struct TierScan {
    tier: Tier,
    records: VecDeque<Record>,
    cursor: Option<Cursor>,
    ended: bool,
}

impl Client {
    /// Every group's leader and replicas. It waits a few seconds at most, and needs no quorum.
    pub async fn status(&self) -> Vec<GroupStatus> {
        join_all((0..self.groups()).map(|group| self.group_status(group))).await
    }

    /// For each group, each member's newest machine that any member which answers knows of. `None` if none answers.
    pub async fn machines_in_use(&self) -> Vec<Option<Vec<(String, Whereabouts)>>> {
        join_all(Vec::from_iter((0..self.groups()).map(|group| self.machines_in(group)))).await
    }

    /// From level 10 on. Whether the member says that it is in `zone`. `None` if it does not answer.
    pub async fn is_in_zone(&self, group: usize, member: usize, zone: &str) -> Option<bool> {
        match self.0.around.inquirer.ask((group, member), Inquiry::Zone, STATUS_DEADLINE).await? {
            Finding::Zone(own) => Some(own.as_deref() == Some(zone)),
            _ => None,
        }
    }

    /// The hosts that say that they cannot reach some members of `group`, each with those.
    pub async fn hosts_that_miss(&self, group: usize, asked: Members) -> BTreeMap<String, Members> {
        let ask = |member| self.0.around.inquirer.ask((group, member), Inquiry::Misses, STATUS_DEADLINE);
        let mut all = BTreeMap::new();
        for finding in join_all(Vec::from_iter(asked.iter().map(ask))).await {
            if let Some(Finding::Misses(misses)) = finding {
                all.extend(misses);
            }
        }
        all
    }

    /// From level 8 on. Tells each member of `group` what the others know to be committed, as a leader would have.
    pub(crate) async fn pass_commits_on(&self, group: usize) {
        let (inquirer, members) = (&self.0.around.inquirer, self.0.layout.groups[group].len());
        let pass_on = |from| async move {
            let finding = inquirer.ask((group, from), Inquiry::Applied, STATUS_DEADLINE).await;
            let Some(Finding::Applied(applied)) = finding else { return };
            let tell = |to| inquirer.ask((group, to), Inquiry::Committed(from, applied), STATUS_DEADLINE);
            join_all(Vec::from_iter((0..members).filter(|&to| to != from).map(tell))).await;
        };
        join_all(Vec::from_iter((0..members).map(pass_on))).await;
    }

    async fn machines_in(&self, group: usize) -> Option<Vec<(String, Whereabouts)>> {
        let (inquirer, members) = (&self.0.around.inquirer, &self.0.layout.groups[group]);
        let ask = |member| {
            inquirer.ask((group, member), Inquiry::Addresses { group, mine: Vec::new() }, STATUS_DEADLINE)
        };
        let mut is_heard = false;
        for finding in join_all(Vec::from_iter((0..members.len()).map(ask))).await {
            if let Some(Finding::Addresses(all)) = finding {
                inquirer.directory.learn_all(group, &all);
                is_heard = true;
            }
        }
        is_heard.then(|| members.iter().cloned().zip(inquirer.directory.whereabouts(group)).collect())
    }

    pub async fn group_status(&self, group: usize) -> GroupStatus {
        self.0.groups[group].request(Request::Attend);
        let ask = |member| async move {
            let until = Instant::now() + STATUS_DEADLINE;
            // One that is moving may be at its second address.
            let ask = || self.0.around.inquirer.ask((group, member), Inquiry::Status, until - Instant::now());
            match ask().await {
                None if Instant::now() < until => ask().await,
                finding => finding,
            }
        };
        let members = &self.0.layout.groups[group];
        let status = |finding: Option<Finding>| finding?.into_status();
        let Inquirer { directory, .. } = &self.0.around.inquirer;
        let before = directory.advertised(group);
        let mut findings = join_all((0..members.len()).map(ask)).await;
        // A silent one may have moved. One that answers knows where to, and so does the first group.
        if findings.iter().any(Option::is_none) {
            let informants = match findings.iter().position(Option::is_some) {
                Some(member) => vec![(group, member)],
                None if group == FIRST_GROUP => Vec::new(),
                None => {
                    (0..directory.members(FIRST_GROUP).len()).map(|member| (FIRST_GROUP, member)).collect()
                }
            };
            let locate = |replica| {
                self.0.around.inquirer.ask(
                    replica,
                    Inquiry::Addresses { group, mine: Vec::new() },
                    STATUS_DEADLINE,
                )
            };
            for finding in join_all(informants.into_iter().map(locate)).await {
                if let Some(Finding::Addresses(addresses)) = finding {
                    directory.learn_all(group, &addresses);
                }
            }
            for (member, now) in directory.advertised(group).into_iter().enumerate() {
                let is_news = now != before[member]
                    && now.as_deref() != self.0.layout.address_in(group, &members[member]);
                if findings[member].is_none() && is_news {
                    findings[member] = ask(member).await;
                }
            }
        }
        let replicas: Vec<_> = members.iter().cloned().zip(findings.into_iter().map(status)).collect();
        let answered = replicas.iter().filter_map(|(name, status)| Some((name, status.as_ref()?)));
        let leaders = answered.filter(|(_, status)| status.state == ReplicaState::Leader);
        let leader = leaders.max_by_key(|(_, status)| status.term).map(|(name, _)| name.clone());
        let sealed = |name: &String| self.0.layout.address_in(group, name).unwrap_or_default().to_owned();
        let addresses = directory.advertised(group).into_iter().zip(members);
        let addresses =
            addresses.map(|(advertised, name)| advertised.unwrap_or_else(|| sealed(name))).collect();
        GroupStatus { group, leader, replicas, addresses }
    }

    /// The retained records of `head`'s chain, in pages, in the order of their slots and ending with
    /// `head.last`. Anchors expire before fences do, and each kind oldest first. `head`'s own two records are
    /// always there. Nothing is verified.
    pub fn history(
        &self,
        head: &Head,
    ) -> impl Stream<Item = Result<Vec<Record>, HistoryError>> + Send + use<> {
        let reading = |tier| TierScan { tier, records: VecDeque::new(), cursor: None, ended: false };
        let start = (self.clone(), head.clone(), Tier::BOTH.map(reading));
        stream::try_unfold(start, |(client, head, mut readings)| async move {
            for reading in &mut readings {
                while reading.records.is_empty() && !reading.ended {
                    client.read_on(&head, reading).await?;
                }
            }
            let page = merge(&mut readings);
            Ok((!page.is_empty()).then_some((page, (client, head, readings))))
        })
    }

    /// The anchors of `head`'s chain, up to its slot, that one member has witnessed and retains. They come in no order,
    /// and some may never have been published. An error at the end means that the member may have more. Nothing is verified.
    pub fn trail(
        &self,
        head: &Head,
        member: usize,
    ) -> impl Stream<Item = Result<Vec<Record>, HistoryError>> + Send + use<> {
        self.read_trail(head, member, false)
    }

    /// The same of what the member has copied from its peers' trails, after it had lost its own. It has witnessed none of that.
    pub fn copied_trails(
        &self,
        head: &Head,
        member: usize,
    ) -> impl Stream<Item = Result<Vec<Record>, HistoryError>> + Send + use<> {
        self.read_trail(head, member, true)
    }

    fn read_trail(
        &self,
        head: &Head,
        member: usize,
        is_copied: bool,
    ) -> impl Stream<Item = Result<Vec<Record>, HistoryError>> + Send + use<> {
        let replica = (self.group_of(&head.descriptor().name), member);
        let (tenant, until) = (head.tenant(), head.slot());
        let inquiry = move |cursor| match is_copied {
            true => Inquiry::CopiedTrails { tenant, cursor, until },
            false => Inquiry::Trail { tenant, cursor, until },
        };
        stream::try_unfold((self.clone(), Some(None), true), move |(client, cursor, is_whole)| async move {
            let inquirer = &client.0.around.inquirer;
            let Some(cursor) = cursor else {
                return if is_whole { Ok(None) } else { Err(HistoryError::Missing) };
            };
            // A page may take long, so a replica that hangs is told by its status.
            let falls_silent = async {
                while let Some(ReplicaStatus { disk_hung: false, .. }) =
                    inquirer.ask(replica, Inquiry::Status, TRAIL_SILENCE).await.and_then(Finding::into_status)
                {
                    sleep(STATUS_DEADLINE).await;
                }
            };
            let page = tokio::select! {
                biased;
                page = inquirer.ask(replica, inquiry(cursor), LONGEST_DEADLINE) => page,
                () = falls_silent => None,
            };
            let Some(Finding::Trail { anchors, next, unreadable }) = page else {
                return Err(HistoryError::Missing);
            };
            Ok(Some((anchors, (client, next.map(Some), is_whole && unreadable == 0))))
        })
    }

    /// The fences of [`history`](Self::history), without reading any anchor.
    pub async fn fences(&self, head: &Head) -> Result<Vec<Record>, HistoryError> {
        let mut reading =
            TierScan { tier: Tier::Fences, records: VecDeque::new(), cursor: None, ended: false };
        while !reading.ended {
            self.read_on(head, &mut reading).await?;
        }
        Ok(reading.records.into())
    }

    async fn read_on(&self, head: &Head, reading: &mut TierScan) -> Result<(), HistoryError> {
        let (group, tenant, tier) = (self.group_of(&head.descriptor().name), head.tenant(), reading.tier);
        self.0.groups[group].request(Request::Attend);
        let inquiry = Inquiry::History { tenant, tier, cursor: reading.cursor, until: head.slot() };
        let (records, next) = match self.0.around.inquirer.ask_any(group, inquiry).await {
            Finding::History { records, next } => (records, next),
            Finding::Forbidden => return Err(HistoryError::Forbidden),
            Finding::Expired => return Err(HistoryError::Expired),
            _ => return Err(HistoryError::Missing),
        };
        // The tier's newest record comes from the head, since its copy in the history may have expired.
        let newest = [&head.last, &head.fence].into_iter().find(|record| Tier::of(record) == tier);
        reading.records.extend(records.into_iter().filter(|record| Some(record) != newest));
        (reading.cursor, reading.ended) = (next, next.is_none());
        reading.records.extend(newest.filter(|_| reading.ended).cloned());
        Ok(())
    }

    /// When the last anchor before `generation` reached the log. `earliest` is the log's time then. By `latest` it had
    /// been sent, as a majority says: a few tens of milliseconds later, unless they have started or caught up since.
    pub async fn inherited_time(&self, group: usize, tenant: TenantId, generation: Generation) -> Reading {
        let (inquirer, logged) = (&self.0.around.inquirer, &parking_lot::Mutex::new(LedgerTime::MAX));
        let ask = |member| async move {
            loop {
                let inquiry = Inquiry::InheritedTime { tenant, generation };
                if let Some(Finding::Time(time)) =
                    inquirer.ask((group, member), inquiry, STATUS_DEADLINE).await
                {
                    let logged = &mut *logged.lock();
                    *logged = time.earliest.min(*logged);
                    return Reading { earliest: time.latest, ..time };
                }
                sleep(inquirer.machine.jitter(RETRY)).await;
            }
        };
        let members = self.0.layout.groups[group].len();
        let answers: FuturesUnordered<_> = (0..members).map(ask).collect();
        let sent_by = Reading::gather(members, answers, || true).await;
        Reading { earliest: *logged.lock(), ..sent_by }
    }

    /// The verdict on a record whose slot was taken long ago.
    pub(crate) async fn look_up(&self, group: usize, record: Record, head: Head) -> Verdict {
        let inquiry = Inquiry::Holder { tenant: record.tenant(), slot: record.slot() };
        match self.0.around.inquirer.ask_any(group, inquiry).await {
            Finding::Holder(fence) if record.stands_under(&fence) => Verdict::Published,
            Finding::Holder(_) => Verdict::Rejected { head: Some(head), why: Rejection::SlotTaken },
            _ => Verdict::Unknown { head },
        }
    }
}

/// Takes records in the order of their slots, for as long as no unread page could hold an earlier one.
fn merge(readings: &mut [TierScan]) -> Vec<Record> {
    let mut page = Vec::new();
    while readings.iter().all(|reading| reading.ended || !reading.records.is_empty()) {
        let holding = readings.iter_mut().filter(|reading| !reading.records.is_empty());
        let Some(earliest) = holding.min_by_key(|reading| reading.records[0].slot()) else { break };
        page.extend(earliest.records.pop_front());
    }
    page
}

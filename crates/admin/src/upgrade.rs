//! Which release each node runs, and finishing an upgrade.
//!
//! Until all are known to run this release, it asks them only for their greetings, which every release can read. A node that
//! goes back between the check and the order finds the fleet at a level that it does not speak, and exits.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use futures::future::join_all;
use keelbox_ledger_client::GroupStatus;
use keelbox_machine::level::{Level, Standing};
use keelbox_seal::{Peer, Power, Role};
use keelbox_wire::Greeting;
use serde::Serialize;
use tokio::time::timeout;

use crate::{Admin, Code, QUESTION};

const NAMED_NODES: usize = 8;

/// A node, and the address at which to try it.
pub(crate) type Whereabouts = (Peer, String);

pub(crate) struct Nodes {
    pub groups: Vec<Vec<Whereabouts>>,
    hosts: Vec<Whereabouts>,
}

impl Nodes {
    pub fn all(&self) -> BTreeSet<Whereabouts> {
        self.groups.iter().flatten().chain(&self.hosts).cloned().collect()
    }
}

/// One process of the fleet.
#[derive(Clone, Debug, Serialize)]
pub struct NodeRelease {
    pub name: String,
    pub address: String,
    /// It and all that follows are `None` if the node does not answer.
    pub release: Option<String>,
    /// Its release's own.
    pub level: Option<Level>,
    /// That of what it sends and stores.
    pub level_in_force: Option<Level>,
    #[serde(skip)]
    greeting: Option<Greeting>,
    #[serde(skip)]
    role: Role,
}

#[derive(Clone, Debug, Serialize)]
pub struct Releases {
    /// The fleet's. `None` if no node that answers can know it.
    pub level: Option<Level>,
    pub nodes: Vec<NodeRelease>,
}

impl NodeRelease {
    fn new(peer: &Peer, address: &str, greeting: Option<Greeting>) -> Self {
        let standing = greeting.as_ref().map(|it| it.standing);
        Self {
            name: peer.name.clone(),
            address: address.to_owned(),
            release: greeting.as_ref().map(|it| it.release.clone()),
            level: standing.map(|it| it.newest),
            level_in_force: standing.as_ref().map(Standing::in_force),
            greeting,
            role: peer.role,
        }
    }
}

impl Releases {
    /// Why the fleet cannot rise to `level`, if there is a reason.
    pub fn obstacles_to(&self, level: Level) -> Option<String> {
        let mut causes = BTreeMap::<String, BTreeSet<(&str, String)>>::new();
        for NodeRelease { name, address, greeting, .. } in &self.nodes {
            // The machines that have taken groups from a replica have its name.
            let shown = match self
                .nodes
                .iter()
                .any(|it| it.role == Role::Ledger && it.name == *name && it.address != *address)
            {
                true => format!("{name}'s machine at {address}"),
                false => name.clone(),
            };
            let (cause, who) = match greeting {
                None => ("not heard".to_owned(), (&**name, shown)),
                Some(it) if it.standing.newest < level => {
                    (format!("still on {}", it.release), (&**name, shown))
                }
                Some(Greeting { older_peer: Some(peer), standing, .. }) if standing.newest == level => {
                    ("running an earlier release somewhere".to_owned(), (&**peer, peer.clone()))
                }
                Some(_) => continue,
            };
            causes.entry(cause).or_default().insert(who);
        }
        // A node that answers with its release need not be named again for what others say of it.
        let mut named = BTreeSet::new();
        let lists = causes.iter().rev().filter_map(|(cause, names)| {
            let new = Vec::from_iter(names.iter().map(|(_, shown)| &**shown).filter(|it| named.insert(*it)));
            named.extend(names.iter().map(|(name, _)| *name));
            (!new.is_empty()).then(|| format!("{cause}: {}", some_of(&new)))
        });
        Some(Vec::from_iter(lists).join("; ")).filter(|it| !it.is_empty())
    }
}

fn some_of(names: &[&str]) -> String {
    match names.split_at_checked(NAMED_NODES) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

impl Admin {
    /// Each group's members, and every host that is not revoked, at each address that it may have.
    pub(crate) async fn nodes(&self) -> Nodes {
        let (groups, heard) = tokio::join!(self.ledger.status(), timeout(QUESTION, self.ledger.hosts()));
        let members = |group: GroupStatus| {
            let peers = group.replicas.into_iter().map(|(name, _)| Peer::new(Role::Ledger, name));
            peers.zip(group.addresses).collect()
        };
        let hosts = self.places([].into_iter(), &heard.unwrap_or_default()).into_iter();
        Nodes {
            groups: groups.into_iter().map(members).collect(),
            hosts: hosts.map(|place| (place.peer(), place.address)).collect(),
        }
    }

    /// Every replica's process, every host of the fleet file that is not revoked, and any other host that answers.
    pub async fn releases(&self) -> Releases {
        let all = self.nodes().await.all();
        let asked = all.iter().map(async |(peer, address)| {
            let greeting = timeout(QUESTION, self.node.ask_greeting(address, peer)).await;
            (peer, NodeRelease::new(peer, address, greeting.ok().and_then(Result::ok)))
        });
        let mut nodes = join_all(asked).await;
        // A host may have left one of its addresses.
        let answered = BTreeSet::from_iter(nodes.iter().filter(|(_, it)| it.level.is_some()).map(|it| it.0));
        let is_listed = |peer: &Peer| self.known.iter().any(|place| place.peer() == *peer);
        nodes.retain(|(peer, it)| {
            it.level.is_some() || peer.role == Role::Ledger || is_listed(peer) && !answered.contains(peer)
        });
        let nodes = Vec::from_iter(nodes.into_iter().map(|(_, node)| node));
        let standings = || nodes.iter().filter_map(|it| Some(it.greeting.as_ref()?.standing));
        // A node that has heard no leader assumes the oldest level that it speaks.
        let is_certain = |level: &Level| {
            standings().any(|it| it.fleet.is_confirmed || it.fleet.level >= it.newest.max(*level))
        };
        let level = standings().map(|it| it.needed()).max().filter(is_certain);
        Releases { level, nodes }
    }

    /// Fails, and names the step, if a command needs a level that the fleet has not reached.
    pub async fn require_level(&self, level: Level) -> Result<()> {
        // The ledger says the level before its first answer.
        self.of_ledger(self.ledger.hosts()).await?;
        self.machine.levels.require(level).map_err(|unmet| Code::Refused.saying(unmet).into())
    }

    /// Raises the fleet to this program's level, and returns once every node has marked its disk. It says whether the
    /// level has risen.
    pub async fn finish_upgrade(&self) -> Result<bool> {
        self.require(Power::Operate)?;
        let level = self.machine.levels.standing().newest;
        // Without a leader, the list of hosts could be short.
        let (heads, (heard, book)) = tokio::try_join!(self.heads(), self.of_ledger(self.hosts_and_book()))?;
        let mut before = self.releases().await;
        for host in self.expected_hosts(heads.iter(), &heard, &book) {
            if before.nodes.iter().all(|node| node.name != host.as_str()) {
                before.nodes.push(NodeRelease::new(&Peer::new(Role::Enclave, host.as_str()), "", None));
            }
        }
        if let Some(newer) = before.nodes.iter().find(|node| node.level > Some(level)) {
            let NodeRelease { name, release, .. } = newer;
            let release = release.as_deref().unwrap_or_default();
            bail!(Code::Usage.saying(format!(
                "{name} runs {release}, of a later level than this program: run this command with that release"
            )));
        }
        if let Some(obstacles) = before.obstacles_to(level) {
            bail!(Code::Unavailable.saying(format!(
                "nothing has changed, since every node must be running the release of level {level}; {obstacles}"
            )));
        }
        self.sign_old_revocations().await?;
        self.note_change();
        self.of_ledger(self.ledger.raise_level(level)).await??;
        let deadline = self.deadline();
        loop {
            let now = self.releases().await;
            let behind = now.nodes.iter().filter(|node| node.level_in_force < Some(level));
            let behind = Vec::from_iter(behind.map(|node| node.name.as_str()));
            if behind.is_empty() && self.machine.levels.allow(level) {
                // Earlier readings have left no counts with other hosts, and the next reader must not be given less.
                self.usage().await?;
                return Ok(before.level < Some(level));
            }
            let setback =
                format!("the level has risen, but these have yet to mark their disks: {}", some_of(&behind));
            deadline.retry_after(setback).await?;
        }
    }
}

//! The fleet file: which nodes there are, and where.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    num::NonZeroU16,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::Result;
use keelbox_chain::HostName;
use keelbox_seal::{LedgerLayout, ReplicaAddress, Role};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::{
    Process, Settings,
    files::{Source, Version1},
    port,
    settings::Value,
};

pub(crate) const DEFAULT_COPIES: usize = 3;
const DEFAULT_GROUPS: usize = 4;
const DEFAULT_GROUP_SIZE: usize = 3;
/// A host reports the members that it cannot reach in 32 bits.
const MAX_GROUP_SIZE: usize = 32;
const MAX_ZONE_BYTES: usize = 63;
pub(crate) const MAX_GROUPS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Replica,
    Host,
}

impl Kind {
    pub fn default_ports(self) -> &'static [(&'static str, u16)] {
        match self {
            Self::Replica => &[(port::PEERS, 7400), (port::METRICS, 7401)],
            Self::Host => {
                &[(port::RECORDS, 6379), (port::FILES, 9000), (port::PEERS, 7500), (port::METRICS, 7501)]
            }
        }
    }

    /// Its name is also the subcommand that runs such a node.
    pub fn role(self) -> Role {
        match self {
            Self::Replica => Role::Ledger,
            Self::Host => Role::Enclave,
        }
    }
}

/// A checked fleet file, with its defaults filled in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub copies: usize,
    /// Further names under which clients reach any host, such as a balancer's.
    pub client_names: Vec<String>,
    pub ledger_groups: usize,
    pub ledger_group_size: usize,
    /// The order in which groups take their members, if it is not that of the names. A fleet keeps the one that it began with.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ring: Vec<HostName>,
    #[serde(rename = "replica")]
    pub replicas: Vec<Node>,
    #[serde(rename = "host")]
    pub hosts: Vec<Node>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: HostName,
    /// The DNS name or IP address at which others reach it.
    pub address: String,
    /// The local address that it listens on.
    pub listen: IpAddr,
    pub disk: PathBuf,
    pub ports: BTreeMap<String, u16>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub takes: Option<Takes>,
    /// Its rack or site, in lower case.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    #[serde(default, skip_serializing_if = "Settings::is_empty")]
    pub settings: Settings,
}

/// Makes a node run one group for another replica, under that replica's name, so that groups can spread over more
/// machines while their members stay the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Takes {
    pub group: usize,
    pub from: HostName,
}

impl Node {
    /// The name in its certificate.
    pub fn identity(&self) -> &HostName {
        self.takes.as_ref().map_or(&self.name, |takes| &takes.from)
    }

    /// Where others reach one of its [`port`]s.
    pub fn advertised(&self, port: &str) -> String {
        join(&self.address, self.ports.get(port).copied().unwrap_or_default())
    }

    /// Where it binds one of its [`port`]s.
    pub fn bound(&self, port: &str) -> String {
        join(&self.listen.to_string(), self.ports[port])
    }

    /// Its entry in `cluster.json`, without a running process.
    pub fn process(&self) -> Process {
        let listen = self.ports.keys().map(|port| (port.clone(), self.advertised(port))).collect();
        Process { name: self.name.to_string(), disk: self.disk.clone(), listen, ..Process::default() }
    }
}

fn join(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

/// Why such a node would not start with these settings, if it would not.
pub type Objection = fn(Kind, &Settings) -> Option<String>;

impl Plan {
    /// Reads a fleet file. An error names the file, the line and the cause.
    /// A fleet that exists keeps its number of `groups`, unless the file names one.
    pub fn read(path: &Path, groups: Option<usize>, objection: Objection) -> Result<Self> {
        let source = Source::read(path)?;
        source.parse::<Written>()?.check(groups, objection).map_err(|(span, cause)| source.error(span, cause))
    }

    pub fn nodes(&self) -> impl Iterator<Item = (Kind, &Node)> {
        let replicas = self.replicas.iter().map(|node| (Kind::Replica, node));
        replicas.chain(self.hosts.iter().map(|node| (Kind::Host, node)))
    }

    /// Groups follow the replicas' names and zones, so reordering the file changes nothing.
    pub fn layout(&self) -> LedgerLayout {
        let address = |node: &Node| ReplicaAddress {
            name: node.name.to_string(),
            address: node.advertised(port::PEERS),
        };
        let mut replicas: Vec<_> =
            self.replicas.iter().filter(|node| node.takes.is_none()).map(address).collect();
        replicas
            .sort_by_key(|it| (self.ring.iter().position(|name| name.as_str() == it.name), it.name.clone()));
        let mut layout = LedgerLayout::spread(replicas, self.ledger_groups, self.ledger_group_size);
        let mut apart: Vec<_> =
            self.replicas.iter().filter_map(|node| Some((node.takes.as_ref()?, node))).collect();
        apart.sort_by_key(|(takes, _)| (takes.group, &takes.from));
        for (takes, node) in apart {
            layout.set_apart(takes.group, takes.from.as_str(), node.advertised(port::PEERS));
        }
        layout
    }

    /// The zones whose loss would leave a group with no majority, each with the first such group.
    pub fn fatal_zones(&self) -> BTreeMap<&str, usize> {
        let mut fatal = BTreeMap::new();
        for (group, members) in self.layout().groups.iter().enumerate() {
            let zone_of = |member: &String| {
                let nodes = self.replicas.iter().filter(|node| node.identity().as_str() == member);
                let runs = nodes.filter(|node| node.takes.as_ref().is_none_or(|takes| takes.group == group));
                runs.max_by_key(|node| node.takes.is_some())?.zone.as_deref()
            };
            let zones = Vec::from_iter(members.iter().filter_map(zone_of));
            for zone in
                zones.iter().filter(|zone| 2 * zones.iter().filter(|it| it == zone).count() >= members.len())
            {
                fatal.entry(*zone).or_insert(group);
            }
        }
        fatal
    }

    /// Why a node cannot take this, if it cannot.
    fn objection(&self, Takes { group, from }: &Takes) -> Option<String> {
        let layout = self.layout();
        let is_member = |members: &Vec<String>| members.iter().any(|name| name == from.as_str());
        let keeps = |(group, members)| is_member(members) && layout.apart(group, from.as_str()).is_none();
        match layout.groups.get(*group) {
            None => Some(format!("this fleet's groups are 0 to {}", layout.groups.len() - 1)),
            Some(members) if !is_member(members) => {
                Some(format!("the members of group {group} are {}", members.join(", ")))
            }
            Some(_) if !layout.groups.iter().enumerate().any(keeps) => {
                Some(format!("{from} must keep a group; to move its last one, change its address"))
            }
            Some(_) => None,
        }
    }
}

type Checked<T> = Result<T, (Range<usize>, String)>;

/// The file as the operator wrote it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    #[serde(default, rename = "version")]
    _version: Version1,
    copies: Option<Spanned<usize>>,
    #[serde(default)]
    client_names: Vec<Spanned<String>>,
    ledger_groups: Option<Spanned<usize>>,
    ledger_group_size: Option<Spanned<usize>>,
    replica: Vec<WrittenNode>,
    host: Vec<WrittenNode>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenNode {
    name: Spanned<HostName>,
    address: Spanned<String>,
    listen: Option<IpAddr>,
    disk: Option<Spanned<PathBuf>>,
    #[serde(default)]
    ports: BTreeMap<Spanned<String>, NonZeroU16>,
    takes: Option<Spanned<Takes>>,
    zone: Option<Spanned<String>>,
    cache: Option<Spanned<Value>>,
    memory: Option<Spanned<Value>>,
    verify: Option<Spanned<Value>>,
    anchor_retention: Option<Spanned<Value>>,
    fence_retention: Option<Spanned<Value>>,
    threads: Option<Spanned<Value>>,
    log_level: Option<Spanned<Value>>,
    via: Option<Spanned<Value>>,
}

impl Written {
    fn check(self, groups: Option<usize>, objection: Objection) -> Checked<Plan> {
        let takings: Vec<_> = self.replica.iter().filter_map(|node| node.takes.clone()).collect();
        let members = self.replica.len() - takings.len();
        if let (Some(takes), 0) = (takings.first(), members) {
            return Err((takes.span(), "a fleet needs a [[replica]] without `takes`".to_owned()));
        }
        if let (2, None, [.., last]) = (members, &self.ledger_group_size, &self.replica[..]) {
            let cause = "a ledger of two replicas stops when either does, and a third cannot be added later; \
                         list three, or say `ledger_group_size = 2` if you mean it";
            return Err((last.name.span(), cause.to_owned()));
        }
        let mut taken = BTreeSet::new();
        let mut nodes = |written: Vec<WrittenNode>, kind, table| {
            if written.is_empty() {
                return Err((0..0, format!("a fleet needs at least one [[{table}]]")));
            }
            let has_zones = written.iter().any(|node| node.zone.is_some());
            if let Some(node) = written.iter().find(|node| has_zones && node.zone.is_none()) {
                return Err((node.name.span(), format!("give every [[{table}]] a zone, or none")));
            }
            written
                .into_iter()
                .map(|node| node.check(kind, &mut taken, objection))
                .collect::<Checked<Vec<_>>>()
        };
        let replicas = nodes(self.replica, Kind::Replica, "replica")?;
        let hosts = nodes(self.host, Kind::Host, "host")?;
        let size = count(
            self.ledger_group_size,
            "ledger_group_size",
            DEFAULT_GROUP_SIZE,
            members.min(MAX_GROUP_SIZE),
        )?;
        let groups_span = self.ledger_groups.as_ref().map(Spanned::span).unwrap_or_default();
        let least_groups = members.div_ceil(size);
        let default_groups = groups.unwrap_or(match hosts.len().div_ceil(LedgerLayout::HOSTS_PER_GROUP) {
            // Each replica then has as many.
            needed if needed > DEFAULT_GROUPS => needed.next_multiple_of(members),
            _ => DEFAULT_GROUPS.max(members),
        });
        let groups = count(self.ledger_groups, "ledger_groups", default_groups, MAX_GROUPS)?;
        if groups < least_groups {
            return Err((
                groups_span,
                format!("with under {least_groups} groups, a replica would be in none"),
            ));
        }
        let plan = Plan {
            copies: count(self.copies, "copies", DEFAULT_COPIES, hosts.len())?,
            client_names: self.client_names.into_iter().map(server_name).collect::<Checked<_>>()?,
            ledger_groups: groups,
            ledger_group_size: size,
            ring: ring(&replicas),
            replicas,
            hosts,
        };
        let objection =
            takings.iter().find_map(|takes| Some((takes.span(), plan.objection(takes.get_ref())?)));
        objection.map_or(Ok(plan), Err)
    }
}

/// One replica from each zone in turn, so that neighbours in the ring are in different zones.
fn ring(replicas: &[Node]) -> Vec<HostName> {
    let mut zones = BTreeMap::<_, BTreeSet<_>>::new();
    for node in replicas.iter().filter(|node| node.takes.is_none() && node.zone.is_some()) {
        zones.entry(&node.zone).or_default().insert(&node.name);
    }
    let mut turns = Vec::from_iter(zones.values().flat_map(|names| names.iter().enumerate()));
    turns.sort_by_key(|(turn, _)| *turn);
    turns.into_iter().map(|(_, name)| (*name).clone()).collect()
}

fn count(written: Option<Spanned<usize>>, key: &str, default: usize, most: usize) -> Checked<usize> {
    match written {
        None => Ok(default.min(most)),
        Some(number) if (1..=most).contains(number.get_ref()) => Ok(number.into_inner()),
        Some(number) => Err((number.span(), format!("in this fleet, {key} must be from 1 to {most}"))),
    }
}

fn server_name(name: Spanned<String>) -> Checked<String> {
    address_of_a_node(name.get_ref()).map_err(|cause| (name.span(), cause))
}

pub(crate) fn address_of_a_node(text: &str) -> Result<String, String> {
    let trimmed = text.trim();
    match ServerName::try_from(trimmed) {
        Ok(ServerName::IpAddress(address)) if IpAddr::from(address).is_unspecified() => {
            Err(format!("nobody can reach {trimmed}; it belongs in `listen`"))
        }
        Ok(_) => Ok(trimmed.to_owned()),
        Err(_) => Err(format!("{trimmed:?} is not a DNS name or IP address (ports go in `ports`)")),
    }
}

fn zone_name(written: Spanned<String>) -> Checked<String> {
    let name = written.get_ref().trim().to_lowercase();
    let is_plain = |letter: char| letter.is_alphanumeric() || " -_./".contains(letter);
    match name.starts_with(char::is_alphanumeric)
        && name.len() <= MAX_ZONE_BYTES
        && name.chars().all(is_plain)
    {
        true => Ok(name),
        false => Err((
            written.span(),
            format!("a zone is up to {MAX_ZONE_BYTES} letters, digits, spaces and - _ . /"),
        )),
    }
}

/// Such a path looks like a drive's, and is a new folder on the root filesystem.
fn has_unseen_letters(path: &Path) -> bool {
    let is_unseen =
        |letter: char| letter.is_control() || matches!(letter, '\u{200b}'..='\u{200f}' | '\u{feff}');
    path.iter().map(|name| name.to_string_lossy()).any(|name| name.trim() != name || name.contains(is_unseen))
}

impl WrittenNode {
    /// `taken` holds the names, ports and disks of the nodes before this one.
    fn check(self, kind: Kind, taken: &mut BTreeSet<String>, objection: Objection) -> Checked<Node> {
        let mut settings = Settings::default();
        for (key, value) in [
            ("cache", self.cache),
            ("memory", self.memory),
            ("verify", self.verify),
            ("anchor_retention", self.anchor_retention),
            ("fence_retention", self.fence_retention),
            ("threads", self.threads),
            ("log_level", self.log_level),
            ("via", self.via),
        ] {
            let Some(value) = value else { continue };
            let span = value.span();
            settings.0.insert(key.to_owned(), value.into_inner());
            if let Some(cause) = objection(kind, &settings) {
                return Err((span, format!("{key}: {cause}")));
            }
        }
        let (span, name) = (self.name.span(), self.name.into_inner());
        let address = server_name(self.address)?;
        let mut ports: BTreeMap<_, _> =
            kind.default_ports().iter().map(|&(name, number)| (name.to_owned(), number)).collect();
        for (port, number) in self.ports {
            let Some(default) = ports.get_mut(port.get_ref()) else {
                let known = ports.into_keys().collect::<Vec<_>>().join(", ");
                return Err((
                    port.span(),
                    format!("unknown port {:?}; this node has {known}", port.get_ref()),
                ));
            };
            *default = number.get();
        }
        let disk = match self.disk {
            Some(disk) if disk.get_ref().is_relative() => {
                return Err((disk.span(), "disk must be an absolute path".into()));
            }
            Some(disk) if has_unseen_letters(disk.get_ref()) => {
                let cause =
                    format!("{:?} has a control character, or a space at an end of a name", disk.get_ref());
                return Err((disk.span(), cause));
            }
            Some(disk) => disk.get_ref().components().collect(),
            None => Path::new("/var/lib/keelbox").join(name.as_str()),
        };
        if let Some(takes) = &self.takes {
            let Takes { group, from } = takes.get_ref();
            if kind == Kind::Host {
                return Err((takes.span(), "only a [[replica]] can take a group".into()));
            } else if let Some(claim) = taken.replace(format!("group {group} of {from}")) {
                return Err((takes.span(), format!("{claim} is taken twice")));
            }
        }
        let zone = self.zone.map(zone_name).transpose()?;
        let takes = self.takes.map(Spanned::into_inner);
        let everywhere = if address.contains(':') { IpAddr::from([0u16; 8]) } else { IpAddr::from([0u8; 4]) };
        let node = Node {
            name,
            address,
            listen: self.listen.unwrap_or(everywhere),
            disk,
            ports,
            takes,
            zone,
            settings,
        };
        let own = [format!("the name {}", node.name), format!("{} on {}", node.disk.display(), node.address)];
        for claim in own.into_iter().chain(node.ports.keys().map(|port| node.advertised(port))) {
            if let Some(claim) = taken.replace(claim) {
                return Err((span, format!("{claim} is used twice")));
            }
        }
        Ok(node)
    }
}

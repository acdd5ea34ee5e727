//! `keelbox status`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use keelbox_admin::{
    Admin, ArchiveStatus,
    ledger::{forcings, lost_disks},
    rewind::{LEDGER_WENT_BACK, WENT_BACK_ADVICE},
    survey::{Cell, HostStatus, State, Survey, TenantStatus},
    upgrade::Releases,
};
use keelbox_chain::HostName;
use keelbox_fleet::{Access, Node, port};
use keelbox_ledger_client::{
    GroupStatus, ReplicaState, ReplicaStatus, give_up_advice, protocol::lost_disks_advice,
};
use keelbox_machine::level::{Level, RELEASE};

use super::{leftovers, moment};
use crate::output::{self, say};

/// Without `--all`, the table is cut here.
const SHOWN_TENANTS: usize = 40;
const SHOWN_NODES: usize = 8;
pub const UNLISTED: &str = "running, and not in the fleet file";
const UNHEARD: &str = "\
Until then it takes no new tenant, and its tenants do not boot. Start each host.
If one is gone for good, `keelbox host revoke` it. `keelbox reinstate --without HOST` boots the tenants meanwhile.";
const BLANK_LEDGER: &str = "\
No replica's disk holds the ledger. If this fleet has ever had a tenant, put those disks back, and format nothing.
If they are gone for good, run `keelbox ledger force`.
If it is new, stop the replicas, empty their folders, run `keelbox format-ledger` on each, and start them.";

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml status
  keelbox --config admin.toml status --json | jq '.tenants[] | select(.state != \"serving\")'

It works during boot and without the ledger, and exits 0 whatever it finds.")]
pub struct Args {
    /// Print one JSON object, with every tenant
    #[arg(long)]
    json: bool,
    /// List every tenant, not only the first 40 with those in trouble on top
    #[arg(long)]
    all: bool,
}

#[derive(serde::Serialize)]
pub struct Whole {
    #[serde(flatten)]
    survey: Survey,
    #[serde(flatten)]
    releases: Releases,
    /// The hosts that a forced group waits for.
    unheard_hosts: Vec<String>,
}

pub async fn gather(admin: &Admin, access: &Access) -> Whole {
    let (mut survey, mut releases) = tokio::join!(admin.survey(), admin.releases());
    name_takers(&mut releases, &access.replicas);
    name_machines(&mut survey.ledger, &access.replicas);
    let unheard_hosts =
        admin.unheard_since_forcing(&survey.ledger).await.iter().map(ToString::to_string).collect();
    Whole { survey, releases, unheard_hosts }
}

pub async fn run(admin: &Admin, access: &Access, args: &Args) -> Result<()> {
    let whole = gather(admin, access).await;
    if args.json {
        return output::json(&whole);
    }
    let Whole { mut survey, releases, unheard_hosts } = whole;
    say!("{}\n{}", summary(&survey), versions(&releases, &survey.refusals));
    survey.tenants.sort_by_key(|tenant| {
        (tenant.state.is_well(), !lacks_copies(tenant), tenant.state == State::Serving)
    });
    let shown = survey.tenants.len().min(if args.all { usize::MAX } else { SHOWN_TENANTS });
    if shown > 0 {
        say!("\n{}", table(&survey.tenants[..shown]));
    }
    if shown < survey.tenants.len() {
        say!("... and {} more; --all lists them", survey.tenants.len() - shown);
    }
    if !survey.leftovers.is_empty() {
        let shown = survey.leftovers.len().min(if args.all { usize::MAX } else { SHOWN_TENANTS });
        say!("\n{}", leftovers::table(&survey.leftovers[..shown]));
        if shown < survey.leftovers.len() {
            say!("... and {} more; --all lists them", survey.leftovers.len() - shown);
        }
        say!("{}", leftovers::ADVICE);
    }
    for group in survey.ledger.iter().filter(|group| !group.to_give_up().is_empty()) {
        let absent =
            Vec::from_iter(group.names(group.to_give_up()).iter().map(|it| machine_in(it).to_owned()));
        say!("\nLedger {}.", give_up_advice(group.group, &absent));
    }
    if !unheard_hosts.is_empty() {
        say!(
            "\nThe ledger may have lost records, and waits to hear from {}.\n{UNHEARD}",
            unheard_hosts.join(", ")
        );
    }
    if survey.ledger.iter().any(is_blank) {
        say!("\n{BLANK_LEDGER}");
    }
    if survey.ledger.iter().any(|group| !lost_disks(group).is_empty()) {
        for group in survey.ledger.iter().filter(|group| !lost_disks(group).is_empty()) {
            say!("\nLedger {}.", lost_disks_advice(group.group, lost_disks(group)));
        }
    } else if survey.hosts.iter().any(|host| host.conditions.contains(LEDGER_WENT_BACK))
        || survey.tenants.iter().any(|tenant| tenant.reason.starts_with(LEDGER_WENT_BACK))
    {
        say!("\n{WENT_BACK_ADVICE}");
    } else if let Some(tenant) = survey.tenants.first().filter(|tenant| !tenant.state.is_well()) {
        say!("\n`keelbox tenant show {}` says what to do next.", tenant.name);
    }
    Ok(())
}

/// Calls each member by the node that runs it, since one that has taken a group works under another's name. A member that
/// is somewhere else than the fleet file says gets that address after its name.
pub fn name_machines(groups: &mut [GroupStatus], nodes: &[Node]) {
    for GroupStatus { group, leader, replicas, addresses } in groups {
        let machine = |((member, _), address): (&(String, _), &String)| {
            let may_run = |node: &&Node| {
                node.identity().as_str() == member
                    && node.takes.as_ref().is_none_or(|takes| takes.group == *group)
            };
            let node = nodes.iter().filter(may_run).find(|node| node.advertised(port::PEERS) == *address);
            (member.clone(), node.map_or(format!("{member} (at {address})"), |node| node.name.to_string()))
        };
        let machines = BTreeMap::from_iter(replicas.iter().zip(&*addresses).map(machine));
        let named = replicas.iter_mut().flat_map(|(name, status)| {
            let lists = status
                .iter_mut()
                .flat_map(|it| [&mut it.cut_off, &mut it.lost_disks, &mut it.excused, &mut it.waits_for]);
            [name].into_iter().chain(lists.flatten())
        });
        for name in named.chain(leader) {
            *name = machines.get(name).unwrap_or(name).clone();
        }
    }
}

/// A node that has taken a group works under another's name.
fn name_takers(releases: &mut Releases, nodes: &[Node]) {
    for it in &mut releases.nodes {
        let is_it =
            |node: &&Node| node.identity().as_str() == it.name && node.advertised(port::PEERS) == it.address;
        it.name = nodes.iter().find(is_it).map_or(it.name.clone(), |node| node.name.to_string());
    }
}

/// What [`name_machines`] calls a member, without its address.
pub fn machine_in(shown: &str) -> &str {
    shown.split_once(' ').map_or(shown, |(name, _)| name)
}

/// Whether every replica of the group runs on a disk with no ledger. Such a group never starts by itself.
fn is_blank(group: &GroupStatus) -> bool {
    let is_blank = |status: &ReplicaStatus| {
        status.lost_disks.len() == group.replicas.len() && (status.term, status.applied) == (0, 0)
    };
    group.replicas.iter().all(|(_, status)| status.as_ref().is_some_and(is_blank))
}

/// Nothing in a fleet that has never been forced.
fn forced_line(groups: &[GroupStatus]) -> String {
    let times = groups.iter().flat_map(|group| forcings(group).into_iter().map(|it| (it.time, group.group)));
    let mut times = Vec::from_iter(times);
    times.sort_by_key(|&(time, group)| (std::cmp::Reverse(time), group));
    let times =
        Vec::from_iter(times.iter().map(|&(time, group)| format!("group {group} at {}", moment::show(time))));
    if times.is_empty() {
        return String::new();
    }
    let leaders = groups.iter().flat_map(|group| &group.replicas).filter_map(|(_, status)| status.as_ref());
    let unchecked: u64 = leaders.filter(|it| it.state == ReplicaState::Leader).map(|it| it.unchecked).sum();
    let times = names("lost records", times.iter().map(String::as_str).collect());
    format!("\nForced   tenants that have not booted since: {unchecked}{times}")
}

fn lacks_copies(tenant: &TenantStatus) -> bool {
    tenant.state.is_well() && tenant.copies < tenant.wanted_copies
}

pub fn table(tenants: &[TenantStatus]) -> String {
    let row = |tenant: &TenantStatus| {
        let TenantStatus {
            name, host, state, generation, anchor, copies, wanted_copies, limits, reason, ..
        } = tenant;
        let (copies, limits) = (format!("{copies}/{wanted_copies}"), super::limits::describe(limits));
        let cells: [&dyn ToString; 8] = [name, host, state, generation, anchor, &copies, &limits, reason];
        cells.map(ToString::to_string)
    };
    let heads = ["TENANT", "HOST", "STATE", "GENERATION", "ANCHOR", "COPIES", "LIMITS", "REASON"];
    if tenants.iter().any(|it| !it.limits.is_empty()) {
        return output::table(heads, tenants.iter().map(row));
    }
    output::table(without_limits(heads), tenants.iter().map(row).map(without_limits))
}

fn without_limits<T>([a, b, c, d, e, f, _, reason]: [T; 8]) -> [T; 7] {
    [a, b, c, d, e, f, reason]
}

fn summary(survey: &Survey) -> String {
    let mut states = BTreeMap::from([(State::Serving, 0)]);
    survey.tenants.iter().for_each(|tenant| *states.entry(tenant.state).or_default() += 1);
    let mut tenants: Vec<_> = states.iter().map(|(state, count)| format!("{count} {state}")).collect();
    if let short @ 1.. = survey.tenants.iter().filter(|tenant| lacks_copies(tenant)).count() {
        tenants.push(format!("{short} short of a copy"));
    }
    if !survey.complete {
        tenants.push("by the hosts' own word, since the ledger does not answer".to_owned());
    }

    let (tenants, hosts, ledger) =
        (tenants.join(", "), hosts_summary(survey), ledger_summary(&survey.ledger));
    let cells = match &survey.cells[..] {
        [] => String::new(),
        _ if survey.cells_forming => "\nCells    not known until every host has reached the ledger".into(),
        cells => format!("\nCells    {}", cells_summary(cells)),
    };
    format!(
        "Tenants  {tenants}\nHosts    {hosts}{cells}\nLedger   {ledger}{}{}",
        forced_line(&survey.ledger),
        archive_line(survey)
    )
}

/// Nothing in a fleet that has no archive. Each registered one gets a line of its own.
fn archive_line(Survey { hosts, archives, archive_unread_seconds, .. }: &Survey) -> String {
    let span = |seconds| humantime::format_duration(std::time::Duration::from_secs(seconds));
    let unread = |seconds| format!("no archiver has read it for {}", span(seconds));
    // A host goes by whichever archive is furthest on.
    let of_several = archives.iter().filter_map(|it| it.whole_seconds).max().filter(|_| archives.len() > 1);
    let of_hosts = hosts.iter().filter_map(|host| host.archive_lag_seconds).max();
    let lag = of_several.map(|seconds| seconds.max(1)).max(of_hosts);
    let unknown = hosts.iter().filter(|host| host.tenants > 0 && host.archive_lag_seconds.is_none());
    let unknown = names("not known of", unknown.map(|host| host.name.as_str()).collect());
    let all = match (archives.iter().filter(|it| it.behind).count(), lag, *archive_unread_seconds) {
        (0, _, Some(seconds)) => format!("not known, since {}", unread(seconds)),
        (0, None, _) if archives.is_empty() => return String::new(),
        (0, None, _) => "not known until an archiver has called the hosts".to_owned(),
        (0, Some(0), _) => format!("has every write{unknown}"),
        (0, Some(seconds), _) => format!("at most {} behind{unknown}", span(seconds)),
        (behind, ..) => format!("{behind} of {} behind", archives.len()),
    };
    let line = |it: &ArchiveStatus| {
        let state = match (it.unread_seconds, it.whole_seconds) {
            (Some(seconds), _) => format!("behind, since {}", unread(seconds)),
            (None, None) => "behind, until it has had a whole round".to_owned(),
            (None, Some(seconds)) if it.behind => format!("behind, by up to {}", span(seconds)),
            (None, Some(_)) => "current".to_owned(),
        };
        let old = if it.superseded {
            "; from before it was put back, so retire it unless a copy still has it"
        } else {
            ""
        };
        format!("\n         {} at {}: {state}{old}", it.id, it.url)
    };
    format!("\nArchive  {all}{}", String::from_iter(archives.iter().map(line)))
}

fn cells_summary(cells: &[Cell]) -> String {
    let joined = |hosts: &[HostName]| Vec::from_iter(hosts.iter().map(HostName::as_str)).join("+");
    let (whole, short): (Vec<_>, Vec<_>) = cells.iter().partition(|cell| cell.borrowed.is_empty());
    let whole = Vec::from_iter(whole.iter().map(|cell| joined(&cell.members)));
    let short = Vec::from_iter(
        short.iter().map(|it| format!("{} borrowing {}", joined(&it.members), joined(&it.borrowed))),
    );
    let listed = |label, cells: &[String]| names(label, cells.iter().map(String::as_str).collect());
    let zones = BTreeSet::from_iter(cells.iter().flat_map(|cell| &cell.zones)).len();
    let is_crowded = |cell: &&Cell| cell.zones.len() < zones.min(cell.members.len() + cell.borrowed.len());
    let crowded = Vec::from_iter(cells.iter().filter(is_crowded).map(|cell| joined(&cell.members)));
    let zones = if zones > 0 { format!(" in {zones} zones") } else { String::new() };
    let lists = [listed("whole", &whole), listed("short", &short), listed("in too few zones", &crowded)];
    format!("{}{zones}{}", cells.len(), lists.concat())
}

fn hosts_summary(Survey { hosts, revoked_hosts, .. }: &Survey) -> String {
    let those = |label, is: fn(&HostStatus) -> bool| {
        names(label, hosts.iter().filter(|host| is(host)).map(|host| host.name.as_str()).collect())
    };
    let troubles = [
        those("down", |host| !host.reachable && !host.revoked),
        those("draining", |host| host.draining),
        names("revoked", revoked_hosts.iter().map(|it| it.as_str()).collect()),
        those(UNLISTED, |host| host.reachable && !host.listed),
        those("old bundle, with too few copies", |host| host.has_old_bundle),
    ];
    let mut conditions = BTreeMap::<_, Vec<_>>::new();
    for host in hosts {
        host.conditions.iter().for_each(|it| conditions.entry(it).or_default().push(host.name.as_str()));
    }
    let shown = conditions.into_iter().take(SHOWN_NODES).map(|(label, who)| names(label, who));
    let troubles = troubles.concat() + &shown.collect::<String>();
    let up = hosts.iter().filter(|host| host.reachable).count();
    format!("{up} of {} up{troubles}", hosts.iter().filter(|host| !host.revoked).count())
}

/// This program's version, the fleet's level, and the nodes that have another release.
fn versions(releases: &Releases, refusals: &BTreeMap<String, String>) -> String {
    let mut others = BTreeMap::<_, BTreeSet<&str>>::new();
    for node in &releases.nodes {
        let label = match node.release.as_deref().zip(node.level) {
            None | Some((RELEASE, Level::NEWEST)) => continue,
            Some((release, level)) => format!("{release} (level {level})"),
        };
        others.entry(label).or_default().insert(&node.name);
    }
    for (name, cause) in refusals {
        others.entry(format!("refusing this command ({cause})")).or_default().insert(name);
    }
    let others = others.into_iter().map(|(label, nodes)| names(&label, nodes.into_iter().collect()));
    let level = match releases.level {
        None => "not known".to_owned(),
        Some(level) if level < Level::NEWEST && releases.obstacles_to(Level::NEWEST).is_none() => {
            format!("{level}; `keelbox upgrade finish` raises it to {}", Level::NEWEST)
        }
        Some(level) => level.to_string(),
    };
    format!("Version  {RELEASE}{}\nLevel    {level}", others.collect::<String>())
}

pub fn names(label: &str, names: Vec<&str>) -> String {
    match names.len() {
        0 => String::new(),
        1..=SHOWN_NODES => format!("; {label}: {}", names.join(", ")),
        count => format!("; {label}: {} and {} more", names[..SHOWN_NODES].join(", "), count - SHOWN_NODES),
    }
}

pub fn ledger_summary(groups: &[GroupStatus]) -> String {
    let led = groups.iter().filter(|group| group.leader.is_some()).count();
    let troubles: String =
        replica_troubles(groups).into_iter().map(|(label, who)| names(label, who)).collect();
    format!("{led} of {} groups have a leader{troubles}", groups.len())
}

fn replica_troubles(groups: &[GroupStatus]) -> BTreeMap<&'static str, Vec<&str>> {
    let mut troubles = BTreeMap::<_, Vec<_>>::new();
    let replicas = || groups.iter().flat_map(|group| &group.replicas);
    let cut_off: BTreeSet<_> =
        replicas().filter_map(|(_, status)| status.as_ref()).flat_map(|it| &it.cut_off).collect();
    let unexcused =
        BTreeSet::from_iter(groups.iter().flat_map(|group| group.names(group.absent() - group.excused())));
    for (name, status) in replicas() {
        let trouble = match status {
            None if !unexcused.contains(name) => "down and excused",
            None => "down",
            Some(status) if status.lost_disks.contains(name) => "disk empty or damaged",
            Some(status) if let Some(trouble) = status.trouble() => trouble.as_str(),
            Some(status) if status.lost_volumes > 0 => "locked history lost on every replica",
            Some(_) if cut_off.contains(name) => "out of reach of the hosts",
            Some(status) if status.missing_volumes > 0 => "refilling history",
            Some(status) if status.crowded => "hearing too many hosts",
            Some(_) => continue,
        };
        let replicas = troubles.entry(trouble).or_default();
        if !replicas.contains(&name.as_str()) {
            replicas.push(name.as_str());
        }
    }
    troubles
}

#[test]
fn a_ledger_that_lacks_any_history_does_not_look_well() {
    let summary = |missing_volumes, lost_volumes| {
        let status = ReplicaStatus {
            state: ReplicaState::Leader,
            missing_volumes,
            lost_volumes,
            ..Default::default()
        };
        ledger_summary(&[GroupStatus {
            group: 0,
            leader: Some("a".into()),
            replicas: vec![("a".into(), Some(status))],
            addresses: Vec::new(),
        }])
    };
    assert_eq!(summary(0, 0), "1 of 1 groups have a leader");
    assert!(summary(1, 0).ends_with("; refilling history: a"));
    assert!(summary(1, 1).ends_with("; locked history lost on every replica: a"));
}

#[test]
fn short_cells_are_shown_with_the_hosts_that_they_borrow() {
    let hosts = |names: &[&str]| Vec::from_iter(names.iter().map(|name| name.parse().unwrap()));
    let cell =
        |members, borrowed| Cell { members: hosts(members), borrowed: hosts(borrowed), ..Cell::default() };
    let cells = [cell(&["a", "b", "c"], &[]), cell(&["d", "e"], &["c"])];
    assert_eq!(cells_summary(&cells), "2; whole: a+b+c; short: d+e borrowing c");
}

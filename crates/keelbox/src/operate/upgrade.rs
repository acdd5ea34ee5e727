//! `keelbox upgrade` and `keelbox can-stop`.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use keelbox_admin::{Admin, Code};
use keelbox_fleet::{Access, Node};
use keelbox_machine::level::Level;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::output::{self, Progress, progress, say};

const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
#[command(after_help = "Example:\n  keelbox --config admin.toml upgrade finish")]
pub enum Command {
    /// Turn the new release's messages and formats on, once every node runs it; no node can go back after that
    #[command(after_help = "Example:\n  keelbox --config admin.toml upgrade finish")]
    Finish {
        /// Print the fleet's level as a JSON object
        #[arg(long)]
        json: bool,
    },
}

pub async fn run(admin: &Admin, Command::Finish { json }: Command) -> Result<()> {
    let (has_risen, level) = (admin.finish_upgrade().await?, Level::NEWEST);
    match (json, has_risen) {
        (true, _) => output::json(&json!({"level": level}))?,
        (false, true) => say!("The upgrade is finished, and the fleet is at level {level}."),
        (false, false) => say!("The fleet is at level {level} already."),
    }
    Ok(())
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  keelbox --config admin.toml --timeout 10m can-stop host-2 --wait && ssh host-2 systemctl restart keelbox-host-2
  keelbox --config admin.toml can-stop --zone rack-a

It exits 0 if every tenant would go on taking writes. It holds no lock, so stop one node or one zone at a time.")]
pub struct CanStop {
    /// A host or a replica, by its name in the fleet file
    #[arg(required_unless_present = "zone")]
    node: Option<String>,
    /// Judge all the hosts and replicas of this zone, stopped together
    #[arg(long, value_name = "NAME", conflicts_with = "node")]
    zone: Option<String>,
    /// Ask again until the answer is yes, for up to --timeout
    #[arg(long)]
    wait: bool,
    /// Print the answer as a JSON object
    #[arg(long)]
    json: bool,
}

pub async fn can_stop(admin: &Admin, access: &Access, args: &CanStop, patience: Duration) -> Result<()> {
    let (zone, began) = (args.zone.as_ref().map(|zone| zone.trim().to_lowercase()), Instant::now());
    let node = zone.as_deref().or(args.node.as_deref()).unwrap_or_default().trim();
    let ask = async || match &zone {
        Some(zone) => may_stop_zone(admin, access, zone).await,
        None => may_stop(admin, access, node).await,
    };
    let bar = progress(format!("asking about {node}"), Progress::Time);
    while let Err(cause) = ask().await? {
        if !args.wait || began.elapsed() >= patience {
            bail!(Code::Unavailable.saying(format!("{node} cannot be stopped now: {cause}")));
        }
        bar.set_message(cause);
        sleep(POLL).await;
    }
    drop(bar);
    if args.json {
        return output::json(&json!({"name": node, "can_stop": true}));
    }
    say!("{node} can be stopped.");
    Ok(())
}

pub async fn may_stop(admin: &Admin, access: &Access, name: &str) -> Result<Result<(), String>> {
    let Some(node) = access.replicas.iter().find(|node| node.name.as_str() == name) else {
        let unknown = || Code::NoSuchHost.saying(format!("there is no node named {name:?}"));
        return admin.may_stop_hosts(&[name.parse().ok().with_context(unknown)?].into()).await;
    };
    let verdict =
        admin.may_stop_replicas(|group, member, address| runs(access, node, group, member, address));
    verdict
        .await
        .with_context(|| Code::NoSuchHost.saying(format!("{} runs no group of the ledger", node.identity())))
}

/// Whether all the zone's hosts and replicas can be stopped at once.
async fn may_stop_zone(admin: &Admin, access: &Access, zone: &str) -> Result<Result<(), String>> {
    // Only the file has the zone of a replica whose unit is from 0.9.0.
    if admin.has_later_edition(access.edition).await? {
        bail!(Code::Refused.saying(format!(
            "{} is older than the fleet, and may have its replicas' zones wrong; give it all but the credential of the \
             admin.toml that `keelbox init` wrote last, or ask about each node",
            access.path.display()
        )));
    }
    let is_in_zone = |node: &&Node| node.zone.as_deref() == Some(zone);
    let (replicas, mut hosts) =
        (Vec::from_iter(access.replicas.iter().filter(is_in_zone)), admin.hosts_in(zone).await?);
    hosts.extend(access.hosts.iter().filter(is_in_zone).map(|node| node.name.clone()));
    let members = admin.members_in(zone).await;
    if hosts.is_empty() && replicas.is_empty() && members.is_empty() {
        bail!(Code::NoSuchHost.saying(format!("no node is in a zone named {zone:?}")));
    }
    let stops = |group, member: &str, address: &str| {
        members.contains(&(group, member.to_owned()))
            || replicas.iter().any(|it| runs(access, it, group, member, address))
    };
    let of_ledger = admin.may_stop_replicas(stops).await.unwrap_or(Ok(()));
    Ok(if of_ledger.is_ok() { admin.may_stop_hosts(&hosts).await? } else { of_ledger })
}

/// Whether `node` runs the member of a group that has this name and address.
fn runs(access: &Access, node: &Node, group: usize, member: &str, address: &str) -> bool {
    node.identity().as_str() == member
        && match &node.takes {
            Some(takes) => takes.group == group,
            // The file names the machine that takes a group before that has happened.
            None => access.ledger.apart(group, member) != Some(address),
        }
}

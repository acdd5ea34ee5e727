//! `keelbox upgrade` and `keelbox can-stop`.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use keelbox_admin::{Admin, Code};
use keelbox_fleet::Access;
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

It exits 0 if every tenant would go on taking writes. It holds no lock, so stop one node at a time.")]
pub struct CanStop {
    /// A host or a replica, by its name in the fleet file
    node: String,
    /// Ask again until the answer is yes, for up to --timeout
    #[arg(long)]
    wait: bool,
    /// Print the answer as a JSON object
    #[arg(long)]
    json: bool,
}

pub async fn can_stop(admin: &Admin, access: &Access, args: &CanStop, patience: Duration) -> Result<()> {
    let (node, began) = (args.node.trim(), Instant::now());
    let bar = progress(format!("asking about {node}"), Progress::Time);
    while let Err(cause) = may_stop(admin, access, node).await? {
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
        return admin.may_stop_host(&name.parse().ok().with_context(unknown)?).await;
    };
    let member = node.identity().as_str();
    let runs = |group, address: &str| match &node.takes {
        Some(takes) => takes.group == group,
        // The file names the machine that takes a group before that has happened.
        None => access.ledger.apart(group, member) != Some(address),
    };
    admin.may_stop_replica(member, runs).await
}

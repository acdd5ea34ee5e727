//! `keelbox reinstate`.

use std::process::ExitCode;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use keelbox_admin::{Admin, rewind::Lost};

use crate::output::{self, say};

const TENANTS_AT_ONCE: usize = 64;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml reinstate
  keelbox --config admin.toml reinstate --yes

Put the replicas' newest disks back instead, if they exist. That loses nothing.")]
pub struct Args {
    /// Confirm; without it, nothing changes
    #[arg(long)]
    yes: bool,
    /// Serve the versions that the ledger has, and give up every later write
    #[arg(long)]
    keep_ledger: bool,
}

pub async fn run(admin: &Admin, args: &Args) -> Result<ExitCode> {
    let rewind = admin.rewind().await?;
    rewind
        .silent_hosts
        .iter()
        .for_each(|host| say!("{host} does not answer, and may have seen newer anchors."));
    if rewind.tenants.is_empty() {
        say!("No host that answers has seen anything that the ledger lacks.");
        return Ok(ExitCode::SUCCESS);
    }
    say!(
        "{}",
        output::table(
            ["TENANT", "LEDGER HAS", "HOSTS SAW", "OUTCOME"],
            rewind.tenants.iter().map(|lost| row(lost, args.keep_ledger))
        )
    );
    if !args.yes {
        say!("\nAny write that is not in those versions would be lost. Add --yes to go ahead.");
        return Ok(ExitCode::from(3));
    }
    let reinstate = async |lost: &Lost| {
        admin
            .reinstate(lost, args.keep_ledger)
            .await
            .with_context(|| format!("cannot reinstate {}", lost.seen.descriptor().name))
    };
    stream::iter(&rewind.tenants)
        .map(reinstate)
        .buffer_unordered(TENANTS_AT_ONCE)
        .try_collect::<()>()
        .await?;
    say!(
        "\nDone. Take a backup of each tenant, and repeat any `host revoke` or `host drain` that the ledger has lost."
    );
    Ok(ExitCode::SUCCESS)
}

fn row(Lost { seen, head, .. }: &Lost, keep_ledger: bool) -> [String; 4] {
    let place = |head: &keelbox_chain::Head| {
        format!("generation {}, version {}", head.generation().number, head.version().number)
    };
    let is_taken = head.as_ref().is_some_and(|head| head.tenant() != seen.tenant() && !head.is_deleted());
    let own = head.as_ref().filter(|head| head.tenant() == seen.tenant());
    let is_settled = own.is_some_and(|head| head.is_deleted() || keelbox_admin::rewind::is_past(head, seen));
    let outcome = match () {
        () if is_taken => "another tenant has the name: the one that the hosts saw is deleted",
        () if is_settled => "the ledger has moved on, and stays as it is",
        () if keep_ledger && own.is_none() => "left out of the ledger",
        () if keep_ledger => "served at the version that the ledger has",
        () if seen.is_deleted() => "deleted again",
        () => "served at the version that the hosts saw",
    };
    [seen.descriptor().name.to_string(), own.map_or("nothing".into(), place), place(seen), outcome.into()]
}

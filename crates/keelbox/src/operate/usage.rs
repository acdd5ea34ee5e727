//! `keelbox usage`.

use std::process::ExitCode;

use anyhow::Result;
use keelbox_admin::{Admin, usage::TenantUsage};

use super::{size, tenant::Format};
use crate::output::{self, say};

/// What was printed lacks the counts of some host.
const INCOMPLETE: u8 = 3;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml usage
  keelbox --config admin.toml usage --json | jq -r '.tenants[] | [.name, .stored_bytes, .requests] | @csv'

Requests and bytes are totals since each tenant was created: bill the difference between two runs.
Exit status: 3 if a host did not answer, so that its counts are missing.")]
pub struct Args {
    #[command(flatten)]
    format: Format,
}

pub async fn run(admin: &Admin, args: &Args) -> Result<ExitCode> {
    let usage = admin.usage().await?;
    let row = |TenantUsage { name, deleted, quota_bytes, stored_bytes, traffic, .. }: &TenantUsage| {
        let stored =
            if *deleted { "deleted".to_owned() } else { stored_bytes.map_or("unknown".to_owned(), size) };
        let (received, sent) = (size(traffic.received_bytes), size(traffic.sent_bytes));
        [name.to_string(), stored, size(*quota_bytes), traffic.requests.to_string(), received, sent]
    };
    if args.format.json {
        output::json(&usage)?;
    } else {
        let header = ["TENANT", "STORED", "QUOTA", "REQUESTS", "RECEIVED", "SENT"];
        say!("{}", output::table(header, usage.tenants.iter().map(row)));
    }
    usage
        .missing_hosts
        .iter()
        .for_each(|host| eprintln!("{host} does not answer, so its counts are left out."));
    Ok(if usage.missing_hosts.is_empty() { ExitCode::SUCCESS } else { INCOMPLETE.into() })
}

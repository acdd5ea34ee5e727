//! `keelbox usage`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use keelbox_admin::{
    Admin, Code,
    usage::{Seen, TenantUsage, Usage},
};
use keelbox_chain::TenantName;
use keelbox_fleet::{Access, files};
use keelbox_seal::Power;

use super::{Fleet, MACHINE, size, tenant::Format};
use crate::output::{self, say};

/// What was printed lacks the counts of some host.
const INCOMPLETE: u8 = 3;
/// The file of what has been seen is this, and the rest in postcard.
const MAGIC: &[u8] = b"keelbox usage seen 1\n";
/// The format ends with a list of unsigned counts, which is passed over when read.
const EMPTY_LIST: &[u8] = &[0];

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml usage
  keelbox --config admin.toml usage --json | jq -r '.tenants[] | [.id, .name, .stored_bytes, .requests] | @csv'

Requests and bytes are totals since each tenant was created: bill the difference between two runs.
Go by ids, since a name that has been used again has a row for each of its tenants.
Exit status: 3 if a host did not answer, so that its newest counts are missing.")]
pub struct Args {
    /// Only the tenants that have had this name
    name: Option<TenantName>,
    #[command(flatten)]
    seen: SeenFile,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct SeenFile {
    /// Keeps the highest counts so far, so that totals never fall [default: usage-seen, beside --config]
    #[arg(long, value_name = "FILE")]
    seen: Option<PathBuf>,
}

impl SeenFile {
    pub async fn usage(&self, admin: &Admin, access: &Access, only: Option<&TenantName>) -> Result<Usage> {
        let path = self.seen.clone().unwrap_or_else(|| access.folder().join("usage-seen"));
        let reading = admin.usage().await?;
        let update = move || {
            files::update(&path, |bytes| {
                let mut seen = Seen::default();
                if path.exists() {
                    let found = bytes.strip_prefix(MAGIC).and_then(|body| postcard::from_bytes(body).ok());
                    seen = found
                        .with_context(|| format!("{} was not written by `keelbox usage`", path.display()))?;
                }
                let usage = reading.add_to(&mut seen);
                *bytes = [MAGIC, &postcard::to_stdvec(&seen)?, EMPTY_LIST].concat();
                Ok(usage)
            })
        };
        let updated = MACHINE.blocking(update).await;
        let mut usage = updated.context("cannot keep the counts; name another place with --seen FILE")??;
        if let Some(name) = only {
            usage.tenants.retain(|it| it.name == *name);
            ensure!(
                !usage.tenants.is_empty(),
                Code::NoSuchTenant.saying(format!("there is no tenant named {name}"))
            );
        }
        Ok(usage)
    }
}

pub async fn run(fleet: &Fleet, args: &Args) -> Result<ExitCode> {
    let (admin, access) = fleet.with_power(Power::Look)?;
    let usage = args.seen.usage(&admin, &access, args.name.as_ref()).await?;
    let row = |TenantUsage { name, id, deleted, quota_bytes, stored_bytes, traffic }: &TenantUsage| {
        let stored =
            if *deleted { "deleted".to_owned() } else { stored_bytes.map_or("unknown".to_owned(), size) };
        let (received, sent) = (size(traffic.received_bytes), size(traffic.sent_bytes));
        [
            name.to_string(),
            stored,
            size(*quota_bytes),
            traffic.requests.to_string(),
            received,
            sent,
            id.to_string(),
        ]
    };
    if args.format.json {
        output::json(&usage)?;
    } else {
        let header = ["TENANT", "STORED", "QUOTA", "REQUESTS", "RECEIVED", "SENT", "ID"];
        say!("{}", output::table(header, usage.tenants.iter().map(row)));
    }
    usage
        .missing_hosts
        .iter()
        .for_each(|host| eprintln!("{host} does not answer, so its newest counts are left out."));
    Ok(if usage.missing_hosts.is_empty() { ExitCode::SUCCESS } else { INCOMPLETE.into() })
}

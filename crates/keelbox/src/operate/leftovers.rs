//! `keelbox tenant discard`, and the leftovers in `keelbox status`.

use std::process::ExitCode;

use anyhow::{Result, anyhow, ensure};
use keelbox_admin::{Admin, leftovers::Leftover};
use keelbox_chain::TenantId;

use super::size;
use crate::output::{self, say};

pub const ADVICE: &str = "\
Hosts keep these until there is proof that nobody needs them. If a disk or the ledger is the wrong one, put the
right one back. If not, `keelbox tenant discard ID` gives up what the ledger lacks.";

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  keelbox --config admin.toml tenant discard 5f0c9e1d7b3a48e2a6c4d8f0b1e27a93 --yes

It never removes what the ledger's own head of a living tenant needs.")]
pub struct Discard {
    /// The tenant's id, as `status` or `reinstate` shows it; a name may have had several
    #[arg(value_parser = parse_id)]
    id: TenantId,
    /// Confirm; without it, nothing changes
    #[arg(long)]
    yes: bool,
}

fn parse_id(text: &str) -> Result<TenantId> {
    text.trim()
        .parse()
        .map_err(|_| anyhow!("expected a tenant's id of 32 hex digits, as `keelbox status` shows it"))
}

pub fn table(leftovers: &[Leftover]) -> String {
    let row = |Leftover { name, id, host, bytes, reason }: &Leftover| {
        [name.to_string(), id.to_string(), host.to_string(), size(*bytes), reason.clone()]
    };
    output::table(["LEFTOVER OF", "ID", "HOST", "SIZE", "KEPT BECAUSE"], leftovers.iter().map(row))
}

pub async fn discard(admin: &Admin, &Discard { id, yes }: &Discard) -> Result<ExitCode> {
    let kept = admin.kept_of(id).await?;
    kept.silent_hosts.iter().for_each(|host| say!("{host} does not answer, and keeps whatever it has."));
    ensure!(!kept.leftovers.is_empty(), "no host that answers keeps a leftover of {id}");
    say!("{}", table(&kept.leftovers));
    if !yes {
        say!("\nThese may be the only copies of acknowledged writes. Add --yes to erase them for good.");
        return Ok(ExitCode::from(3));
    }
    admin.discard(id, kept).await?;
    say!("\nDiscarded.");
    Ok(ExitCode::SUCCESS)
}

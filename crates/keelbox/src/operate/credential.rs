//! `keelbox tenant credential`.

use anyhow::{Context, Result};
use keelbox_admin::{Admin, Listed};
use keelbox_chain::Label;

use super::tenant::{Format, Which, waiting};
use crate::output::{self, say};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml tenant credential add acme reports --read-only
  keelbox --config admin.toml tenant credential revoke acme reports

Clients log in with the tenant's name and the credential's secret.")]
pub enum Command {
    /// Give a tenant one more secret, and print it
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant credential add acme web --json")]
    Add {
        #[command(flatten)]
        name: Which,
        label: Label,
        /// Let its clients read and subscribe, and change nothing
        #[arg(long)]
        read_only: bool,
        #[command(flatten)]
        format: Format,
    },
    /// End a credential, with its connections and programs
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant credential revoke acme web")]
    Revoke {
        #[command(flatten)]
        name: Which,
        label: Label,
    },
    /// List a tenant's credentials, without their secrets
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant credential list acme")]
    List {
        #[command(flatten)]
        name: Which,
        #[command(flatten)]
        format: Format,
    },
}

pub async fn run(admin: &Admin, command: Command) -> Result<()> {
    match command {
        Command::Add { name, label, read_only, format } => {
            output::require_open()?;
            let issued =
                waiting("anchoring the credential", admin.add_credential(&name, &label, read_only)).await?;
            let delivered = match format.json {
                true => output::json(&issued),
                false => output::deliver(format_args!("name    {name}\nsecret  {}", issued.secret.as_str())),
            };
            delivered.with_context(|| {
                format!("nobody has seen its secret; run `keelbox tenant credential revoke {name} {label}`")
            })?;
        }
        Command::Revoke { name, label } => {
            waiting("anchoring the revocation", admin.revoke_credential(&name, &label)).await?;
            say!("Revoked the credential {label} of {name}.");
        }
        Command::List { name, format } => {
            let listed = admin.list_credentials(&name).await?;
            let row = |it: &Listed| {
                [it.label.as_str(), if it.read_only { "read-only" } else { "full" }].map(String::from)
            };
            match format.json {
                true => output::json(&listed)?,
                false => say!("{}", output::table(["LABEL", "ACCESS"], listed.iter().map(row))),
            }
        }
    }
    Ok(())
}

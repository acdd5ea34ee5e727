//! `keelbox host`.

use anyhow::{Result, bail, ensure};
use indicatif::HumanBytes;
use keelbox_admin::{Admin, Checked, Code, Remaining};
use keelbox_chain::HostName;
use keelbox_fleet::Access;

use crate::output::{Progress, progress, say};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml host drain host-2
  keelbox --config admin.toml host resume host-2")]
pub enum Command {
    /// Move every tenant and copy off a host, under load; it takes none until it is resumed
    #[command(after_help = "Example:\n  keelbox --config admin.toml host drain host-2")]
    Drain { name: HostName },
    /// Let a drained host take tenants again
    #[command(after_help = "Example:\n  keelbox --config admin.toml host resume host-2")]
    Resume { name: HostName },
    /// Shut a retired or stolen host out for good, and have the keys of the tenants that it has held changed
    #[command(after_help = "Example:\n  keelbox --config admin.toml host revoke host-2 --yes")]
    Revoke {
        name: HostName,
        /// Confirm; no host can ever have this name again
        #[arg(long)]
        yes: bool,
        /// The host is neither running nor in the fleet file any more
        #[arg(long)]
        retired: bool,
        /// Revoke it even if no other host is found to have one of its tenants
        #[arg(long)]
        force: bool,
    },
}

pub async fn run(admin: &Admin, access: &Access, command: Command) -> Result<()> {
    match command {
        Command::Drain { name } => {
            let bar = progress(format!("draining {name}"), Progress::Time);
            let show = |Remaining { owned, leaving, uncopied_bytes, .. }| {
                bar.set_message(format!(
                    "{name} still owns {owned} tenants, and keeps {leaving} other copies; {} is on its way",
                    HumanBytes(uncopied_bytes)
                ));
            };
            let staying = admin.drain(&name, show).await?.staying;
            drop(bar);
            match staying {
                0 => say!("{name} is drained, and can be stopped."),
                _ => say!(
                    "{name} owns no tenant. It still mirrors {staying}, since no other host is running for \
                     those copies; while it is stopped, they have one copy fewer."
                ),
            }
        }
        Command::Resume { name } => {
            admin.resume(&name).await?;
            say!("{name} takes tenants again.");
        }
        Command::Revoke { name, yes, retired, force } => {
            ensure!(
                yes,
                Code::Usage.saying(format!("no host can ever be named {name} again; add --yes to revoke it"))
            );
            if let Some(other) = other_bearer(admin, access, &name).await {
                bail!("{name} is {other}, and `host revoke` shuts out only hosts; nothing has been revoked");
            }
            let bar = progress(format!("revoking {name}"), Progress::Time);
            let show = |Checked { tenants, whole, read_bytes }| {
                let read = HumanBytes(read_bytes);
                bar.set_message(format!(
                    "{whole} of {tenants} tenants are whole on other hosts; {read} read"
                ));
            };
            admin.revoke(&name, retired, force, show).await?;
            drop(bar);
            say!(
                "The host {name} is revoked. Its bundle still opens what it has held: destroy it, and its platform key."
            );
            super::rekey::after_revocation(admin, &name).await;
        }
    }
    Ok(())
}

/// What else goes by this name, unless a host does too. It would carry on as before.
async fn other_bearer(admin: &Admin, access: &Access, name: &HostName) -> Option<&'static str> {
    if admin.place_of(name).await.is_ok() {
        None
    } else if access.credential.peer.name == name.as_str() {
        Some("the administrator")
    } else if admin
        .administrators()
        .await
        .is_ok_and(|all| all.iter().any(|it| it.label.as_str() == name.as_str()))
    {
        Some("an administrator")
    } else if access.replicas.iter().any(|replica| replica.name == *name) {
        Some("a replica of the ledger")
    } else {
        admin.head(&name.as_str().parse::<keelbox_chain::TenantName>().ok()?).await.ok().map(|_| "a tenant")
    }
}

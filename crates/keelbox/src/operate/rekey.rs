//! `keelbox tenant rekey`, and what `keelbox host revoke` says of keys.

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use keelbox_admin::{Admin, Named};
use keelbox_chain::{Head, HostName, TenantId, TenantName};
use keelbox_machine::level::Level;
use keelbox_seal::Boxes;

use super::tenant::waiting;
use crate::output::say;

/// Each stands still for one fence.
const REKEYS_AT_ONCE: usize = 16;
const SECRETS_ADVICE: &str = "`keelbox tenant rotate-secret` and `keelbox tenant credential` replace them";

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml tenant rekey acme
  keelbox --config admin.toml tenant rekey --exposed

Its secrets, receipts, backups and auditors' files go on working.")]
pub struct Rekey {
    #[arg(required_unless_present = "exposed")]
    name: Option<TenantName>,
    /// Its id, so that no other tenant that has the name is taken for it
    #[arg(long, requires = "name", conflicts_with = "exposed")]
    id: Option<TenantId>,
    /// Every tenant that a revoked host can open, or that any host can, such as those from before 0.10.0
    #[arg(long, conflicts_with = "name")]
    exposed: bool,
}

pub async fn run(admin: &Admin, args: Rekey) -> Result<()> {
    let Some(name) = args.name else { return rekey_exposed(admin).await };
    say_who_has(
        &waiting(format!("changing the key of {name}"), admin.rekey(Named { name, id: args.id })).await?,
    );
    say!("A host that had the old key knows the tenant's secrets. If one has leaked, {SECRETS_ADVICE}.");
    Ok(())
}

fn say_who_has(head: &Head) {
    let readers = Boxes::of(head.descriptor()).and_then(|it| it.readers()).unwrap_or_default();
    let readers = Vec::from_iter(readers.iter().map(HostName::as_str)).join(", ");
    say!("{} has a new key, for {readers}.", head.descriptor().name);
}

async fn rekey_exposed(admin: &Admin) -> Result<()> {
    admin.require_level(Level::TEN).await?;
    let heads = admin.exposed().await?;
    rekey_all(admin, &heads).await?;
    say!("No tenant's newest key is open to a revoked host, or to every host.");
    if !heads.is_empty() {
        say!("A host that had an old key knows that tenant's secrets. If one has leaked, {SECRETS_ADVICE}.");
    }
    Ok(())
}

async fn rekey_all(admin: &Admin, heads: &[Head]) -> Result<()> {
    let rekey = async |head: &Head| (head.descriptor().name.clone(), admin.rekey(head).await);
    let (mut outcomes, mut failed) = (stream::iter(heads).map(rekey).buffer_unordered(REKEYS_AT_ONCE), 0);
    while let Some((name, outcome)) = outcomes.next().await {
        match outcome {
            Ok(head) => say_who_has(&head),
            Err(error) => {
                failed += 1;
                say!("{name} is still exposed: {error:#}");
            }
        }
    }
    ensure!(
        failed == 0,
        "{failed} of {} tenants are still exposed; it is safe to run this again",
        heads.len()
    );
    Ok(())
}

pub async fn after_revocation(admin: &Admin, host: &HostName) {
    let Ok(heads) = admin.known_to(host).await else {
        return say!(
            "The ledger does not say which tenants it has had the keys of. Run this again to list them."
        );
    };
    if !heads.is_empty() {
        say!("It has had the keys and secrets of these tenants:");
        heads.iter().for_each(|(it, _)| say!("  {}", it.descriptor().name));
        let lent = Vec::from_iter(heads.into_iter().filter_map(|(head, is_lent)| is_lent.then_some(head)));
        if let Err(error) = rekey_all(admin, &lent).await {
            say!("{error:#}.");
        }
        say!(
            "Owners change the keys that it has held. `keelbox tenant rekey --exposed` sees to any that are left."
        );
    }
    say!("It may know any tenant's secrets, since it saw each login that came through it.");
    say!("If it has leaked, replace the secrets of every tenant that may have used it: {SECRETS_ADVICE}.");
}

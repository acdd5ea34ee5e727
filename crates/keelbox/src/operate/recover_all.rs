//! `keelbox archive recover`: every tenant of a lost fleet, or of some lost hosts. It deletes nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use keelbox_admin::{Admin, Credentials, Offers, Place};
use keelbox_archive::{Archive, Shard};
use keelbox_chain::{Head, HostName, TenantId, TenantName};
use keelbox_fleet::{Access, files};
use keelbox_machine::Machine;
use keelbox_seal::Secret;
use serde::{Deserialize, Serialize};

use super::{archive, bulk, moment, recover::choose};
use crate::output::{Progress, complain, counted, progress, say};

/// Recoveries under way for each host, and in all. Each may have read 48 MiB ahead.
const AT_ONCE: (usize, usize) = (12, 64);
/// As many as a secret that is made at random has.
const SECRET_BYTES: usize = 20;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox --config new/admin.toml archive recover --from s3://backups/fleet --out secrets.json
  keelbox --config admin.toml archive recover --from s3://backups/fleet --out secrets.json \\
    --of-hosts host-3,host-4,host-5 --suffix -recovered

After a crash or a failure, run it again with the same file.")]
pub struct Args {
    #[command(flatten)]
    archive: archive::Source,
    /// The file for the new tenants' secrets
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Take each tenant's last point at or before this [default: the newest]
    #[arg(long, value_name = "TIME", value_parser = moment::parse)]
    at: Option<u64>,
    /// The tenants that these lost hosts own [default: those whose names this fleet has never had]
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', requires = "suffix")]
    of_hosts: Vec<HostName>,
    /// What to add to each name, since the lost hosts' tenants keep theirs
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true, requires = "of_hosts")]
    suffix: Option<String>,
}

/// Each secret follows from the seed and the name. The seed is written first, so a repeat knows its own tenants.
#[derive(Serialize, Deserialize)]
struct Secrets {
    recovery_seed: Secret,
    tenants: Vec<Made>,
}

#[derive(Serialize, Deserialize)]
struct Made {
    name: TenantName,
    secret: Secret,
    host: HostName,
    /// Of its point. A run that was killed has not written it down.
    time: Option<String>,
}

impl Secrets {
    fn open(path: &Path) -> Result<Self> {
        files::update(path, |bytes| {
            if bytes.is_empty() {
                *bytes = serde_json::to_vec(&Self {
                    recovery_seed: Secret::generate(&Machine::os()),
                    tenants: Vec::new(),
                })?;
            }
            serde_json::from_slice(bytes)
                .map_err(|_| anyhow!("{} was not written by this command; name a new file", path.display()))
        })
    }

    fn of(&self, name: &TenantName) -> Derived {
        Derived(hex::encode(&self.recovery_seed.authorise(name.as_str().as_bytes())[..SECRET_BYTES]).into())
    }
}

struct Derived(Secret);

impl Offers for Derived {
    fn made(&self) -> Result<Vec<Secret>> {
        Ok(vec![self.0.clone()])
    }

    fn add(&mut self, _: Secret) -> Result<()> {
        Ok(())
    }

    fn fixed(&self) -> Option<Secret> {
        Some(self.0.clone())
    }
}

pub async fn run(admin: &Admin, access: &Access, args: &Args) -> Result<()> {
    let archive = Archive::open(&args.archive.from).await?;
    let shards = stream::iter(0..archive.shards()).map(|number| archive.shard(number));
    let shards: Vec<_> = shards.buffered(archive::SHARDS_AT_ONCE).try_collect().await?;
    let heads = BTreeMap::from_iter(
        admin.heads().await?.into_iter().map(|head| (head.descriptor().name.clone(), head)),
    );
    let (wanted, mut secrets) = (wanted(args, &shards, &heads)?, Secrets::open(&args.out)?);
    let (mut failures, mut missing, mut taken) = (Vec::new(), Vec::new(), Vec::new());
    let mut made =
        BTreeMap::from_iter(std::mem::take(&mut secrets.tenants).into_iter().map(|it| (it.name.clone(), it)));
    for (name, id) in &wanted {
        match format!("{name}{}", args.suffix.as_deref().unwrap_or("")).parse::<TenantName>() {
            Ok(new) if !heads.contains_key(&new) => missing.push((name, *id, new)),
            Ok(new) if !heads[&new].is_deleted() => taken.push(heads[&new].clone()),
            Ok(_) if args.of_hosts.is_empty() => {
                eprintln!(
                    "{name} is left out, since this fleet has deleted it. `keelbox tenant recover` brings it back."
                )
            }
            // The deletion has ended the secret that this file would give it again.
            Ok(new) if made.contains_key(&new) => failures.push(anyhow!(
                "{new} was recovered, and has been deleted; to recover it again, name a new file"
            )),
            Ok(new) => missing.push((name, *id, new)),
            Err(error) => failures.push(anyhow!("{name} cannot have the suffix: {error}")),
        }
    }

    for (Credentials { name, secret, host }, head) in admin.credentials(&taken).await?.into_iter().zip(&taken)
    {
        if secrets.of(&name).0.matches(secret.as_str().as_bytes()) {
            made.entry(name.clone()).or_insert(Made { name, secret, host, time: None });
        } else if wanted.get(&name) != Some(&head.tenant()) && !made.contains_key(&name) {
            failures.push(anyhow!(
                "the name {name} is taken; give that tenant another with `keelbox tenant recover`"
            ));
        }
    }

    let heard = BTreeSet::from_iter(admin.heard_hosts().await?.into_iter().map(|place| place.host));
    let is_usable = |place: &Place| heard.contains(&place.host) && !args.of_hosts.contains(&place.host);
    let places = bulk::deal(access, is_usable, missing.iter().map(|(_, _, new)| new).enumerate());
    let places = places.context("no host that could take the tenants is running")?;
    let (bar, earlier) = (progress("recovering", Progress::Items(missing.len())), made.len());
    admin.require_not_lost(&Vec::from_iter(missing.iter().map(|(_, _, new)| new.clone()))).await?;
    let recover = async |((name, id, new), place): (&(&TenantName, TenantId, TenantName), Place)| {
        let recovered = async {
            let found = shards[archive.shard_of(name) as usize].find(name).await?.only(*id);
            let point = choose(&found, name, args.at)?;
            let (supply, quota) =
                (|| std::future::ready(found.contents(point)).boxed(), point.head.descriptor().quota_bytes);
            let Credentials { name, secret, host } =
                admin.create_at(Some(&supply), &mut secrets.of(new), new, quota, Some(&place)).await?;
            anyhow::Ok(Made { name, secret, host, time: Some(moment::show(point.time)) })
        };
        recovered.inspect(|_| bar.inc(1)).await.with_context(|| format!("cannot recover {name}"))
    };
    let recoveries = stream::iter(missing.iter().zip(places)).map(recover);
    for outcome in
        recoveries.buffer_unordered((AT_ONCE.0 * heard.len()).min(AT_ONCE.1)).collect::<Vec<_>>().await
    {
        match outcome {
            Ok(tenant) => drop(made.insert(tenant.name.clone(), tenant)),
            Err(error) => failures.push(error),
        }
    }
    drop(bar);
    secrets.tenants = made.into_values().collect();
    files::write(&args.out, &serde_json::to_vec_pretty(&secrets)?)?;
    let count = secrets.tenants.len();
    say!(
        "Recovered {}. {} has the secrets of {count}.",
        counted(count - earlier, "tenant"),
        args.out.display()
    );
    complain(&failures);
    ensure!(
        failures.is_empty(),
        "{} tenants were not recovered; it is safe to run the command again",
        failures.len()
    );
    Ok(())
}

/// The tenants that should have a successor.
fn wanted(
    args: &Args,
    shards: &[Shard],
    heads: &BTreeMap<TenantName, Head>,
) -> Result<BTreeMap<TenantName, TenantId>> {
    if args.of_hosts.is_empty() {
        let mut living = Vec::from_iter(shards.iter().flat_map(Shard::tenants));
        living.retain(|it| it.deleted_at.is_none_or(|deleted| args.at.is_some_and(|at| at < deleted)));
        // A name was last the tenant's that was deleted first after that time, or else that has the newest point.
        living.sort_by_key(|it| (it.deleted_at.map(std::cmp::Reverse), it.newest));
        let mut wanted = BTreeMap::new();
        wanted.extend(living.into_iter().map(|it| (it.name, it.id)));
        return Ok(wanted);
    }
    ensure!(args.suffix.as_ref().is_some_and(|suffix| !suffix.is_empty()), "the suffix is empty");
    let living = || heads.iter().filter(|(_, head)| !head.is_deleted());
    for host in &args.of_hosts {
        ensure!(
            living().any(|(_, head)| head.descriptor().holders().any(|it| it == host)),
            "no tenant is on a host named {host}"
        );
    }
    let lost = living().filter(|(_, head)| args.of_hosts.contains(&head.descriptor().owner.host));
    Ok(lost.map(|(name, head)| (name.clone(), head.tenant())).collect())
}

//! `keelbox tenant recover` and `tenant clone`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture};
use keelbox_admin::{Admin, Code, Contents, Created, IdempotencyKey, Named, NewTenant};
use keelbox_archive::{Archive, Found, Location};
use keelbox_chain::{Head, HostName, Point, TenantId, TenantName};
use serde::Serialize;

use super::{
    archive,
    attempts::Attempts,
    backup, moment, parse_size,
    tenant::{Format, Which, hand_over_as},
};
use crate::output::{self, Progress, progress};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml tenant recover acme --from s3://backups/fleet --at 2027-01-05T14:00:00Z --as acme-before
  keelbox --config admin.toml tenant recover acme --from acme.backup --as acme

The source is not touched, and need not exist any more. The new tenant has a secret of its own.")]
pub struct Recover {
    name: TenantName,
    /// An archive, as file:///folder or s3://bucket/prefix, or a backup's file
    #[arg(long, value_name = "URL", env = "KEELBOX_ARCHIVE")]
    from: Location,
    /// Take the last point at or before this, such as 2027-01-05T14:00:00Z or "10min ago" [default: the newest]
    #[arg(long, value_name = "TIME", value_parser = moment::parse)]
    at: Option<u64>,
    /// Which tenant, if several have had the name [default: the last]
    #[arg(long)]
    id: Option<TenantId>,
    /// Go ahead though this fleet has the id of a lost one, whose machines and credentials work in it
    #[arg(long)]
    same_ledger: bool,
    #[command(flatten)]
    new: New,
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  keelbox --config admin.toml tenant clone acme --as acme-staging")]
pub struct Clone {
    #[command(flatten)]
    name: Which,
    /// Makes a repeat safe: with the same KEY and flags, it prints the tenant that an earlier run made, with its
    /// secret if that was within 24 hours. Use a random KEY
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<IdempotencyKey>,
    #[command(flatten)]
    new: New,
}

#[derive(clap::Args)]
struct New {
    /// The new tenant's name, which must be free
    #[arg(long = "as", id = "as", value_name = "NEW")]
    name: TenantName,
    /// Its quota [default: the source's]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    quota: Option<u64>,
    /// The host that will own it [default: a lightly loaded one]
    #[arg(long)]
    host: Option<HostName>,
    /// Makes a repeat safe: with the same FILE, it succeeds only if an earlier run made the tenant
    #[arg(long, value_name = "FILE")]
    attempts: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Recovered<'a> {
    #[serde(flatten)]
    credentials: &'a Created,
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<String>,
}

pub async fn recover(
    admin: &Admin,
    Recover { name, from, at, id, same_ledger, new }: &Recover,
) -> Result<()> {
    if let Location::Folder(path) = from
        && path.is_file()
    {
        ensure!(
            at.is_none(),
            Code::Usage.saying(format!("{from} is a backup, which has only one version; leave out --at"))
        );
        let (head, ledger) = backup::open(path).await.map(|it| (it.head().clone(), it.ledger()))?;
        ensure!(
            head.descriptor().name == *name,
            Code::NoSuchTenant
                .saying(format!("{from} is a backup of {}, not of {name}", head.descriptor().name))
        );
        ensure!(
            id.is_none_or(|id| id == head.tenant()),
            Code::NoSuchTenant
                .saying(format!("{from} is a backup of the {name} whose id is {}", head.tenant()))
        );
        // Only a fleet whose id is new lacks the chain for a good cause.
        let is_new = admin.drew_ledger_id() && ledger != Some(admin.ledger_id());
        if !same_ledger && !is_new && !admin.has_chain(name, head.tenant()).await? {
            let cause = archive::reused_ledger();
            ensure!(
                admin.has_been_forced().await,
                Code::Refused.saying(format!("{from} is of another fleet, or else {cause}"))
            );
        }
        return new
            .make(admin, None, &head, None, || backup::open(path).map(|it| it.map(Contents::from)).boxed())
            .await;
    }
    let wanted = Wanted { name, from, at: *at, id: *id, same_ledger: *same_ledger, new: &new.name };
    let (found, point) = wanted.find(admin, archive::ON_STDERR).await?;
    new.make(admin, None, &point.head, Some(point.time), || {
        std::future::ready(found.contents(&point)).boxed()
    })
    .await
}

/// Which point of an archive a recovery asks for.
pub struct Wanted<'a> {
    pub name: &'a TenantName,
    pub from: &'a Location,
    pub at: Option<u64>,
    pub id: Option<TenantId>,
    /// The operator knows that the fleet has a lost one's id.
    pub same_ledger: bool,
    /// The name of the tenant that is to be made.
    pub new: &'a TenantName,
}

impl Wanted<'_> {
    /// It also has this fleet uphold the archive's revocations, which must come before any tenant is made.
    pub async fn find(self, admin: &Admin, warn: archive::Warn<'_>) -> Result<(Found, Point)> {
        let Self { name, from, at, id, same_ledger, new } = self;
        let archive = Archive::open(from, admin.patience()).await?;
        let reported = archive::reported(admin, &archive, &[admin.ledger_group_of(name)], warn).await?;
        let shard = archive.shard(archive.shard_of(name)).await?;
        // A tenant that has the new name is an earlier run's, or else this run fails.
        let last = admin.any_head(name).await?.filter(|last| last.is_deleted() || new != name);
        let namesakes = shard.namesakes(name, last.as_ref().map(Head::tenant));
        let meant = id.or(namesakes.last());
        let tombstone = last.as_ref().filter(|it| it.is_deleted() && Some(it.tenant()) == meant);
        // A tombstone shows what a point lacks, whatever has happened to the archive.
        if tombstone.is_none() {
            archive::require_current(&reported, &shard, name, at, warn)?;
        }
        let found = archive::find(&shard, from, name).await?.only(meant.as_slice());
        match id {
            Some(id) => ensure!(
                !found.points().is_empty(),
                Code::NoSuchTenant
                    .saying(format!("{from} has no point of a tenant named {name} with the id {id}"))
            ),
            None => {
                ensure!(found.choose(at).is_some() || !namesakes.are_several(), namesakes.lack_of_a_point())
            }
        }
        let point = choose(&found, name, at)?;
        if let (None, Some(last)) = (at, &last) {
            require_last_writes(admin, point, last).await?;
        }
        let is_newest = last
            .as_ref()
            .is_some_and(|it| (it.tenant(), it.version()) == (point.head.tenant(), point.version));
        if let Some(group) = reported.silent.first().filter(|_| at.is_none() && !is_newest) {
            bail!(Code::Unavailable.saying(format!(
                "ledger group {group} does not answer, and may know of later points than that of {}; try again, or take that \
                 one with --at now",
                moment::show(point.time)
            )));
        }
        let is_lost = archive.require_fleet(admin.authority()).is_ok()
            && !admin.has_chain(name, point.head.tenant()).await?;
        ensure!(
            same_ledger || !is_lost || !archive.shows_a_reused_ledger(admin, &reported).await?,
            archive::reused_ledger()
        );
        ensure!(
            id.is_some() || !is_lost || !archive::is_deleted(&shard, name, point.head.tenant()),
            Code::Refused.saying(format!(
                "an archiver found {name} deleted, and this fleet cannot tell who has had the name since. To recover the \
                 deleted tenant, add --id {}, or `id` in the API",
                point.head.tenant()
            ))
        );
        archive::uphold_revocations(admin, &archive).await?.iter().for_each(|it| warn(format!("{it:#}")));
        if id.is_none() && namesakes.are_several() {
            warn(format!(
                "Several tenants have been named {name}, and this is the last, {}.",
                point.head.tenant()
            ));
        }
        let point = point.clone();
        Ok((found, point))
    }
}

/// Fails if the tenant of `point` has been deleted, unless the `last` head of its name shows that the point has all its writes.
async fn require_last_writes(admin: &Admin, point: &Point, last: &Head) -> Result<()> {
    let (name, id) = (&last.descriptor().name, point.head.tenant());
    let (may_lack, why) = match last.tenant() == id {
        true => {
            (last.is_deleted() && last.version() != point.version, "lacks what it had when it was deleted")
        }
        false => (admin.has_chain(name, id).await?, "may lack what it had when it was deleted"),
    };
    ensure!(
        !may_lack,
        Code::NoSuchPoint.saying(format!(
            "the newest point of {name}, of {}, {why}; look in any other archive, or recover that point with --at now",
            moment::show(point.time)
        ))
    );
    Ok(())
}

pub fn choose<'a>(found: &'a Found, name: &TenantName, at: Option<u64>) -> Result<&'a Point> {
    found.choose(at).with_context(|| {
        Code::NoSuchPoint.saying(match found.points().first() {
            Some(oldest) => {
                format!("{name} has no point that early; its oldest is of {}", moment::show(oldest.time))
            }
            None => format!("{name} has no point yet"),
        })
    })
}

pub async fn clone(admin: &Admin, Clone { name, idempotency_key, new }: &Clone) -> Result<()> {
    let (head, source) = source_of_clone(admin, name.into(), &new.name).await?;
    new.make(admin, idempotency_key.clone(), &head, None, || admin.contents(&source).boxed()).await
}

/// The last head of the source's name, and the tenant that every try copies. A repeat must find its clone even if the source
/// has been deleted since.
pub async fn source_of_clone(admin: &Admin, source: Named, clone: &TenantName) -> Result<(Head, Named)> {
    let head = admin.last_head(&source.name).await?;
    let source = Named { id: source.id.or(Some(head.tenant())), ..source };
    let lives = !head.is_deleted() && source.id == Some(head.tenant());
    if lives || admin.any_head(clone).await?.is_some_and(|it| !it.is_deleted()) {
        return Ok((head, source));
    }
    Ok((admin.head(&source).await?, source))
}

impl New {
    async fn make<'a>(
        &self,
        admin: &Admin,
        key: Option<IdempotencyKey>,
        source: &Head,
        time: Option<u64>,
        open: impl Fn() -> BoxFuture<'a, Result<Contents<'a>>> + Sync + 'a,
    ) -> Result<()> {
        output::require_open()?;
        let (name, host, quota_bytes) = (&self.name, self.host.clone(), self.quota);
        let new = NewTenant {
            name: name.clone(),
            quota_bytes,
            limits: Default::default(),
            host,
            key,
            source: Some(source.clone()),
        };
        let bar = progress(format!("making {name}"), Progress::Bytes(0));
        let supply = move || {
            let (opening, bar) = (open(), bar.clone());
            async move {
                let contents = opening.await?;
                bar.update(|it| (it.set_len(contents.bytes), it.set_pos(0)).0);
                let chunks =
                    contents.chunks.inspect_ok(move |chunk| bar.inc(chunk.bytes.len() as u64)).boxed();
                Ok(Contents { chunks, ..contents })
            }
            .boxed()
        };
        let time = time.map(moment::show);
        let (credentials, time) = match self.attempts.clone() {
            Some(path) => {
                let mut attempts = Attempts::open_for_copy(path, name, &source.descriptor().name, time)?;
                let credentials = admin.create_from(Some(&supply), &mut attempts, &new).await?;
                let time = credentials.secret.as_ref().map_or(Ok(None), |it| attempts.time_of(it))?;
                (credentials, time)
            }
            None => (admin.create_from(Some(&supply), &mut Vec::new(), &new).await?, time),
        };
        drop(supply);
        hand_over_as(
            &credentials,
            &Recovered { credentials: &credentials, time: time.clone() },
            &self.format,
        )?;
        if let Some(time) = time.filter(|_| !self.format.json) {
            output::say!("as of   {time}");
        }
        Ok(())
    }
}

//! `keelbox archive`.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{
    StreamExt,
    future::{select_all, try_join_all},
    stream,
};
use humantime::format_duration as span_of;
use keelbox_admin::{Admin, Code, Coded};
use keelbox_archive::{
    Archive, Archiver, Fault, Found, Location, MAX_SHARDS, Orders, Reported, Retention, Round, Settings,
    Shard, Share, Summary, Terms, Verified,
};
use keelbox_chain::{Head, Point, TenantId, TenantName};
use keelbox_fleet::Access;
use keelbox_node::process;
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::timeout;

use super::{
    Fleet, MOST_PATIENCE, moment, recover_all, size,
    tenant::{Format, waiting},
};
use crate::output::{self, Progress, complain, counted, progress, say};

/// A new archive has a shard for this many hosts, and at least that many, since fleets grow.
const SHARDS: (usize, u32) = (4, 16);
const SHARDS_AT_ONCE: usize = 8;
/// How long the ledger gets to say whether a deletion that has failed is in force.
const LAST_LOOK: Duration = Duration::from_secs(2);
const USUAL_KEEP: Duration = Duration::from_secs(30 * 86_400);

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml archive run --to file:///srv/archive
  keelbox archive list acme --from file:///srv/archive
  keelbox --config admin.toml tenant recover acme --from file:///srv/archive --at '10min ago' --as acme-before

A bucket is s3://bucket/prefix. Its keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, its region from
AWS_REGION, and a server other than Amazon's from AWS_ENDPOINT_URL.")]
pub enum Command {
    /// Make a point for each tenant that changes, and thin out the old ones
    #[command(after_help = "Example:\n  keelbox --config archiver.toml archive run --to s3://backups/fleet")]
    Run(Run),
    /// List the archive's tenants, or one name's points; needs no fleet
    #[command(after_help = "Example:\n  keelbox archive list acme --from s3://backups/fleet")]
    List {
        name: Option<TenantName>,
        #[command(flatten)]
        archive: Source,
        #[command(flatten)]
        format: Format,
    },
    /// Read the archive through, or one name's part, and report any damage; needs no fleet
    #[command(after_help = "Example:\n  keelbox archive verify --from s3://backups/fleet")]
    Verify {
        name: Option<TenantName>,
        #[command(flatten)]
        archive: Source,
    },
    /// Recover every tenant of a lost fleet into a new one, or those of some lost hosts
    Recover(recover_all::Args),
    /// Have the fleet give an archive up, so that deletions no longer wait for it; erases nothing
    #[command(after_help = "\
Example:
  keelbox --config admin.toml archive retire 9f1c0e6a27d84b35a0c4e1f7b2d6853e

`keelbox status` lists the ids. Stop the archive's archivers first, or they register it again under a new id.")]
    Retire {
        #[arg(value_parser = parse_id)]
        id: [u8; 16],
    },
    /// Erase every point of a tenant, for good; needs no fleet
    #[command(after_help = "Example:\n  keelbox archive forget acme --from s3://backups/fleet --yes")]
    Forget {
        name: TenantName,
        /// Which tenant, if several have had the name
        #[arg(long)]
        id: Option<TenantId>,
        #[command(flatten)]
        archive: Source,
        /// Confirm
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct Source {
    /// The archive: file:///folder or s3://bucket/prefix
    #[arg(long, value_name = "URL", env = "KEELBOX_ARCHIVE")]
    pub from: Location,
}

impl Source {
    async fn open(&self, fleet: &Fleet) -> Result<Archive> {
        Archive::open(&self.from, fleet.timeout).await
    }
}

#[derive(clap::Args)]
pub struct Run {
    /// file:///folder or s3://bucket/prefix
    #[arg(long, value_name = "URL", env = "KEELBOX_ARCHIVE")]
    to: Location,
    /// Exit once the archive has every write that was acknowledged before the start
    #[arg(long)]
    once: bool,
    /// The time between the points of a tenant that keeps changing
    #[arg(long, value_name = "TIME", env = "KEELBOX_ARCHIVE_EVERY", default_value = "1min", value_parser = parse_span)]
    every: Duration,
    /// How far back a tenant can be recovered; the archive remembers it [default: as before, or 30days]
    #[arg(long, value_name = "TIME", env = "KEELBOX_ARCHIVE_KEEP", value_parser = parse_span)]
    keep: Option<Duration>,
    /// Confirm a shorter --keep than the archive's, which erases the older points
    #[arg(long, requires = "keep")]
    yes: bool,
    /// This archiver's part of the fleet, such as 2/3 for the second of three
    #[arg(long, value_name = "N/M", env = "KEELBOX_ARCHIVE_SHARE", default_value = "1/1")]
    share: Share,
    /// For a new archive, the most archivers that can share it [default: one for 4 hosts, and at least 16]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_SHARDS)))]
    shards: Option<u32>,
}

fn parse_span(text: &str) -> Result<Duration> {
    let span = keelbox_node::parse_time(text)?;
    ensure!(!span.is_zero(), "it must be more than zero");
    Ok(span.min(MOST_PATIENCE))
}

fn parse_id(text: &str) -> Result<[u8; 16]> {
    hex::FromHex::from_hex(text.trim())
        .ok()
        .context("an archive's id has 32 hexadecimal digits, as `keelbox status` shows it")
}

pub async fn run(fleet: &Fleet, command: Command) -> Result<()> {
    match command {
        Command::Run(args) if args.once => archive(fleet, &args).await,
        Command::Run(args) => tokio::select! {
            failure = archive(fleet, &args) => failure,
            () = process::stop_requested()? => Ok(()),
        },
        Command::List { name: Some(name), archive, format } => {
            let opened = archive.open(fleet).await?;
            list_points(
                &find(&opened.shard(opened.shard_of(&name)).await?, &archive.from, &name).await?,
                &format,
            )
        }
        Command::List { name: None, archive, format } => {
            list_tenants(&archive.open(fleet).await?, &format).await
        }
        Command::Verify { name, archive } => verify(fleet, &archive, name.as_ref()).await,
        Command::Recover(args) => {
            let (admin, access) = fleet.as_administrator()?;
            recover_all::run(&admin, &access, &args).await
        }
        Command::Retire { id } => {
            fleet.as_administrator()?.0.retire_archive(id).await?;
            say!(
                "Retired {}. Deletions no longer wait for it, and a recovery from it needs --at.",
                hex::encode(id)
            );
            Ok(())
        }
        Command::Forget { name, id, archive, yes } => {
            let archive = archive.open(fleet).await?;
            ensure!(yes, "this erases every point of {name} for good; add --yes to do it");
            forget(fleet, &archive, &name, id).await
        }
    }
}

async fn forget(fleet: &Fleet, archive: &Archive, name: &TenantName, id: Option<TenantId>) -> Result<()> {
    let asked = ask_if_named(fleet, archive).await?;
    let (shard, mut in_fleet) = (archive.shard(archive.shard_of(name)).await?, None);
    if let Some((admin, reported)) = &asked {
        in_fleet = admin.any_head(name).await?;
        reported.prepare_writing(&shard).await?;
    }
    let meant =
        if id.is_some() { id } else { shard.namesakes(name, in_fleet.as_ref().map(Head::tenant)).only()? };
    // This may be the repeat of an erasure that has left only the name's next tenant.
    if let (None, Some(_), Some((admin, _)), Some(head)) = (id, meant, &asked, &in_fleet) {
        admin.require_no_namesake(head).await?;
    }
    let forgotten = waiting(format!("erasing {name}"), archive.forget(name, meant)).await?;
    ensure!(
        !forgotten.has_versions,
        "{name} is out of the archive, but not erased, since the bucket keeps versions of deleted objects; remove \
         the noncurrent versions under shards/{:04}/",
        archive.shard_of(name)
    );
    say!(
        "Erased {} of {name}. If that tenant still exists, an archiver copies it afresh.",
        counted(forgotten.points, "point")
    );
    if forgotten.is_partial {
        say!("Damage hid some of its bytes, which stay until the objects that hold them are mostly dead.");
    }
    Ok(())
}

async fn archive(fleet: &Fleet, args: &Run) -> Result<()> {
    let (admin, access) = fleet.as_archiver()?;
    let usual = (access.hosts.len().div_ceil(SHARDS.0) as u32).clamp(SHARDS.1, MAX_SHARDS);
    let retention = Retention(args.keep.unwrap_or(USUAL_KEEP));
    let terms = Terms { shards: args.shards.unwrap_or(usual), fleet: &access.credential.ca, retention };
    let archive = Archive::open_or_create(&args.to, &terms, fleet.timeout).await?;
    let shards = archive.shards();
    ensure!(
        args.shards.is_none_or(|it| it == shards),
        "{} has {shards} shards, which cannot change",
        args.to
    );
    ensure!(args.share.of <= shards, "{} has {shards} shards, so no more archivers can share it", args.to);
    let kept = archive.retention().await?;
    if args.keep.is_some() && retention.millis() != kept.millis() {
        let [old, new] = [kept, retention].map(|it| span_of(it.0));
        ensure!(
            retention.0 > kept.0 || args.yes,
            "{} keeps {old}, and keeping {new} erases its older points; add --yes once to do it",
            args.to
        );
        archive.set_retention(retention).await?;
    }
    let settings = Settings { every: args.every, is_regular: !args.once, share: args.share };
    let mut archiver = Archiver::new(&admin, archive, settings);
    let made = |round: &Round| {
        format!("Made {}, and stored {}.", counted(round.points.len(), "point"), size(round.bytes))
    };
    if args.once {
        let round = waiting("archiving", archiver.run_once(fleet.timeout)).await?;
        say!("{}", made(&round));
        round.notices.iter().for_each(|notice| eprintln!("{notice}"));
        complain(&round.failures);
        ensure!(
            round.failures.is_empty(),
            "the archive is not up to date; it is safe to run the command again"
        );
        return round.expiry.map_or(Ok(()), Err);
    }
    say!("Archiving to {}, which keeps {}.", args.to, span_of(args.keep.unwrap_or(kept.0)));
    let report = |round: &Round| {
        if round.bytes > 0 {
            say!("{} {}", moment::show(admin.heard_time()), made(round));
        }
        complain(&round.failures);
        complain(round.expiry.as_slice());
        round.notices.iter().for_each(|notice| eprintln!("{notice}"));
    };
    archiver.run(report).await
}

/// Stores the last point of the tenant of `head` in each of the `archives`, as its `deletion` asks for that, and then notes the deletion.
pub async fn during<T>(
    (admin, access): (&Admin, &Access),
    archives: &[Location],
    head: &Head,
    deletion: impl Future<Output = Result<T>>,
) -> Result<T> {
    if archives.is_empty() {
        return deletion.await;
    }
    let name = &head.descriptor().name;
    let open = async |location: &Location| {
        let archive = Archive::open(location, admin.patience()).await?;
        let ready = async {
            archive.require_fleet(&access.credential.ca)?;
            Archiver::on_call(admin, archive, name).await
        };
        ready.await.with_context(|| format!("cannot archive to {location}"))
    };
    let (mut archivers, said) = (try_join_all(archives.iter().map(open)).await?, Mutex::new(BTreeSet::new()));
    let report = |round: &Round| {
        let failures = round.failures.iter().chain(&round.expiry).map(|it| format!("{it:#}"));
        let news = failures.chain(round.notices.clone()).filter(|it| said.lock().insert(it.clone()));
        news.for_each(|it| eprintln!("{it}"));
    };
    let running = select_all(archivers.iter_mut().map(|it| Box::pin(it.run(&report))));
    let deleted = tokio::select! {
        biased;
        deleted = deletion => deleted,
        (ended, ..) = running => Err(ended.err().unwrap_or_else(|| anyhow!("the archiver has ended"))),
    };
    // One that has failed may be in force all the same.
    let has_gone = async || {
        let now = timeout(LAST_LOOK, admin.any_head(name)).await;
        matches!(now, Ok(Ok(Some(now))) if now.is_deleted() || now.tenant() != head.tenant())
    };
    if deleted.is_ok() || has_gone().await {
        let noted = try_join_all(archivers.iter_mut().map(|it| it.note_deletion(head))).await;
        noted.with_context(|| {
            Code::Unavailable.saying(format!(
                "{name} is deleted, but an archive has not noted that; run the command again"
            ))
        })?;
    }
    deleted
}

/// A fleet that was rebuilt under a lost one's id takes that one's bundles and credentials.
pub fn reused_ledger() -> Coded {
    Code::Refused.saying(
        "this fleet's ledger has a lost fleet's id, or was not made by `init --new-ledger` of this release and folder. \
         A lost fleet's machines and credentials would work in a fleet with its id. Put \
         authority.toml in an empty folder, run `keelbox init FILE --out FOLDER --new-ledger`, and start its nodes on \
         empty disks. If this fleet must stay, and those are all gone for good, add --same-ledger to the command",
    )
}

/// Has this fleet turn away whomever the archive's had revoked. Gives a failure for each order that cannot be read.
pub async fn uphold_revocations(admin: &Admin, archive: &Archive) -> Result<Vec<anyhow::Error>> {
    let Orders { decrees, hosts, damage } = archive.orders().await?;
    admin.uphold_revocations(&decrees).await?;
    admin.uphold_revoked_hosts(&hosts, &decrees).await?;
    let advice =
        "a revocation may be lost, so check by hand that this fleet has revoked whomever the archive's had";
    Ok(damage.into_iter().map(|fault| anyhow::Error::new(fault).context(advice)).collect())
}

/// Takes what the caller should know, though it is no failure.
pub type Warn<'a> = &'a (dyn Fn(String) + Sync);
pub const ON_STDERR: Warn = &|warning| eprintln!("{warning}");

/// What the ledger knows of an archive that is to be recovered from. It waits for these `groups`.
pub async fn reported(
    admin: &Admin,
    archive: &Archive,
    groups: &[usize],
    warn: Warn<'_>,
) -> Result<Reported> {
    let reported = archive.reported_to(admin, groups).await?;
    say_if_unknown(&reported, archive, warn);
    Ok(reported)
}

fn say_if_unknown(reported: &Reported, archive: &Archive, warn: Warn) {
    if !reported.can_judge(archive) {
        warn(
            "This fleet has no record of the archive, and so cannot tell whether it is an old copy. Check its points' times.".into()
        );
    }
}

/// With a time, the operator has said which point will do, and is only told of a shard that is not current.
pub fn require_current(
    reported: &Reported,
    shard: &Shard,
    name: &TenantName,
    at: Option<u64>,
    warn: Warn,
) -> Result<()> {
    match reported.require_current(shard) {
        Err(_) if at.is_some() => {
            warn(format!(
                "The archive is retired, an old copy or has been put back, so {name} may have had later points."
            ));
            Ok(())
        }
        outcome => outcome,
    }
}

pub fn is_deleted(shard: &Shard, name: &TenantName, id: TenantId) -> bool {
    shard.tenants_named(name).any(|it| it.id == id && it.deleted_at.is_some())
}

/// It has at least one point.
pub async fn find(shard: &Shard, location: &Location, name: &TenantName) -> Result<Found> {
    let found = shard.find(name).await?;
    ensure!(
        !found.points().is_empty(),
        Code::NoSuchTenant.saying(format!("{location} has no point of a tenant named {name}"))
    );
    Ok(found)
}

fn authentic_points(found: &Found) -> Result<Vec<&Point>> {
    let points = found.points();
    points
        .iter()
        .try_for_each(|point| point.verify())
        .context(Code::Damaged.saying("a point is not authentic"))?;
    Ok(points)
}

pub fn points_as_json(found: &Found) -> Result<Vec<serde_json::Value>> {
    let entry = |it: &Point| {
        json!({"time": moment::show(it.time), "until": moment::show(it.until), "id": it.head.tenant(),
        "version": it.version.number, "bytes": it.bytes()})
    };
    Ok(authentic_points(found)?.into_iter().map(entry).collect())
}

fn list_points(found: &Found, format: &Format) -> Result<()> {
    if format.json {
        return output::json(&points_as_json(found)?);
    }
    let points = authentic_points(found)?;
    let row = |it: &&Point| {
        [moment::show(it.time), it.version.number.to_string(), size(it.bytes()), it.head.tenant().to_string()]
    };
    say!("{}", output::table(["TIME", "VERSION", "SIZE", "TENANT'S ID"], points.iter().map(row)));
    Ok(())
}

/// In the order of their numbers. One that cannot be read concerns only its own tenants.
pub async fn read_shards(archive: &Archive) -> Vec<Result<Shard, Fault>> {
    stream::iter(0..archive.shards())
        .map(|number| archive.shard(number))
        .buffered(SHARDS_AT_ONCE)
        .collect()
        .await
}

pub fn unread(shards: &[Result<Shard, Fault>]) -> Vec<anyhow::Error> {
    let faults =
        shards.iter().enumerate().filter_map(|(number, it)| Some((number, it.as_ref().err()?.clone())));
    faults
        .map(|(number, it)| anyhow::Error::new(it).context(format!("every tenant of shard {number}")))
        .collect()
}

async fn list_tenants(archive: &Archive, format: &Format) -> Result<()> {
    let shards = read_shards(archive).await;
    let mut failures = unread(&shards);
    // With --json a failure is the only value that is printed.
    if failures.is_empty() || !format.json {
        print_tenants(shards.iter().flatten().flat_map(Shard::tenants).collect(), format)?;
    }
    let last = failures.pop();
    complain(&failures);
    last.map_or(Ok(()), Err)
}

fn print_tenants(mut tenants: Vec<Summary>, format: &Format) -> Result<()> {
    tenants.sort_by(|a, b| (&a.name, a.newest).cmp(&(&b.name, b.newest)));
    let rows = tenants
        .iter()
        .map(|it| (&it.name, it.id, it.newest.map(moment::show), it.deleted_at.map(moment::show)));
    if format.json {
        let entries = rows.map(|(name, id, newest, deleted)| json!({"name": name, "id": id, "newest": newest, "deleted": deleted}));
        return output::json(&Vec::from_iter(entries));
    }
    let rows = rows.map(|(name, id, newest, deleted)| {
        [name.to_string(), id.to_string(), newest.unwrap_or("none yet".into()), deleted.unwrap_or_default()]
    });
    say!("{}", output::table(["TENANT", "ID", "NEWEST POINT", "FOUND DELETED"], rows));
    Ok(())
}

/// For commands that need no fleet. One that is named must answer.
async fn ask_if_named(fleet: &Fleet, archive: &Archive) -> Result<Option<(Admin, Reported)>> {
    if fleet.config.is_none() {
        return Ok(None);
    }
    let asked = async {
        let admin = fleet.until_revoked(fleet.access()?)?.0;
        let reported = archive.reported_to(&admin, &admin.ledger_groups()).await?;
        anyhow::Ok(Some((admin, reported)))
    };
    asked.await.context("cannot ask the fleet; if it is lost, leave out --config and KEELBOX_CONFIG")
}

async fn verify(fleet: &Fleet, source: &Source, name: Option<&TenantName>) -> Result<()> {
    let (archive, location) = (source.open(fleet).await?, &source.from);
    let reported = ask_if_named(fleet, &archive).await?.map(|(_, reported)| reported);
    let reported = reported.inspect(|it| say_if_unknown(it, &archive, ON_STDERR)).unwrap_or_default();
    let shards = name.map(|name| archive.shard_of(name)).map_or(0..archive.shards(), |it| it..it + 1);
    let (bar, mut verified, mut unread) =
        (progress("verifying", Progress::Items(shards.len())), Verified::default(), 0);
    for number in shards {
        let outcome = async {
            let shard = archive.shard(number).await?;
            let is_current = reported.require_current(&shard);
            shard.verify(name, &mut verified).await?;
            is_current
        };
        if let Err(fault) = outcome.await {
            bar.suspend(|| say!("every tenant of shard {number}: {fault}"));
            unread += 1;
        }
        bar.inc(1);
    }
    drop(bar);
    for fault in archive.orders().await.map_or_else(|fault| vec![fault], |orders| orders.damage) {
        say!("the revocations: {fault}");
        unread += 1;
    }
    let Verified { tenants, points, bytes, faults } = verified;
    faults.iter().for_each(|(name, fault)| say!("{name}: {fault}"));
    ensure!(faults.is_empty() && unread == 0, "{location} is not whole; {tenants} other tenants are");
    if let Some(name) = name {
        ensure!(tenants > 0, "{location} has no tenant named {name}");
    }
    say!(
        "{location} is whole: {}, {}, {}.",
        counted(tenants, "tenant"),
        counted(points, "point"),
        size(bytes)
    );
    archive.require_lasting()
}

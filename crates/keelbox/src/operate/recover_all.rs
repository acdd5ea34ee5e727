//! `keelbox archive recover`: every tenant of a lost fleet, or of some lost hosts. It deletes nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{FutureExt, StreamExt, stream};
use keelbox_admin::{Admin, Code, Credentials, Place};
use keelbox_archive::{Archive, Fault, Found, Reported, Shard, Summary};
use keelbox_chain::{Head, HostName, TenantId, TenantName};
use keelbox_enclave::admin::RequestId;
use keelbox_fleet::Access;
use keelbox_seal::Secret;

use super::{
    archive, bulk, moment,
    recover::choose,
    recovered::{Made, RecoveryFile},
};
use crate::output::{Progress, complain, counted, progress, say};

/// Recoveries under way for each host, and in all. Each may have read 48 MiB ahead.
const AT_ONCE: (usize, usize) = (12, 64);
/// The tenants whose points are written down together.
const NOTED_AT_ONCE: usize = 256;
/// How far a lost fleet's clocks are taken to have been ahead of this one's, at most.
const SKEW_MILLIS: u64 = 86_400_000;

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
    /// Go ahead though this fleet has the id of a lost one, whose machines and credentials work in it
    #[arg(long)]
    same_ledger: bool,
}

/// One run of the command.
struct Recovery<'a> {
    admin: &'a Admin,
    args: &'a Args,
    archive: Archive,
    reported: Reported,
    shards: Vec<Result<Shard, Fault>>,
    heads: BTreeMap<TenantName, Head>,
    secrets: RecoveryFile,
}

/// A name that should have a successor.
struct Lost {
    name: TenantName,
    /// The tenants that may have had the name at the time. Their points decide.
    ids: Vec<TenantId>,
    new: TenantName,
}

enum Successor {
    ToMake(Place),
    /// By an earlier run, which has yet to hand it over.
    Made(Credentials),
    Listed(Made),
}

pub async fn run(admin: &Admin, access: &Access, args: &Args) -> Result<()> {
    let archive = Archive::open(&args.archive.from, admin.patience()).await?;
    archive.require_fleet(admin.authority()).with_context(|| {
        Code::Refused
            .saying(format!("cannot recover from {}. Keep every copy of authority.toml", args.archive.from))
    })?;
    // Another run may add lines once the heads have been read.
    let earlier_lines = RecoveryFile::listed_in(&args.out)?;
    let mut failures = archive::uphold_revocations(admin, &archive).await?;
    let reported = archive::reported(admin, &archive, &admin.ledger_groups(), archive::ON_STDERR).await?;
    let shards = archive::read_shards(&archive).await;
    let heads = BTreeMap::from_iter(
        admin.heads().await?.into_iter().map(|head| (head.descriptor().name.clone(), head)),
    );
    if args.of_hosts.is_empty() {
        ensure!(
            args.same_ledger || !has_a_lost_ledgers_id(admin, &archive, &reported, &shards, &heads).await?,
            archive::reused_ledger()
        );
        failures.extend(archive::unread(&shards));
    }
    let (wanted, secrets) =
        (wanted(admin, args, &shards, &heads).await?, RecoveryFile::begin_run(&args.out)?);
    let recovery = Recovery { admin, args, archive, reported, shards, heads, secrets };
    let (missing, mut jobs) = recovery.sort_out(wanted, &mut failures).await?;

    let mut live = admin.live_hosts().await?;
    live.retain(|Place { host, .. }| {
        !admin.is_revoked(host)
            && !args.of_hosts.contains(host)
            && access.hosts.iter().any(|it| it.name == *host)
    });
    let heard = BTreeSet::from_iter(admin.without_the_full(live).await.into_iter().map(|place| place.host));
    let is_usable = |place: &Place| heard.contains(&place.host);
    let names = Vec::from_iter(missing.iter().map(|lost| lost.new.clone()));
    let places = bulk::deal(access, is_usable, names.iter().enumerate());
    let places = places.context("no host that could take the tenants is running")?;
    admin.require_not_lost(&names).await?;
    jobs.extend(missing.into_iter().zip(places.into_iter().map(Successor::ToMake)));
    // What the file says of these is about the tenants of another fleet.
    let unlisted = jobs.iter().filter(|(_, successor)| !matches!(successor, Successor::Listed(_)));
    let unlisted = BTreeSet::from_iter(unlisted.map(|(lost, _)| &lost.new));
    let outdated = Vec::from_iter(earlier_lines.into_iter().filter(|it| unlisted.contains(&it.name)));

    let bar = progress("recovering", Progress::Items(jobs.len()));
    let noted = stream::iter(jobs.chunks(NOTED_AT_ONCE)).then(|jobs| recovery.find_and_note(jobs));
    let recover = async |(found, (lost, successor)): (Result<Found>, &(Lost, Successor))| {
        let mut made = None;
        let recovered = async { recovery.recover(lost, successor, &found?, &mut made).await };
        let outcome = recovered.inspect(|_| bar.inc(1)).await;
        (made, outcome.with_context(|| format!("cannot recover {}", lost.name)).err())
    };
    let recoveries = noted.flat_map(stream::iter).zip(stream::iter(&jobs)).map(recover);
    let outcomes: Vec<_> =
        recoveries.buffer_unordered((AT_ONCE.0 * heard.len()).clamp(1, AT_ONCE.1)).collect().await;
    drop(bar);
    let (made, failed): (Vec<_>, Vec<_>) = outcomes.into_iter().unzip();
    let made = Vec::from_iter(made.into_iter().flatten());
    failures.extend(failed.into_iter().flatten());
    let recovered = counted(made.len(), "tenant");
    let secrets = RecoveryFile::hand_over(&args.out, &outdated, made)?;
    say!("Recovered {recovered}. {} has the secrets of {}.", args.out.display(), secrets.listed().len());
    complain(&failures);
    ensure!(failures.is_empty(), "not every tenant was recovered; it is safe to run the command again");
    Ok(())
}

/// Whether this fleet was rebuilt under the id of the one whose tenants it is to recover.
async fn has_a_lost_ledgers_id(
    admin: &Admin,
    archive: &Archive,
    reported: &Reported,
    shards: &[Result<Shard, Fault>],
    heads: &BTreeMap<TenantName, Head>,
) -> Result<bool> {
    let archived = Vec::from_iter(shards.iter().flatten().flat_map(Shard::tenants));
    let is_own = |tenant: &Summary| heads.get(&tenant.name).is_some_and(|it| it.tenant() == tenant.id);
    if !archived.iter().any(is_own) {
        let is_new = admin.drew_ledger_id() && !archive.has_met_ledger(admin.ledger_id()).await?;
        return Ok(!archived.is_empty() && !is_new);
    }
    for tenant in archived.iter().filter(|it| it.deleted_at.is_none() && !is_own(it)) {
        if !admin.has_chain(&tenant.name, tenant.id).await? {
            return archive.shows_a_reused_ledger(admin, reported).await;
        }
    }
    Ok(false)
}

impl Recovery<'_> {
    /// Gives those that have no successor, and those that have one from an earlier run.
    async fn sort_out(
        &self,
        wanted: BTreeMap<TenantName, Vec<TenantId>>,
        failures: &mut Vec<anyhow::Error>,
    ) -> Result<(Vec<Lost>, Vec<(Lost, Successor)>)> {
        let listed = BTreeMap::from_iter(self.secrets.listed().iter().map(|it| (&it.name, it)));
        let (mut missing, mut taken, mut begun) = (Vec::new(), Vec::new(), Vec::new());
        for (name, ids) in wanted {
            let new = format!("{name}{}", self.args.suffix.as_deref().unwrap_or("")).parse::<TenantName>();
            match new.map(|new| (self.heads.get(&new), new)) {
                Ok((Some(head), new)) if !head.is_deleted() => taken.push(Lost { name, ids, new }),
                Ok((Some(_), _)) if self.args.of_hosts.is_empty() => eprintln!(
                    "{name} is left out, since this fleet has deleted it. `keelbox tenant recover` brings it back."
                ),
                Ok((Some(_), new)) if listed.contains_key(&new) => failures.push(anyhow!(
                    "{new} was recovered, and has been deleted; to recover it again, name a new file"
                )),
                Ok((_, new)) => missing.push(Lost { name, ids, new }),
                Err(error) => failures.push(anyhow!("{name} cannot have the suffix: {error}")),
            }
        }
        let heads = Vec::from_iter(taken.iter().map(|lost| self.heads[&lost.new].clone()));
        for (lost, found) in taken.into_iter().zip(self.admin.credentials(&heads).await?) {
            let (Lost { name, new, .. }, id) = (&lost, self.heads[&lost.new].tenant());
            match listed.get(new).filter(|it| self.secrets.id_of(it) == Some(id) || it.secret == found.secret) {
                None if self.secrets.offers(new).0.contains(&found.secret) => begun.push((lost, Successor::Made(found))),
                // The archive's tenant is this very one, so it is not lost.
                made if lost.ids.contains(&id) && (made.is_some() || !self.has_displaced(name, id).await?) => {}
                Some(&made) => begun.push((lost, Successor::Listed(made.clone()))),
                None => failures.push(anyhow!(
                    "cannot recover {name}: the name {new} is taken; find its point with `keelbox archive list {name}`, and \
                     give it another with `keelbox tenant recover`"
                )),
            }
        }
        Ok((missing, begun))
    }

    /// Whether the tenant `id` has taken its name from a lost fleet's, which was not known to be deleted.
    async fn has_displaced(&self, name: &TenantName, id: TenantId) -> Result<bool> {
        let (Some(created), Ok(shard)) =
            (created_after(self.admin, id), &self.shards[self.archive.shard_of(name) as usize])
        else {
            return Ok(false);
        };
        for other in shard.tenants_named(name).filter(|it| it.id != id) {
            if other.deleted_at.is_none_or(|found| found > created)
                && !self.admin.has_chain(name, other.id).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads each name's points, and writes down which of them this run takes.
    async fn find_and_note(&self, jobs: &[(Lost, Successor)]) -> Vec<Result<Found>> {
        let find = async |(Lost { name, ids, new }, successor): &(Lost, Successor)| {
            let shard = self.shards[self.archive.shard_of(name) as usize].as_ref().map_err(Fault::clone)?;
            archive::require_current(&self.reported, shard, name, self.args.at, archive::ON_STDERR)?;
            let found = shard.find(name).await?;
            // An archiver may have marked the source as deleted since, and archived the successor.
            if let Successor::Made(made) = successor
                && let Some(source) = self.source_of(&found, new, &made.secret)
            {
                return Ok(found.only(&[source]));
            }
            let (made_from_earlier, found) = (recoveries(&found), found.only(ids));
            if let Some(id) = found.choose(self.args.at).map(|point| point.head.tenant()) {
                // Whoever had the name last is the one who will be given the new secret.
                let later = shard.namesakes(name, None).after(id);
                let is_the_last = !self.args.of_hosts.is_empty()
                    || later.iter().all(|other| {
                        made_from_earlier
                            .iter()
                            .any(|[made, source]| made == other && (*source == id || later.contains(source)))
                    });
                let is_in_doubt = |at| ids.iter().any(|other| may_have_replaced(&found, [*other, id], at));
                ensure!(
                    is_the_last && !self.args.at.is_some_and(is_in_doubt),
                    "another tenant has had the name since; choose one of {} with `keelbox archive list {name}`, and use \
                     `keelbox tenant recover --id`",
                    Vec::from_iter([id].iter().chain(&later).map(ToString::to_string)).join(", ")
                );
            }
            anyhow::Ok(found)
        };
        let found: Vec<_> = stream::iter(jobs).map(find).buffered(AT_ONCE.1).collect().await;
        let times = jobs.iter().zip(&found).filter_map(|((lost, successor), found)| {
            let time = moment::show(found.as_ref().ok()?.choose(self.args.at)?.time);
            matches!(successor, Successor::ToMake(_)).then(|| (lost.new.clone(), time))
        });
        match self.secrets.note_times(&self.args.out, times) {
            Ok(()) => found,
            Err(error) => jobs.iter().map(|_| Err(anyhow!("{error:#}"))).collect(),
        }
    }

    /// By the name's last tenant before the one that was `made`. That is the `source`, or was recovered from it.
    async fn was_suspended(
        &self,
        name: &TenantName,
        found: &Found,
        [source, made]: [TenantId; 2],
    ) -> Result<bool> {
        let shard = self.shards[self.archive.shard_of(name) as usize].as_ref().map_err(Fault::clone)?;
        let later = shard.namesakes(name, None).after(source);
        Ok(match later.into_iter().rfind(|id| *id != made && self.args.of_hosts.is_empty()) {
            Some(last) => shard.find(name).await?.is_suspended(last).await?,
            None => found.is_suspended(source).await?,
        })
    }

    /// The tenant from whose point an earlier run made `new`.
    fn source_of(&self, found: &Found, new: &TenantName, secret: &Secret) -> Option<TenantId> {
        let (time, made) = (self.secrets.time_of(new, secret, String::new())?, self.heads[new].tenant());
        let mut sources =
            found.points().into_iter().filter(|it| moment::show(it.time) == time).map(|it| it.head.tenant());
        sources.find(|id| *id != made)
    }

    /// Puts the successor's `line` for the file, unless that has it. One that was made from another point needs it too.
    async fn recover(
        &self,
        lost: &Lost,
        successor: &Successor,
        found: &Found,
        line: &mut Option<(Made, TenantId)>,
    ) -> Result<()> {
        let (point, new) = (choose(found, &lost.name, self.args.at)?, &lost.new);
        let asked = moment::show(point.time);
        let require_asked = |time: &Option<String>| {
            let time = time.as_ref().unwrap_or(&asked);
            ensure!(
                *time == asked,
                "an earlier run made {new} as of {time}, and not of {asked}; `keelbox tenant recover` gives that point \
                 another name"
            );
            Ok(())
        };
        let Credentials { name, secret, host } = match successor {
            Successor::Listed(made) => return require_asked(&made.time),
            Successor::Made(credentials) => credentials.clone(),
            Successor::ToMake(place) => {
                let supply = || std::future::ready(found.contents(point)).boxed();
                let (mut offers, quota) = (self.secrets.offers(new), point.head.descriptor().quota_bytes);
                self.admin.create_at(Some(&supply), &mut offers, new, quota, Some(place)).await?
            }
        };
        let made = match successor {
            Successor::Made(_) => self.heads[new].clone(),
            _ => self.admin.head(new).await?,
        };
        // The last that is known of the source counts, whichever point was asked for. Nobody has the new secret yet.
        let is_suspended =
            match self.heads.get(&lost.name).filter(|head| head.tenant() == point.head.tenant()) {
                Some(head) => head.descriptor().grants.is_suspended(),
                None => self.was_suspended(&lost.name, found, [point.head.tenant(), made.tenant()]).await?,
            };
        if is_suspended {
            self.admin.suspend_tenant(&made).await?;
            eprintln!("{new} is suspended, as it was before. `keelbox tenant resume` ends that.");
        }
        let (time, id) = (self.secrets.time_of(new, &secret, asked.clone()), made.tenant());
        require_asked(&line.insert((Made { name, secret, host, time }, id)).0.time)
    }
}

fn created_after(admin: &Admin, id: TenantId) -> Option<u64> {
    // A new ledger does not have the date at once.
    id.created_after(admin.heard_time().max(moment::now()) + SKEW_MILLIS)
}

/// Whether the tenant was created after `at`. Its id has the ledger's time, which is ahead for a while if the clocks step back,
/// so any of its points can show that it was not.
async fn is_later(admin: &Admin, shard: &Shard, tenant: &Summary, at: Option<u64>) -> bool {
    let Some(at) = at.filter(|at| created_after(admin, tenant.id) > Some(*at)) else { return false };
    let found = shard.find(&tenant.name).await;
    found.is_ok_and(|found| found.only(&[tenant.id]).points().iter().all(|point| point.time > at))
}

/// Whether `other`, which may have existed `at` some time, may have taken the name from the `chosen` tenant by then. A deletion
/// is dated only by the round that found it, so only their points can show that it had not.
fn may_have_replaced(found: &Found, [other, chosen]: [TenantId; 2], at: u64) -> bool {
    let points_of = |id| found.points().into_iter().filter(move |point| point.head.tenant() == id);
    let reach = |id| points_of(id).map(|point| point.until).max();
    let came_later = reach(other).is_none_or(|time| Some(time) > reach(chosen));
    came_later && reach(chosen) < Some(at)
}

/// Each tenant whose creation says that it was recovered from a namesake, and that namesake.
fn recoveries(found: &Found) -> BTreeSet<[TenantId; 2]> {
    let points = found.points();
    let firsts = Vec::from_iter(
        points.chunk_by(|a, b| a.head.tenant() == b.head.tenant()).map(|points| &points[0].head),
    );
    let pairs = firsts.iter().flat_map(|made| firsts.iter().map(move |source| (made, source.tenant())));
    let pairs = pairs.filter(|(made, source)| RequestId::continues(made, *source));
    pairs.map(|(made, source)| [made.tenant(), source]).collect()
}

/// The names that should have a successor, each with the tenants that may have had it at the time.
async fn wanted(
    admin: &Admin,
    args: &Args,
    shards: &[Result<Shard, Fault>],
    heads: &BTreeMap<TenantName, Head>,
) -> Result<BTreeMap<TenantName, Vec<TenantId>>> {
    if args.of_hosts.is_empty() {
        let mut wanted = BTreeMap::<_, Vec<_>>::new();
        let all =
            shards.iter().flatten().flat_map(|shard| shard.tenants().map(move |tenant| (shard, tenant)));
        let judge = async |(shard, tenant)| (is_later(admin, shard, &tenant, args.at).await, shard, tenant);
        let judged: Vec<_> = stream::iter(all).map(judge).buffered(AT_ONCE.1).collect().await;
        let (later, tenants): (Vec<_>, Vec<_>) = judged.into_iter().partition(|(is_later, ..)| *is_later);
        for (_, shard, tenant) in tenants {
            // Once its last tenant is deleted, a name may have passed to a stranger whom the archive has not met. While that
            // one lives, an earlier one may be its source, which `find_and_note` checks.
            let last = shard.namesakes(&tenant.name, None).last();
            let at = args.at.filter(|_| !last.is_some_and(|id| archive::is_deleted(shard, &tenant.name, id)));
            let is_wanted = tenant.deleted_at.is_none_or(|deleted| at.is_some_and(|at| at < deleted));
            wanted.entry(tenant.name).or_default().extend(is_wanted.then_some(tenant.id));
        }
        let later = later.iter().map(|(.., tenant)| &tenant.name).filter(|name| !wanted.contains_key(*name));
        for name in BTreeSet::from_iter(later) {
            eprintln!(
                "{name} is left out, since it was created after that time. `keelbox tenant recover` brings it back."
            );
        }
        for (name, _) in wanted.extract_if(.., |_, ids| ids.is_empty()) {
            eprintln!(
                "{name} is left out, since an archiver found it deleted. Its name may be a stranger's now. `keelbox archive list \
                 {name}` shows its id, and `keelbox tenant recover --id` brings it back."
            );
        }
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
    Ok(lost.map(|(name, head)| (name.clone(), vec![head.tenant()])).collect())
}

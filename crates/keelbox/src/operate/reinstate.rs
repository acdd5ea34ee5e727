//! `keelbox reinstate`.

use std::{collections::BTreeSet, process::ExitCode};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use keelbox_admin::{
    Admin,
    rewind::{Dispute, Keep, Kept, Obstacle, Rewind, TailKind, cannot_recall},
    survey::TenantStatus,
};
use keelbox_chain::{HostName, Rotation, TenantName, Withdrawals};

use crate::output::{self, say};

const NAMES_AT_ONCE: usize = 64;
/// Some tenant is still refused, and waits for the operator.
const UNDECIDED: u8 = 3;
/// How much of a head's hash is shown, and the least that `--keep` takes.
const HASH_DIGITS: usize = 12;
const TAILS_WARNING: &str = "\
Commits with no anchor are kept, since theirs may be lost. So writes that were reported as failed may appear.";
const REPEAT_WARNING: &str = "\
The ledger's last changes may be known to no host: repeat any recent `host drain`, and any change whose command had not succeeded.";

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml reinstate
  keelbox --config admin.toml reinstate --yes
  keelbox --config admin.toml reinstate acme --keep 5d0c81f3a2be --yes

Put the replicas' newest disks back instead, if they exist.

Exit status: 0 if no tenant is left refused, 3 if some are not served or wait for --yes, a choice or a silent host, and else 1.")]
pub struct Args {
    /// Only the tenants with these names [default: all that the ledger has lost]
    names: Vec<TenantName>,
    /// Carry on from this head, as the table shows it, or from `ledger`. The other heads' writes are given up
    #[arg(long, value_name = "HEAD", requires = "names", value_parser = parse_keep)]
    keep: Option<Keep>,
    /// Do not wait for this host, and give up any write that it alone has seen
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    without: Vec<HostName>,
    /// Confirm; without it, nothing changes
    #[arg(long)]
    yes: bool,
}

fn parse_keep(text: &str) -> Result<Keep> {
    match text.trim().to_ascii_lowercase() {
        text if text == "ledger" => Ok(Keep::Ledger),
        hash if hash.len() >= HASH_DIGITS && hash.bytes().all(|it| it.is_ascii_hexdigit()) => {
            Ok(Keep::Head(hash))
        }
        _ => {
            bail!("give `ledger`, or the {HASH_DIGITS} hex digits that `keelbox reinstate` shows under HEAD")
        }
    }
}

type Choice<'a> = (&'a Dispute, Result<Kept<'a>, Obstacle>);

pub async fn run(admin: &Admin, args: &Args) -> Result<ExitCode> {
    let rewind = admin.rewind((!args.names.is_empty()).then_some(&args.names)).await?;
    rewind
        .silent_hosts
        .iter()
        .for_each(|host| say!("{host} does not answer, and may have seen newer heads."));
    rewind.forgetful_hosts.iter().for_each(|host| say!("{}.", cannot_recall(host)));
    let unheard = unheard(admin, args, &rewind).await?;
    let keep = args.keep.clone().unwrap_or_default();
    if rewind.names.is_empty() {
        say!("No host that answers has seen anything that the ledger lacks.");
        ensure!(keep == Keep::All, "there is nothing to choose, so nothing was done");
        return conclude(admin, args, &rewind, &[], 0, &unheard).await;
    }
    let plan: Vec<_> = rewind.names.iter().map(|it| (&it.name, it.choose(&keep, &args.without))).collect();
    let choices = || plan.iter().flat_map(|(name, choices)| choices.iter().map(|choice| (*name, choice)));
    let header = ["TENANT", "ID", "HEAD", "ERA", "GENERATION", "VERSION", "SEEN BY", "OUTCOME"];
    say!("{}\n", output::table(header, choices().flat_map(|(name, choice)| rows(name, choice))));
    if let Keep::Head(hash) = &keep {
        let is_shown = choices().any(|(_, (dispute, _))| dispute.find(hash).is_some());
        ensure!(is_shown, "no head is {hash}, so nothing was done; choose one of the above");
    }
    let mut undecided = 0;
    for (name, (dispute, choice)) in choices() {
        match choice {
            Ok(kept) => {
                let Withdrawals { suspends, revokes, rotates } = dispute.withdrawals(kept);
                revokes.iter().for_each(|label| say!("{name}: the credential {label} stays revoked."));
                if suspends {
                    say!("{name}: it stays suspended.");
                }
                match rotates {
                    Some(Rotation::To(_)) => {
                        say!("{name}: its secret stays rotated, so only the newest works.")
                    }
                    Some(Rotation::Fresh) => say!(
                        "{name}: no head's secret is proved to be the newest, so all of them end. Afterwards, \
                         `keelbox tenant rotate-secret {name}` gives a new one."
                    ),
                    None => {}
                }
            }
            Err(obstacle) => {
                say!("{name}: {}.", advice(name, dispute, obstacle));
                undecided += usize::from(*obstacle != Obstacle::Settled);
            }
        }
    }
    let ready = choices().filter(|(_, (_, choice))| choice.is_ok()).count();
    let mut kept = choices().filter_map(|(_, (_, choice))| choice.as_ref().ok()?.tail);
    if kept.any(|tail| tail.kind != TailKind::Earlier) {
        say!("{TAILS_WARNING}");
    }
    if ready > 0 {
        say!("{REPEAT_WARNING}");
    }
    if ready > 0 && !args.yes {
        say!("Nothing has changed. Add --yes to carry on from the heads that are marked as kept.");
        return Ok(UNDECIDED.into());
    }
    // A name's earlier tenant must be deleted again before its next can come back.
    let carry_out = async |(name, choices): &(&TenantName, Vec<Choice>)| {
        for (dispute, kept) in
            choices.iter().filter_map(|(dispute, kept)| Some((dispute, kept.as_ref().ok()?)))
        {
            admin.reinstate(dispute, *kept).await.with_context(|| format!("cannot reinstate {name}"))?;
        }
        anyhow::Ok(())
    };
    let outcomes: Vec<_> = stream::iter(&plan).map(carry_out).buffered(NAMES_AT_ONCE).collect().await;
    let failures: Vec<_> =
        outcomes.iter().filter_map(|it| Some(format!("{:#}", it.as_ref().err()?))).collect();
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    if ready > 0 {
        say!("Reinstated: {ready}.");
    }
    conclude(admin, args, &rewind, &plan, undecided, &unheard).await
}

/// The hosts that may know of a loss which no other has reported, but for those that the operator goes on without.
async fn unheard<'a>(admin: &Admin, args: &Args, rewind: &'a Rewind) -> Result<Vec<&'a HostName>> {
    let mut holders = BTreeSet::new();
    for name in args.names.iter().filter(|name| rewind.names.iter().all(|it| it.name != **name)) {
        // A mistyped name must not pass for a tenant that is well.
        let head = admin.last_head(name).await.context("nothing was done")?;
        holders.extend(head.descriptor().holders().cloned());
    }
    let matters = |host: &&HostName| args.names.is_empty() || holders.contains(*host);
    Ok(rewind
        .silent_hosts
        .union(&rewind.forgetful_hosts)
        .filter(|host| !args.without.contains(host))
        .filter(matters)
        .collect())
}

/// Waits for the tenants that were reinstated, and for any other that is refused or has yet to boot after a forcing, as an earlier run may have left it.
async fn conclude(
    admin: &Admin,
    args: &Args,
    rewind: &Rewind,
    plan: &[(&TenantName, Vec<Choice<'_>>)],
    undecided: usize,
    unheard: &[&HostName],
) -> Result<ExitCode> {
    let mut awaited = admin.refused().await;
    awaited.retain(|name| args.names.is_empty() || args.names.contains(name));
    awaited.extend(rewind.unchecked.iter().cloned());
    for (name, choices) in plan {
        if choices.iter().any(|(_, kept)| kept.as_ref().is_ok_and(|it| !it.head().is_deleted())) {
            awaited.insert((*name).clone());
        } else if choices.iter().any(|(_, kept)| kept.as_ref().is_err_and(|it| *it != Obstacle::Settled)) {
            awaited.remove(*name);
        }
    }
    let unserved = admin.unserved(awaited).await?;
    for TenantStatus { name, state, reason, .. } in &unserved {
        say!("{name} is {state}: {reason}. See `keelbox tenant show {name}`.");
    }
    match undecided + unserved.len() {
        0 if unheard.is_empty() => return Ok(ExitCode::SUCCESS),
        0 => {
            let are_down = unheard.iter().all(|host| rewind.silent_hosts.contains(*host));
            let step = if are_down { "Start" } else { "Mend" };
            say!("{step} {} and run this again, or give --without.", list(unheard.iter().copied()))
        }
        refused => say!("Still refused: {refused}."),
    }
    Ok(UNDECIDED.into())
}

/// One for each head, and for each version that the holders offer in its place.
fn rows(name: &TenantName, (dispute, kept): &Choice) -> Vec<[String; 8]> {
    let row = |option: Kept| {
        let head = option.head();
        let outcome = match kept {
            Ok(kept) if *kept == option && head.is_deleted() => "kept: deleted again",
            Ok(kept) if *kept == option => "kept",
            Ok(kept) if dispute.keeps_all_of(*kept, option) => "has no other writes",
            Ok(_) => "GIVEN UP",
            Err(Obstacle::Settled) if dispute.in_ledger.as_ref() == Some(&option) => "served",
            Err(Obstacle::Settled) => "left out earlier",
            Err(_) => "undecided",
        };
        let branch = dispute.lost.iter().find(|branch| branch.lineage.head() == head);
        let (generation, seers) = match option.tail {
            None => (head.generation().number, branch.map_or("the ledger".into(), |it| list(&it.hosts))),
            Some(tail) => {
                let kind = match tail.kind {
                    TailKind::Unbroken => "no anchor",
                    TailKind::Broken => "no anchor, and a gap before it",
                    TailKind::Unproved => "no anchor or fence",
                    TailKind::Earlier => "the newest that is left",
                };
                (tail.version.segment.generation, format!("{} ({kind})", list(&tail.hosts)))
            }
        };
        [
            name.to_string(),
            dispute.tenant.to_string(),
            format!("{:.HASH_DIGITS$}", option.hash()),
            head.era().to_string(),
            generation.to_string(),
            if head.is_deleted() { "deleted".into() } else { option.version().number.to_string() },
            seers,
            outcome.into(),
        ]
    };
    dispute.options().map(row).collect()
}

fn advice(name: &TenantName, dispute: &Dispute, obstacle: &Obstacle) -> String {
    let (choose, discard) = (
        format!("`keelbox reinstate {name} --keep HEAD`"),
        format!("`keelbox tenant discard {}`", dispute.tenant),
    );
    match obstacle {
        Obstacle::Settled => {
            format!("it is served; {choose} goes over to another head, and {discard} frees their files")
        }
        Obstacle::Silent(hosts) => {
            format!("start {}, which may have seen more, or give --without", list(hosts))
        }
        Obstacle::Unread(hosts) => {
            format!(
                "{} cannot read blocks that may have later commits. Try again, or give --without",
                list(hosts)
            )
        }
        Obstacle::Forgetful(hosts) => {
            format!("mend {}, whose `heads.unread` may have newer heads, or give --without", list(hosts))
        }
        Obstacle::Forked => {
            format!("no head is proved to have all that the others have, so choose with {choose}")
        }
        Obstacle::Tangled => format!(
            "the commits with no anchor are not one unbroken line of the newest proved generation, so choose with {choose}"
        ),
        Obstacle::Damaged => format!(
            "a holder has later commits, which need bytes that no copy has. Put back any disk that may have those, or give the commits up with {choose}"
        ),
        Obstacle::Unheld => format!(
            "no holder has the newest head's version. Put back any disk that may have it, or choose with {choose}"
        ),
        Obstacle::NotInLedger => format!("the ledger has no head of it; {discard} gives it up"),
        Obstacle::Deleted => {
            format!("an earlier tenant of this name was deleted; {discard} removes what is left of it")
        }
        Obstacle::NameTaken(other) => {
            format!(
                "the tenant {other} has the name now; delete that one to bring this one back, or {discard} gives this one up"
            )
        }
    }
}

fn list<'a>(hosts: impl IntoIterator<Item = &'a HostName>) -> String {
    hosts.into_iter().map(HostName::as_str).collect::<Vec<_>>().join(", ")
}

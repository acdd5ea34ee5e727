//! `keelbox audit`.

use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use keelbox_admin::{
    Code, Named,
    audit::{Change, Findings, Ordered, Reinstatement, Slots, Standing},
    ledger::Forced,
};
use keelbox_chain::{Departure, PublicKey, Record, TenantId, TenantName};
use keelbox_ledger_client::Forbidden;

use super::{Fleet, moment};
use crate::output::{self, Progress, progress, say};

/// The chain is sound, and the receipt is neither proved nor contradicted.
const UNPROVABLE: u8 = 3;
const SHOWN_GAPS: usize = 8;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml audit acme
  keelbox --config acme-auditor.toml audit acme --receipt \"$(valkey-cli ... KEELBOX.RECEIPT)\"

Exit status: 0 if all that was asked is proved, 3 if the receipt is unprovable, and else 1.")]
pub struct Args {
    name: TenantName,
    /// Its id, so that no other tenant that has the name is taken for it
    #[arg(long)]
    id: Option<TenantId>,
    /// A reply of KEELBOX.RECEIPT, to look for in the chain
    #[arg(long, value_name = "HEX", value_parser = parse_receipt)]
    receipt: Option<Record>,
    /// The key that must have signed the chain [default: the one in an auditor's file]
    #[arg(long, value_name = "HEX")]
    public_key: Option<PublicKey>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn parse_receipt(text: &str) -> Result<Record> {
    // On a terminal, valkey-cli shows the reply in quotes.
    let bytes = hex::decode(text.trim().trim_matches('"')).context("a receipt is a run of hex digits")?;
    Ok(Record::parse(bytes.into())?)
}

pub async fn run(fleet: &Fleet, args: Args) -> Result<ExitCode> {
    let access = fleet.access()?;
    if let Some(audits) = &access.audits {
        ensure!(
            audits.tenant == args.name,
            Code::Forbidden.saying(format!("{} can audit only {}", access.path.display(), audits.tenant))
        );
        ensure!(
            access.credential.peer.name != audits.tenant.as_str(),
            "{} is from before 0.4.0, and the ledger no longer takes it; ask the operator for a new one",
            access.path.display()
        );
    }
    let (admin, bar) =
        (super::connect(&access, fleet.timeout)?, progress("reading the chain", Progress::Time));
    let findings = admin.audit(Named { name: args.name.clone(), id: args.id }, args.receipt, |seen| {
        bar.set_message(format!("{seen} records verified"))
    });
    let findings = findings.await.map_err(|error| {
        match error.is::<Forbidden>() && access.credential.peer.audits(&args.name) {
            true => {
                anyhow!(
                    "this file's tenant has been deleted; a chain is named {}, and it is another tenant's",
                    args.name
                )
            }
            false => error,
        }
    })?;
    drop(bar);
    if let Some(expected) = args.public_key.or(access.audits.map(|audits| audits.public_key)) {
        let (name, found) = (&args.name, findings.public_key);
        ensure!(
            found == expected,
            "the chain named {name} is signed by {found}, not by {expected}: it is another tenant's"
        );
    }
    match args.json {
        true => output::json(&findings)?,
        false => describe(&findings),
    }
    Ok(match findings.receipt {
        _ if !findings.lost.is_empty() => ExitCode::FAILURE,
        None | Some(Standing::Descends) => ExitCode::SUCCESS,
        Some(Standing::Unprovable) => UNPROVABLE.into(),
        Some(Standing::GivenUp { .. } | Standing::Contradicted { .. } | Standing::Foreign) => {
            ExitCode::FAILURE
        }
    })
}

fn slots(Slots { first, last }: &Slots) -> String {
    if first == last { first.to_string() } else { format!("{first} to {last}") }
}

fn describe(findings: &Findings) {
    let Findings { name, fences, anchors, generation, anchor, public_key, expired, skipped, lost, .. } =
        findings;
    match lost.first() {
        None => say!("The chain of {name} is sound, up to slot {anchor} in generation {generation}."),
        Some(first) => say!(
            "LOST: the chain of {name} lacks anchors that a majority of its replicas witnessed: {}, from slot {first} on.",
            lost.len()
        ),
    }
    say!("Fences verified: {fences}. Anchors verified: {anchors}. Public key: {public_key}");
    for (why, gaps) in [("Expired", expired), ("In no trail that was read", skipped)] {
        if !gaps.is_empty() {
            let shown: Vec<_> = gaps.iter().take(SHOWN_GAPS).map(slots).collect();
            let more = if gaps.len() > SHOWN_GAPS { ", and more that --json lists" } else { "" };
            say!("{why}, and so not checked: slots {}{more}.", shown.join(", "));
        }
    }
    for replica in &findings.unread_trails {
        say!("The trail of {replica} could not be read whole.");
    }
    for slot in &findings.restores {
        match findings.reinstatements.iter().any(|it| it.slot == *slot) {
            true => {
                say!("Slot {slot} brings back a restore from a backup, which gave up the writes before it.")
            }
            false => say!("Slot {slot} is a restore from a backup."),
        }
    }
    for Forced { time, lost_disks } in &findings.forcings {
        let (time, lost) = (moment::show(*time), lost_disks.join(", "));
        match lost.is_empty() {
            true => say!("At {time} a host showed that the chain's group had gone back."),
            false => say!("At {time} the chain's group was forced to go on without the disks of {lost}."),
        }
    }
    findings.reinstatements.iter().for_each(describe_reinstatement);
    findings.changes.iter().for_each(describe_order);
    for slot in &findings.unknown_changes {
        say!(
            "INCOMPLETE: slot {slot} brought back only the last orders that the ledger had lost. Any before those are unknown."
        );
    }
    if findings.deleted {
        say!("Slot {anchor} deleted the tenant.");
    }
    match &findings.receipt {
        None => {}
        Some(Standing::Descends) => say!("The chain descends from the receipt."),
        Some(Standing::Unprovable) => {
            say!(
                "UNPROVABLE: nothing contradicts the receipt, but the fences that lead back to it have expired, or were lost with the ledger."
            );
        }
        Some(Standing::GivenUp { slot, by }) => {
            say!("GIVEN UP: {by} in slot {slot} came after the receipt, so its writes may be gone.");
        }
        Some(Standing::Contradicted { cause }) => {
            say!("CONTRADICTED: the receipt is authentic, but {cause}.")
        }
        Some(Standing::Foreign) => say!("FOREIGN: this tenant's key did not sign the receipt."),
    }
}

fn describe_order(Ordered { slot, by, change }: &Ordered) {
    let deed = match change {
        Change::Create => "created the tenant".into(),
        Change::Delete => "ordered the deletion".into(),
        Change::Restore => "ordered the restore".into(),
        Change::Reinstate => "ordered the reinstatement".into(),
        Change::RotateSecret => "rotated the secret".into(),
        Change::Rekey => "changed the key".into(),
        Change::SetLimits(limits) => format!("set the limits to {}", super::limits::describe(limits)),
        Change::SetQuota { bytes } => format!("set the quota to {}", super::size(*bytes)),
        Change::Suspend => "suspended the tenant".into(),
        Change::Resume => "resumed the tenant".into(),
        Change::AddCredential { label } => format!("added the credential {label}"),
        Change::RevokeCredential { label } => format!("revoked the credential {label}"),
        Change::Move { to } => format!("moved the tenant to {to}"),
        Change::Other => "gave an order; no change shows, or the fence before it has expired".into(),
    };
    say!("Slot {slot}: {by} {deed}.");
}

fn describe_reinstatement(it: &Reinstatement) {
    let Reinstatement { slot, era, kept_generation, kept_slot, kept_version, .. } = it;
    let head_version = it.departure.map_or(*kept_version, |departure| departure.from);
    let source = match (it.kept_the_ledger, it.anchors_given_up) {
        (true, _) if it.departure.is_some() => "the ledger's own head".into(),
        (true, _) => "the ledger's own head, and gave up any write that the ledger had lost".into(),
        (false, 0) => "a head that the ledger had lost, and gave up none of the ledger's anchors".into(),
        (false, count) => {
            format!("a head that the ledger had lost, and gave up {count} of the ledger's anchors")
        }
    };
    say!(
        "Slot {slot} began era {era}, after the ledger had gone back. It kept version {head_version} (slot {kept_slot} of \
         generation {kept_generation}), {source}."
    );
    match it.departure {
        None => {}
        Some(_) if *kept_version < head_version => {
            say!("No holder had that version, so it went back to version {kept_version}.")
        }
        Some(Departure { is_unbroken, .. }) => say!(
            "It went on to version {kept_version}, which the holders had and no known anchor names{}. Writes that were \
             reported as failed may have appeared.",
            if is_unbroken { "" } else { ", and which is not proved to descend from it" }
        ),
    }
    if let Some(generation) = it.known_from_generation {
        say!("What led to generation {generation} of that branch is not known, and may hold a restore.");
    }
}

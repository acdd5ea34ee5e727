//! `keelbox init`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, error::ErrorKind};
use keelbox_fleet::{FleetFolder, Kind, Plan, Settings};

use crate::{Cli, Command, output::say};

const _: () = assert!(keelbox_fleet::FINAL_STATUS == keelbox_node::process::Final::STATUS);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox init fleet.toml --out fleet
  keelbox init fleet.toml --check

The smallest fleet file:
  [[replica]]
  name = \"ledger-0\"
  address = \"10.0.0.1\"

  [[host]]
  name = \"host-0\"
  address = \"10.0.1.1\"

To add a host or move a node, edit the file and run the same command again.")]
pub struct Args {
    /// The TOML file that lists the fleet's replicas and hosts
    fleet_file: PathBuf,
    /// The folder for the fleet's keys and bundles
    #[arg(long, value_name = "DIR", required_unless_present = "check")]
    out: Option<PathBuf>,
    /// Only check the file, and print it as JSON with its defaults filled in
    #[arg(long, conflicts_with = "out")]
    check: bool,
    /// With a lost fleet's authority.toml, make a fleet that takes none of that one's bundles, credentials or disks
    #[arg(long, requires = "out")]
    new_ledger: bool,
}

/// Gives the settings to the node's own parser, so that no unit is written that cannot start.
fn objection(kind: Kind, settings: &Settings) -> Option<String> {
    let words = ["keelbox", kind.role().as_str(), "--bundle=-", "--platform-key=-", "--disk=-", "--peers=-"];
    match Cli::try_parse_from(words.map(String::from).into_iter().chain(settings.arguments())) {
        Ok(Cli { command: Command::Enclave(args), .. }) => args.check().err().map(|error| error.to_string()),
        Ok(_) => None,
        Err(error) if error.kind() == ErrorKind::UnknownArgument => {
            Some(format!("a {} has no such setting", if kind == Kind::Host { "host" } else { "replica" }))
        }
        Err(error) => {
            let text = error.to_string();
            let cause = text.trim_start_matches("error: ").lines().take_while(|line| !line.is_empty());
            Some(cause.map(str::trim).collect::<Vec<_>>().join(" "))
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    let before = args.out.as_ref().map(|out| FleetFolder::new(out)?.plan()).and_then(|plan| plan.ok()?);
    let plan = Plan::read(
        &args.fleet_file,
        before.filter(|_| !args.new_ledger).map(|it| it.ledger_groups),
        objection,
    )?;
    let Some(out) = args.out else { return crate::output::json(&plan) };
    let folder = FleetFolder::new(&out)?;
    let _lock = keelbox_fleet::lock(folder.path(), "another keelbox command")?;
    let is_new = folder.is_new()?;
    let has_only_keys = !folder.path().join("nodes").exists();
    if args.new_ledger {
        folder.start_another_ledger(&plan)?;
    }
    let changed = folder.apply(&plan)?;
    if args.new_ledger {
        folder.note_new_ledger()?;
    }
    let has_new_spares = folder.top_up_spares()?;
    let out = out.display();
    for name in &changed {
        say!("wrote {out}/nodes/{name}");
    }
    for (zone, group) in folder.plan()?.unwrap_or(plan).fatal_zones() {
        say!(
            "The loss of zone {zone} would stop ledger group {group}. Move one of its replicas to another zone."
        );
    }
    if has_new_spares && !is_new && !args.new_ledger {
        say!("wrote {out}/spares, which `keelbox ledger replace` needs beside admin.toml");
    }
    if changed.is_empty() {
        say!("No node has changed.");
    } else if is_new || args.new_ledger {
        say!(
            "
1. Copy each {out}/nodes/NAME to /etc/keelbox/NAME on its machine, owned by the user keelbox.
2. On each replica's machine, once and never again:
     sudo -u keelbox keelbox format-ledger --bundle /etc/keelbox/NAME/bundle \\
       --platform-key /etc/keelbox/NAME/platform.key --disk DISK
3. Start each node with the systemd unit in its folder, or with that unit's ExecStart line.
   A host needs /usr/local/bin/keelbox-enclave, and a replica /usr/local/bin/keelbox.
4. keelbox --config {out}/admin.toml status

Clients trust {out}/ca.pem. Keep {out}/authority.toml offline, and {out}/spares beside admin.toml."
        );
        if !is_new {
            say!(
                "That authority.toml now has the new ledger's id. Unless this is a drill, back it up too, and keep the old one."
            );
        }
    } else if has_only_keys {
        say!(
            "
These folders have an existing fleet's keys. Copy each to /etc/keelbox/NAME on its machine, owned by the user keelbox.

- If that fleet still has its data, restart the nodes one at a time. Format nothing. If it has ever been recovered from
  its archive, this must be the authority.toml that --new-ledger wrote then: with an earlier one no node will start.
- If it is lost for good, and you are rebuilding it for `keelbox archive recover`, do not use these folders. Put
  authority.toml in another empty folder, and run this again with --new-ledger."
        );
    } else {
        say!(
            "\nCopy these folders to their machines, and restart those nodes one at a time. Format nothing."
        );
    }
    Ok(())
}

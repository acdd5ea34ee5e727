//! `keelbox init`.

use std::path::PathBuf;

use anyhow::Result;
use keelbox_fleet::{FleetFolder, Plan};

use crate::output::say;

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
}

pub fn run(args: Args) -> Result<()> {
    let plan = Plan::read(&args.fleet_file)?;
    let Some(out) = args.out else { return crate::output::json(&plan) };
    let folder = FleetFolder::new(&out)?;
    let _lock = keelbox_fleet::lock(folder.path(), "another keelbox command")?;
    let is_new = folder.is_new()?;
    let changed = folder.apply(&plan)?;
    let out = out.display();
    for name in &changed {
        say!("wrote {out}/nodes/{name}");
    }
    if changed.is_empty() {
        say!("No node has changed.");
    } else if is_new {
        say!(
            "
1. Copy each {out}/nodes/NAME to /etc/keelbox/NAME on its machine, owned by the user keelbox.
2. On each replica's machine, once and never again:
     sudo -u keelbox keelbox format-ledger --bundle /etc/keelbox/NAME/bundle \\
       --platform-key /etc/keelbox/NAME/platform.key --disk DISK
3. Start each node with the systemd unit in its folder, or with that unit's ExecStart line.
4. keelbox --config {out}/admin.toml status

Clients trust {out}/ca.pem. Keep {out}/authority.toml offline."
        );
    } else {
        say!(
            "\nCopy these folders to their machines, and restart those nodes one at a time. Format nothing."
        );
    }
    Ok(())
}

//! The commands that act on a running fleet.

pub mod admin;
pub mod archive;
mod attempts;
mod audit;
mod backup;
pub mod bulk;
mod certificate;
mod credential;
mod host;
pub mod ledger;
mod leftovers;
mod limits;
pub mod moment;
pub mod recover;
mod recover_all;
mod recovered;
mod reinstate;
mod rekey;
pub mod status;
mod tenant;
mod top;
pub mod upgrade;
pub mod usage;

use std::{collections::BTreeMap, path::PathBuf, process::ExitCode, sync::LazyLock, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::FutureExt;
use keelbox_admin::{Admin, Code, Doubt, Place};
use keelbox_fleet::{Access, FleetFolder, Node, port};
use keelbox_machine::Machine;
use keelbox_node::{parse_size, process};
use keelbox_seal::{Identity, Power, Role};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// Much more would overflow the clock.
const MOST_PATIENCE: Duration = Duration::from_secs(100 * 365 * 86_400);

/// Shared by a command's connections, so that what one hears of the fleet's level holds for all.
pub static MACHINE: LazyLock<Machine> = LazyLock::new(Machine::os);
/// Set once the command's credential is known to be revoked.
static DISMISSED: SetOnce<String> = SetOnce::const_new();
/// One for each of the command's connections.
static DOUBTS: Mutex<Vec<Doubt>> = Mutex::new(Vec::new());

#[derive(clap::Args)]
pub struct Fleet {
    /// The fleet's admin.toml or its folder, or for `audit` a tenant's auditor file
    #[arg(long, value_name = "FILE", env = "KEELBOX_CONFIG", global = true)]
    config: Option<PathBuf>,
    /// How long an operator's command may make no headway before it gives up
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = keelbox_node::parse_time)]
    #[arg(global = true)]
    pub timeout: Duration,
}

impl Fleet {
    fn access(&self) -> Result<Access> {
        let path = self.config.as_ref();
        let path = path.context(
            Code::Usage.saying("name the fleet with --config DIR/admin.toml, or with KEELBOX_CONFIG"),
        )?;
        if path.is_dir() {
            return Access::read(&FleetFolder::new(path)?.admin_config());
        }
        Access::read(path).map_err(|error| match path.with_file_name("admin.toml") {
            beside if beside != *path && beside.is_file() => {
                anyhow!("{error:#}\nDid you mean --config {}?", beside.display())
            }
            _ => error,
        })
    }

    fn as_administrator(&self) -> Result<(Admin, Access)> {
        self.with_power(Power::Operate)
    }

    fn with_power(&self, power: Power) -> Result<(Admin, Access)> {
        self.until_revoked(self.access_with(power)?)
    }

    pub fn access_with(&self, power: Power) -> Result<Access> {
        let access = self.access()?;
        let peer = &access.credential.peer;
        let allowed = if peer.role == Role::Archiver { "archive run" } else { "audit" };
        ensure!(
            peer.role.may(Power::Look),
            Code::Forbidden.saying(format!("{} only allows `keelbox {allowed}`", access.path.display()))
        );
        peer.require(power).map_err(|cause| Code::Forbidden.saying(cause))?;
        Ok(access)
    }

    fn as_archiver(&self) -> Result<(Admin, Access)> {
        match self.access()? {
            access if access.credential.peer.role == Role::Archiver => self.until_revoked(access),
            _ => self.as_administrator(),
        }
    }

    /// A connection that ends the command once its credential is revoked.
    fn until_revoked(&self, access: Access) -> Result<(Admin, Access)> {
        let admin = connect(&access, self.timeout)?;
        tokio::spawn(admin.dismissed().map(|error| DISMISSED.set(error.to_string())));
        Ok((admin, access))
    }
}

/// Runs a command, unless the fleet leaves this program or its credential behind first.
fn block_on(threads: usize, command: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    process::block_on(threads, async {
        tokio::select! {
            biased;
            outdated = MACHINE.levels.outdated() => Err(outdated.into()),
            cause = DISMISSED.wait() => Err(Code::Forbidden.saying(cause).into()),
            ended = command => ended,
        }
    })
    .map_err(|error| DOUBTS.lock().iter().find_map(Doubt::error).unwrap_or(error))
}

/// For a command, which may use the recovery key. A server must not.
pub fn connect(access: &Access, patience: Duration) -> Result<Admin> {
    let beside = access.clone();
    connect_as(&access.credential, access, BTreeMap::new(), patience)
        .map(|admin| admin.with_recovery_key(move || keelbox_fleet::FleetFolder::recovery_key(&beside)))
        .inspect(|admin| DOUBTS.lock().push(admin.doubt()))
}

pub fn connect_as(
    credential: &Identity,
    access: &Access,
    via: BTreeMap<String, String>,
    patience: Duration,
) -> Result<Admin> {
    let (known, patience) = (access.hosts.iter().map(place_of).collect(), patience.min(MOST_PATIENCE));
    let admin = Admin::connect_via(via, MACHINE.clone(), credential, access.ledger.clone(), known, patience)?;
    Ok(admin.with_copies(access.copies, access.edition).having_drawn_ledger_id(access.drew_ledger_id))
}

fn place_of(host: &Node) -> Place {
    Place { host: host.name.clone(), address: host.advertised(port::PEERS) }
}

fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().iec().to_string()
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the ledger, the hosts and every tenant's state
    Status(status::Args),
    /// Watch every host's load and waits, live
    Top(top::Args),
    /// Show every tenant's stored bytes, requests and traffic, for billing
    Usage(usage::Args),
    /// Create, inspect, change, move, back up, recover and delete tenants
    #[command(subcommand)]
    Tenant(tenant::Command),
    /// Keep every tenant's past in a folder or a bucket
    #[command(subcommand)]
    Archive(archive::Command),
    /// Drain a host, bring it back, or revoke it
    #[command(subcommand)]
    Host(host::Command),
    /// Serve a certificate from a public authority, which browsers trust
    #[command(subcommand)]
    Certificate(certificate::Command),
    /// Issue, list and revoke administrators' credentials
    #[command(subcommand)]
    Admin(admin::Command),
    /// Say whether a host, a replica or a zone can be stopped now, or wait until it can
    CanStop(upgrade::CanStop),
    /// Finish an upgrade that was made one node at a time
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Carry on with a ledger that has gone back, from the heads that the hosts saw
    Reinstate(reinstate::Args),
    /// Verify a tenant's chain, and whether it still holds a receipt
    Audit(audit::Args),
    /// Check a backup file, with no fleet and no secret
    VerifyBackup(backup::Verify),
    /// As a tenant, read a restore request and consent to it
    AuthoriseRestore(backup::Authorise),
}

pub fn run(fleet: &Fleet, command: Command) -> Result<ExitCode> {
    let running = async {
        match command {
            Command::Audit(args) => return audit::run(fleet, args).await,
            Command::Tenant(command) => return tenant::run(fleet, command).await,
            Command::Admin(command) => admin::run(fleet, command).await?,
            Command::Archive(command) => archive::run(fleet, command).await?,
            Command::Usage(args) => return usage::run(fleet, &args).await,
            Command::Reinstate(args) => return reinstate::run(&fleet.as_administrator()?.0, &args).await,
            Command::Status(args) => {
                let (admin, access) = fleet.with_power(Power::Look)?;
                status::run(&admin, &access, &args).await?;
            }
            Command::Top(args) => {
                let (admin, access) = fleet.with_power(Power::Look)?;
                top::run(&admin, &access, &args).await?;
            }
            Command::Host(command) => {
                let (admin, access) = fleet.as_administrator()?;
                host::run(&admin, &access, command).await?;
            }
            Command::CanStop(args) => {
                let (admin, access) = fleet.with_power(Power::Look)?;
                upgrade::can_stop(&admin, &access, &args, fleet.timeout).await?;
            }
            Command::Upgrade(command) => upgrade::run(&fleet.as_administrator()?.0, command).await?,
            Command::Certificate(command) => certificate::run(&fleet.as_administrator()?.0, command).await?,
            Command::VerifyBackup(args) => backup::verify(&args).await?,
            Command::AuthoriseRestore(args) => backup::authorise(&args)?,
        }
        Ok(ExitCode::SUCCESS)
    };
    block_on(process::cores().min(8), running)
}

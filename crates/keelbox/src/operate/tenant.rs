//! `keelbox tenant`.

use std::{fmt, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use keelbox_admin::{
    Admin, Code, Created, DEFAULT_QUOTA_BYTES, IdempotencyKey, Named, NewTenant, Unarchived,
    diagnosis::{Diagnosis, Holder},
};
use keelbox_chain::{HostName, LimitsChange, TenantId, TenantLimits, TenantName};
use keelbox_fleet::{Access, Cluster, FleetFolder, Node, files};
use keelbox_seal::Power;

use super::{
    Fleet, attempts::Attempts, backup, bulk, credential, leftovers, limits, parse_size, recover, rekey, size,
    status,
};
use crate::output::{self, Progress, progress, say};

pub const CA_FILE: &str = "ca.pem";

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml tenant create acme --quota 4GiB
  keelbox --config admin.toml tenant show acme
  keelbox --config admin.toml tenant move acme --to host-2

Each exits 0 only once its change is anchored, and is safe to run again. `create` fails if the name is taken.")]
pub enum Command {
    /// Create a tenant, and print its secret once it is served
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant create acme --quota 4GiB --json")]
    Create {
        name: TenantName,
        /// The most that its keys and values may add up to [default: 16GiB]
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        quota: Option<u64>,
        #[command(flatten)]
        limits: limits::Flags,
        /// The host that will own it [default: a lightly loaded one]
        #[arg(long)]
        host: Option<HostName>,
        /// Makes a repeat safe: with the same KEY and flags, it prints the tenant that an earlier run made, with its
        /// secret if that was within 24 hours. Use a random KEY
        #[arg(long, value_name = "KEY")]
        idempotency_key: Option<IdempotencyKey>,
        /// The same, with a file that keeps the secret in place of a key
        #[arg(long, value_name = "FILE")]
        attempts: Option<PathBuf>,
        /// Take the name even if it is that of a tenant which the ledger has lost, or an archive takes for living
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        format: Format,
    },
    /// Create numbered tenants, and write a cluster file with their secrets for `keelbox bench`
    #[command(
        after_help = "Example:\n  keelbox --config admin.toml tenant create-many 40000 --out load/cluster.json"
    )]
    CreateMany {
        /// How many there should be; those that exist are kept
        count: usize,
        /// The file to write; ca.pem is put beside it, and both can be copied to other machines
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// What comes before the five digits of each name
        #[arg(long, default_value = "t")]
        prefix: String,
        /// Each one's quota [default: 16GiB]
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        quota: Option<u64>,
    },
    /// List the tenants
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant list --host host-0")]
    List {
        /// Only those that this host owns
        #[arg(long)]
        host: Option<HostName>,
        #[command(flatten)]
        format: Format,
    },
    /// Show a tenant's state, what each copy holds, and what to do next
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant show acme")]
    Show {
        #[command(flatten)]
        name: Which,
        #[command(flatten)]
        format: Format,
    },
    /// Give a tenant a new secret, and close the connections of the old one
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant rotate-secret acme --json")]
    RotateSecret {
        #[command(flatten)]
        name: Which,
        #[command(flatten)]
        format: Format,
    },
    /// Give a tenant a new key, which only the hosts that hold it now have; it is served meanwhile
    Rekey(rekey::Rekey),
    /// Add, revoke or list a tenant's further secrets, which may be read-only
    #[command(subcommand)]
    Credential(credential::Command),
    /// End a tenant's connections and programs, and turn new ones away; its data and secrets stay
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant suspend acme")]
    Suspend {
        #[command(flatten)]
        name: Which,
    },
    /// Let a suspended tenant's clients in again
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant resume acme")]
    Resume {
        #[command(flatten)]
        name: Which,
    },
    /// Change a tenant's quota; over it, reads and deletes still work
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant set-quota acme 64MiB")]
    SetQuota {
        #[command(flatten)]
        name: Which,
        #[arg(value_parser = parse_size)]
        size: u64,
    },
    /// Limit a tenant's requests, traffic or connections; a limit that is not named stays as it is
    #[command(
        after_help = "Example:\n  keelbox --config admin.toml tenant set-limits acme --requests 1000 --traffic 10MiB --connections none"
    )]
    SetLimits {
        #[command(flatten)]
        name: Which,
        #[command(flatten)]
        limits: limits::Flags,
        #[command(flatten)]
        format: Format,
    },
    /// Move a tenant to another host, while it is served
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant move acme --to host-2")]
    Move {
        #[command(flatten)]
        name: Which,
        #[arg(long, value_name = "HOST")]
        to: HostName,
    },
    /// Delete a tenant, and its data from every host
    #[command(after_help = "Example:\n  keelbox --config admin.toml tenant delete acme --yes")]
    Delete {
        #[command(flatten)]
        name: Which,
        /// Do not wait for this holder, though it may have writes that the ledger has lost
        #[arg(long, value_name = "HOST", value_delimiter = ',')]
        without: Vec<HostName>,
        /// Confirm; only an archive or a backup brings its data back
        #[arg(long)]
        yes: bool,
        /// Store its last writes in this archive, for which no archiver runs; may be repeated
        #[arg(long, value_name = "URL", conflicts_with = "skip_archive")]
        archive: Vec<keelbox_archive::Location>,
        /// Do not wait until every archive has stored its last writes
        #[arg(long)]
        skip_archive: bool,
    },
    /// Erase what hosts keep of a tenant, or of its writes, that the ledger lacks
    Discard(leftovers::Discard),
    /// Write an encrypted backup while the tenant carries on
    Backup(backup::Take),
    /// Go back to a backup, with the tenant's consent
    Restore(backup::Restore),
    /// Make a new tenant from a point in an archive, or from a backup
    Recover(recover::Recover),
    /// Make a new tenant that starts as a copy of a running one
    Clone(recover::Clone),
    /// Write the file with which a tenant audits its own chain; needs authority.toml beside --config
    #[command(after_help = "\
Example:
  keelbox --config admin.toml tenant auditor acme --out acme-auditor.toml
  keelbox --config acme-auditor.toml audit acme")]
    Auditor {
        #[command(flatten)]
        name: Which,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

impl Command {
    /// For an early and clear refusal. The nodes decide.
    fn power(&self) -> Power {
        match self {
            Self::List { .. } | Self::Show { .. } | Self::Credential(credential::Command::List { .. }) => {
                Power::Look
            }
            Self::Create { force: false, .. }
            | Self::SetQuota { .. }
            | Self::SetLimits { .. }
            | Self::Suspend { .. }
            | Self::Resume { .. } => Power::Provision,
            _ => Power::Operate,
        }
    }
}

/// The tenant that an order is for.
#[derive(clap::Args)]
pub struct Which {
    name: TenantName,
    /// Its id, as `tenant show` prints it, so that no other tenant that has the name is taken for it
    #[arg(long)]
    id: Option<TenantId>,
}

impl From<&Which> for Named {
    fn from(Which { name, id }: &Which) -> Self {
        Self { name: name.clone(), id: *id }
    }
}

impl fmt::Display for Which {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.name.fmt(f)
    }
}

#[derive(clap::Args)]
pub struct Format {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

pub async fn run(fleet: &Fleet, command: Command) -> Result<ExitCode> {
    let (admin, access) = fleet.with_power(command.power())?;
    match command {
        Command::Create { name, quota, limits, host, idempotency_key: key, attempts, force, format } => {
            output::require_open()?;
            let admin = admin.taking_lost_names(force);
            let limits = limits.change().applied_to(TenantLimits::default());
            let new = NewTenant { name, quota_bytes: quota, limits, host, key, source: None };
            let creation = async {
                match attempts {
                    Some(path) => admin.create_from(None, &mut Attempts::open(path, &new.name)?, &new).await,
                    None => admin.create_from(None, &mut Vec::new(), &new).await,
                }
            };
            hand_over(&waiting(format!("creating {}", new.name), creation).await?, &format)?;
        }
        Command::CreateMany { count, out, prefix, quota } => {
            create_many(&admin, &access, &prefix, count, quota.unwrap_or(DEFAULT_QUOTA_BYTES), out).await?;
        }
        Command::List { host, format } => {
            let tenants = admin.tenants(host.as_ref()).await?;
            match format.json {
                true => output::json(&tenants)?,
                false => say!("{}", status::table(&tenants)),
            }
        }
        Command::Show { name, format } => match admin.diagnose(&name).await? {
            diagnosis if format.json => output::json(&diagnosis)?,
            diagnosis => show(&diagnosis),
        },
        Command::RotateSecret { name, format } => {
            output::require_open()?;
            hand_over(&waiting("anchoring a new secret", admin.rotate_secret(&name)).await?.into(), &format)?;
        }
        Command::Rekey(args) => rekey::run(&admin, args).await?,
        Command::Credential(command) => credential::run(&admin, command).await?,
        Command::Suspend { name } => {
            waiting(format!("suspending {name}"), admin.suspend_tenant(&name)).await?;
            say!("{name} is suspended.");
        }
        Command::Resume { name } => {
            waiting(format!("resuming {name}"), admin.resume_tenant(&name)).await?;
            say!("{name} takes clients.");
        }
        Command::SetQuota { name, size: bytes } => {
            waiting("anchoring the quota", admin.set_quota(&name, bytes)).await?;
            say!("The quota of {name} is {}.", size(bytes));
        }
        Command::SetLimits { name, limits, format } => {
            ensure!(
                limits.change() != LimitsChange::default(),
                Code::Usage.saying("give one or more of --requests, --traffic and --connections")
            );
            match waiting("anchoring the limits", admin.set_limits(&name, limits.change())).await? {
                limits if format.json => output::json(&limits)?,
                limits => say!("The limits of {name} are: {}.", limits::describe(&limits)),
            }
        }
        Command::Move { name, to } => {
            waiting(format!("moving {name} to {to}"), admin.move_tenant(&name, &to)).await?;
            say!("{name} is served by {to}.");
        }
        Command::Delete { name, without, yes, archive, skip_archive } => {
            let admin = admin.going_without(without);
            ensure!(
                yes,
                Code::Usage
                    .saying(format!("this deletes {name} and all its data for good; add --yes to do it"))
            );
            let unarchived = if skip_archive { Unarchived::GiveUp } else { Unarchived::Await };
            let Some(head) = admin.head_to_delete(&Named::from(&name)).await? else {
                say!("That {name} was deleted earlier. A later tenant has had its name, and is not touched.");
                return Ok(ExitCode::SUCCESS);
            };
            let deletion = admin.delete_with(head.clone(), unarchived);
            let deletion = super::archive::during((&admin, &access), &archive, &head, deletion);
            let untold = waiting(format!("deleting {name}"), deletion).await?;
            say!("Deleted {name}.");
            untold
                .iter()
                .for_each(|host| say!("{host} does not answer, and removes its copy when it is back."));
        }
        Command::Discard(args) => return leftovers::discard(&admin, &args).await,
        Command::Backup(args) => backup::take(&admin, &args).await?,
        Command::Restore(args) => {
            return backup::restore(&admin.going_without(args.without.clone()), &args).await;
        }
        Command::Recover(args) => recover::recover(&admin, &args).await?,
        Command::Clone(args) => recover::clone(&admin, &args).await?,
        Command::Auditor { name, out } => {
            FleetFolder::beside(&access)?.auditor(&admin.head(&name).await?)?.write(&out)?;
            say!("Wrote {}. It can read this tenant's chain, and nothing else.", out.display());
        }
    }
    Ok(ExitCode::SUCCESS)
}

pub async fn waiting<T>(doing: impl Into<String>, work: impl Future<Output = T>) -> T {
    let _bar = progress(doing, Progress::Time);
    work.await
}

fn hand_over(credentials: &Created, format: &Format) -> Result<()> {
    hand_over_as(credentials, credentials, format)
}

/// `json` holds the credentials too.
pub fn hand_over_as(credentials: &Created, json: &impl serde::Serialize, format: &Format) -> Result<()> {
    let Created { name, secret, host } = credentials;
    let withheld = format!(
        "(not shown, since it has been rotated or the tenant is over a day old; `keelbox tenant rotate-secret {name}` \
         gives a new one)"
    );
    let secret = secret.as_ref().map_or(&*withheld, |it| it.as_str());
    let delivered = match format.json {
        true => output::json(json),
        false => output::deliver(format_args!("name    {name}\nsecret  {secret}\nhost    {host}")),
    };
    delivered.with_context(|| {
        format!("{name} has a secret that nobody has seen; run `keelbox tenant rotate-secret {name}`")
    })
}

async fn create_many(
    admin: &Admin,
    access: &Access,
    prefix: &str,
    count: usize,
    quota: u64,
    out: PathBuf,
) -> Result<()> {
    // What cannot be written is refused before any tenant is created.
    let (ca, ca_path) = (files::read(&access.folder().join(CA_FILE))?, out.with_file_name(CA_FILE));
    let target = |path| files::Replacement::begin(path)?.target();
    ensure!(
        target(&out)? != target(&ca_path)?,
        "{CA_FILE} is put beside the cluster file, which needs another name"
    );
    let names =
        bulk::create_missing(admin, access, prefix, count, quota, bulk::Deleted::AreCreatedAgain).await?;
    let cluster = Cluster {
        ca: CA_FILE.into(),
        admin_config: access.path.clone(),
        ledger: access.replicas.iter().map(Node::process).collect(),
        hosts: access.hosts.iter().map(Node::process).collect(),
        tenants: bulk::entries(admin, |name| names.contains(name)).await?,
    };
    files::write_public(&ca_path, &ca)?;
    cluster.write(&out)?;
    say!("Wrote {}, with the secrets of {} tenants.", out.display(), cluster.tenants.len());
    Ok(())
}

fn show(diagnosis: &Diagnosis) {
    let Diagnosis { status, id, public_key, version, holders, advice, .. } = diagnosis;
    let known = |bytes: Option<u64>| bytes.map_or("unknown".to_owned(), size);
    let headline = format!("{} is {} on {}. {}", status.name, status.state, status.host, status.reason);
    say!("{}", headline.trim_end());
    say!("\nchain       generation {}, slot {}, version {version}", status.generation, status.anchor);
    say!("id          {id}\npublic key  {public_key}");
    say!("quota       {}\nused        {}", size(diagnosis.quota_bytes), known(diagnosis.used_bytes));
    say!("on disk     {}", known(diagnosis.disk_bytes));
    say!("limits      {}\n", limits::describe(&status.limits));
    let row = |copy: &Holder| {
        let found = copy.found_version.map_or("-".to_owned(), |version| version.to_string());
        let cells: [&dyn ToString; 6] =
            [&copy.host, &copy.role, &copy.state, &copy.expected_version, &found, &copy.detail];
        cells.map(ToString::to_string)
    };
    say!(
        "{}",
        output::table(["COPY", "ROLE", "STATE", "EXPECTED", "FOUND", "DETAIL"], holders.iter().map(row))
    );
    if !advice.is_empty() {
        say!("\nNext: {advice}");
    }
}

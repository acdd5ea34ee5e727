//! `keelbox tenant backup`, `tenant restore`, `verify-backup` and `authorise-restore`.

use std::{
    io::IsTerminal,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use keelbox_admin::{
    Admin, Code, Named,
    backup::Backup,
    rewind::{LEDGER_WENT_BACK, WENT_BACK_ADVICE},
};
use keelbox_chain::{Digest, Head, HostName, PublicKey};
use keelbox_enclave::admin::RestoreRequest;
use keelbox_fleet::files::Replacement;
use keelbox_seal::Secret;

use super::{size, tenant::Which};
use crate::output::{self, Progress, progress, say};

/// Nothing was restored: the tenant has yet to authorise it.
const AWAITS_CONSENT: u8 = 3;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  keelbox --config admin.toml tenant backup acme --out acme.backup")]
pub struct Take {
    #[command(flatten)]
    name: Which,
    /// The file to write; it appears only once it is whole
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub async fn take(admin: &Admin, args: &Take) -> Result<()> {
    let (replacement, bar) = (Replacement::begin(&args.out)?, progress("backing up", Progress::Bytes(0)));
    replacement.clear_folder();
    let file = Box::new(tokio::fs::File::from_std(replacement.file().try_clone()?));
    let head =
        admin.back_up(&args.name, file, |done, all| bar.update(|it| (it.set_len(all), it.set_pos(done)).0));
    let head = head.await?;
    replacement.finish()?;
    drop(bar);
    say!("Wrote {}: {}.", args.out.display(), contents(&head));
    Ok(())
}

fn contents(head: &Head) -> String {
    format!("{} at version {} (slot {})", head.descriptor().name, head.version().number, head.slot())
}

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  keelbox verify-backup acme.backup --public-key KEY   # KEY is in `tenant show acme`"
)]
pub struct Verify {
    file: PathBuf,
    /// The key that must have signed it; without this, compare the one that is printed
    #[arg(long, value_name = "HEX")]
    public_key: Option<PublicKey>,
}

pub async fn open(path: &Path) -> Result<Backup> {
    let is_url = !path.exists() && path.to_string_lossy().contains("://");
    ensure!(
        !is_url && !path.is_dir(),
        Code::Usage.saying(format!(
            "{} is no backup's file; if it is an archive, use `keelbox tenant recover` or `keelbox archive verify`",
            path.display()
        ))
    );
    let file =
        tokio::fs::File::open(path).await.with_context(|| format!("cannot read {}", path.display()))?;
    Backup::open(Box::new(file))
        .await
        .with_context(|| Code::Damaged.saying(format!("cannot use {}", path.display())))
}

async fn verified(path: &Path) -> Result<Backup> {
    let mut backup = open(path).await?;
    let bar = progress("verifying the backup", Progress::Bytes(backup.bytes()));
    backup
        .verify(|bytes| bar.inc(bytes))
        .await
        .with_context(|| Code::Damaged.saying(format!("cannot use {}", path.display())))?;
    Ok(backup)
}

pub async fn verify(args: &Verify) -> Result<()> {
    let (mut backup, file) = (verified(&args.file).await?, args.file.display());
    backup.require_end().await.with_context(|| Code::Damaged.saying(format!("{file} is not one backup")))?;
    let key = backup.head().descriptor().public_key;
    ensure!(args.public_key.is_none_or(|expected| expected == key), "{file} is signed by another key, {key}");
    say!("{file} is whole: {}, {}.\nSigned by {key}", contents(backup.head()), size(backup.bytes()));
    Ok(())
}

#[derive(clap::Args)]
#[command(after_help = "\
A restore takes three steps, with no write to the tenant in between:
  keelbox --config admin.toml tenant restore acme --from acme.backup    # shows the loss; exits 3
  keelbox authorise-restore REQUEST                                     # the tenant, with its secret
  keelbox --config admin.toml tenant restore acme --from acme.backup --authorisation TOKEN")]
pub struct Restore {
    #[command(flatten)]
    name: Which,
    /// The backup
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// The tenant's consent; without it, nothing is changed
    #[arg(long, alias = "authorization", value_name = "TOKEN", value_parser = parse_token)]
    authorisation: Option<Digest>,
    /// The host that will serve the tenant [default: its owner]
    #[arg(long, value_name = "HOST")]
    on: Option<HostName>,
    /// Do not wait for this holder, though it may have writes that the ledger has lost
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    pub without: Vec<HostName>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn parse_token(text: &str) -> Result<Digest> {
    text.trim().parse().ok().context("a token is the 64 hex digits that `keelbox authorise-restore` prints")
}

pub async fn restore(admin: &Admin, args: &Restore) -> Result<ExitCode> {
    let backup =
        if args.authorisation.is_some() { open(&args.from).await? } else { verified(&args.from).await? };
    let name = &backup.head().descriptor().name;
    let (meant, id, file) = (Named::from(&args.name), backup.head().tenant(), args.from.display());
    ensure!(*name == meant.name, "{file} is a backup of {name}, not of {meant}");
    ensure!(meant.id.is_none_or(|it| it == id), "{file} is a backup of the {name} whose id is {id}");
    let Some(authorisation) = args.authorisation else {
        let (request, is_disputed) = admin.restore_request(backup.head()).await?;
        if is_disputed {
            eprintln!("{name} cannot be restored yet, since {LEDGER_WENT_BACK}.\n{WENT_BACK_ADVICE}\n");
        }
        let text = hex::encode(request.message());
        if args.json {
            output::json(&serde_json::json!({"request": text, "loss": loss(&request)}))?;
        } else {
            say!(
                "{}\n\nNothing has changed. To consent, the tenant stops writing and runs:\n",
                loss(&request)
            );
            say!(
                "  keelbox authorise-restore {text}\n\nThen run this command again with --authorisation TOKEN."
            );
        }
        return Ok(AWAITS_CONSENT.into());
    };
    let bar = progress("restoring", Progress::Bytes(backup.bytes()));
    let restored = admin.restore(backup, authorisation, args.on.as_ref(), |bytes| bar.inc(bytes)).await?;
    drop(bar);
    match (args.json, restored.earlier) {
        (true, earlier) => output::json(&serde_json::json!({"slot": restored.slot, "earlier": earlier}))?,
        (false, true) => {
            say!("This restore was already done, in slot {}. Nothing has changed.", restored.slot)
        }
        (false, false) => say!("Restored {}. Slot {} of its chain records it.", args.name, restored.slot),
    }
    Ok(ExitCode::SUCCESS)
}

fn loss(request: &RestoreRequest) -> String {
    let RestoreRequest { name, head_slot, head_version, target_slot, target, loses_nothing, .. } = request;
    let lost = match loses_nothing {
        true => "The ledger names that very version, so no write that it has recorded would be lost.",
        false => "A restore LOSES every write that has been acknowledged and is not in the backup.",
    };
    format!(
        "{name} is at version {head_version} (slot {head_slot}). The backup holds version {} (slot {target_slot}).\n{lost}",
        target.number
    )
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  KEELBOX_SECRET=... keelbox authorise-restore REQUEST

It needs no fleet. It says on standard error what would be lost, and prints the token for the operator.
Without KEELBOX_SECRET, it reads the tenant's secret from standard input.")]
pub struct Authorise {
    /// What the operator's `keelbox tenant restore` printed
    request: String,
}

pub fn authorise(args: &Authorise) -> Result<()> {
    let request =
        hex::decode(args.request.trim()).ok().and_then(|bytes| RestoreRequest::from_message(&bytes));
    let request = request.context("this is not a whole restore request of this release; copy it again")?;
    eprintln!("{}", loss(&request));
    let secret = match std::env::var("KEELBOX_SECRET") {
        Ok(secret) => secret,
        Err(_) if std::io::stdin().is_terminal() => {
            eprint!("To consent, enter the tenant's secret: ");
            console::Term::stderr().read_secure_line()?
        }
        Err(_) => std::io::stdin().lines().next().transpose()?.unwrap_or_default(),
    };
    ensure!(!secret.trim().is_empty(), "no secret was given, so nothing is authorised");
    say!("{}", request.token(&Secret::from(secret.trim().to_owned())));
    Ok(())
}

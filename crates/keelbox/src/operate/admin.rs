//! `keelbox admin`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use keelbox_admin::Code;
use keelbox_chain::Label;
use keelbox_fleet::{Access, FleetFolder, files};
use keelbox_seal::{Administrator, Identity, Peer, Power, Role};
use serde_json::{Value, json};

use super::{
    Fleet, MACHINE,
    tenant::{CA_FILE, Format, waiting},
};
use crate::output::{self, say};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml admin issue signups --role provisioner --out signups.toml
  keelbox --config admin.toml admin list
  keelbox --config admin.toml admin revoke signups")]
pub enum Command {
    /// Write a new credential to a file, which is then used as --config
    #[command(
        after_help = "Example:\n  keelbox --config admin.toml admin issue billing --role viewer --out billing.toml"
    )]
    Issue {
        /// What `audit` will call it; no label is given out twice
        label: Label,
        #[arg(long)]
        role: Title,
        /// The file to write; ca.pem is put beside it
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// For when no operator's file is left: issue an operator with the authority.toml beside --config
        #[arg(long)]
        by_authority: bool,
        #[command(flatten)]
        format: Format,
    },
    /// List every credential, with its role and who issued it
    #[command(after_help = "Example:\n  keelbox --config admin.toml admin list --json")]
    List {
        #[command(flatten)]
        format: Format,
    },
    /// End a credential for good; the first one's label is `admin`
    #[command(after_help = "Example:\n  keelbox --config admin.toml admin revoke billing")]
    Revoke {
        label: Label,
        /// For a stolen operator's file: also revoke all that it has issued, and that those have issued
        #[arg(long)]
        with_issued: bool,
        /// Keep what it has issued; an operator that has issued any needs this flag or --with-issued
        #[arg(long, conflicts_with = "with_issued")]
        keep_issued: bool,
        #[command(flatten)]
        format: Format,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Title {
    /// Reads status, usage and chains
    Viewer,
    /// Also creates, limits and suspends tenants, and never learns an existing one's secret or data
    Provisioner,
    /// Does everything
    Operator,
}

impl From<Title> for Role {
    fn from(title: Title) -> Self {
        match title {
            Title::Viewer => Self::Viewer,
            Title::Provisioner => Self::Provisioner,
            Title::Operator => Self::Administrator,
        }
    }
}

pub async fn run(fleet: &Fleet, command: Command) -> Result<()> {
    let access = fleet.access()?;
    match command {
        Command::Issue { label, role, out, by_authority, format } => {
            let (role, doing) = (Role::from(role), format!("issuing {label}"));
            waiting(doing, issue(fleet, access, Peer::new(role, label.as_str()), &out, by_authority)).await?;
            let (role, out) = (role.title(), out.display().to_string());
            match format.json {
                true => output::json(&json!({"label": label, "role": role, "file": out}))?,
                false => say!("Wrote {out}, for the {role} {label}. Keep it private."),
            }
        }
        Command::List { format } => show(&fleet.with_power(Power::Look)?.0.administrators().await?, &format)?,
        Command::Revoke { label, with_issued, keep_issued, format } => {
            let with_issued = (with_issued || keep_issued).then_some(with_issued);
            // An operator may revoke itself, which must not end the command.
            let admin = super::connect(&access, fleet.timeout)?;
            let all =
                waiting(format!("revoking {label}"), admin.revoke_administrator(&label, with_issued)).await?;
            show(&all, &format)?;
            let left = all.iter().filter(|it| it.issued_by.as_ref() == Some(&label) && !it.is_revoked);
            let left = Vec::from_iter(left.map(|it| it.label.as_str())).join(", ");
            if !format.json && !left.is_empty() {
                say!("\n{label} is revoked. It had issued these, which still work: {left}.");
            }
        }
    }
    Ok(())
}

/// The file is written first, so that the fleet never counts on an operator whose key nobody has.
async fn issue(fleet: &Fleet, access: Access, peer: Peer, out: &Path, by_authority: bool) -> Result<()> {
    let fresh = if by_authority {
        anyhow::ensure!(
            peer.role.may(Power::Operate),
            Code::Usage.saying("--by-authority needs --role operator")
        );
        FleetFolder::beside(&access)?.credential(peer)?
    } else {
        access.credential.peer.require(Power::Operate).map_err(|cause| Code::Forbidden.saying(cause))?;
        access.credential.nominate(&MACHINE, peer)
    };
    let earlier = left_by_earlier_run(out, &fresh)?;
    let is_new = earlier.is_none();
    let issued = access.with_credential(earlier.unwrap_or(fresh));
    let admin = super::connect(if by_authority { &issued } else { &access }, fleet.timeout)?;
    issued.write(out)?;
    let doubt = admin.doubt();
    if let Err(error) = admin.issue(&issued.credential).await {
        let error = doubt.error().unwrap_or(error);
        if is_new && Code::of(&error) != Code::Unavailable {
            fs::remove_file(out)?;
        }
        return Err(error);
    }
    match fs::read(access.folder().join(CA_FILE)) {
        Ok(ca) if !out.with_file_name(CA_FILE).exists() => {
            files::write_public(&out.with_file_name(CA_FILE), &ca)
        }
        _ => Ok(()),
    }
}

/// The credential in `out`, if the same command has been run before. Any other file there may be somebody's only key.
fn left_by_earlier_run(out: &Path, wanted: &Identity) -> Result<Option<Identity>> {
    if !fs::metadata(out).is_ok_and(|found| found.is_file() && found.len() > 0) {
        return Ok(None);
    }
    let found = Access::read(out).ok().map(|access| access.credential);
    let same = found.filter(|found| (&found.peer, found.fleet()) == (&wanted.peer, wanted.fleet()));
    same.map(Some).with_context(|| {
        Code::Usage.saying(format!("{} exists, and holds something else; name a new file", out.display()))
    })
}

pub fn as_json(all: &[Administrator]) -> Value {
    let entry = |it: &Administrator| json!({"label": it.label, "role": it.role.title(), "issued_by": it.issued_by, "revoked": it.is_revoked});
    all.iter().map(entry).collect()
}

fn show(all: &[Administrator], format: &Format) -> Result<()> {
    if format.json {
        return output::json(&as_json(all));
    }
    let row = |it: &Administrator| {
        let issuer = it.issued_by.as_ref().map_or("authority.toml", Label::as_str);
        [it.label.as_str(), it.role.title(), issuer, if it.is_revoked { "revoked" } else { "active" }]
            .map(String::from)
    };
    say!("{}", output::table(["LABEL", "ROLE", "ISSUED BY", "STATE"], all.iter().map(row)));
    Ok(())
}

//! The command line of `keelbox run`.

use crate::SECRET_VARIABLE;
use crate::volume::Login;
use anyhow::{Context, Result};
use std::ffi::OsString;
use std::num::NonZeroU16;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  export KEELBOX_SECRET=...
  keelbox run --address host-0.example.com:6379 --ca ca.pem --tenant acme -- bash
  keelbox run --address host-0.example.com:6379 --ca ca.pem --tenant acme \\
    --publish 127.0.0.1:8443=8080 -- python3 \"$PWD/app.py\"

The command starts in the volume, so name files outside it by their full paths. The exit status is the
command's, or 75 if the volume was lost, or 125 if the command was never started.")]
pub struct Args {
    #[command(flatten)]
    pub(crate) login: LoginArgs,
    /// The tenant's volume to run on; it is made on first use
    #[arg(long, value_name = "NAME", default_value = "main")]
    pub(crate) volume: String,
    /// Pass connections to this address on to a port of the command's 127.0.0.1
    #[arg(long, value_name = "LISTEN_ADDRESS=PORT", value_parser = parse_publish)]
    pub(crate) publish: Vec<Route>,
    /// Let the command reach an address, at a port of its own 127.0.0.1
    #[arg(long, value_name = "PORT=ADDRESS", value_parser = parse_connect)]
    pub(crate) connect: Vec<Route>,
    /// The command and its arguments
    #[arg(value_name = "COMMAND", required = true, trailing_var_arg = true)]
    pub(crate) command: Vec<OsString>,
}

/// The secret is never a flag, since any user of the machine can read those.
#[derive(clap::Args)]
pub struct LoginArgs {
    /// Any host's records address, or a balancer's; repeat it to ride out the loss of a host
    #[arg(long = "address", value_name = "ADDRESS", required = true, value_parser = parse_address)]
    addresses: Vec<String>,
    /// The fleet's certificate authority
    #[arg(long, value_name = "FILE")]
    ca: PathBuf,
    /// The tenant, whose secret is in KEELBOX_SECRET
    #[arg(long, value_name = "NAME")]
    tenant: String,
}

impl LoginArgs {
    pub fn read(&self) -> Result<Login> {
        let secret = std::env::var(SECRET_VARIABLE).unwrap_or_default().trim().to_owned();
        anyhow::ensure!(!secret.is_empty(), "set {SECRET_VARIABLE} to the secret of {}", self.tenant);
        let ca = std::fs::read(&self.ca).with_context(|| format!("cannot read {}", self.ca.display()))?;
        // Some editors begin a file with a byte order mark.
        let ca = ca.strip_prefix(b"\xef\xbb\xbf").unwrap_or(&ca).to_vec();
        Ok(Login { addresses: self.addresses.clone(), ca, tenant: self.tenant.clone(), secret })
    }
}

/// Joins an address outside the sandbox and a port inside it.
#[derive(Clone)]
pub(crate) struct Route {
    pub address: String,
    pub port: u16,
}

fn parse_publish(text: &str) -> Result<Route> {
    let route = text.split_once('=').and_then(|(address, port)| route(address, port));
    route.context("write it like 127.0.0.1:8443=8080: where to listen, then the command's port")
}

fn parse_connect(text: &str) -> Result<Route> {
    let route = text.split_once('=').and_then(|(port, address)| route(address, port));
    route.context("write it like 5432=db.example.com:5432: the command's port, then where it leads")
}

fn route(address: &str, port: &str) -> Option<Route> {
    Some(Route { address: parse_address(address).ok()?, port: port.trim().parse::<NonZeroU16>().ok()?.get() })
}

fn parse_address(text: &str) -> Result<String> {
    let parts = text.trim().rsplit_once(':');
    let is_valid = parts.is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains('/') && port.parse::<NonZeroU16>().is_ok()
    });
    is_valid.then(|| text.trim().into()).context("write a host and a port, like 127.0.0.1:6379")
}

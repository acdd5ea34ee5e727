//! The command line of `keelbox run`.

use crate::SECRET_VARIABLE;
use crate::gate::Target;
use crate::restart::{self, Credentials};
use crate::sandbox::{Image, Names};
use crate::secret::SecretFile;
use crate::volume::{Login, Terms};
use anyhow::{Context, Result, bail, ensure};
use keelbox_volume::{holder::SessionId, protocol::check_name};
use rustls::pki_types::ServerName;
use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::num::NonZeroU16;
use std::os::unix::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  export KEELBOX_SECRET=...
  keelbox run --address host-0.example.com:6379 --ca ca.pem --tenant acme -- bash
  keelbox run --address host-0.example.com:6379 --ca ca.pem --tenant acme \\
    --publish 127.0.0.1:8443=8080 -- python3 \"$PWD/app.py\"
  keelbox run --address host-0.example.com:6379 --ca ca.pem --tenant acme \\
    --no-volume --restart --records 6379 --link 5432=db:5432 -- python3 worker.py
  keelbox run --address host-0.example.com:6379 --ca ca.pem --tenant acme \\
    --rootfs images/signer --must-exist --connect /var/run/platform.sock -- /app/signer

The command starts in the volume, so name files outside it by their full paths. The exit status is the
command's, or 75 if the volume or an early answer was lost, or 125 if the command was never started.")]
pub struct Args {
    #[command(flatten)]
    pub(crate) login: LoginArgs,
    #[command(flatten)]
    way: WayArgs,
    /// The tenant's volume to run on; it is made on first use
    #[arg(long, value_name = "NAME", default_value = "main")]
    pub(crate) volume: String,
    /// Run on no volume, beside any number of other runs; the command can write only scratch files
    #[arg(long, conflicts_with = "volume")]
    pub(crate) no_volume: bool,
    // It keeps a mistyped name from giving a program an empty volume. It is off since some run must make the volume, so give it
    // to every later run. See journal/images.md.
    /// Fail if there is no such volume, instead of making an empty one
    #[arg(long, conflicts_with = "no_volume")]
    must_exist: bool,
    /// Make this folder, an unpacked container image, the command's read-only root
    #[arg(long, value_name = "DIR")]
    pub(crate) rootfs: Option<PathBuf>,
    /// Where the volume lies in that root
    #[arg(
        long,
        value_name = "PATH",
        default_value = "/data",
        requires = "rootfs",
        conflicts_with = "no_volume"
    )]
    mount: PathBuf,
    /// Give the command this variable, by default with the value that it has here; with --rootfs it inherits no others
    #[arg(long, value_name = "NAME[=VALUE]", value_parser = parse_variable)]
    pub(crate) env: Vec<(OsString, OsString)>,
    /// Pass connections to this address on to a port of the command's 127.0.0.1
    #[arg(long, value_name = "LISTEN_ADDRESS=PORT", value_parser = parse_publish)]
    pub(crate) publish: Vec<Route>,
    /// Let the command reach a server under its own name, or an address at a port of the command's 127.0.0.1; an address may be
    /// a Unix socket's path, and with --rootfs the command may call such a socket by a path
    #[arg(long, value_name = "NAME:PORT[=ADDRESS] | PORT=ADDRESS | PATH[=PATH]", value_parser = parse_connect)]
    pub(crate) connect: Vec<Call>,
    /// Give the command its tenant's records at this port of its own 127.0.0.1, with no TLS or login
    #[arg(long, value_name = "PORT")]
    pub(crate) records: Option<NonZeroU16>,
    /// Offer this port of the command's to the tenant's other runs
    #[arg(long, value_name = "PORT", conflicts_with = "no_volume")]
    pub(crate) serve: Vec<NonZeroU16>,
    /// Let the command reach a port that the run on another volume serves, at a port of its own 127.0.0.1
    #[arg(long, value_name = "PORT=VOLUME:PORT", value_parser = parse_link)]
    pub(crate) link: Vec<Link>,
    /// Start the command afresh, instead of exiting with 75, if an answer that it has had early is lost
    #[arg(long)]
    pub(crate) restart: bool,
    /// Make a socket here, through which `keelbox exec` and `keelbox restart` reach this run
    #[arg(long, value_name = "PATH")]
    pub(crate) control: Option<PathBuf>,
    /// The command and its arguments
    #[arg(value_name = "COMMAND", required = true, trailing_var_arg = true)]
    pub(crate) command: Vec<OsString>,
}

impl Args {
    /// Where the run listens inside the sandbox: for `--connect`, then `--link`, then `--records`. Also gives the names of those places.
    pub(crate) fn inner_addresses(&self) -> Result<(Vec<SocketAddrV4>, Names)> {
        let calls = self.connect.iter().filter_map(|call| match &call.called {
            Called::Port { name, port } => Some((name.as_deref(), *port)),
            Called::Socket(_) => None,
        });
        let ports = self.link.iter().map(|link| link.port).chain(self.records.map(NonZeroU16::get));
        let (mut addresses, mut names) = (Vec::new(), Names::default());
        for (name, port) in calls.chain(ports.map(|port| (None, port))) {
            let address = SocketAddrV4::new(name.map_or(Ipv4Addr::LOCALHOST, |name| names.add(name)), port);
            let is_served = name.is_none() && self.serve.iter().any(|it| it.get() == port);
            match name {
                _ if !is_served && !addresses.contains(&address) => addresses.push(address),
                Some(name) => bail!("two flags name {name}:{port}"),
                None => bail!("two flags name the command's port {port}"),
            }
        }
        Ok((addresses, names))
    }

    pub(crate) fn image(&self) -> Result<Option<Image>> {
        let mut sockets = self.connect.iter().filter_map(|call| match &call.called {
            Called::Socket(path) => Some(path.as_path()),
            Called::Port { .. } => None,
        });
        let Some(folder) = &self.rootfs else {
            let Some(path) = sockets.next().map(Path::display) else { return Ok(None) };
            bail!(
                "the command can call {path} only with --rootfs; give it a port instead, like --connect 8090={path}"
            );
        };
        let image = Image::open(folder, (!self.no_volume).then_some(&self.mount), sockets);
        image.map(Some).with_context(|| format!("--rootfs {}", folder.display()))
    }

    /// The command's ports that others may call.
    pub(crate) fn offered_ports(&self) -> Vec<u16> {
        self.publish.iter().map(|route| route.port).chain(self.serve.iter().map(|port| port.get())).collect()
    }

    pub(crate) fn terms(&self, succeeds: Option<SessionId>) -> Terms {
        let has_peers = !self.serve.is_empty() || !self.link.is_empty();
        Terms {
            volume: (!self.no_volume).then(|| self.volume.clone()),
            is_early: self.records.is_some() || has_peers,
            has_peers,
            is_indirect: self.way.indirect,
            served: self.serve.iter().map(|port| port.get()).collect(),
            succeeds,
            must_exist: self.must_exist,
        }
    }
}

#[derive(clap::Args)]
pub(crate) struct WayArgs {
    // It gains a fixed list of addresses, for a firewall that reports others. It is off since a relay costs the fleet more than the
    // request does. See journal/connect.md.
    /// Dial only the given addresses, and never the owner's own
    #[arg(long)]
    pub indirect: bool,
}

/// The secret is never a flag, since any user of the machine can read those.
#[derive(clap::Args)]
pub struct LoginArgs {
    /// Any host's records address, or a balancer's; repeat it to ride out the loss of a host
    #[arg(long = "address", value_name = "ADDRESS", required = true, value_parser = parse_address)]
    addresses: Vec<String>,
    /// The fleet's certificate authority
    #[arg(long, value_name = "FILE")]
    pub(crate) ca: PathBuf,
    /// The tenant, whose secret is in KEELBOX_SECRET
    #[arg(long, value_name = "NAME")]
    tenant: String,
    /// Take the secret from this file instead; it is read again when the secret has been revoked, and a run needs it on a tmpfs of its own
    #[arg(long, value_name = "FILE")]
    pub(crate) secret_file: Option<PathBuf>,
}

impl LoginArgs {
    /// For a command that runs no program.
    pub fn read(&self) -> Result<Login> {
        self.complete(self.secret_file.as_deref().map(crate::secret::read).transpose()?, None)
    }

    /// The same, for one that reads the file again when its secret has ended.
    pub(crate) fn read_for_a_relay(&self) -> Result<Login> {
        let secret_file = self.secret_file.as_deref().map(|path| Arc::new(SecretFile::anywhere(path)));
        Ok(Login { secret_file, ..self.read()? })
    }

    /// A fresh start reads nothing again that it has `inherited`.
    pub(crate) fn read_for_a_run(&self, inherited: Option<Credentials>) -> Result<Login> {
        let (ca, taken) = inherited.map(|it| (it.ca, it.taken)).unzip();
        let file =
            self.secret_file.as_ref().map(|it| SecretFile::for_a_run(it, taken.flatten())).transpose()?;
        let login = self.complete(file.as_ref().map(|it| it.taken().secret), ca)?;
        Ok(Login { secret_file: file.map(Arc::new), ..login })
    }

    fn complete(&self, secret: Option<String>, ca: Option<Vec<u8>>) -> Result<Login> {
        let secret =
            secret.unwrap_or_else(|| std::env::var(SECRET_VARIABLE).unwrap_or_default().trim().into());
        ensure!(!secret.is_empty(), "set {SECRET_VARIABLE} to the secret of {}", self.tenant);
        let ca = ca.map_or_else(|| std::fs::read(&self.ca), Ok);
        let ca = ca.with_context(|| format!("cannot read {}", self.ca.display()))?;
        // Some editors begin a file with a byte order mark.
        let ca = ca.strip_prefix(b"\xef\xbb\xbf").unwrap_or(&ca).to_vec();
        Ok(Login {
            addresses: self.addresses.clone(),
            ca,
            tenant: self.tenant.clone(),
            secret,
            secret_file: None,
        })
    }
}

/// Joins an address outside the sandbox and a port inside it.
#[derive(Clone)]
pub(crate) struct Route {
    pub address: String,
    pub port: u16,
}

/// What `--connect` allows.
#[derive(Clone)]
pub(crate) struct Call {
    pub called: Called,
    pub target: Target,
}

/// What the command calls.
#[derive(Clone)]
pub(crate) enum Called {
    /// With no name, it is one of its own 127.0.0.1.
    Port {
        name: Option<String>,
        port: u16,
    },
    Socket(PathBuf),
}

/// Joins a port inside the sandbox and one that another run serves.
#[derive(Clone)]
pub(crate) struct Link {
    pub port: u16,
    pub volume: String,
    pub served: u16,
}

fn parse_link(text: &str) -> Result<Link> {
    let number = |text: &str| text.trim().parse().ok().map(NonZeroU16::get);
    let link = text.split_once('=').and_then(|(port, to)| {
        let (volume, served) = to.split_once(':')?;
        Some(Link { port: number(port)?, volume: volume.trim().into(), served: number(served)? })
    });
    let link = link.context(
        "write it like 5432=db:5432: the command's port, then a volume and the port that its run serves",
    )?;
    Ok(check_name(&link.volume).map(|()| link)?)
}

fn parse_publish(text: &str) -> Result<Route> {
    let route = text.split_once('=').and_then(|(address, port)| route(address, port));
    route.context("write it like 127.0.0.1:8443=8080: where to listen, then the command's port")
}

fn parse_connect(text: &str) -> Result<Call> {
    const FORMS: &str = "write it like api.example.com:443, or like 5432=db.example.com:5432: \
                         what the command calls, then where that leads";
    let (called, address) = text.split_once('=').unwrap_or((text, text));
    let target = match socket_path(address)? {
        Some(path) => Target::Unix(path),
        None => Target::Tcp(parse_address(address).ok().context(FORMS)?),
    };
    if let Some(path) = socket_path(called)? {
        // A TCP server counts on a reset to tell a killed caller, and a Unix socket would not show us one.
        ensure!(matches!(target, Target::Unix(_)), "a socket's path can lead only to another socket's");
        return Ok(Call { called: Called::Socket(path), target });
    }
    let (name, port) = called.rsplit_once(':').unwrap_or(("localhost", called));
    let port = port.trim().parse::<NonZeroU16>().ok().context(FORMS)?.get();
    let name = name.trim().trim_end_matches('.').to_ascii_lowercase();
    match ServerName::try_from(name.trim_matches(['[', ']'])).ok().context(FORMS)? {
        _ if ["localhost", "127.0.0.1"].contains(&&*name) => {
            Ok(Call { called: Called::Port { name: None, port }, target })
        }
        ServerName::DnsName(_) => Ok(Call { called: Called::Port { name: Some(name), port }, target }),
        _ => bail!("the command can call only names, and its own 127.0.0.1; write it like {port}={target}"),
    }
}

/// The path, if `text` names a Unix socket.
fn socket_path(text: &str) -> Result<Option<PathBuf>> {
    let text = text.trim();
    // `unix:5432` is a host and a port.
    let marked = text.strip_prefix("unix://").or(text.strip_prefix("unix:"));
    let marked = marked.filter(|it| !it.is_empty() && it.parse::<u16>().is_err());
    let plain = ["/", "./", "../"].iter().any(|it| text.starts_with(it)).then_some(text);
    let Some(path) = marked.or(plain) else { return Ok(None) };
    SocketAddr::from_pathname(path).ok().context("a socket's path has at most 107 bytes")?;
    Ok(Some(path.into()))
}

fn parse_variable(text: &str) -> Result<(OsString, OsString)> {
    let (name, value) = text.split_once('=').map_or((text, None), |(name, value)| (name, Some(value.into())));
    let name = name.trim();
    ensure!(!name.is_empty(), "write it like NAME=VALUE, or like NAME for the value that it has here");
    ensure!(![SECRET_VARIABLE, restart::VARIABLE].contains(&name), "the command never gets {name}");
    Ok((name.into(), value.or_else(|| std::env::var_os(name)).with_context(|| format!("{name} is not set"))?))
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

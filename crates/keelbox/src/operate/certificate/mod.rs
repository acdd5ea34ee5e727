//! `keelbox certificate`.

mod caa;

use std::{
    collections::BTreeSet,
    fs::File,
    io::Read,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use keelbox_admin::{
    Admin, Code,
    certificate::{
        Showing,
        chain::{self, Facts, MAX_FILE_BYTES},
    },
};
use keelbox_machine::Machine;
use rustls::pki_types::DnsName;
use serde_json::json;

use crate::output::{self, say};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Example:
  keelbox --config admin.toml certificate request files.example.com > files.csr
  keelbox --config admin.toml certificate install fullchain.pem")]
pub enum Command {
    /// Print a signing request for a certificate authority; its key stays in the enclaves
    #[command(
        after_help = "Example:\n  keelbox --config admin.toml certificate request files.example.com > files.csr"
    )]
    Request {
        /// The DNS names that browsers will use; *.example.com is allowed
        #[arg(value_name = "NAME", required = true, num_args = 1..=100, value_delimiter = ',', value_parser = parse_name)]
        names: Vec<String>,
        /// Which of the fleet's 256 keys to use, for an authority that wants a new one
        #[arg(long, value_name = "N", default_value = "0")]
        key: u8,
    },
    /// Have every host serve the certificate that came back, or its renewal, with no restart
    #[command(
        after_help = "Example:\n  keelbox --config admin.toml certificate install files.crt files.ca-bundle"
    )]
    Install {
        /// The certificate and its issuers, in any order, as PEM, DER or PKCS #7
        #[arg(value_name = "FILE", required = true, num_args = 1..=16)]
        files: Vec<PathBuf>,
        /// Where to look up the names' CAA records, in place of this machine's resolver
        #[arg(long, value_name = "ADDRESS", value_parser = caa::parse_server)]
        dns_server: Option<SocketAddr>,
        // It serves a name whose records cannot be looked up from here. It is off since a host could otherwise get a certificate
        // of its own, so give it only once you have checked them yourself.
        // See journal/bugs/B1890-a-host-could-get-its-own-certificate.md.
        /// Install it even if no CAA record stops a host from getting a certificate of its own for the names
        #[arg(long, conflicts_with = "dns_server")]
        skip_caa_check: bool,
        #[command(flatten)]
        format: Format,
    },
    /// Show the certificate's names and expiry, and which hosts serve it
    #[command(after_help = "Example:\n  keelbox --config admin.toml certificate show")]
    Show(Format),
    /// Stop serving the certificate
    #[command(after_help = "Example:\n  keelbox --config admin.toml certificate remove")]
    Remove(Format),
}

#[derive(clap::Args)]
pub struct Format {
    /// Print the result as a JSON object
    #[arg(long)]
    json: bool,
}

fn parse_name(text: &str) -> Result<String> {
    let name = text.trim().trim_end_matches('.').to_ascii_lowercase();
    ensure!(name.is_ascii(), "write an international name in its xn-- form");
    ensure!(
        DnsName::try_from(name.strip_prefix("*.").unwrap_or(&name)).is_ok(),
        "expected a DNS name such as files.example.com, with no scheme, port or path"
    );
    Ok(name)
}

#[expect(clippy::disallowed_methods, reason = "the operator's own clock")]
pub async fn run(admin: &Admin, command: Command) -> Result<()> {
    let now = Machine::os().wall_time();
    let install = |chain| admin.install_certificate(chain, now.as_millis() as u64);
    match command {
        Command::Request { mut names, key } => {
            let mut seen = BTreeSet::new();
            names.retain(|name| seen.insert(name.clone()));
            let request = pem::Pem::new("CERTIFICATE REQUEST", admin.signing_request(key, names).await?);
            let lines = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
            output::deliver(pem::encode_config(&request, lines).trim_end())
        }
        Command::Install { files, dns_server, skip_caa_check, format } => {
            let found =
                files.iter().map(|path| read(path).with_context(|| format!("cannot use {}", path.display())));
            let chain = found
                .collect::<Result<Vec<_>>>()
                .and_then(|it| chain::assemble(it.concat(), now.as_secs() as i64));
            let chain = chain.map_err(|error| Code::Usage.saying(format!("{error:#}")))?;
            if !skip_caa_check {
                caa::require_restricted(&Facts::of(&chain[0])?.names, dns_server).await.map_err(|error| {
                    Code::Failed.saying(format!(
                        "{error:#}\nNothing was installed. --dns-server asks another server, and --skip-caa-check accepts the risk"
                    ))
                })?;
            }
            show(&install(chain).await?, &format)
        }
        Command::Show(format) => show(&admin.certificates().await?, &format),
        Command::Remove(format) => show(&install(Vec::new()).await?, &format),
    }
}

fn read(path: &Path) -> Result<Vec<Vec<u8>>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    chain::certificates_in(&bytes)
}

fn show(showing: &Showing, format: &Format) -> Result<()> {
    let newest = showing.newest();
    let hosts = |is_current| {
        let chosen = showing.hosts.iter().filter(|(_, shown)| (shown.public == newest.public) == is_current);
        BTreeSet::from_iter(chosen.map(|(place, _)| &place.host))
    };
    let (current, behind) = (hosts(true), hosts(false));
    let facts = newest.public.chain.first().map(|der| Facts::of(der)).transpose()?;
    let expires = UNIX_EPOCH + Duration::from_secs(newest.public.expires.unsigned_abs());
    let expires = humantime::format_rfc3339_seconds(expires).to_string();
    if format.json {
        let certificate = facts
            .map(|it| json!({"names": it.names, "issuer": it.issuer, "expires": expires, "key": newest.key}));
        let stopped = &showing.stopped;
        return output::json(
            &json!({"certificate": certificate, "current": current, "behind": behind, "stopped": stopped}),
        );
    }
    match facts {
        None => say!("The fleet has no public certificate."),
        Some(Facts { names, issuer, .. }) => {
            say!("Names    {}\nIssuer   {issuer}\nExpires  {expires}", names.join(", "));
            let all = current.len() + behind.len() + showing.stopped.len();
            say!("Key      {}\nHosts    {} of {all}", newest.key.unwrap_or_default(), current.len());
        }
    }
    behind.iter().for_each(|host| say!("{host} is behind, and catches up from the other hosts."));
    showing.stopped.iter().for_each(|host| say!("{host} does not answer, and catches up when it is back."));
    Ok(())
}

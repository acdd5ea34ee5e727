//! Whether DNS keeps a host from getting a public certificate of its own.
//!
//! A host answers at the name's address, so it can pass any authority's challenge by HTTP or TLS. Only the name's CAA
//! records (RFC 8659) can rule those out, by binding each issuer to an account or to validation by DNS (RFC 8657).
//! `issuewild` does not matter, since no authority may give a wildcard for such a challenge.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, bail};
use hickory_resolver::{
    TokioResolver,
    config::{NameServerConfig, ResolverConfig},
    net::{DnsError, NetError, NoRecords, runtime::TokioRuntimeProvider},
    proto::{
        op::ResponseCode,
        rr::{Name, RData, RecordType, rdata::CAA},
    },
};

const DNS_PORT: u16 = 53;

pub fn parse_server(text: &str) -> Result<SocketAddr> {
    let text = text.trim();
    let address = text.parse().or_else(|_| text.parse::<IpAddr>().map(|ip| (ip, DNS_PORT).into()));
    address.ok().context("expected an IP address, with a port unless that is 53")
}

/// Asks `server`, or else this machine's resolver.
pub async fn require_restricted(names: &[String], server: Option<SocketAddr>) -> Result<()> {
    let builder = match server {
        None => TokioResolver::builder_tokio().context("cannot read this machine's DNS settings")?,
        Some(server) => {
            let mut config = NameServerConfig::udp_and_tcp(server.ip());
            config.connections.iter_mut().for_each(|connection| connection.port = server.port());
            let config = ResolverConfig::from_name_servers(vec![config]);
            TokioResolver::builder_with_config(config, TokioRuntimeProvider::default())
        }
    };
    let resolver = builder.build()?;
    // For `*.X`, an authority starts at `X` (RFC 8659, section 3). A DNS wildcard may still answer for the names below that.
    for name in names.iter().flat_map(|name| [name.as_str()].into_iter().chain(name.strip_prefix("*."))) {
        let records = records_for(&resolver, name)
            .await
            .with_context(|| format!("cannot look up the CAA records of {name}"))?;
        let issuers =
            Vec::from_iter(records.iter().filter(|record| record.tag.eq_ignore_ascii_case("issue")));
        let cause = match issuers.iter().find(|issuer| !shuts_hosts_out(issuer)) {
            Some(open) => format!(
                "the CAA record \"{}\" names no account, and allows more than validation by DNS",
                open.value.escape_ascii()
            ),
            None if issuers.is_empty() => "no CAA record limits who may issue for it".into(),
            None => continue,
        };
        bail!(
            "a host could get a certificate of its own for {name}, and pose as the fleet: {cause}. Each `issue` record \
             needs accounturi or validationmethods, as in: {}. CAA 0 issue \"letsencrypt.org; validationmethods=dns-01\"",
            name.trim_start_matches("*.")
        );
    }
    Ok(())
}

/// Those of the name itself, or of its nearest ancestor that has any.
async fn records_for(resolver: &TokioResolver, name: &str) -> Result<Vec<CAA>> {
    let mut name = Name::from_ascii(format!("{name}."))?;
    while !name.is_root() {
        let answers = match resolver.lookup(name.clone(), RecordType::CAA).await {
            // A referral says nothing of the records, which may be laxer than an ancestor's.
            Err(NetError::Dns(DnsError::NoRecordsFound(NoRecords {
                soa: None,
                ns: Some(_),
                response_code: ResponseCode::NoError,
                ..
            }))) => {
                bail!("the server only names others to ask. Use a resolver, which follows those")
            }
            Err(error) if error.is_no_records_found() => Vec::new(),
            found => found?.answers().to_vec(),
        };
        let records = Vec::from_iter(answers.into_iter().filter_map(|record| match record.data {
            RData::CAA(record) => Some(record),
            _ => None,
        }));
        if !records.is_empty() {
            return Ok(records);
        }
        name = name.base_name();
    }
    Ok(Vec::new())
}

fn shuts_hosts_out(issue: &CAA) -> bool {
    // The standard allows spaces around each part, and the library does not.
    let mut tidy = issue.clone();
    for separator in [b';', b'='] {
        let parts = tidy.value.split(|byte| *byte == separator).map(<[u8]>::trim_ascii);
        tidy.value = Vec::from_iter(parts).join(&separator);
    }
    let Ok((issuer, parameters)) = tidy.value_as_issue() else { return false };
    issuer.is_none()
        || parameters.iter().any(|it| match it.key() {
            "accounturi" => !it.value().is_empty(),
            "validationmethods" => it.value().split(',').all(|method| method.starts_with("dns-")),
            _ => false,
        })
}

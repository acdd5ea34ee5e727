//! Makes a chain of the files that a certificate authority has sent: PEM, DER or PKCS #7, in any order.

use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use keelbox_enclave::admin::{MAX_CHAIN_BYTES, MAX_CHAIN_CERTIFICATES};
use x509_parser::{
    asn1_rs::{Any, Class, FromDer},
    prelude::{ASN1Time, GeneralName, ParsedExtension, X509Certificate},
};

/// Of one file. It has room for a bundle of all public roots.
pub const MAX_FILE_BYTES: usize = 1 << 20;

/// What a certificate says.
#[derive(Debug, PartialEq)]
pub struct Facts {
    pub names: Vec<String>,
    pub issuer: String,
    /// In seconds since the Unix epoch.
    pub expires: i64,
}

impl Facts {
    pub fn of(der: &[u8]) -> Result<Self> {
        let certificate = parse(der)?;
        let alternatives = certificate.subject_alternative_name()?;
        let names =
            alternatives.iter().flat_map(|it| &it.value.general_names).filter_map(|name| match name {
                GeneralName::DNSName(name) => Some(name.escape_debug().to_string()),
                _ => None,
            });
        let (issuer, expires) =
            (certificate.issuer().to_string(), certificate.validity().not_after.timestamp());
        Ok(Self { names: names.collect(), issuer: issuer.replace(char::is_control, " "), expires })
    }
}

/// The certificates in one file, each in DER.
pub fn certificates_in(file: &[u8]) -> Result<Vec<Vec<u8>>> {
    ensure!(file.len() <= MAX_FILE_BYTES, "it is over {MAX_FILE_BYTES} bytes, which no certificate is");
    ensure!(
        !file.starts_with(b"PK\x03\x04"),
        "it is a ZIP archive: unpack it, and name the certificates in it"
    );
    if let Some(found) = in_der(file) {
        return Ok(found);
    }
    let (text, mut found) = (encoding_rs::UTF_8.decode(file).0, Vec::new());
    let decode = |text: &str| in_der(&BASE64_STANDARD.decode(text.replace(char::is_whitespace, "")).ok()?);
    for block in text.split("-----BEGIN").skip(1) {
        let mut pieces = block.split("-----");
        let (label, body) = (pieces.next().unwrap_or_default().trim(), pieces.next().unwrap_or_default());
        ensure!(
            !label.ends_with("PRIVATE KEY"),
            "it holds a private key, and Keelbox takes none: its own never leaves the enclaves. Have the authority \
             sign the request that `keelbox certificate request` gives"
        );
        ensure!(
            !label.ends_with("REQUEST"),
            "it is the signing request: name the files that came back for it"
        );
        found
            .extend(decode(body).with_context(|| format!("its block {label:.40?} is damaged or cut short"))?);
    }
    if found.is_empty() {
        return decode(&text).context("it holds no certificate in PEM, DER or PKCS #7 form");
    }
    Ok(found)
}

fn in_der(der: &[u8]) -> Option<Vec<Vec<u8>>> {
    let found = if parse(der).is_ok() { vec![der] } else { in_pkcs7(der)? };
    (!found.is_empty() && found.iter().all(|it| parse(it).is_ok()))
        .then(|| found.into_iter().map(Vec::from).collect())
}

/// Both the signed data within the file, and the certificates within that, are the first child with a tag of its own.
fn in_pkcs7(der: &[u8]) -> Option<Vec<&[u8]>> {
    fn tagged(der: &[u8]) -> Option<&[u8]> {
        let mut children = elements(elements(der).next()?.1.data);
        children.find(|(_, child)| child.class() == Class::ContextSpecific).map(|(_, child)| child.data)
    }
    Some(elements(tagged(tagged(der)?)?).map(|(whole, _)| whole).collect())
}

/// Each with all its bytes.
fn elements(mut der: &[u8]) -> impl Iterator<Item = (&[u8], Any<'_>)> {
    std::iter::from_fn(move || {
        let (rest, element) = Any::from_der(der).ok()?;
        let whole = &der[..der.len() - rest.len()];
        der = rest;
        Some((whole, element))
    })
}

fn parse(der: &[u8]) -> Result<X509Certificate<'_>> {
    match X509Certificate::from_der(der) {
        Ok(([], certificate)) => Ok(certificate),
        _ => bail!("a certificate is damaged"),
    }
}

/// The server's certificate and then its issuers, without the root. It fails if no browser would take them at `now`, in
/// seconds since the Unix epoch.
pub fn assemble(mut found: Vec<Vec<u8>>, now: i64) -> Result<Vec<Vec<u8>>> {
    found.sort_unstable();
    found.dedup();
    let parsed = found.iter().map(|der| parse(der)).collect::<Result<Vec<_>>>()?;
    let (mut issuers, mut chain): (Vec<_>, Vec<_>) =
        parsed.into_iter().partition(|it| it.is_ca() || is_root(it));
    ensure!(
        !chain.is_empty(),
        "the files hold only authorities' or self-signed certificates; add the one for your name"
    );
    ensure!(
        chain.len() == 1,
        "the files hold {} servers' certificates; name only the newest, and its issuers",
        chain.len()
    );
    let now = ASN1Time::from_timestamp(now)?;
    // A cross-signed copy of a root reaches more clients than the root does.
    issuers.sort_by_key(|it| (!it.validity().is_valid_at(now), is_root(it)));
    require_for_servers(&chain[0])?;
    ensure!(
        issuers.iter().any(|issuer| has_issued(issuer, &chain[0])),
        "the files lack the certificate of the issuer, {:?}; add the authority's chain file, or name its full chain",
        chain[0].issuer().to_string()
    );
    while let Some(next) = issuers.iter().position(|issuer| has_issued(issuer, &chain[chain.len() - 1])) {
        let issuer = issuers.remove(next);
        // Bundles still carry cross-signatures that have expired, and clients have their own copy of that root.
        if is_root(&issuer) || chain.len() > 1 && !issuer.validity().is_valid_at(now) {
            break;
        }
        ensure!(
            chain.len() < MAX_CHAIN_CERTIFICATES,
            "a chain is limited to {MAX_CHAIN_CERTIFICATES} certificates"
        );
        chain.push(issuer);
    }
    for certificate in &chain {
        let (subject, dates) = (certificate.subject().to_string(), certificate.validity());
        ensure!(now <= dates.not_after, "the certificate {subject:?} expired on {}", dates.not_after);
        ensure!(
            dates.not_before <= now,
            "the certificate {subject:?} is not valid before {}, and this machine's clock says {now}",
            dates.not_before
        );
    }
    let chain: Vec<_> = chain.iter().map(|certificate| certificate.as_raw().to_vec()).collect();
    ensure!(chain.concat().len() <= MAX_CHAIN_BYTES, "a chain is limited to {MAX_CHAIN_BYTES} bytes");
    Ok(chain)
}

fn require_for_servers(certificate: &X509Certificate) -> Result<()> {
    ensure!(
        !Facts::of(certificate.as_raw())?.names.is_empty(),
        "the certificate has no DNS name among its alternative names, and browsers look nowhere else; have the \
         authority copy those of the request"
    );
    ensure!(
        certificate.extended_key_usage()?.is_none_or(|usage| usage.value.server_auth),
        "the certificate's extended key usage lacks serverAuth; ask for a certificate for a TLS server"
    );
    Ok(())
}

fn is_root(certificate: &X509Certificate) -> bool {
    has_issued(certificate, certificate)
}

/// By names and key identifiers. Signatures are for clients to check.
fn has_issued(issuer: &X509Certificate, subject: &X509Certificate) -> bool {
    let has = issuer.iter_extensions().find_map(|extension| match extension.parsed_extension() {
        ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0),
        _ => None,
    });
    let wanted = subject.iter_extensions().find_map(|extension| match extension.parsed_extension() {
        ParsedExtension::AuthorityKeyIdentifier(authority) => Some(authority.key_identifier.as_ref()?.0),
        _ => None,
    });
    has.zip(wanted).is_none_or(|(has, wanted)| has == wanted)
        && issuer.subject().to_string() == subject.issuer().to_string()
}

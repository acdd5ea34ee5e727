//! AWS Signature Version 2, in presigned URLs.

use std::{collections::BTreeSet, time::Duration};

use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_STANDARD};

use super::{
    CONTENT_HEADERS, Claim, Scheme, Validity, coverage, is_standard_header, joined, mismatch, required,
};
use crate::{
    error::{Result, refuse},
    request::Request,
};

/// The parameters that this version signs. They include all that choose an operation which we support.
const SIGNED_PARAMETERS: &str = "accelerate acl analytics cors defaultObjectAcl delete inventory lifecycle location \
    logging metrics notification object-lock partNumber policy replication requestPayment response-cache-control \
    response-content-disposition response-content-encoding response-content-language response-content-type \
    response-expires restore select select-type storageClass tagging torrent uploadId uploads versionId versioning \
    versions website";

pub fn claim(request: &mut Request) -> Result<Claim> {
    // The signature covers them as it does headers that are sent, so adding one to the URL gains nothing.
    request.adopt_headers(|name| name.starts_with("x-amz-") || is_standard_header(name))?;
    coverage::require_no_listing(request)?;
    coverage::require_headers_covered(request, &CONTENT_HEADERS.map(String::from))?;
    require_unambiguous_values(request)?;
    let Ok(expires) = required(request, "Expires")?.parse().map(Duration::from_secs) else {
        refuse!(AuthorizationQueryParametersError, "Expires must be a number of seconds since 1970")
    };
    // Sums of dates must not overflow, and this is still too late to be taken.
    let expires = expires.min(Duration::from_secs(1 << 40));
    let signature = BASE64_STANDARD.decode(required(request, "Signature")?).unwrap_or_default();
    Ok(Claim {
        access_key: required(request, "AWSAccessKeyId")?.to_owned(),
        validity: Validity::Until { expires, made: None },
        scheme: Scheme::Version2 { signature },
    })
}

pub fn verify(request: &Request, signature: &[u8], secret: &str) -> Result<()> {
    let value = |name| joined(request, name, |value| value.trim().to_owned());
    let (method, expires) = (&request.method, required(request, "Expires")?);
    let mut text = format!("{method}\n{}\n{}\n{expires}\n", value("content-md5"), value("content-type"));
    let names = request.headers.keys().map(|name| name.as_str()).filter(|name| name.starts_with("x-amz-"));
    text.extend(names.collect::<BTreeSet<_>>().into_iter().map(|name| format!("{name}:{}\n", value(name))));
    let key = hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, secret.as_bytes());
    let matches = |resource| hmac::verify(&key, format!("{text}{resource}").as_bytes(), signature).is_ok();
    if resources(request).iter().any(matches) { Ok(()) } else { mismatch() }
}

fn is_signed(name: &str) -> bool {
    SIGNED_PARAMETERS.split(' ').any(|signed| signed == name)
}

/// Values are signed unescaped, so a parameter could be taken out of a URL by hiding it in the value before it.
fn require_unambiguous_values(request: &Request) -> Result<()> {
    for (_, value) in request.parameters.iter().filter(|(name, _)| is_signed(name)) {
        let mut names =
            value.split('&').skip(1).map(|pair| pair.split_once('=').map_or(pair, |(name, _)| name));
        if let Some(hidden) = names.find(|name| is_signed(name)) {
            return coverage::uncovered("parameter", hidden);
        }
    }
    Ok(())
}

/// The ways in which clients spell what the request is about. Each spelling means only this.
fn resources(request: &Request) -> Vec<String> {
    let signed = request.parameters.iter().filter(|(name, _)| is_signed(name));
    let spell = |(name, value): &(String, String)| {
        if value.is_empty() { name.clone() } else { format!("{name}={value}") }
    };
    let query = signed.map(spell).collect::<Vec<_>>().join("&");
    let query = if query.is_empty() { query } else { format!("?{query}") };
    let mut paths = vec![request.raw_path.clone()];
    if request.key.is_empty() && !request.bucket.is_empty() {
        // boto3 signs a bucket with a slash that it does not send, or with the operation's own parameter.
        let bucket = &request.bucket;
        paths.push(format!("/{bucket}/"));
        let own = request
            .parameters
            .iter()
            .filter(|(name, value)| name == "list-type" || (is_signed(name) && value.is_empty()));
        paths.extend(own.take(1).map(|parameter| format!("/{bucket}?{}", spell(parameter))));
    }
    paths.into_iter().map(|path| path + &query).collect()
}

//! What the signature of a presigned URL must cover.
//!
//! The URL's holder is not its signer. If a restriction worked without being signed, the signer would come to rely
//! on it, and the holder could change it or leave it out. So such a request fails, from the first time it is tried.

use crate::{
    error::{Result, refuse},
    request::Request,
};

/// They limit a listing. Version 4 signs every parameter, and version 2 none of these.
const LISTING_PARAMETERS: [&str; 13] = [
    "bucket-region",
    "continuation-token",
    "delimiter",
    "key-marker",
    "marker",
    "max-buckets",
    "max-keys",
    "max-parts",
    "max-uploads",
    "part-number-marker",
    "prefix",
    "start-after",
    "upload-id-marker",
];
/// They change a write. `Content-Type` and `Cache-Control` are left out, since browsers add them and the JavaScript
/// SDK does not sign them. So are a read's `Range` and conditions, which players and caches add.
const WRITE_HEADERS: [&str; 7] = [
    "content-disposition",
    "content-encoding",
    "content-language",
    "expires",
    "if-match",
    "if-none-match",
    "if-unmodified-since",
];

pub fn require_no_listing_parameter(request: &Request) -> Result<()> {
    match LISTING_PARAMETERS.into_iter().find(|name| request.option(name).is_some()) {
        Some(name) => uncovered("parameter", name),
        None => Ok(()),
    }
}

/// `signed` names the headers that the signature covers.
pub fn require_write_covered(request: &Request, signed: &[String]) -> Result<()> {
    if request.method.is_safe() {
        return Ok(());
    }
    let covers_body =
        request.headers.contains_key("content-md5") && signed.iter().any(|it| it == "content-md5");
    if request.parameter("delete").is_some() && !covers_body {
        refuse!(
            AccessDenied,
            "the URL's signature does not cover the list of keys, so anyone who has the URL could delete any object. \
             Presign it with the list's Content-MD5, or presign a deletion for each key"
        );
    }
    let is_unsigned =
        |name: &&str| request.headers.contains_key(*name) && !signed.iter().any(|it| it == name);
    match WRITE_HEADERS.into_iter().find(is_unsigned) {
        Some(name) => uncovered("header", name),
        None => Ok(()),
    }
}

pub fn uncovered(kind: &str, name: &str) -> Result<()> {
    refuse!(
        AccessDenied,
        "the URL's signature does not cover the {kind} {name}, so anyone who has the URL could change it. Presign \
         the URL with that {kind}, in Signature Version 4: in boto3, with Config(signature_version='s3v4')"
    )
}

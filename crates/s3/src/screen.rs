//! Refuses what `s3s` would let through: unsigned headers, long-lived URLs, and options that we do not have.
//!
//! Headers and query parameters are allowed by name for each operation, so that an option which S3 gains
//! tomorrow is refused too, and never ignored.

use std::{borrow::Cow, collections::BTreeSet, time::Duration};

use hyper::{HeaderMap, Uri, header::HeaderName};

use crate::error::{Result, header, refuse};

const MAX_PRESIGNED_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

/// Standard headers that change what a request does. Others, such as `User-Agent`, are not screened.
const STANDARD_HEADERS: &str =
    "content-md5 content-range if-match if-modified-since if-none-match if-range if-unmodified-since range";

// Each list is of `name`, `prefix*` or `name=the only value allowed`.
const ANY_HEADERS: &str = "x-amz-content-sha256 x-amz-date x-amz-user-agent x-amz-te";
const ANY_QUERY: &str = "x-id X-Amz-Algorithm X-Amz-Credential X-Amz-Date X-Amz-Expires X-Amz-Signature \
    X-Amz-SignedHeaders X-Amz-Content-Sha256=UNSIGNED-PAYLOAD AWSAccessKeyId Expires Signature";
/// Asking for what is true of everything here.
const DEFAULTS: &str = "x-amz-acl=private x-amz-acl=bucket-owner-full-control x-amz-storage-class=STANDARD \
    x-amz-server-side-encryption=AES256 x-amz-bucket-object-lock-enabled=false \
    x-amz-object-ownership=BucketOwnerEnforced";
const CHECKSUMS: &str = "content-md5 x-amz-sdk-checksum-algorithm x-amz-checksum-algorithm x-amz-checksum-crc32 \
    x-amz-checksum-crc32c x-amz-checksum-crc64nvme x-amz-checksum-sha1 x-amz-checksum-sha256";
const STREAM: &str = "x-amz-decoded-content-length x-amz-trailer";
const WRITE_CONDITIONS: &str = "if-match if-none-match";
const READ: &str =
    "if-match if-none-match if-modified-since if-unmodified-since if-range range x-amz-checksum-mode";
const READ_QUERY: &str = "versionId=null x-amz-checksum-mode response-cache-control response-content-disposition \
    response-content-encoding response-content-language response-content-type response-expires";
const COPY: &str = "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match \
    x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since";
/// No object has tags or annotations, so copying them and leaving them out come to the same.
const COPY_OBJECT: &str = "x-amz-meta-* x-amz-checksum-algorithm x-amz-metadata-directive=COPY \
    x-amz-metadata-directive=REPLACE x-amz-tagging-directive x-amz-object-annotation-directive";
const CHECKSUM_TYPES: &str = "x-amz-checksum-type=FULL_OBJECT x-amz-checksum-type=COMPOSITE";
const LISTING: &str = "prefix delimiter encoding-type=url";

type Lists = &'static [&'static str];

/// The headers and the query parameters that an operation understands.
fn understood(operation: &str) -> Option<(Lists, Lists)> {
    Some(match operation {
        "CreateBucket" => (&[DEFAULTS, CHECKSUMS], &[]),
        "DeleteBucket" | "HeadBucket" => (&[], &[]),
        "GetBucketLocation" => (&[], &["location"]),
        "GetBucketVersioning" => (&[], &["versioning"]),
        "ListBuckets" => (&[], &["prefix max-buckets continuation-token"]),
        "ListObjects" => (&[], &[LISTING, "marker max-keys"]),
        "ListObjectsV2" => (&[], &[LISTING, "list-type continuation-token start-after max-keys fetch-owner"]),
        "PutObject" => (&[DEFAULTS, CHECKSUMS, STREAM, WRITE_CONDITIONS, "x-amz-meta-*"], &[]),
        "GetObject" | "HeadObject" => (&[READ], &[READ_QUERY]),
        "GetObjectTagging" => (&[], &["tagging versionId=null"]),
        "CopyObject" => (&[DEFAULTS, COPY, COPY_OBJECT, WRITE_CONDITIONS], &[]),
        "DeleteObject" => (&["if-match"], &["versionId=null"]),
        "DeleteObjects" => (&[CHECKSUMS], &["delete"]),
        "CreateMultipartUpload" => {
            (&[DEFAULTS, CHECKSUM_TYPES, "x-amz-meta-* x-amz-checksum-algorithm"], &["uploads"])
        }
        "UploadPart" => (&[CHECKSUMS, STREAM], &["partNumber uploadId"]),
        "UploadPartCopy" => (&[COPY, "x-amz-copy-source-range"], &["partNumber uploadId"]),
        "CompleteMultipartUpload" => {
            (&[CHECKSUMS, CHECKSUM_TYPES, WRITE_CONDITIONS, "x-amz-mp-object-size"], &["uploadId"])
        }
        "AbortMultipartUpload" => (&[], &["uploadId"]),
        "ListParts" => (&[], &["uploadId max-parts part-number-marker"]),
        "ListMultipartUploads" => (&[], &[LISTING, "uploads key-marker upload-id-marker max-uploads"]),
        _ => return None,
    })
}

/// Checks a request whose signature is good. `now` is the time since the Unix epoch.
pub fn check(operation: &str, uri: &Uri, headers: &HeaderMap, now: Duration) -> Result<()> {
    check_unambiguous(uri, headers)?;
    check_signing(uri, headers, now)?;
    let Some((known_headers, known_query)) = understood(operation) else {
        refuse!(NotImplemented, "{operation} is not supported")
    };
    for (name, value) in headers {
        let name = name.as_str();
        let is_screened = name.starts_with("x-amz-") || lists(&[STANDARD_HEADERS], name, b"");
        let is_known = || lists(&[ANY_HEADERS], name, b"") || lists(known_headers, name, value.as_bytes());
        if is_screened && !is_known() {
            refuse!(NotImplemented, "{operation} does not support the header {name}, or this value of it");
        }
    }
    for (name, value) in query(uri) {
        let is_known =
            lists(&[ANY_QUERY], &name, value.as_bytes()) || lists(known_query, &name, value.as_bytes());
        // Presigned URLs repeat the headers that the client must send.
        if !is_known && headers.get(&*name).is_none_or(|sent| sent != value.as_bytes()) {
            refuse!(NotImplemented, "{operation} does not support the parameter {name}, or this value of it");
        }
    }
    Ok(())
}

fn lists(lists: &[&str], name: &str, value: &[u8]) -> bool {
    lists.iter().flat_map(|list| list.split(' ')).any(|entry| match entry.strip_prefix(name) {
        Some(rest) => rest.is_empty() || rest.strip_prefix('=').is_some_and(|only| only.as_bytes() == value),
        None => entry.strip_suffix('*').is_some_and(|prefix| name.starts_with(prefix)),
    })
}

/// `s3s` leaves a repeated parameter, or a header that is not text, out of what it verifies, yet acts on it.
fn check_unambiguous(uri: &Uri, headers: &HeaderMap) -> Result<()> {
    let mut seen = BTreeSet::new();
    if let Some((name, _)) = query(uri).find(|(name, _)| !seen.insert(name.clone())) {
        refuse!(InvalidArgument, "the parameter {name} is repeated");
    }
    let mut names = headers.keys().map(HeaderName::as_str).filter(|name| name.starts_with("x-amz-"));
    names.try_for_each(|name| header(headers, name).map(drop))
}

fn check_signing(uri: &Uri, headers: &HeaderMap, now: Duration) -> Result<()> {
    let seconds = |name| parameter(uri, name).and_then(|text| text.parse().ok()).map(Duration::from_secs);
    // In the order in which `s3s` looks for a signature.
    let (signed_headers, life) = if parameter(uri, "Signature").is_some() {
        // Version 2, which boto3 still uses for presigned URLs, always covers the `x-amz-` headers.
        (None, seconds("Expires").map(|expires| expires.saturating_sub(now)))
    } else if header(headers, "authorization")?.is_some_and(|value| !value.starts_with("AWS4-")) {
        refuse!(NotImplemented, "sign requests with AWS Signature Version 4")
    } else if parameter(uri, "X-Amz-Signature").is_some() {
        (Some(parameter(uri, "X-Amz-SignedHeaders").unwrap_or_default()), seconds("X-Amz-Expires"))
    } else {
        (
            Some(authorization_field(headers, "SignedHeaders=").unwrap_or_default().into()),
            Some(Duration::ZERO),
        )
    };
    if life.is_none_or(|life| life > MAX_PRESIGNED_LIFE) {
        refuse!(AuthorizationQueryParametersError, "a presigned URL can last at most 7 days");
    }
    let Some(signed_headers) = signed_headers else { return Ok(()) };
    let must_be_signed = |name: &&str| name.starts_with("x-amz-") && *name != "x-amz-content-sha256";
    for name in headers.keys().map(HeaderName::as_str).filter(must_be_signed).chain(["host"]) {
        if !signed_headers.split(';').any(|signed| signed == name) {
            refuse!(AccessDenied, "the header {name} must be signed");
        }
    }
    Ok(())
}

/// The access key that a request claims. Nothing has been verified.
pub fn access_key<'a>(uri: &'a Uri, headers: &'a HeaderMap) -> Option<Cow<'a, str>> {
    let version_2 = || headers.get("authorization")?.to_str().ok()?.strip_prefix("AWS ")?.split(':').next();
    let credential = parameter(uri, "AWSAccessKeyId")
        .or_else(|| parameter(uri, "X-Amz-Credential"))
        .or_else(|| authorization_field(headers, "Credential=").or_else(version_2).map(Cow::from))?;
    Some(credential.split('/').next()?.to_owned().into())
}

fn authorization_field<'a>(headers: &'a HeaderMap, label: &str) -> Option<&'a str> {
    headers.get("authorization")?.to_str().ok()?.split([' ', ',']).find_map(|field| field.strip_prefix(label))
}

pub fn parameter<'a>(uri: &'a Uri, name: &str) -> Option<Cow<'a, str>> {
    query(uri).find(|(found, _)| found == name).map(|(_, value)| value)
}

fn query(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

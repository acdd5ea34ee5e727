//! The little of S3 that the generator speaks: whole objects in one bucket, signed with SigV4.

use std::{io::Write, time::SystemTime};

use anyhow::{Context, Result};
use aws_lc_rs::{digest, hmac};
use md5::{Digest, Md5};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::protocol::Reply;

pub const OBJECT_BYTES: usize = 4096;
pub const BUCKET_PATH: &str = "/bench";
const SIGNED_HEADERS: &str = "host;x-amz-content-sha256;x-amz-date";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const MAX_HEADERS: usize = 32;

/// What the path of each object begins with.
pub fn path_prefix(key_prefix: &str) -> String {
    format!("{BUCKET_PATH}/{}", utf8_percent_encode(key_prefix, ESCAPED))
}

/// Signs one tenant's requests.
pub struct Signer {
    name: String,
    secret: String,
    /// A day's scope and its key.
    derived: Option<(String, hmac::Key)>,
}

impl Signer {
    pub fn new(name: &str, secret: &str) -> Self {
        Self { name: name.into(), secret: secret.into(), derived: None }
    }

    /// Appends the head of a request whose body has `length` bytes. TLS protects the body, so it is not signed.
    pub fn head(&mut self, method: &str, path: &str, length: usize, out: &mut Vec<u8>) {
        let date = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace(['-', ':'], "");
        let day = &date[..8];
        self.derived.take_if(|(scope, _)| !scope.starts_with(day));
        let (scope, key) = self.derived.get_or_insert_with(|| {
            let scope = format!("{day}/us-east-1/s3/aws4_request");
            let key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
            let first = key(format!("AWS4{}", self.secret).as_bytes());
            let last =
                scope.split('/').fold(first, |last, part| key(hmac::sign(&last, part.as_bytes()).as_ref()));
            (scope, last)
        });
        let canonical = format!(
            "{method}\n{path}\n\nhost:localhost\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:{date}\n\n\
             {SIGNED_HEADERS}\nUNSIGNED-PAYLOAD"
        );
        let hash = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
        let text = format!("AWS4-HMAC-SHA256\n{date}\n{scope}\n{hash}");
        let (name, signature) = (&self.name, hex::encode(hmac::sign(key, text.as_bytes())));
        write!(
            out,
            "{method} {path} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {length}\r\n\
             x-amz-content-sha256: UNSIGNED-PAYLOAD\r\nx-amz-date: {date}\r\n\
             authorization: AWS4-HMAC-SHA256 Credential={name}/{scope}, SignedHeaders={SIGNED_HEADERS}, \
             Signature={signature}\r\n\r\n"
        )
        .expect("a vector grows");
    }
}

pub fn is_etag_of(etag: &str, body: &[u8]) -> bool {
    etag.trim_matches('"') == hex::encode(Md5::digest(body))
}

/// The response at the start of `input`, as the reply that means the same, and its length, once it is all there.
pub fn parse(input: &[u8]) -> Result<Option<(Reply<'_>, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head) = response.parse(input)? else { return Ok(None) };
    let header = |name: &str| {
        let found = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
        found.and_then(|header| str::from_utf8(header.value).ok())
    };
    if response.code == Some(204) {
        return Ok(Some((Reply::Count(1), head)));
    }
    let end = head + header("content-length").context("a response has no length")?.parse::<u32>()? as usize;
    let Some(body) = input.get(head..end) else { return Ok(None) };
    let reply = match response.code {
        Some(200) if body.is_empty() => header("etag").map_or(Reply::Ok, Reply::Stored),
        Some(200) => Reply::Value(Some(body)),
        Some(503) => Reply::Error(header("x-keelbox-error").context("a 503 names no cause")?),
        _ => match str::from_utf8(body)? {
            error if error.contains("<Code>NoSuchKey<") => Reply::Value(None),
            error if error.contains("<Code>BucketAlreadyOwnedByYou<") => Reply::Ok,
            error if error.contains("<Code>QuotaExceeded<") => Reply::Error("OOM"),
            error => Reply::Error(error),
        },
    };
    Ok(Some((reply, end)))
}

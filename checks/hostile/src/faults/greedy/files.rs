//! Abuse of the S3 API.

use super::abuse::{Abuse, Login, Then, up_to};
use crate::client::{Dialler, files::S3};
use anyhow::{Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use md5::{Digest, Md5};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use std::time::Duration;

pub const BUCKET: &str = "greed";
const MIB: usize = 1 << 20;
const LARGE_FILE_BYTES: usize = 8 * MIB;
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(600);

pub async fn stock(dialler: &Dialler, address: &str, login: &Login) -> Result<()> {
    let mut s3 = S3::open(dialler, address, BUCKET, &login.name, &login.secret).await?;
    s3.create_bucket().await?;
    let status = s3.put("large", vec![7; LARGE_FILE_BYTES].into()).await?.status();
    ensure!(status.is_success(), "a PUT got {status}");
    Ok(())
}

/// The bytes of a presigned request.
macro_rules! request {
    ($method:literal, $action:expr, $headers:expr, $body:expr) => {{
        let (url, body): (_, &[u8]) = ($action.sign(SIGNATURE_LIFETIME), $body.as_ref());
        let (path, query, host) = (url.path(), url.query().unwrap_or(""), url.authority());
        let head = format!("{} {path}?{query} HTTP/1.1\r\nHost: {host}\r\n{}\r\n\r\n", $method, $headers);
        [head.as_bytes(), body].concat()
    }};
    ($method:literal, $action:expr, $body:expr) => {{
        let body = $body;
        request!($method, $action, format!("Content-Length: {}", body.len()), body)
    }};
}

pub fn draw(rng: &mut StdRng, address: &str, login: &Login) -> Abuse {
    let endpoint = format!("https://{address}").parse().expect("an address makes a URL");
    let bucket = Bucket::new(endpoint, UrlStyle::Path, BUCKET, "any").expect("the URL has a host");
    let credentials = Credentials::new(&login.name, &login.secret);
    let signer = Some(&credentials);
    let (get, put) = (bucket.get_object(signer, "large"), bucket.put_object(signer, "large"));
    let (name, connections, request, then) = match rng.random_range(0..10) {
        0 => ("downloads", 1000, request!("GET", get, ""), Then::Repeats),
        1 => {
            let (replace, read) = (request!("PUT", put, vec![8; LARGE_FILE_BYTES]), request!("GET", get, ""));
            ("downloads of files that are then replaced", 100, [replace, read].concat(), Then::Repeats)
        }
        2 => {
            let then = *[Then::Stalls, Then::HangsUp].choose(rng).expect("not empty");
            let half = vec![9; up_to(rng, LARGE_FILE_BYTES)];
            (
                "unfinished uploads",
                500,
                request!("PUT", put, format!("Content-Length: {}", 2 * half.len()), half),
                then,
            )
        }
        3 => {
            let chunks = [&b"1\r\nx\r\n".repeat(up_to(rng, MIB))[..], b"0\r\n\r\n"].concat();
            (
                "uploads in one-byte chunks",
                100,
                request!("PUT", put, "Transfer-Encoding: chunked", chunks),
                Then::Repeats,
            )
        }
        4 => {
            let keys = xml(rng, "Delete", "<Object><Key>k</Key></Object>");
            let (mut delete, md5) =
                (bucket.delete_objects(signer, [].iter()), BASE64_STANDARD.encode(Md5::digest(&keys)));
            delete.headers_mut().insert("content-md5", &md5);
            let headers = format!("Content-Length: {}\r\nContent-MD5: {md5}", keys.len());
            ("huge batch deletes", 100, request!("POST", delete, headers, keys), Then::Repeats)
        }
        5 => {
            let complete = bucket.complete_multipart_upload(signer, "large", "none", [].into_iter());
            let parts =
                xml(rng, "CompleteMultipartUpload", "<Part><PartNumber>1</PartNumber><ETag>e</ETag></Part>");
            ("huge lists of parts", 100, request!("POST", complete, parts), Then::Repeats)
        }
        6 => {
            let (mut copy, source) = (bucket.put_object(signer, "copy"), format!("/{BUCKET}/large"));
            copy.headers_mut().insert("x-amz-copy-source", &source);
            let headers = format!("Content-Length: 0\r\nx-amz-copy-source: {source}");
            ("copies", 300, request!("PUT", copy, headers, ""), Then::Repeats)
        }
        7 => {
            let (begin, list) =
                (bucket.create_multipart_upload(signer, "part"), bucket.list_objects_v2(signer));
            (
                "abandoned uploads and listings",
                500,
                [request!("POST", begin, ""), request!("GET", list, "")].concat(),
                Then::Repeats,
            )
        }
        8 => {
            let head = format!("GET / HTTP/1.1\r\nx-filler: {}", "h".repeat(up_to(rng, 200 << 10)));
            ("strangers with unfinished headers", 4000, head.into_bytes(), Then::Stalls)
        }
        _ => {
            let guess = Credentials::new("t00000", "guess");
            let request = request!("PUT", bucket.put_object(Some(&guess), "large"), vec![0; up_to(rng, MIB)]);
            ("strangers with wrong signatures", 2000, request, Then::Repeats)
        }
    };
    Abuse { then, ..Abuse::new(rng, name.into(), address, connections, request) }
}

/// Up to 8 MiB of one item, of nesting, or of text that must be unescaped.
fn xml(rng: &mut StdRng, root: &str, item: &str) -> String {
    let filler = *[item, item, "<a>", "&amp;", "<a b='c'/>"].choose(rng).expect("not empty");
    format!("<{root}>{}</{root}>", filler.repeat(up_to(rng, 8 * MIB - 100) / filler.len()))
}

//! What S3 keeps in a file's labels.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use hyper::{
    HeaderMap,
    header::{CONTENT_TYPE, HeaderName, HeaderValue},
};
use keelbox_enclave::files::{FileTxn, Labels, Metadata};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use time::{OffsetDateTime, format_description::BorrowedFormatItem, macros::format_description};

use crate::{
    checksum::{Checksum, Digests},
    error::{Result, refuse},
    names,
    xml::Date,
};

/// Starts every label of ours: code inside the enclave may keep its own on the same files.
const FORMAT: &[u8] = b"s3\x01";
/// All the headers kept with an object, names included.
const MAX_HEADER_BYTES: usize = 8 << 10;
pub const REDIRECT: &str = "x-amz-website-redirect-location";
const METADATA: &str = "x-amz-meta-";
/// No time that the ledger has given a file is this far past the ledger's own.
const MAX_AHEAD: Duration = Duration::from_secs(60);
/// The headers that are given back with an object, beside `x-amz-meta-*`.
pub const KEPT_HEADERS: [&str; 7] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
    REDIRECT,
];

pub fn encode_label(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, FORMAT.to_vec()).expect("a vector takes any value").into()
}

pub fn decode_label<T: DeserializeOwned>(label: &[u8]) -> Option<T> {
    postcard::from_bytes(label.strip_prefix(FORMAT)?).ok()
}

/// An object's type and user metadata, as the client sent them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Headers(BTreeMap<String, String>);

impl Headers {
    pub fn of(request: &HeaderMap) -> Result<Self> {
        let mut kept = BTreeMap::new();
        for name in request.keys().map(HeaderName::as_str) {
            let value = match name {
                "content-encoding" => stored_encodings(request),
                _ if name.starts_with(METADATA) || KEPT_HEADERS.contains(&name) => {
                    Some(joined(request, name))
                }
                _ => None,
            };
            kept.extend(value.map(|value| (name.to_owned(), value)));
        }
        Self::within_limit(kept)
    }

    pub fn with(mut self, name: &str, value: &str) -> Result<Self> {
        self.0.insert(name.into(), value.into());
        Self::within_limit(self.0)
    }

    fn within_limit(kept: BTreeMap<String, String>) -> Result<Self> {
        if kept.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MAX_HEADER_BYTES {
            refuse!(MetadataTooLarge, "an object's metadata is limited to {MAX_HEADER_BYTES} bytes");
        }
        Ok(Self(kept))
    }

    pub fn to_response(&self) -> HeaderMap {
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("binary/octet-stream"));
        for (name, value) in &self.0 {
            // As S3 does, since clients disagree on what a header's bytes above ASCII mean.
            let encoded = (name.starts_with(METADATA) && !value.is_ascii())
                .then(|| format!("=?UTF-8?B?{}?=", BASE64_STANDARD.encode(value)));
            let value = HeaderValue::from_bytes(encoded.as_ref().unwrap_or(value).as_bytes());
            if let (Ok(name), Ok(value)) = (HeaderName::try_from(name), value) {
                headers.insert(name, value);
            }
        }
        headers
    }
}

fn joined(request: &HeaderMap, name: &str) -> String {
    let values = request.get_all(name).iter().map(|value| String::from_utf8_lossy(value.as_bytes()));
    values.collect::<Vec<_>>().join(",")
}

/// `Content-Encoding` less `aws-chunked`, which describes the upload and not the object.
fn stored_encodings(request: &HeaderMap) -> Option<String> {
    let all = joined(request, "content-encoding");
    let encodings: Vec<_> = all.split(',').filter(|encoding| encoding.trim() != "aws-chunked").collect();
    Some(encodings.join(",").trim().to_owned()).filter(|encodings| !encodings.is_empty())
}

/// What is known of the content of an object or a part.
#[derive(Clone, Serialize, Deserialize)]
pub struct Summary {
    /// Of the bytes, or for a multipart upload of the parts' MD5s.
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
    pub multipart: Option<Multipart>,
}

/// The upload that made an object.
#[derive(Clone, Serialize, Deserialize)]
pub struct Multipart {
    pub id: String,
    pub parts: usize,
}

impl From<Digests> for Summary {
    fn from(Digests { md5, checksum }: Digests) -> Self {
        Self { md5, checksum, multipart: None }
    }
}

impl Summary {
    pub fn labels(&self, headers: &Headers) -> Labels {
        Labels { attributes: encode_label(headers), summary: encode_label(self) }
    }
}

/// The labels of an object that was uploaded in parts. The size follows the summary, where the first release wrote
/// nothing and reads nothing.
pub fn multipart_labels(summary: &Summary, part_bytes: Option<u64>, headers: &Headers) -> Labels {
    Labels { summary: encode_label(&(summary, part_bytes)), ..summary.labels(headers) }
}

/// A file, as S3 sees it.
pub struct Object {
    pub file: Metadata,
    /// Absent if code inside the enclave wrote the file last.
    pub summary: Option<Summary>,
    /// `Last-Modified` is this, rounded down.
    pub shown_date: Duration,
}

impl Object {
    pub fn new(txn: &FileTxn, file: Metadata) -> Self {
        Self { summary: decode_label(&file.labels.summary), shown_date: txn.shown_date(&file), file }
    }

    /// Looks an object up in a bucket, which must exist.
    pub fn find(txn: &mut FileTxn, bucket: &str, key: &str) -> Result<Option<Self>> {
        require_bucket(txn, bucket)?;
        Ok(txn.metadata(&names::object(bucket, key))?.map(|file| Self::new(txn, file)))
    }

    pub fn existing(txn: &mut FileTxn, bucket: &str, key: &str) -> Result<Self> {
        let Some(object) = Self::find(txn, bucket, key)? else { refuse!(NoSuchKey, "no such key") };
        Ok(object)
    }

    pub fn tag(&self) -> Tag {
        match &self.summary {
            Some(Summary { md5, multipart, .. }) => {
                Tag { hash: *md5, parts: multipart.as_ref().map(|it| it.parts) }
            }
            // The suffix tells clients that this is not the MD5 of the bytes.
            None => {
                // A restore brings ids and revisions back, but no date.
                let written = self.file.completed.unwrap_or_default().as_millis() as u64;
                let hash =
                    u128::from(self.file.id) << 64 | u128::from(self.file.revision ^ written.reverse_bits());
                Tag { hash: hash.to_be_bytes(), parts: Some(1) }
            }
        }
    }

    pub fn etag(&self) -> String {
        self.tag().etag()
    }

    pub fn etag_header(&self) -> HeaderValue {
        self.tag().header()
    }

    pub fn checksum(&self) -> Option<&Checksum> {
        self.summary.as_ref()?.checksum.as_ref()
    }

    /// The size of each part but the last, if they had one size and it was kept.
    pub fn part_bytes(&self) -> Option<u64> {
        decode_label::<(Summary, Option<u64>)>(&self.file.labels.summary)?.1
    }

    pub fn headers(&self) -> Headers {
        decode_label(&self.file.labels.attributes).unwrap_or_default()
    }

    /// For listings, which have room for milliseconds.
    pub fn listed_date(&self) -> Date {
        Date(self.shown_date)
    }
}

/// An ETag.
#[derive(Serialize, Deserialize)]
pub struct Tag {
    pub hash: [u8; 16],
    pub parts: Option<usize>,
}

impl Tag {
    pub fn etag(&self) -> String {
        let hash = hex::encode(self.hash);
        match self.parts {
            Some(parts) => format!("{hash}-{parts}"),
            None => hash,
        }
    }

    pub fn header(&self) -> HeaderValue {
        HeaderValue::try_from(["\"", &self.etag(), "\""].concat()).expect("it is made of hex digits")
    }
}

/// What the writer of an object or a part is told of it.
#[derive(Serialize, Deserialize)]
pub struct Written {
    pub tag: Tag,
    pub checksum: Option<Checksum>,
    pub date_ms: u64,
}

impl From<Object> for Written {
    fn from(object: Object) -> Self {
        Self {
            tag: object.tag(),
            date_ms: object.shown_date.as_millis() as u64,
            checksum: object.summary.and_then(|it| it.checksum),
        }
    }
}

impl Written {
    pub fn date(&self) -> Date {
        Date(Duration::from_millis(self.date_ms))
    }
}

/// A stored time, or `now` if it lies in the future. The first release took times from the host's clock, and one
/// that is ahead would keep an upload for ever, or be too large to write as a date.
pub fn credible(stored: Duration, now: Duration) -> Duration {
    if stored > now + MAX_AHEAD { now } else { stored }
}

pub fn date_of(time: Duration) -> OffsetDateTime {
    (UNIX_EPOCH + time.min(keelbox_enclave::LedgerTime::MAX.since_epoch())).into()
}

pub const HTTP_DATE: &[BorrowedFormatItem] =
    format_description!("[weekday repr:short], [day] [month repr:short] [year] [hour]:[minute]:[second] GMT");

pub fn date_header(time: Duration) -> HeaderValue {
    let date = date_of(time).format(HTTP_DATE).expect("the year has four digits");
    HeaderValue::try_from(date).expect("a date is ASCII")
}

pub fn require_bucket(txn: &mut FileTxn, bucket: &str) -> Result<()> {
    if txn.metadata(&names::bucket(bucket))?.is_none() {
        refuse!(NoSuchBucket, "no such bucket");
    }
    Ok(())
}

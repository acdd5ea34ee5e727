//! What S3 keeps in a file's labels.

use std::{collections::BTreeMap, time::UNIX_EPOCH};

use bytes::Bytes;
use hyper::{
    HeaderMap,
    header::{CONTENT_TYPE, HeaderName, HeaderValue},
};
use keelbox_enclave::files::{FileTxn, Labels, Metadata};
use s3s::dto::{ETag, Timestamp};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    checksum::{Checksum, Digests},
    error::{Result, header, refuse},
    names,
};

/// Starts every label of ours: code inside the enclave may keep its own on the same files.
const FORMAT: &[u8] = b"s3\x01";
/// All the headers kept with an object, names included.
const MAX_HEADER_BYTES: usize = 8 << 10;
/// The headers that are given back with an object, beside `x-amz-meta-*`.
pub const KEPT_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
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
                _ if name.starts_with("x-amz-meta-") || KEPT_HEADERS.contains(&name) => {
                    header(request, name)?.map(String::from)
                }
                _ => None,
            };
            kept.extend(value.map(|value| (name.to_owned(), value)));
        }
        if kept.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MAX_HEADER_BYTES {
            refuse!(MetadataTooLarge, "an object's metadata is limited to {MAX_HEADER_BYTES} bytes");
        }
        Ok(Self(kept))
    }

    pub fn to_response(&self) -> HeaderMap {
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("binary/octet-stream"));
        for (name, value) in &self.0 {
            if let (Ok(name), Ok(value)) = (HeaderName::try_from(name), HeaderValue::try_from(value)) {
                headers.insert(name, value);
            }
        }
        headers
    }
}

/// `Content-Encoding` less `aws-chunked`, which describes the upload and not the object.
fn stored_encodings(request: &HeaderMap) -> Option<String> {
    let values = request.get_all("content-encoding").iter().filter_map(|value| value.to_str().ok());
    let encodings: Vec<_> = values
        .flat_map(|value| value.split(','))
        .filter(|encoding| encoding.trim() != "aws-chunked")
        .collect();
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

/// A file, as S3 sees it.
pub struct Object {
    pub file: Metadata,
    /// Absent if code inside the enclave wrote the file last.
    pub summary: Option<Summary>,
}

impl From<Metadata> for Object {
    fn from(file: Metadata) -> Self {
        Self { summary: decode_label(&file.labels.summary), file }
    }
}

impl Object {
    /// Looks an object up in a bucket, which must exist.
    pub fn find(txn: &mut FileTxn, bucket: &str, key: &str) -> Result<Option<Self>> {
        require_bucket(txn, bucket)?;
        Ok(txn.metadata(&names::object(bucket, key))?.map(Self::from))
    }

    pub fn existing(txn: &mut FileTxn, bucket: &str, key: &str) -> Result<Self> {
        let Some(object) = Self::find(txn, bucket, key)? else { refuse!(NoSuchKey, "no such key") };
        Ok(object)
    }

    pub fn etag(&self) -> ETag {
        ETag::Strong(match &self.summary {
            Some(Summary { md5, multipart: None, .. }) => hex::encode(md5),
            Some(Summary { md5, multipart: Some(upload), .. }) => {
                format!("{}-{}", hex::encode(md5), upload.parts)
            }
            // The suffix tells clients that this is not the MD5 of the bytes.
            None => format!("{:016x}{:016x}-1", self.file.id, self.file.revision),
        })
    }

    pub fn checksum(&self) -> Option<&Checksum> {
        self.summary.as_ref()?.checksum.as_ref()
    }

    pub fn headers(&self) -> Headers {
        decode_label(&self.file.labels.attributes).unwrap_or_default()
    }

    pub fn modified(&self) -> Timestamp {
        modified(&self.file)
    }
}

/// In whole seconds, as HTTP dates are, so that a listing and a `HEAD` agree.
pub fn modified(file: &Metadata) -> Timestamp {
    (UNIX_EPOCH + std::time::Duration::from_secs(file.modified.as_secs())).into()
}

pub fn require_bucket(txn: &mut FileTxn, bucket: &str) -> Result<()> {
    if txn.metadata(&names::bucket(bucket))?.is_none() {
        refuse!(NoSuchBucket, "no such bucket");
    }
    Ok(())
}

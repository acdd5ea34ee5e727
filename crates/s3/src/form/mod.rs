//! Uploads from HTML forms.
//!
//! A form names its tenant in its body. So the host that holds the connection moves all that comes before the file into
//! a header. From then on it is like any other upload: it is routed by its head, and its owner checks the signature
//! before it asks for the body.

mod parts;
mod policy;

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use hyper::{
    HeaderMap, Method,
    header::{CONTENT_LENGTH, CONTENT_TYPE, HOST, HeaderName, HeaderValue, ORIGIN},
};

use self::parts::{Parts, Reached};
pub use self::{parts::File, policy::Policy};
use crate::{
    error::{Result, header_value, refuse},
    names::MAX_KEY_BYTES,
    object::KEPT_HEADERS,
    request::Request,
};

/// The body up to the file's first byte, in base64. It is believed no more than the body is.
const FIELDS_HEADER: &str = "x-keelbox-form";
const FILE_NAME: &str = "${filename}";
/// So that the fields stay short once the name is filled in.
const MAX_FILE_NAMES: usize = 8;
const SIGNATURE_FIELDS: [&str; 4] = ["x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-signature"];
const SAFEGUARDS: [&str; 4] = ["content-md5", "if-match", "if-none-match", "if-unmodified-since"];

/// By their names in small letters.
pub type Fields = BTreeMap<String, String>;

fn is_form(request: &Request) -> bool {
    let is_multipart =
        |kind: &HeaderValue| kind.as_bytes().to_ascii_lowercase().starts_with(b"multipart/form-data");
    request.method == Method::POST
        && request.key.is_empty()
        && request.parameter("delete").is_none()
        && request.headers.get(CONTENT_TYPE).is_some_and(is_multipart)
}

fn body_bytes(request: &Request) -> Result<u64> {
    match request.header_number("content-length")? {
        Some(bytes) => Ok(bytes),
        None => refuse!(MissingContentLength, "a form must declare its length"),
    }
}

/// Moves a form's fields from its body into its head.
pub struct Lift {
    parts: Parts,
    body_bytes: u64,
    headers: HeaderMap,
}

impl Lift {
    /// `None` unless it is a form whose fields are still in its body.
    pub fn of(request: &Request) -> Result<Option<Self>> {
        if !is_form(request) || request.headers.contains_key(FIELDS_HEADER) {
            return Ok(None);
        }
        let body_bytes = body_bytes(request)?;
        // The rest are not signed, so they count for nothing, and the fields need their room.
        let kept =
            [HOST, ORIGIN, CONTENT_TYPE].map(|name| Some((name.clone(), request.headers.get(name)?.clone())));
        let parts = Parts::new(request.header("content-type")?.unwrap_or_default())?;
        Ok(Some(Self { parts, body_bytes, headers: kept.into_iter().flatten().collect() }))
    }

    /// Takes the body's next bytes, or `None` at its end. Once the file has begun, it gives the request's new headers,
    /// and the start of its new body.
    pub fn push(&mut self, input: Option<&[u8]>) -> Result<Option<(HeaderMap, Bytes)>> {
        let Some(input) = input else { return parts::malformed("it ends before its last boundary") };
        let (fields, rest) = match self.parts.push(input)? {
            None => return Ok(None),
            Some(Reached::End) => return parts::needs_one_file(),
            Some(Reached::File { offset, .. }) => self.parts.body().split_at(offset),
        };
        self.headers.insert(FIELDS_HEADER, header_value(&BASE64_STANDARD.encode(fields)));
        self.headers.insert(CONTENT_LENGTH, self.body_bytes.saturating_sub(fields.len() as u64).into());
        Ok(Some((std::mem::take(&mut self.headers), Bytes::copy_from_slice(rest))))
    }
}

pub struct Form {
    /// With the bucket, and with the file's name filled in.
    fields: Fields,
    pub policy: Policy,
    pub file: File,
    /// From the file's first byte on.
    pub rest_bytes: u64,
}

impl Form {
    /// If `request` is a form that has been lifted, gives it the key and the headers that its fields stand for.
    pub fn adopt(request: &mut Request) -> Result<()> {
        let Some(lifted) = request.headers.get(FIELDS_HEADER).filter(|_| is_form(request)) else {
            return Ok(());
        };
        let mut parts = Parts::new(request.header("content-type")?.unwrap_or_default())?;
        let Some(Reached::File { name, .. }) =
            parts.push(&BASE64_STANDARD.decode(lifted).unwrap_or_default())?
        else {
            return parts::needs_one_file();
        };
        let mut fields = fill_in(std::mem::take(&mut parts.fields), &name)?;
        if fields.insert("bucket".into(), request.bucket.clone()).is_some_and(|it| it != request.bucket) {
            refuse!(AccessDenied, "the field bucket is not the bucket in the form's URL");
        }
        let Some(policy) = fields.get("policy") else {
            refuse!(AccessDenied, "a form needs a signed policy, in fields that come before its file")
        };
        let policy = Policy::parse(policy)?;
        let form = Self {
            file: parts.into_file(policy.lengths.clone()),
            fields,
            policy,
            rest_bytes: body_bytes(request)?,
        };
        request.key = form.required("key")?.into();
        if request.key.len() > MAX_KEY_BYTES {
            refuse!(KeyTooLongError, "a key is limited to {MAX_KEY_BYTES} bytes");
        }
        let host = request.headers.remove(HOST).map(|host| (HOST, host));
        request.headers = form.headers()?;
        request.headers.extend(host);
        request.form = Some(Box::new(form));
        Ok(())
    }

    /// One that is empty counts as absent.
    pub fn field(&self, name: &str) -> Option<&str> {
        self.fields.get(name).map(String::as_str).filter(|value| !value.is_empty())
    }

    pub fn required(&self, name: &str) -> Result<&str> {
        match self.field(name) {
            Some(value) => Ok(value),
            None => refuse!(InvalidArgument, "a form needs the field {name}, before its file"),
        }
    }

    /// But for the file's length, which is checked as it arrives.
    pub fn require_within_policy(&self) -> Result<()> {
        self.policy.check(&self.fields)
    }

    /// Those of a `PUT` that would do the same. They are screened as its are.
    fn headers(&self) -> Result<HeaderMap> {
        let mut headers = HeaderMap::new();
        for (field, value) in &self.fields {
            let name = match field.as_str() {
                "acl" => "x-amz-acl",
                "tagging" => "x-amz-tagging",
                "x-amz-content-sha256" if value != "UNSIGNED-PAYLOAD" => {
                    refuse!(NotImplemented, "a form gives its file's SHA-256 in x-amz-checksum-sha256")
                }
                name if KEPT_HEADERS.contains(&name) && !value.is_empty() || SAFEGUARDS.contains(&name) => {
                    name
                }
                name if name.starts_with("x-amz-") && !SIGNATURE_FIELDS.contains(&name) => name,
                _ => continue,
            };
            let (Ok(name), Ok(value)) =
                (HeaderName::try_from(name), HeaderValue::try_from(value.trim().as_bytes()))
            else {
                refuse!(
                    InvalidArgument,
                    "the field {field} has a character that a header cannot, such as a line end"
                )
            };
            headers.append(name, value);
        }
        Ok(headers)
    }
}

fn fill_in(sent: Vec<(String, Vec<u8>)>, file_name: &str) -> Result<Fields> {
    let (mut fields, mut file_names) = (Fields::new(), 0);
    for (name, value) in sent {
        let value = parts::text(&value)?;
        file_names += value.matches(FILE_NAME).count();
        if file_names > MAX_FILE_NAMES {
            refuse!(InvalidArgument, "a form can use {FILE_NAME} at most {MAX_FILE_NAMES} times");
        }
        if fields.contains_key(&name) && !name.starts_with("x-ignore-") {
            refuse!(InvalidArgument, "the field {name} is repeated");
        }
        fields.insert(name, value.replace(FILE_NAME, file_name));
    }
    Ok(fields)
}

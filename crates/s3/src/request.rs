//! A request's line and headers, parsed once.
//!
//! The signature is checked against this, the operation is chosen by it, and the operation reads its options
//! from it. So no two of them can understand a request differently.

use std::{borrow::Cow, str::FromStr};

use hyper::{
    HeaderMap, Method,
    header::{HeaderName, HeaderValue},
    http::request::Parts,
};
use percent_encoding::percent_decode_str;

use crate::{
    error::{Result, header, refuse},
    form::Form,
    names::{MAX_KEY_BYTES, is_bucket_name},
};

/// More than any operation takes, with a presigned URL's metadata.
const MAX_PARAMETERS: usize = 256;

pub struct Request {
    pub method: Method,
    /// The path as it was sent.
    pub raw_path: String,
    pub path: String,
    /// Empty for a request about the tenant.
    pub bucket: String,
    /// Empty for a request about the tenant or a bucket.
    pub key: String,
    /// Decoded, and in order of their names, which all differ.
    pub parameters: Vec<(String, String)>,
    /// Every value is UTF-8.
    pub headers: HeaderMap,
    /// If there is one, the key and the headers are from its fields.
    pub form: Option<Box<Form>>,
}

impl Request {
    pub fn parse(head: &Parts) -> Result<Self> {
        let path = decode(head.uri.path())?.into_owned();
        let Some(names) = path.strip_prefix('/') else { refuse!(InvalidURI, "the path must start with /") };
        let (bucket, key) = names.split_once('/').unwrap_or((names, ""));
        if !names.is_empty() && !is_bucket_name(bucket) {
            refuse!(
                InvalidBucketName,
                "the path must start with a bucket: 3 to 63 small letters, digits, dots and hyphens"
            );
        }
        if key.len() > MAX_KEY_BYTES {
            refuse!(KeyTooLongError, "a key is limited to {MAX_KEY_BYTES} bytes");
        }
        let (bucket, key) = (bucket.to_owned(), key.to_owned());
        let mut headers = head.headers.clone();
        // Some clients sign a header's text as UTF-8, and then send it in Latin-1, which was once HTTP's own.
        for value in headers.values_mut().filter(|value| str::from_utf8(value.as_bytes()).is_err()) {
            let text: String = value.as_bytes().iter().copied().map(char::from).collect();
            *value = HeaderValue::from_bytes(text.as_bytes()).expect("only bytes above ASCII have changed");
        }
        let (method, raw_path) = (head.method.clone(), head.uri.path().to_owned());
        let parameters = parameters(head.uri.query().unwrap_or_default())?;
        Ok(Self { method, raw_path, path, bucket, key, parameters, headers, form: None })
    }

    pub fn parameter(&self, name: &str) -> Option<&str> {
        self.parameters.iter().find(|(found, _)| found == name).map(|(_, value)| &**value)
    }

    /// A parameter that counts as absent when it is empty.
    pub fn option(&self, name: &str) -> Option<&str> {
        self.parameter(name).filter(|value| !value.is_empty())
    }

    pub fn number<T: FromStr>(&self, name: &str) -> Result<Option<T>> {
        match self.option(name).map(str::parse).transpose() {
            Ok(number) => Ok(number),
            Err(_) => refuse!(InvalidArgument, "the parameter {name} must be a whole number in its range"),
        }
    }

    pub fn header(&self, name: &str) -> Result<Option<&str>> {
        header(&self.headers, name)
    }

    pub fn header_number(&self, name: &str) -> Result<Option<u64>> {
        match self.header(name)?.map(str::parse).transpose() {
            Ok(number) => Ok(number),
            Err(_) => refuse!(InvalidArgument, "the header {name} must be a whole number"),
        }
    }

    /// Makes headers of the parameters whose names, in small letters, are chosen. A presigned URL carries headers
    /// that way, since whoever follows it cannot be made to send them.
    pub fn adopt_headers(&mut self, is_header: impl Fn(&str) -> bool) -> Result<()> {
        for (name, value) in &self.parameters {
            let Some(name) = HeaderName::try_from(name).ok().filter(|name| is_header(name.as_str())) else {
                continue;
            };
            let Ok(value) = HeaderValue::from_bytes(value.trim().as_bytes()) else {
                refuse!(InvalidArgument, "the parameter {name} cannot have a control character")
            };
            if self.headers.get_all(&name).iter().any(|sent| *sent != value) {
                refuse!(SignatureDoesNotMatch, "the header {name} differs from the one in the URL");
            }
            self.headers.insert(name, value);
        }
        Ok(())
    }
}

fn decode(text: &str) -> Result<Cow<'_, str>> {
    match percent_decode_str(text).decode_utf8() {
        Ok(text) => Ok(text),
        Err(_) => refuse!(InvalidURI, "the URL must be UTF-8 once it is decoded"),
    }
}

fn parameters(query: &str) -> Result<Vec<(String, String)>> {
    let mut parameters = Vec::new();
    for pair in query.replace('+', " ").split('&').filter(|pair| !pair.is_empty()) {
        if parameters.len() == MAX_PARAMETERS {
            refuse!(InvalidURI, "a URL is limited to {MAX_PARAMETERS} parameters");
        }
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        parameters.push((decode(name)?.into_owned(), decode(value)?.into_owned()));
    }
    parameters.sort_unstable();
    if let Some(pair) = parameters.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        refuse!(InvalidArgument, "the parameter {:?} is repeated", pair[0].0);
    }
    Ok(parameters)
}

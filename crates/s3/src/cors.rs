//! A bucket's CORS rules: which sites' pages a browser lets use it.

use hyper::{
    HeaderMap,
    header::{
        ACCESS_CONTROL_ALLOW_CREDENTIALS, ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS,
        ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, HeaderName,
    },
};
use keelbox_enclave::files::{FileError, FileTxn};
use serde::{Deserialize, Serialize};

use crate::{
    elements::{Element, Root, Unfit, once},
    error::{Result, header_value, refuse},
    names,
    object::decode_label,
    xml::Xml,
};

pub const MAX_RULES: usize = 100;
/// As they are stored.
pub const MAX_RULES_BYTES: usize = 64 << 10;
/// One rule's list goes into the head of every answer.
const MAX_EXPOSED_BYTES: usize = 4 << 10;
const METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];

/// What a page wants to do.
#[derive(Clone)]
pub struct Wish {
    pub origin: String,
    pub method: String,
    /// In small letters.
    pub headers: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CorsRule {
    id: Option<String>,
    origins: Vec<String>,
    methods: Vec<String>,
    headers: Vec<String>,
    exposed: Vec<String>,
    max_age_seconds: Option<i32>,
}

/// Empty if the bucket has none, or does not exist.
pub fn rules_of(txn: &mut FileTxn, bucket: &str) -> std::result::Result<Vec<CorsRule>, FileError> {
    match txn.read_at(&names::cors(bucket), 0, MAX_RULES_BYTES) {
        Err(FileError::NotFound) => Ok(Vec::new()),
        stored => Ok(decode_label(&stored?).unwrap_or_default()),
    }
}

/// The headers by which the first rule that allows `wish` says so.
pub fn grant(rules: &[CorsRule], wish: &Wish) -> Option<HeaderMap> {
    rules.iter().find_map(|rule| rule.grant(wish))
}

impl CorsRule {
    /// Allows all that any rule could.
    pub fn widest(max_age_seconds: i32) -> Self {
        let (origins, headers, methods) =
            (vec!["*".into()], vec!["*".into()], METHODS.map(String::from).into());
        Self { origins, headers, methods, max_age_seconds: Some(max_age_seconds), ..Self::default() }
    }

    fn read(element: &mut Element) -> std::result::Result<Self, Unfit> {
        let mut rule = Self::default();
        element.children(|child, name| {
            let list = match name {
                b"ID" => return once(&mut rule.id, || child.text()),
                b"MaxAgeSeconds" => return once(&mut rule.max_age_seconds, || child.number()),
                b"AllowedOrigin" => &mut rule.origins,
                b"AllowedMethod" => &mut rule.methods,
                b"AllowedHeader" => &mut rule.headers,
                b"ExposeHeader" => &mut rule.exposed,
                _ => return Err(Unfit::Name),
            };
            child.text().map(|entry| list.push(entry.trim().into()))
        })?;
        if rule.methods.is_empty() || rule.origins.is_empty() { Err(Unfit::Missing) } else { Ok(rule) }
    }

    pub fn write(&self, xml: &mut Xml) {
        xml.fields("AllowedHeader", &self.headers)
            .fields("AllowedMethod", &self.methods)
            .fields("AllowedOrigin", &self.origins)
            .fields("ExposeHeader", &self.exposed)
            .fields("ID", &self.id)
            .fields("MaxAgeSeconds", self.max_age_seconds);
    }

    pub fn checked(self) -> Result<Self> {
        let rule = self;
        if let Some(method) = rule.methods.iter().find(|method| !METHODS.contains(&method.as_str())) {
            refuse!(InvalidRequest, "the AllowedMethod {method:?} is not one of {}", METHODS.join(", "));
        }
        if let Some(entry) = rule.origins.iter().chain(&rule.headers).find(|it| it.matches('*').count() > 1) {
            refuse!(InvalidRequest, "{entry:?} can have only one *");
        }
        if let Some(origin) = rule.origins.iter().find(|origin| !can_be_origin(origin)) {
            refuse!(
                InvalidRequest,
                "the AllowedOrigin {origin:?} must be one scheme and host, in ASCII and with no path, such as \
                 https://app.example.com"
            );
        }
        if let Some(name) =
            rule.headers.iter().chain(&rule.exposed).find(|it| it.parse::<HeaderName>().is_err())
        {
            refuse!(InvalidRequest, "{name:?} is not the name of one header");
        }
        if rule.exposed.join(", ").len() > MAX_EXPOSED_BYTES {
            refuse!(InvalidRequest, "a rule's exposed headers are limited to {MAX_EXPOSED_BYTES} bytes");
        }
        if rule.max_age_seconds.is_some_and(i32::is_negative) {
            refuse!(InvalidRequest, "MaxAgeSeconds cannot be negative");
        }
        Ok(rule)
    }

    fn grant(&self, wish: &Wish) -> Option<HeaderMap> {
        let origin = self.origins.iter().find(|origin| fits(origin.trim_end_matches('/'), &wish.origin))?;
        let is_allowed = |name: &String| self.headers.iter().any(|allowed| fits(allowed, name));
        if !self.methods.contains(&wish.method) || !wish.headers.iter().all(is_allowed) {
            return None;
        }
        let (origin, with_credentials) = if origin == "*" { ("*", "") } else { (&*wish.origin, "true") };
        let headers = [
            (ACCESS_CONTROL_ALLOW_ORIGIN, origin.into()),
            (ACCESS_CONTROL_ALLOW_CREDENTIALS, with_credentials.into()),
            (ACCESS_CONTROL_ALLOW_METHODS, self.methods.join(", ")),
            (ACCESS_CONTROL_ALLOW_HEADERS, wish.headers.join(", ")),
            (ACCESS_CONTROL_EXPOSE_HEADERS, self.exposed.join(", ")),
            (ACCESS_CONTROL_MAX_AGE, self.max_age_seconds.map(|age| age.to_string()).unwrap_or_default()),
        ];
        let given = headers.into_iter().filter(|(_, value)| !value.is_empty());
        Some(given.map(|(name, value)| (name, header_value(&value))).collect())
    }
}

/// Rules as a client has sent them, which have yet to be [checked](CorsRule::checked).
pub struct SentRules(pub Vec<CorsRule>);

impl Root for SentRules {
    const NAME: &str = "CORSConfiguration";

    fn read(root: &mut Element) -> std::result::Result<Self, Unfit> {
        let mut rules = Vec::new();
        root.children(|child, name| match name {
            b"CORSRule" => CorsRule::read(child).map(|rule| rules.push(rule)),
            _ => child.skip(),
        })?;
        if rules.is_empty() { Err(Unfit::Missing) } else { Ok(Self(rules)) }
    }
}

/// Whether any browser could send an origin that fits it.
fn can_be_origin(pattern: &str) -> bool {
    let host = pattern.split_once("://").map(|(_, host)| host);
    (host.is_some() || pattern.contains('*') || pattern == "null")
        && !host.unwrap_or(pattern).trim_end_matches('/').contains(['/', ','])
        && pattern.bytes().all(|byte| byte.is_ascii_graphic())
}

/// Whatever the case. A `*` stands for any text.
fn fits(pattern: &str, text: &str) -> bool {
    let Some((start, end)) = pattern.split_once('*') else { return pattern.eq_ignore_ascii_case(text) };
    let text = text.as_bytes();
    text.len() >= start.len() + end.len()
        && text[..start.len()].eq_ignore_ascii_case(start.as_bytes())
        && text[text.len() - end.len()..].eq_ignore_ascii_case(end.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rules_of_level_7_are_read() {
        let stored = b"s3\x01\x01\x01\x01a\x01\x0ahttp://*.b\x01\x03PUT\x01\x03x-*\x01\x04ETag\x01\x0a";
        let rules: Vec<CorsRule> = decode_label(stored).unwrap();
        let wish = Wish { origin: "http://a.b".into(), method: "PUT".into(), headers: vec!["x-y".into()] };
        let granted = grant(&rules, &wish).unwrap();
        assert_eq!(
            [&granted[ACCESS_CONTROL_EXPOSE_HEADERS], &granted[ACCESS_CONTROL_MAX_AGE]],
            ["ETag", "5"]
        );
    }
}

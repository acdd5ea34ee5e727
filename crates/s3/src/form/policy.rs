//! The signed document that says what a form may upload.

use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::Value;
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

use super::Fields;
use crate::error::{Result, refuse};

/// The fields that need no condition, beside `x-ignore-*`.
const FREE_FIELDS: [&str; 4] = ["awsaccesskeyid", "policy", "signature", "x-amz-signature"];

pub struct Policy {
    /// Since the Unix epoch.
    pub expires: Duration,
    /// Of the file.
    pub lengths: RangeInclusive<u64>,
    conditions: Vec<Condition>,
}

struct Condition {
    field: String,
    is_prefix: bool,
    text: String,
}

impl Policy {
    pub fn parse(encoded: &str) -> Result<Self> {
        let Ok(json) = BASE64_STANDARD.decode(encoded.replace(['\r', '\n'], "")) else {
            refuse!(InvalidPolicyDocument, "the policy must be in base64")
        };
        let mut document = match serde_json::from_slice::<serde_json::Map<_, _>>(&json) {
            Ok(document) => document,
            Err(error) => refuse!(InvalidPolicyDocument, "the policy is not a JSON object: {error}"),
        };
        let (Some(Value::String(expiration)), Some(Value::Array(conditions)), true) =
            (document.remove("expiration"), document.remove("conditions"), document.is_empty())
        else {
            refuse!(
                InvalidPolicyDocument,
                "a policy has an \"expiration\", a list of \"conditions\", and no more"
            )
        };
        let Ok(expiration) = OffsetDateTime::parse(&expiration, &Rfc3339) else {
            refuse!(InvalidPolicyDocument, "the policy's expiration must look like 2027-01-05T14:00:00Z")
        };
        let expires = Duration::from_secs(expiration.unix_timestamp().try_into().unwrap_or(0));
        let mut policy = Self { expires, lengths: 0..=u64::MAX, conditions: Vec::new() };
        for condition in conditions {
            if policy.add(&condition).is_none() {
                refuse!(InvalidPolicyDocument, "the policy's condition {condition} is not one that S3 has");
            }
        }
        Ok(policy)
    }

    fn add(&mut self, condition: &Value) -> Option<()> {
        let mut push = |field: &str, is_prefix, text: &Value| {
            let text = text.as_str().map(String::from).or(text.as_u64().map(|number| number.to_string()))?;
            self.conditions.push(Condition { field: field.to_ascii_lowercase(), is_prefix, text });
            Some(())
        };
        if let Some(pairs) = condition.as_object().filter(|pairs| !pairs.is_empty()) {
            return pairs.iter().try_for_each(|(field, text)| push(field, false, text));
        }
        let [Value::String(kind), first, second] = &condition.as_array()?[..] else { return None };
        let number = |value: &Value| value.as_u64().or_else(|| value.as_str()?.parse().ok());
        match &*kind.to_ascii_lowercase() {
            "eq" => push(first.as_str()?.strip_prefix('$')?, false, second),
            "starts-with" => push(first.as_str()?.strip_prefix('$')?, true, second),
            "content-length-range" => {
                let (least, most) = self.lengths.clone().into_inner();
                self.lengths = number(first)?.max(least)..=number(second)?.min(most);
                Some(())
            }
            _ => None,
        }
    }

    /// Every condition must hold, and every field must have one. A field that is absent counts as empty.
    pub fn check(&self, fields: &Fields) -> Result<()> {
        for Condition { field, is_prefix, text } in &self.conditions {
            let value = fields.get(field).map_or("", String::as_str);
            let (holds, verb) = match is_prefix {
                false => (value == text, "be"),
                // Of a list of types, a browser believes the last.
                true if field == "content-type" && !text.is_empty() => {
                    (value.split(',').all(|kind| kind.trim_start().starts_with(text)), "start with")
                }
                true => (value.starts_with(text), "start with"),
            };
            if !holds {
                refuse!(AccessDenied, "Invalid according to Policy: the field {field} must {verb} {text:?}");
            }
        }
        let covered: BTreeSet<_> = self.conditions.iter().map(|it| &*it.field).chain(FREE_FIELDS).collect();
        match fields.keys().find(|name| !covered.contains(name.as_str()) && !name.starts_with("x-ignore-")) {
            Some(name) => {
                refuse!(AccessDenied, "Invalid according to Policy: it has no condition for the field {name}")
            }
            None => Ok(()),
        }
    }
}

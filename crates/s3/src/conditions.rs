//! `If-Match` and its kin. They are checked inside the transaction that acts on them, so races cannot pass.

use hyper::HeaderMap;
use time::{OffsetDateTime, format_description::well_known::Rfc2822};

use crate::{
    error::{Result, header, refuse},
    object::Object,
};

#[derive(Clone, Default)]
pub struct Conditions {
    if_match: Option<String>,
    if_none_match: Option<String>,
    modified_since: Option<OffsetDateTime>,
    unmodified_since: Option<OffsetDateTime>,
}

impl Conditions {
    /// The conditions on the object that the request names.
    pub fn of(headers: &HeaderMap) -> Result<Self> {
        Self::with_prefix(headers, "")
    }

    /// The same for a write, on which `If-Modified-Since` has no meaning.
    pub fn of_write(headers: &HeaderMap) -> Result<Self> {
        Ok(Self { modified_since: None, ..Self::of(headers)? })
    }

    pub fn of_copy_source(headers: &HeaderMap) -> Result<Self> {
        let conditions = Self::with_prefix(headers, "x-amz-copy-source-")?;
        if conditions.modified_since.is_none() && headers.contains_key("x-amz-copy-source-if-modified-since")
        {
            refuse!(InvalidArgument, "x-amz-copy-source-if-modified-since must be an HTTP date");
        }
        Ok(conditions)
    }

    pub fn matching(if_match: Option<String>) -> Self {
        Self { if_match, ..Self::default() }
    }

    fn with_prefix(headers: &HeaderMap, prefix: &str) -> Result<Self> {
        let text = |name: &str| header(headers, &[prefix, name].concat());
        let unmodified_since = match text("if-unmodified-since")?.map(http_date) {
            Some(None) => refuse!(InvalidArgument, "{prefix}if-unmodified-since must be an HTTP date"),
            date => date.flatten(),
        };
        Ok(Self {
            if_match: text("if-match")?.map(String::from),
            if_none_match: text("if-none-match")?.map(String::from),
            // HTTP has a bad date ignored. On a read that can only cost a download.
            modified_since: text("if-modified-since")?.and_then(http_date),
            unmodified_since,
        })
    }

    /// For a read. Returns whether the client lacks this version; if not, the answer is "not modified".
    pub fn wants(&self, object: &Object) -> Result<bool> {
        let is_unmodified = |since: OffsetDateTime| {
            u64::try_from(since.unix_timestamp()).is_ok_and(|since| object.file.is_unmodified_since(since))
        };
        let is_expected = match &self.if_match {
            Some(tags) => names(tags, object),
            None => self.unmodified_since.is_none_or(is_unmodified),
        };
        if !is_expected {
            refuse!(PreconditionFailed, "the object has changed");
        }
        Ok(match &self.if_none_match {
            Some(tags) => !names(&tags.replace("W/", ""), object),
            None => self.modified_since.is_none_or(|since| !is_unmodified(since)),
        })
    }

    /// For a write, a deletion or the source of a copy.
    pub fn require(&self, object: Option<&Object>) -> Result<()> {
        match object {
            Some(object) if !self.wants(object)? => {
                refuse!(PreconditionFailed, "the object is already there")
            }
            None if self.if_match.is_some() => refuse!(NoSuchKey, "no such key"),
            _ => Ok(()),
        }
    }
}

pub fn http_date(text: &str) -> Option<OffsetDateTime> {
    OffsetDateTime::parse(text, &Rfc2822).ok()
}

/// Whether a list of entity tags, quoted or not, includes the object's.
pub fn names(tags: &str, object: &Object) -> bool {
    let etag = object.etag();
    tags.split(',').map(str::trim).any(|tag| tag == "*" || tag.trim_matches('"') == etag)
}

//! Finds a page of a listing. It costs a seek for each prefix that it rolls up, however many files lie beneath.

use keelbox_enclave::files::FileTxn;

use crate::{
    error::{Result, refuse},
    names::MAX_KEY_BYTES,
    object::Object,
    request::Request,
};

const MAX_PAGE_ENTRIES: usize = 1000;

pub fn page_size(request: &Request, parameter: &str) -> Result<usize> {
    Ok(request.number(parameter)?.unwrap_or(MAX_PAGE_ENTRIES).min(MAX_PAGE_ENTRIES))
}

/// Which page to list. Keys are what follows `root` in files' names, less their last `suffix_bytes`.
#[derive(Clone, Default)]
pub struct Query {
    pub root: Vec<u8>,
    pub suffix_bytes: usize,
    pub prefix: String,
    pub delimiter: Option<String>,
    /// The page starts after this key, or after this common prefix.
    pub after: String,
    /// Among files with the key `after`, the page starts after the one with this suffix.
    pub after_suffix: Vec<u8>,
    pub limit: usize,
}

#[derive(Default)]
pub struct Page {
    /// Each with its key and suffix.
    pub files: Vec<(String, String, Object)>,
    pub prefixes: Vec<String>,
    /// The last key or prefix on the page, if more follow.
    pub next: Option<String>,
}

impl Page {
    /// About how much text the page makes.
    pub fn text_bytes(&self) -> usize {
        const ENTRY_BYTES: usize = 64;
        let names = self.files.iter().map(|(key, ..)| key).chain(&self.prefixes);
        names.map(|name| name.len() + ENTRY_BYTES).sum()
    }
}

impl Query {
    /// The query with the request's prefix and delimiter.
    pub fn of(request: &Request, root: Vec<u8>, after: Option<&str>, limit: usize) -> Result<Self> {
        let (prefix, after) = (request.option("prefix").unwrap_or_default(), after.unwrap_or_default());
        if prefix.len().max(after.len()) > MAX_KEY_BYTES {
            refuse!(InvalidArgument, "a prefix or a marker is limited to {MAX_KEY_BYTES} bytes");
        }
        let delimiter = request.option("delimiter").map(String::from);
        Ok(Self { root, prefix: prefix.into(), delimiter, after: after.into(), limit, ..Self::default() })
    }

    pub fn run(&self, txn: &mut FileTxn) -> Result<Page> {
        let prefix = [&self.root, self.prefix.as_bytes()].concat();
        let after_suffix = if self.after.is_empty() { &[][..] } else { &self.after_suffix };
        let mut from = [&self.root, self.after.as_bytes(), after_suffix, &[0]].concat();
        let (mut page, mut last) = (Page::default(), None);
        // Reading far ahead is wasted if the next name starts a common prefix, so batches start small.
        let mut batch = if self.delimiter.is_some() { 1 } else { usize::MAX };
        loop {
            let room = self.limit - page.files.len() - page.prefixes.len();
            let entries = txn.list(&prefix, &from, batch.min(room + 1))?;
            if entries.is_empty() {
                return Ok(page);
            }
            batch = batch.saturating_mul(2);
            for entry in entries {
                if entry.name[..] < from[..] {
                    continue;
                }
                from = [&entry.name[..], &[0]].concat();
                // Code inside the enclave can give a file a name that no S3 request could.
                let Some((key, suffix)) = self.split(&entry.name) else { continue };
                let common = self.common_prefix(key);
                if let Some(common) = common {
                    // No UTF-8 has this byte, so it sorts after every key under the prefix.
                    (from, batch) = ([&self.root, common.as_bytes(), &[0xff]].concat(), 1);
                    if common <= self.after.as_str() {
                        continue;
                    }
                }
                if page.files.len() + page.prefixes.len() == self.limit {
                    return Ok(Page { next: last, ..page });
                }
                last = Some(common.unwrap_or(key).to_owned());
                match common {
                    Some(common) => page.prefixes.push(common.into()),
                    None => page.files.push((key.into(), suffix.into(), Object::new(txn, entry.metadata))),
                }
            }
        }
    }

    fn split<'a>(&self, name: &'a [u8]) -> Option<(&'a str, &'a str)> {
        let rest = str::from_utf8(&name[self.root.len()..]).ok()?;
        let (key, suffix) = rest.split_at_checked(rest.len().checked_sub(self.suffix_bytes)?)?;
        (key.len() <= MAX_KEY_BYTES && key.starts_with(&self.prefix)).then_some((key, suffix))
    }

    fn common_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_deref()?;
        let at = self.prefix.len() + key[self.prefix.len()..].find(delimiter)?;
        Some(&key[..at + delimiter.len()])
    }
}

//! `multipart/form-data`, as S3 uses it: short fields, which are held, and then one file, which streams.

use std::ops::RangeInclusive;

use bytes::Bytes;
use memchr::memmem::find;

use crate::error::{Result, refuse};

/// All that comes before the file's first byte, as in S3. What follows its last has the same limit.
const MAX_FIELDS_BYTES: usize = 20 << 10;
const MAX_PART_HEAD_BYTES: usize = 4 << 10;
const MAX_PART_HEADERS: usize = 8;
const MAX_BOUNDARY_BYTES: usize = 70;

/// Reads fields until it meets the file, or the form's end.
pub struct Parts {
    delimiter: Vec<u8>,
    /// Starts with a line end, which the first delimiter lacks.
    bytes: Vec<u8>,
    /// Where the search for the next part starts.
    at: usize,
    /// Names are in small letters.
    pub fields: Vec<(String, Vec<u8>)>,
}

pub enum Reached {
    /// Its data starts at this offset of the body.
    File {
        name: String,
        offset: usize,
    },
    End,
}

impl Parts {
    pub fn new(content_type: &str) -> Result<Self> {
        let boundary = parameter(content_type, "boundary").unwrap_or_default();
        if !(1..=MAX_BOUNDARY_BYTES).contains(&boundary.len()) {
            refuse!(
                MalformedPOSTRequest,
                "the Content-Type needs a boundary of 1 to {MAX_BOUNDARY_BYTES} characters; a script that sends a \
                 FormData must leave that header to the browser"
            );
        }
        Ok(Self::starting_with(format!("\r\n--{boundary}").into(), b"\r\n"))
    }

    fn starting_with(delimiter: Vec<u8>, bytes: &[u8]) -> Self {
        Self { delimiter, bytes: bytes.into(), at: 0, fields: Vec::new() }
    }

    /// All that has been pushed.
    pub fn body(&self) -> &[u8] {
        &self.bytes[2..]
    }

    /// `None` means that it needs more.
    pub fn push(&mut self, input: &[u8]) -> Result<Option<Reached>> {
        self.bytes.extend_from_slice(input);
        let reached = self.advance()?;
        match reached {
            Some(Reached::File { offset, .. }) => require_short(offset)?,
            _ => require_short(self.body().len())?,
        }
        Ok(reached)
    }

    fn advance(&mut self) -> Result<Option<Reached>> {
        while let Some(found) = find(&self.bytes[self.at..], &self.delimiter) {
            let head_at = self.at + found + self.delimiter.len() + 2;
            match self.bytes.get(head_at - 2..head_at) {
                None => break,
                Some(b"--") => return Ok(Some(Reached::End)),
                Some(b"\r\n") => {}
                Some(_) => return malformed("a boundary must be followed by CRLF"),
            }
            let Some((head_bytes, name, file_name)) = part_head(&self.bytes[head_at..])? else { break };
            let value_at = head_at + head_bytes;
            if name == "file" {
                return Ok(Some(Reached::File { name: file_name, offset: value_at - 2 }));
            }
            let Some(len) = find(&self.bytes[value_at..], &self.delimiter) else { break };
            self.at = value_at + len;
            self.fields.push((name, self.bytes[value_at..self.at].into()));
        }
        Ok(None)
    }

    /// For the body from the file's first byte on.
    pub fn into_file(self, lengths: RangeInclusive<u64>) -> File {
        File { delimiter: self.delimiter, lengths, len: 0, held: Vec::new(), has_ended: false }
    }
}

/// Takes the file's data out of the rest of a form.
#[derive(Clone)]
pub struct File {
    delimiter: Vec<u8>,
    /// Those that the policy allows.
    lengths: RangeInclusive<u64>,
    len: u64,
    /// What may be the start of a delimiter, or once the file has ended, all that follows it.
    held: Vec<u8>,
    has_ended: bool,
}

impl File {
    /// How long it can be, if the rest of the form has `rest_bytes`. That is exact unless fields follow it.
    pub fn max_len(&self, rest_bytes: u64) -> Result<u64> {
        self.require_at_most(rest_bytes.saturating_sub(MAX_FIELDS_BYTES as u64))?;
        Ok(rest_bytes.saturating_sub(self.delimiter.len() as u64 + 2).min(*self.lengths.end()))
    }

    /// Uses `input` up.
    pub fn next(&mut self, input: &mut Bytes) -> Result<Option<Bytes>> {
        let mut data = std::mem::take(input);
        if self.has_ended || data.is_empty() {
            self.held.extend_from_slice(&data);
            return require_short(self.held.len()).map(|()| None);
        }
        if !self.held.is_empty() {
            data = [&self.held[..], &data].concat().into();
        }
        let end = find(&data, &self.delimiter);
        let mut last = data.len().saturating_sub(self.delimiter.len())..data.len();
        let cut = end.or_else(|| last.find(|at| self.delimiter.starts_with(&data[*at..])));
        (self.held, self.has_ended) = (data.split_off(cut.unwrap_or(data.len())).to_vec(), end.is_some());
        self.len += data.len() as u64;
        self.require_at_most(self.len)?;
        Ok(Some(data).filter(|data| !data.is_empty()))
    }

    fn require_at_most(&self, len: u64) -> Result<()> {
        if len > *self.lengths.end() {
            refuse!(EntityTooLarge, "the policy allows a file of at most {} bytes", self.lengths.end());
        }
        Ok(())
    }

    /// Fields after the file, such as a submit button, are ignored.
    pub fn finish(self) -> Result<()> {
        require_short(self.held.len())?;
        match Parts::starting_with(self.delimiter, &self.held).advance()? {
            None => malformed("it ends before its last boundary"),
            Some(Reached::File { .. }) => needs_one_file(),
            Some(Reached::End) if self.len < *self.lengths.start() => {
                refuse!(EntityTooSmall, "the policy needs a file of at least {} bytes", self.lengths.start())
            }
            Some(Reached::End) => Ok(()),
        }
    }
}

/// The length of a part's headers, and its field's and file's names.
fn part_head(bytes: &[u8]) -> Result<Option<(usize, String, String)>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_PART_HEADERS];
    let head = &bytes[..bytes.len().min(MAX_PART_HEAD_BYTES)];
    let (len, headers) = match httparse::parse_headers(head, &mut headers) {
        Ok(httparse::Status::Complete(parsed)) => parsed,
        Ok(httparse::Status::Partial) if head.len() < MAX_PART_HEAD_BYTES => return Ok(None),
        _ => return malformed("a part's headers are malformed or too long"),
    };
    let disposition = headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-disposition"));
    let disposition = text(disposition.map_or(&[], |header| header.value))?;
    let Some(name) = parameter(disposition, "name") else { return malformed("a part has no name") };
    // Browsers leave a backslash as it is, and some libraries put one before a quote.
    let path = parameter(disposition, "filename").unwrap_or_default().replace("\\\"", "\"");
    let file_name = path.rsplit(['/', '\\']).next().unwrap_or_default();
    Ok(Some((len, name.to_ascii_lowercase(), file_name.into())))
}

/// From a header such as `form-data; name="a;b"; size=1`.
fn parameter<'a>(header: &'a str, wanted: &str) -> Option<&'a str> {
    let mut rest = header.split_once(';')?.1;
    loop {
        let (name, after) = rest.split_once('=')?;
        let value;
        (value, rest) = match after.strip_prefix('"') {
            Some(quoted) => quoted.split_once("\";").or_else(|| Some((quoted.strip_suffix('"')?, "")))?,
            None => after.split_once(';').unwrap_or((after, "")),
        };
        if name.trim().eq_ignore_ascii_case(wanted) {
            return Some(value);
        }
    }
}

pub fn text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).or_else(|_| malformed("its text must be UTF-8; give it accept-charset=\"utf-8\""))
}

fn require_short(bytes: usize) -> Result<()> {
    if bytes > MAX_FIELDS_BYTES {
        refuse!(
            MaxPostPreDataLengthExceededError,
            "a form's fields are limited to {MAX_FIELDS_BYTES} bytes, beside the one that is named \"file\""
        );
    }
    Ok(())
}

pub fn needs_one_file<T>() -> Result<T> {
    refuse!(InvalidArgument, "a form must have exactly one field named \"file\", after the others")
}

pub fn malformed<T>(why: &str) -> Result<T> {
    refuse!(MalformedPOSTRequest, "the form is not well-formed multipart/form-data: {why}")
}

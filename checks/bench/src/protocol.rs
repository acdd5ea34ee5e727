//! The little of the Redis protocol that the generator speaks.

use anyhow::{Context, Result, bail};

/// How a connection reaches a tenant.
#[derive(Clone, Copy, PartialEq)]
pub enum Protocol {
    Records,
    Objects,
}

impl Protocol {
    /// The reply at the start of `input` and its length, once it is all there.
    pub fn parse(self, input: &[u8]) -> Result<Option<(Reply<'_>, usize)>> {
        match self {
            Self::Records => parse(input),
            Self::Objects => crate::objects::parse(input),
        }
    }
}

#[derive(Debug, PartialEq)]
pub enum Reply<'a> {
    Ok,
    /// An object was put, and has this ETag.
    Stored(&'a str),
    Count(usize),
    Value(Option<&'a [u8]>),
    Error(&'a str),
}

/// Appends the line that begins an array (`*`) or a string (`$`).
pub fn header(kind: u8, length: usize, out: &mut Vec<u8>) {
    out.push(kind);
    out.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
    out.extend_from_slice(b"\r\n");
}

/// Appends the string that `parts` make up.
pub fn string(parts: &[&[u8]], out: &mut Vec<u8>) {
    header(b'$', parts.iter().map(|part| part.len()).sum(), out);
    parts.iter().for_each(|part| out.extend_from_slice(part));
    out.extend_from_slice(b"\r\n");
}

fn parse(input: &[u8]) -> Result<Option<(Reply<'_>, usize)>> {
    let Some(end) = input.iter().position(|byte| *byte == b'\n') else { return Ok(None) };
    let line = str::from_utf8(&input[..end])?.strip_suffix('\r').context("a line lacks its CR")?;
    let rest = &input[end + 1..];
    let (reply, body_length) = match line.split_at_checked(1) {
        Some(("+", "OK")) => (Reply::Ok, 0),
        Some(("-", message)) => (Reply::Error(message), 0),
        Some((":", count)) => (Reply::Count(count.parse()?), 0),
        Some(("$", "-1")) => (Reply::Value(None), 0),
        Some(("$", length)) => {
            let length = length.parse::<u32>()? as usize;
            let Some(body) = rest.get(..length + 2) else { return Ok(None) };
            (
                Reply::Value(Some(body.strip_suffix(b"\r\n").context("a value overruns its length")?)),
                body.len(),
            )
        }
        _ => bail!("unexpected reply {line:?}"),
    };
    Ok(Some((reply, end + 1 + body_length)))
}

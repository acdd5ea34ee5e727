//! Splits a client's bytes into requests.
//!
//! A request is a flat array of strings, or a line of words, so there is no recursion. Each byte is looked at a
//! bounded number of times however it arrives. The parser holds at most [`Limits::request_bytes`], and leaves
//! at most [`Limits::line_bytes`] unconsumed. A request past a limit is skipped without being stored.

mod inline;

use bytes::Bytes;

/// What an argument is charged beyond its bytes.
pub(crate) const ARGUMENT_OVERHEAD_BYTES: usize = 64;
/// The longest `*<count>` or `$<length>` line.
const MAX_HEADER_BYTES: usize = 32;
/// A longer string is taken for a broken stream instead of being skipped. Valkey draws the line here too.
const MAX_SKIPPED_BYTES: usize = 512 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub arguments: usize,
    pub argument_bytes: usize,
    pub request_bytes: usize,
    pub line_bytes: usize,
}

impl Limits {
    pub const BEFORE_AUTH: Self =
        Self { arguments: 10, argument_bytes: 4 << 10, request_bytes: 16 << 10, line_bytes: 4 << 10 };
    pub const AFTER_AUTH: Self =
        Self { arguments: 200_001, argument_bytes: 1 << 20, request_bytes: 64 << 20, line_bytes: 64 << 10 };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excess {
    Arguments,
    ArgumentBytes,
    RequestBytes,
}

impl Excess {
    pub(crate) fn of(self, limits: &Limits) -> String {
        let (what, limit, unit) = match self {
            Self::Arguments => ("the request", limits.arguments, "words"),
            Self::ArgumentBytes => ("a value", limits.argument_bytes, "bytes"),
            Self::RequestBytes => ("the request", limits.request_bytes, "bytes"),
        };
        format!("{what} is over its limit of {limit} {unit}")
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Request {
    /// The command's name and arguments; never empty.
    Words(Vec<Bytes>),
    /// Reported as soon as it is known. The rest of the request is skipped as it arrives.
    TooLarge(Excess),
}

/// The stream cannot be followed any further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("invalid multibulk length")]
    Count,
    #[error("invalid bulk length")]
    Length,
    #[error("expected '$', got '{}'", .0.escape_ascii())]
    NotAString(u8),
    #[error("a string does not end in CRLF")]
    Terminator,
    #[error("too big inline request")]
    LongLine,
    #[error("unbalanced quotes in request")]
    Quotes,
}

#[derive(Default)]
pub struct Parser {
    words: Vec<Bytes>,
    held_bytes: usize,
    /// Strings of the current array that have not ended.
    strings_left: usize,
    /// Bytes still to come of the current string, without its CRLF. `None` between strings.
    bytes_left: Option<usize>,
    string: Vec<u8>,
    is_skipping: bool,
    skipped_name: Option<Bytes>,
    /// How much of an unfinished line is known to hold no newline.
    searched: usize,
    /// An array of too many strings is reported only once its first has come, which says what is being refused.
    awaits_names: bool,
}

impl Parser {
    pub(crate) fn logged_in() -> Self {
        Self { awaits_names: true, ..Self::default() }
    }

    /// Whether it is within a request that has been dropped.
    pub(crate) fn is_skipping(&self) -> bool {
        self.is_skipping && self.is_within_request()
    }

    /// The words of the unfinished request that have come whole.
    pub(crate) fn words(&self) -> &[Bytes] {
        &self.words
    }

    /// What the unfinished request holds or has announced.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Whether a request has begun and not ended.
    pub fn is_within_request(&self) -> bool {
        self.strings_left > 0
    }

    /// Consumes `input` up to the end of the next request. After `None`, call again with what is left of
    /// `input` and more bytes behind it.
    pub fn next(&mut self, input: &mut &[u8], limits: &Limits) -> Result<Option<Request>, ProtocolError> {
        while let Some(&first) = input.first() {
            if let Some(left) = self.bytes_left {
                if !self.continue_string(input, left)? {
                    break;
                }
                if self.strings_left == 0 {
                    self.held_bytes = 0;
                    if !self.is_skipping {
                        return Ok(Some(Request::Words(std::mem::take(&mut self.words))));
                    }
                }
                if self.strings_left >= limits.arguments && !self.is_skipping {
                    return Ok(Some(self.skip(Excess::Arguments)));
                }
            } else if self.strings_left > 0 {
                if first != b'$' {
                    return Err(ProtocolError::NotAString(first));
                }
                let Some(length) = header(input, ProtocolError::Length)? else { break };
                let length = usize::try_from(length).ok().filter(|length| *length <= MAX_SKIPPED_BYTES);
                if let Some(excess) = self.begin_string(length.ok_or(ProtocolError::Length)?, limits) {
                    return Ok(Some(self.skip(excess)));
                }
            } else if first == b'*' {
                let Some(count) = header(input, ProtocolError::Count)? else { break };
                self.strings_left = i32::try_from(count.max(0)).map_err(|_| ProtocolError::Count)? as usize;
                self.is_skipping = false;
                if self.strings_left > limits.arguments && !self.awaits_names {
                    return Ok(Some(self.skip(Excess::Arguments)));
                }
                self.words.reserve_exact(self.strings_left.min(16));
            } else {
                let Some(line) = self.line(input, limits)? else { break };
                match inline::split(line).ok_or(ProtocolError::Quotes)? {
                    words if words.is_empty() => {}
                    words if words.len() > limits.arguments => {
                        self.words = words;
                        return Ok(Some(self.skip(Excess::Arguments)));
                    }
                    words => return Ok(Some(Request::Words(words))),
                }
            }
        }
        Ok(None)
    }

    /// Drops the next request, if it is an array whose first word has come and `is_unwanted`. The rest of it is skipped as it arrives.
    pub(crate) fn skip_if(&mut self, input: &mut &[u8], is_unwanted: impl FnOnce(&[u8]) -> bool) -> bool {
        let mut rest = *input;
        let mut number = |kind| {
            let number = if rest.first() == Some(&kind) {
                header(&mut rest, ProtocolError::Count).ok()?
            } else {
                None
            };
            usize::try_from(i32::try_from(number?).ok()?).ok()
        };
        if !self.is_within_request()
            && let Some(count @ 1..) = number(b'*')
            && let Some(length) = number(b'$')
            && let Some((name, [b'\r', b'\n', rest @ ..])) = rest.split_at_checked(length)
            && is_unwanted(name)
        {
            (*input, self.strings_left, self.is_skipping) = (rest, count - 1, true);
            return true;
        }
        false
    }

    /// Consumes what has come of a request that has been dropped, and nothing behind that.
    pub(crate) fn skip_rest(&mut self, input: &mut &[u8]) {
        while self.is_skipping() && self.bytes_left.is_none() && input.first() == Some(&b'$') {
            let mut rest = *input;
            let length =
                header(&mut rest, ProtocolError::Length).ok().flatten().and_then(|it| it.try_into().ok());
            // Whatever is cut short or malformed is left to `next`.
            let Some([b'\r', b'\n', rest @ ..]) = length.and_then(|length: usize| rest.get(length..)) else {
                return;
            };
            (*input, self.strings_left) = (rest, self.strings_left - 1);
        }
    }

    fn begin_string(&mut self, length: usize, limits: &Limits) -> Option<Excess> {
        self.bytes_left = Some(length);
        if self.is_skipping {
            return None;
        }
        self.held_bytes += length + ARGUMENT_OVERHEAD_BYTES;
        if length > limits.argument_bytes {
            return Some(Excess::ArgumentBytes);
        }
        if self.held_bytes > limits.request_bytes {
            return Some(Excess::RequestBytes);
        }
        // Each string gets an allocation of its own, so a stored value never keeps a read buffer alive.
        self.string.reserve_exact(length);
        None
    }

    /// Whether the string has ended.
    fn continue_string(&mut self, input: &mut &[u8], left: usize) -> Result<bool, ProtocolError> {
        let (part, rest) = input.split_at(left.min(input.len()));
        if !self.is_skipping {
            self.string.extend_from_slice(part);
        }
        (*input, self.bytes_left) = (rest, Some(left - part.len()));
        match rest {
            [] | [b'\r'] => return Ok(false),
            [b'\r', b'\n', rest @ ..] => *input = rest,
            _ => return Err(ProtocolError::Terminator),
        }
        (self.bytes_left, self.strings_left) = (None, self.strings_left - 1);
        if !self.is_skipping {
            self.words.push(std::mem::take(&mut self.string).into());
        }
        Ok(true)
    }

    /// Drops the unfinished request. The rest of it is skipped as it arrives.
    pub fn abandon(&mut self) {
        self.skipped_name = self.words.first().filter(|name| name.len() <= MAX_HEADER_BYTES).cloned();
        (self.words, self.string, self.held_bytes, self.is_skipping) = (Vec::new(), Vec::new(), 0, true);
    }

    fn skip(&mut self, excess: Excess) -> Request {
        self.abandon();
        Request::TooLarge(excess)
    }

    /// The command of the last array that was dropped, if that much had come.
    pub(crate) fn skipped_name(&self) -> Option<&Bytes> {
        self.skipped_name.as_ref()
    }

    fn line<'a>(&mut self, input: &mut &'a [u8], limits: &Limits) -> Result<Option<&'a [u8]>, ProtocolError> {
        let allowed = &input[..input.len().min(limits.line_bytes)];
        let Some(end) = (self.searched..allowed.len()).find(|index| allowed[*index] == b'\n') else {
            self.searched = allowed.len();
            return if allowed.len() < limits.line_bytes { Ok(None) } else { Err(ProtocolError::LongLine) };
        };
        (*input, self.searched) = (&input[end + 1..], 0);
        Ok(Some(&allowed[..end]))
    }
}

/// Consumes a type byte, a number and CRLF, once they are all there.
fn header(input: &mut &[u8], invalid: ProtocolError) -> Result<Option<i64>, ProtocolError> {
    let Some(end) = input.iter().take(MAX_HEADER_BYTES).position(|byte| *byte == b'\n') else {
        return if input.len() < MAX_HEADER_BYTES { Ok(None) } else { Err(invalid) };
    };
    let number = input[1..end].strip_suffix(b"\r").and_then(integer).ok_or(invalid)?;
    *input = &input[end + 1..];
    Ok(Some(number))
}

/// A number as Valkey takes it: no `+`, no spaces, no leading zeros.
pub(crate) fn integer(text: &[u8]) -> Option<i64> {
    match text {
        [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] => str::from_utf8(text).ok()?.parse().ok(),
        _ => None,
    }
}

#[cfg(test)]
mod tests;

//! Lua's patterns. A fault in one is an error only once a match gets as far as that.

use std::ops::Range;

use rilua::{LuaResult, runtime_error};

use crate::lua::{
    numbers::{before_zero, is_space, span},
    state::fail,
};

const MAX_CAPTURES: usize = 32;

#[derive(Clone)]
pub enum Capture {
    Open(usize),
    Text(Range<usize>),
    Position(usize),
}

pub struct Match {
    pub whole: Range<usize>,
    pub captures: Vec<Capture>,
}

/// The first match that begins at `from`, or later unless it `is_anchored`.
pub fn search(text: &[u8], pattern: &[u8], from: usize, is_anchored: bool) -> LuaResult<Option<Match>> {
    let (mut matcher, pattern) = (Matcher { text, captures: Vec::new() }, before_zero(pattern));
    for start in (from..=text.len()).take(if is_anchored { 1 } else { usize::MAX }) {
        if let Some(end) = matcher.end(start, pattern)? {
            return Ok(Some(Match { whole: start..end, captures: matcher.captures }));
        }
    }
    Ok(None)
}

struct Matcher<'a> {
    text: &'a [u8],
    captures: Vec<Capture>,
}

type End = LuaResult<Option<usize>>;

impl Matcher<'_> {
    /// Where a match that begins `at` ends. If there is none, the captures are as they were.
    fn end(&mut self, mut at: usize, mut pattern: &[u8]) -> End {
        loop {
            let (ahead, len);
            ahead = &self.text[at..];
            (len, pattern) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok(ahead.is_empty().then_some(at)),
                [b'(', b')', rest @ ..] => return self.open(Capture::Position(at), at, rest),
                [b'(', rest @ ..] => return self.open(Capture::Open(at), at, rest),
                [b')', rest @ ..] => return self.close(at, rest),
                [b'%', b'b', open, close, rest @ ..] => (balanced(ahead, *open, *close), rest),
                [b'%', b'b', ..] => return fail("unbalanced pattern"),
                [b'%', b'f', b'[', ..] => {
                    let (set, rest) = split_item(&pattern[2..])?;
                    let around =
                        [self.text[..at].last(), ahead.first()].map(|it| fits(set, *it.unwrap_or(&0)));
                    ((around == [false, true]).then_some(0), rest)
                }
                [b'%', b'f', ..] => return fail("missing '[' after '%f' in pattern"),
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.repeated(ahead, *digit)?, rest),
                _ => {
                    let (item, rest) = split_item(pattern)?;
                    let fits_at = |offset| ahead.get(offset).is_some_and(|byte: &u8| fits(item, *byte));
                    match rest {
                        [b'?', rest @ ..] => {
                            return self.first((at..=at + usize::from(fits_at(0))).rev(), rest);
                        }
                        [repeat @ (b'*' | b'+'), rest @ ..] => {
                            let (least, most) =
                                (usize::from(*repeat == b'+'), span(ahead, |byte| fits(item, *byte)));
                            return self.first((at + least..=at + most).rev(), rest);
                        }
                        [b'-', rest @ ..] => {
                            let lens = (0..).take_while(|len| *len == 0 || fits_at(len - 1));
                            return self.first(lens.map(|len| at + len), rest);
                        }
                        _ => (fits_at(0).then_some(1), rest),
                    }
                }
            };
            let Some(len) = len else { return Ok(None) };
            at += len;
        }
    }

    fn first(&mut self, mut places: impl Iterator<Item = usize>, pattern: &[u8]) -> End {
        places.find_map(|at| self.end(at, pattern).transpose()).transpose()
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8]) -> End {
        if self.captures.len() == MAX_CAPTURES {
            return fail("too many captures");
        }
        self.captures.push(capture);
        self.end(at, rest).inspect(|end| _ = self.captures.pop_if(|_| end.is_none()))
    }

    fn close(&mut self, at: usize, rest: &[u8]) -> End {
        let open = |(index, it): (usize, &Capture)| {
            if let Capture::Open(start) = it { Some((index, *start)) } else { None }
        };
        let Some((index, start)) = self.captures.iter().enumerate().rev().find_map(open) else {
            return fail("invalid pattern capture");
        };
        self.captures[index] = Capture::Text(start..at);
        let end = self.end(at, rest)?;
        if end.is_none() {
            self.captures[index] = Capture::Open(start);
        }
        Ok(end)
    }

    /// The length of an earlier capture, if it comes again.
    fn repeated(&self, ahead: &[u8], digit: u8) -> End {
        match self.captures.get(usize::from(digit.wrapping_sub(b'1'))) {
            Some(Capture::Text(range)) => {
                Ok(ahead.starts_with(&self.text[range.clone()]).then_some(range.len()))
            }
            Some(Capture::Position(_)) => Ok(None),
            Some(Capture::Open(_)) | None => fail("invalid capture index"),
        }
    }
}

fn balanced(ahead: &[u8], open: u8, close: u8) -> Option<usize> {
    let mut depth = 1;
    let inside = ahead.strip_prefix(&[open])?.iter().position(|byte| {
        depth += if *byte == close { -1 } else { isize::from(*byte == open) };
        depth == 0
    });
    Some(inside? + 2)
}

/// Splits off what stands for one byte.
fn split_item(pattern: &[u8]) -> LuaResult<(&[u8], &[u8])> {
    let len = match pattern {
        [b'%'] => return fail("malformed pattern (ends with '%')"),
        [b'%', ..] => 2,
        [b'[', rest @ ..] => {
            let next = |at: &usize| pattern.get(*at).map(|byte| at + 1 + usize::from(*byte == b'%'));
            // The first member may be a `]`.
            let mut members =
                std::iter::successors(Some(1 + usize::from(rest.starts_with(b"^"))), next).skip(1);
            let close = members.find(|at| pattern.get(*at) == Some(&b']'));
            close.ok_or_else(|| runtime_error("malformed pattern (missing ']')"))? + 1
        }
        _ => 1,
    };
    Ok(pattern.split_at(len))
}

fn fits(item: &[u8], byte: u8) -> bool {
    match item {
        [b'.'] => true,
        [b'%', class] => is_in_class(*class, byte),
        [b'[', b'^', set @ ..] => !is_in_set(set, byte),
        [b'[', set @ ..] => is_in_set(set, byte),
        _ => item == [byte],
    }
}

/// The set ends with its `]`.
fn is_in_set(mut set: &[u8], byte: u8) -> bool {
    loop {
        let (is_member, len) = match *set {
            [] | [_] => return false,
            [b'%', class, ..] => (is_in_class(class, byte), 2),
            [least, b'-', most, _, ..] => ((least..=most).contains(&byte), 3),
            [member, ..] => (member == byte, 1),
        };
        if is_member {
            return true;
        }
        set = &set[len..];
    }
}

fn is_in_class(class: u8, byte: u8) -> bool {
    let belongs = match class.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => is_space(&byte),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return class == byte,
    };
    belongs == class.is_ascii_lowercase()
}

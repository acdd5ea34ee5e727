//! One range of bytes, as a header asks for it.

use std::ops;

#[derive(Clone, Copy)]
pub enum Range {
    From { first: u64, last: Option<u64> },
    Last { len: u64 },
}

impl Range {
    pub fn parse(header: &str) -> Option<Self> {
        let digits = |text: &str| text.parse::<u64>().ok().filter(|_| !text.starts_with('+'));
        let offset = |text| digits(text).filter(|&offset| i64::try_from(offset).is_ok());
        match header.strip_prefix("bytes=")?.split_once('-')? {
            ("", "") => Some(Self::Last { len: 0 }),
            ("", len) => Some(Self::Last { len: digits(len)? }),
            (first, "") => Some(Self::From { first: offset(first)?, last: None }),
            (first, last) => {
                let (first, last) = (offset(first)?, offset(last)?);
                (first <= last).then_some(Self::From { first, last: Some(last) })
            }
        }
    }

    /// What it covers of an object, which may be nothing.
    pub fn within(self, object_len: u64) -> ops::Range<u64> {
        match self {
            Self::From { first, last } => first..last.map_or(object_len, |last| object_len.min(last + 1)),
            Self::Last { len } => object_len.saturating_sub(len)..object_len,
        }
    }
}

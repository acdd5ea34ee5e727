//! Arguments that commands on several kinds of value take, with Valkey's errors for them.

use std::ops::Range;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    Call, error, number,
    table::{is, syntax_error},
};
use crate::{
    keyspace::{End, Result},
    parser::integer,
    reply::Reply,
};

/// A number that is no less than `least`. Anything else gets `message`.
pub fn at_least(least: u64, text: &[u8], message: &str) -> Result<u64> {
    let count = integer(text).and_then(|count| u64::try_from(count).ok()).filter(|count| *count >= least);
    count.map_or_else(|| error(format_args!("ERR {message}")), Ok)
}

/// How many to pop.
pub fn amount(text: &[u8]) -> Result<u64> {
    at_least(0, text, "value is out of range, must be positive")
}

/// A number whose opposite is one too.
pub fn signed(text: &[u8]) -> Result<i64> {
    match number(text)? {
        i64::MIN => error(format_args!(
            "ERR value is out of range, value must between {} and {}",
            -i64::MAX,
            i64::MAX
        )),
        number => Ok(number),
    }
}

/// The end that `word` names, of the low one's name and the high one's.
pub fn end(word: &[u8], [low, high]: [&str; 2]) -> Result<End> {
    match word {
        _ if is(word, low) => Ok(End::Low),
        _ if is(word, high) => Ok(End::High),
        _ => Err(syntax_error().into()),
    }
}

/// The first and the last of some indexes, of which negative ones count from the end.
#[derive(Clone, Copy)]
pub struct Span(i64, i64);

impl Span {
    pub fn parse(first: &[u8], last: &[u8]) -> Result<Self> {
        Ok(Self(number(first)?, number(last)?))
    }

    pub fn within(self, len: u64) -> Range<u64> {
        let len = len as i64;
        let [first, last] = [self.0, self.1].map(|index| if index < 0 { index + len } else { index });
        let start = first.clamp(0, len);
        start as u64..last.saturating_add(1).clamp(start, len) as u64
    }
}

/// The keys of `LMPOP` or `ZMPOP`, its end, and how many it pops.
pub fn of_mpop<'a>(words: &'a [Bytes], ends: [&str; 2]) -> Result<(&'a [Bytes], End, u64)> {
    let key_count = at_least(1, &words[1], "numkeys should be greater than 0")?;
    let Some((keys, [from, options @ ..])) = words[2..].split_at_checked(key_count as usize) else {
        return Err(syntax_error().into());
    };
    match (end(from, ends)?, options) {
        (from, []) => Ok((keys, from, 1)),
        (from, [option, count, rest @ ..]) if is(option, "count") => {
            let count = at_least(1, count, "count should be greater than 0")?;
            if rest.is_empty() { Ok((keys, from, count)) } else { Err(syntax_error().into()) }
        }
        _ => Err(syntax_error().into()),
    }
}

/// The arguments of `HRANDFIELD`, `SRANDMEMBER` and `ZRANDMEMBER`.
#[derive(Clone, Copy)]
pub struct Draw {
    /// A negative one allows repeats.
    pub count: Option<i64>,
    /// Each member comes with its value or its score.
    pub wants_pairs: bool,
}

impl Draw {
    pub fn parse(words: &[Bytes], pairs_option: &str) -> Result<Self> {
        let (count, wants_pairs) = (words.get(2).map(|count| signed(count)).transpose()?, words.len() > 3);
        if words.len() > 4 || wants_pairs && !is(&words[3], pairs_option) {
            return Err(syntax_error().into());
        } else if wants_pairs && count.is_some_and(|count| count.abs() > i64::MAX / 2) {
            return error("ERR value is out of range");
        }
        Ok(Self { count, wants_pairs })
    }

    pub fn may_repeat(self) -> bool {
        self.count < Some(0)
    }

    /// How many it takes of `len`. They are paid for before the work, since the count alone can ask for any amount of it.
    pub fn wanted(self, call: &mut Call, len: u64) -> Result<usize> {
        let asked = self.count.map_or(1, i64::unsigned_abs);
        let wanted = if self.may_repeat() && len > 0 { asked } else { asked.min(len) } as usize;
        call.room.expect(wanted)?;
        call.keys.txn.spend(wanted as u64 * size_of::<Reply>() as u64)?;
        Ok(wanted)
    }

    /// Places below `len`, chosen evenly.
    pub fn places(self, call: &mut Call, len: u64) -> Result<Vec<u64>> {
        let (wanted, rng) = (self.wanted(call, len)?, &mut SmallRng::seed_from_u64(call.seed()));
        call.hold(wanted * size_of::<u64>())?;
        Ok(match self.may_repeat() {
            true => (0..wanted).map(|_| rng.random_range(0..len)).collect(),
            false => rand::seq::index::sample(rng, len as usize, wanted)
                .into_iter()
                .map(|place| place as u64)
                .collect(),
        })
    }

    pub fn reply(self, mut items: Vec<Reply>) -> Reply {
        if self.count.is_some() { Reply::Array(items) } else { items.pop().unwrap_or(Reply::NIL) }
    }
}

//! Commands on a run of a sorted set's members. However the run is given, its two ends first become ranks.

use std::ops::Range;

use bytes::Bytes;
use keelbox_enclave::Txn;

use self::By::{Member, Rank, Score};
use super::{Scored, items, members, rough_score};
use crate::{
    commands::{
        Call,
        arguments::Span,
        error, number,
        table::{Keys, Spec, in_place, is, reads, syntax_error, writes},
    },
    keyspace::{
        End::{self, High, Low},
        Result, SortedSet,
    },
    reply::Reply,
};

#[rustfmt::skip]
pub static COMMANDS: &[Spec] = &[
    reads("zrange", -4, Keys::First, |call, words| read(call, words, None, None), "Reads a run of a sorted set."),
    reads("zrevrange", -4, Keys::First, |call, words| read(call, words, Some(Rank), Some(High)), "Reads a run of ranks from the greatest."),
    reads("zrangebyscore", -4, Keys::First, |call, words| read(call, words, Some(Score), Some(Low)), "Reads a run of scores."),
    reads("zrevrangebyscore", -4, Keys::First, |call, words| read(call, words, Some(Score), Some(High)), "Reads a run of scores backward."),
    reads("zrangebylex", -4, Keys::First, |call, words| read(call, words, Some(Member), Some(Low)), "Reads a run of members with one score."),
    reads("zrevrangebylex", -4, Keys::First, |call, words| read(call, words, Some(Member), Some(High)), "Reads such a run backward."),
    writes("zrangestore", -5, Keys::FirstTwo, zrangestore, "Stores a run of a sorted set."),
    reads("zcount", 4, Keys::First, |call, words| count(call, words, Score), "Counts a run of scores."),
    reads("zlexcount", 4, Keys::First, |call, words| count(call, words, Member), "Counts a run of members with one score."),
    in_place("zremrangebyrank", 4, Keys::First, |call, words| remove(call, words, Rank), "Removes a run of ranks."),
    in_place("zremrangebyscore", 4, Keys::First, |call, words| remove(call, words, Score), "Removes a run of scores."),
    in_place("zremrangebylex", 4, Keys::First, |call, words| remove(call, words, Member), "Removes a run of members with one score."),
];

#[derive(Clone, Copy, PartialEq)]
enum By {
    Rank,
    Score,
    Member,
}

/// A place between members: just before some, or just after them.
enum Edge {
    Score(f64, End),
    Member(Bytes, End),
    All(End),
}

impl Edge {
    /// The edge at this `end` of a run.
    fn parse(text: &Bytes, by: By, end: End) -> Result<Self> {
        let inner = if end == Low { High } else { Low };
        match (by, text.split_first()) {
            (Member, Some((b'-', []))) => Ok(Self::All(Low)),
            (Member, Some((b'+', []))) => Ok(Self::All(High)),
            (Member, Some((b'(', _))) => Ok(Self::Member(text.slice(1..), inner)),
            (Member, Some((b'[', _))) => Ok(Self::Member(text.slice(1..), end)),
            (Member, _) => error("ERR min or max not valid string range item"),
            (_, Some((b'(', score))) => Self::score(score, inner),
            _ => Self::score(text, end),
        }
    }

    fn score(text: &[u8], side: End) -> Result<Self> {
        rough_score(text)
            .map_or_else(|| error("ERR min or max is not a float"), |score| Ok(Self::Score(score, side)))
    }

    fn rank(&self, txn: &mut Txn, set: &mut SortedSet) -> Result<u64> {
        match self {
            _ if set.len() == 0 => Ok(0),
            Self::All(end) => Ok(end.of(set.len(), 0).start),
            Self::Score(score, side) => set.rank_of_score(txn, *score, *side == High),
            Self::Member(member, side) => set.rank_of_member(txn, member, *side == High),
        }
    }
}

enum Run {
    Ranks(Span),
    Between(Edge, Edge),
}

impl Run {
    /// One who reads `from` the high end gives that edge first.
    fn parse(by: By, from: End, first: &Bytes, last: &Bytes) -> Result<Self> {
        let (low, high) = if from == Low { (first, last) } else { (last, first) };
        Ok(match by {
            Rank => Self::Ranks(Span::parse(first, last)?),
            _ => Self::Between(Edge::parse(low, by, Low)?, Edge::parse(high, by, High)?),
        })
    }

    fn open(self, call: &mut Call, key: &[u8], from: End) -> Result<(SortedSet, Range<u64>)> {
        let mut set = SortedSet::open(&mut call.keys, key)?;
        let ranks = match self {
            Self::Ranks(span) => part(0..set.len(), from, span.within(set.len())),
            Self::Between(low, high) => {
                let start = low.rank(call.keys.txn, &mut set)?;
                start..high.rank(call.keys.txn, &mut set)?.max(start)
            }
        };
        Ok((set, ranks))
    }
}

/// The ranks at these `places`, which count from an end of `whole`.
fn part(whole: Range<u64>, from: End, places: Range<u64>) -> Range<u64> {
    let [near, far] = [places.start, places.end].map(|place| place.min(whole.end - whole.start));
    if from == Low { whole.start + near..whole.start + far } else { whole.end - far..whole.end - near }
}

/// Reads a key, a run and options, of which the command's name may have settled two. Says whether scores were asked for,
/// which one that `stores` the members cannot do. It gets them in rising order.
fn select(
    call: &mut Call,
    words: &[Bytes],
    mut by: Option<By>,
    mut from: Option<End>,
    stores: bool,
) -> Result<(Vec<Scored>, bool)> {
    let (mut options, mut wants_scores, mut offset, mut limit) = (&words[3..], false, 0, -1);
    while let Some(option) = options.split_off_first() {
        match options {
            _ if !stores && is(option, "withscores") => wants_scores = true,
            [first, count, rest @ ..] if is(option, "limit") => {
                (offset, limit, options) = (number(first)?, number(count)?, rest)
            }
            _ if from.is_none() && is(option, "rev") => from = Some(High),
            _ if by.is_none() && is(option, "byscore") => by = Some(Score),
            _ if by.is_none() && is(option, "bylex") => by = Some(Member),
            _ => return Err(syntax_error().into()),
        }
    }
    let (by, from) = (by.unwrap_or(Rank), from.unwrap_or(Low));
    if limit != -1 && by == Rank {
        return error(
            "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
        );
    } else if wants_scores && by == Member {
        return error("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
    }
    let (mut set, ranks) = Run::parse(by, from, &words[1], &words[2])?.open(call, &words[0], from)?;
    // A negative offset is past the end, and a negative limit is none.
    let [offset, limit] =
        [if by == Rank { 0 } else { offset }, limit].map(|it| u64::try_from(it).unwrap_or(u64::MAX));
    let ranks = part(ranks, from, offset..offset.saturating_add(limit));
    Ok((members(call, &mut set, ranks, if stores { Low } else { from })?, wants_scores))
}

fn read(call: &mut Call, words: &[Bytes], by: Option<By>, from: Option<End>) -> Result<Reply> {
    let (members, wants_scores) = select(call, &words[1..], by, from, false)?;
    Ok(Reply::Array(items(members, wants_scores.then_some(call.dialect))))
}

fn zrangestore(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (members, _) = select(call, &words[2..], None, None, true)?;
    super::store(call, &words[1], &members)
}

fn count(call: &mut Call, words: &[Bytes], by: By) -> Result<Reply> {
    let (_, ranks) = Run::parse(by, Low, &words[2], &words[3])?.open(call, &words[1], Low)?;
    Ok((ranks.end - ranks.start).into())
}

fn remove(call: &mut Call, words: &[Bytes], by: By) -> Result<Reply> {
    let (set, ranks) = Run::parse(by, Low, &words[2], &words[3])?.open(call, &words[1], Low)?;
    super::remove(call, &words[1], set, ranks.clone()).map(|()| (ranks.end - ranks.start).into())
}

//! Unions, intersections and differences of sets and sorted sets.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelbox_enclave::{KEY_WORK, Txn};

use self::Operation::{Difference, Intersection, Union};
use super::{
    Call,
    arguments::at_least,
    error, name, number,
    sorted::{self, Scored},
    table::{Keys, Spec, is, reads, syntax_error, writes},
};
use crate::{
    keyspace::{End, Kind, Result, Set, SortedSet, rounds},
    reply::Reply,
};

#[rustfmt::skip]
pub static COMMANDS: &[Spec] = &[
    reads("sunion", -2, Keys::All, |call, words| of_sets(call, words, Union), "Lists the members of any of some sets."),
    reads("sinter", -2, Keys::All, |call, words| of_sets(call, words, Intersection), "Lists the members of all of some sets."),
    reads("sdiff", -2, Keys::All, |call, words| of_sets(call, words, Difference), "Lists the members that only the first set has."),
    writes("sunionstore", -3, Keys::All, |call, words| store_set(call, words, Union), "Stores a union of sets."),
    writes("sinterstore", -3, Keys::All, |call, words| store_set(call, words, Intersection), "Stores an intersection of sets."),
    writes("sdiffstore", -3, Keys::All, |call, words| store_set(call, words, Difference), "Stores a difference of sets."),
    reads("sintercard", -3, Keys::Counted, sintercard, "Counts the members of all of some sets."),
    reads("zunion", -3, Keys::Counted, |call, words| of_sorted(call, words, Union), "Lists the members of any of some sorted sets."),
    reads("zinter", -3, Keys::Counted, |call, words| of_sorted(call, words, Intersection), "Lists the members of all of some sorted sets."),
    reads("zdiff", -3, Keys::Counted, |call, words| of_sorted(call, words, Difference), "Lists the members that only the first sorted set has."),
    writes("zunionstore", -4, Keys::FirstAndCounted, |call, words| store_sorted(call, words, Union), "Stores a union of sorted sets."),
    writes("zinterstore", -4, Keys::FirstAndCounted, |call, words| store_sorted(call, words, Intersection), "Stores an intersection of sorted sets."),
    writes("zdiffstore", -4, Keys::FirstAndCounted, |call, words| store_sorted(call, words, Difference), "Stores a difference of sorted sets."),
    reads("zintercard", -3, Keys::Counted, zintercard, "Counts the members of all of some sorted sets."),
];

/// A count with a limit may need no more.
const FIRST_ROUND_MEMBERS: u64 = 64;

#[derive(Clone, Copy, PartialEq)]
enum Operation {
    Union,
    Intersection,
    Difference,
}

/// Each member of a plain set scores 1.
enum Input {
    Set(Set),
    Sorted(SortedSet),
}

impl Input {
    fn len(&self) -> u64 {
        match self {
            Self::Set(set) => set.0.len,
            Self::Sorted(set) => set.len(),
        }
    }

    fn score(&self, txn: &mut Txn, member: &Bytes) -> Result<Option<f64>> {
        match self {
            Self::Set(set) => Ok(set.contains(txn, member)?.then_some(1.0)),
            Self::Sorted(set) => set.score(txn, member),
        }
    }

    /// Goes on for as long as `visit` says so.
    fn each(
        &mut self,
        call: &mut Call,
        mut visit: impl FnMut(&mut Call, Scored) -> Result<bool>,
    ) -> Result<()> {
        for round in rounds(0..self.len(), End::Low, FIRST_ROUND_MEMBERS) {
            match self {
                Self::Set(set) => {
                    for member in set.range(call.keys.txn, round)? {
                        let member = call.keys.txn.read(&member)?;
                        if !visit(call, (1.0, member))? {
                            return Ok(());
                        }
                    }
                }
                Self::Sorted(set) => {
                    for ranked in set.range(call.keys.txn, round)? {
                        let member = set.member(call.keys.txn, &ranked)?;
                        if !visit(call, (ranked.score, member))? {
                            return Ok(());
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

fn or_zero(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

struct Combination {
    operation: Operation,
    /// Each with its weight.
    inputs: Vec<(Input, f64)>,
    aggregate: fn(f64, f64) -> f64,
    wants_scores: bool,
    /// Of a count. Zero is none.
    limit: u64,
}

impl Combination {
    fn open(call: &mut Call, operation: Operation, keys: &[Bytes], takes_sorted: bool) -> Result<Self> {
        call.hold(keys.len() * size_of::<(Input, f64)>())?;
        let mut open = |key: &Bytes| match call.keys.meta(key)?.kind {
            Kind::SortedSet if takes_sorted => SortedSet::open(&mut call.keys, key).map(Input::Sorted),
            _ => Set::open(&mut call.keys, key).map(Input::Set),
        };
        let inputs = keys.iter().map(|key| Ok((open(key)?, 1.0))).collect::<Result<_>>()?;
        Ok(Self { operation, inputs, aggregate: |a, b| or_zero(a + b), wants_scores: false, limit: 0 })
    }

    /// A count of keys at `words[at]`, the keys, and options, which may have this `extra` one.
    fn parse(
        call: &mut Call,
        operation: Operation,
        words: &[Bytes],
        at: usize,
        extra: Option<&str>,
    ) -> Result<Self> {
        let Ok(count @ 1..) = usize::try_from(number(&words[at])?) else {
            return error(format_args!("ERR at least 1 input key is needed for '{}' command", name(words)));
        };
        let (keys, options) = words[at + 1..].split_at_checked(count).ok_or_else(syntax_error)?;
        Self::open(call, operation, keys, true)?.with_options(options, extra)
    }

    fn with_options(mut self, mut options: &[Bytes], extra: Option<&str>) -> Result<Self> {
        let has_scores = self.operation != Difference && extra != Some("limit");
        while let Some(option) = options.split_off_first() {
            let is_extra = |name| extra == Some(name) && is(option, name);
            let mut next = |count: usize| options.split_off(..count).ok_or_else(syntax_error);
            if has_scores && is(option, "weights") {
                for (text, (_, weight)) in next(self.inputs.len())?.iter().zip(&mut self.inputs) {
                    *weight = sorted::score(text).or_else(|_| error("ERR weight value is not a float"))?;
                }
            } else if has_scores && is(option, "aggregate") {
                self.aggregate = match &next(1)?[0] {
                    name if is(name, "sum") => |a, b| or_zero(a + b),
                    name if is(name, "min") => f64::min,
                    name if is(name, "max") => f64::max,
                    _ => return Err(syntax_error().into()),
                };
            } else if is_extra("withscores") {
                self.wants_scores = true;
            } else if is_extra("limit") {
                self.limit = at_least(0, &next(1)?[0], "LIMIT can't be negative")?;
            } else {
                return Err(syntax_error().into());
            }
        }
        Ok(self)
    }

    /// Visits the members of an intersection or a difference, by looking for those of one input in the others.
    fn sift(
        mut self,
        call: &mut Call,
        mut visit: impl FnMut(&mut Call, Scored) -> Result<bool>,
    ) -> Result<()> {
        if self.operation == Intersection {
            self.inputs.sort_by_key(|(input, _)| input.len());
        }
        let (mut first, weight) = self.inputs.remove(0);
        // Looking in an empty one would count as no work.
        self.inputs.retain(|(input, _)| input.len() > 0);
        first.each(call, |call, (score, member)| {
            let mut total = or_zero(score * weight);
            for (other, weight) in &self.inputs {
                match (other.score(call.keys.txn, &member)?, self.operation) {
                    (Some(score), Intersection) => total = (self.aggregate)(total, score * weight),
                    (None, Difference) => {}
                    _ => return Ok(true),
                }
            }
            visit(call, (total, member))
        })
    }

    fn count(self, call: &mut Call) -> Result<Reply> {
        let (limit, mut count) = (self.limit, 0);
        let visit = |_: &mut Call, _| {
            count += 1;
            Ok(count != limit)
        };
        self.sift(call, visit).map(|()| count.into())
    }

    /// The result in order, whose memory has been paid for.
    fn members(mut self, call: &mut Call) -> Result<Vec<Scored>> {
        let (mut scores, aggregate) = (BTreeMap::new(), self.aggregate);
        let mut add = |call: &mut Call, (score, member): Scored| {
            call.keys.txn.spend(KEY_WORK + member.len() as u64 * u64::from((scores.len() + 1).ilog2()))?;
            let (before, bytes) = (scores.len(), member.len() + 2 * size_of::<Scored>());
            scores.entry(member).and_modify(|total| *total = aggregate(*total, score)).or_insert(score);
            call.hold(bytes * (scores.len() - before)).map(|()| true)
        };
        if self.operation == Union {
            // A sum of floats depends on its order, and this is Valkey's.
            self.inputs.sort_by_key(|(input, _)| input.len());
            for (mut input, weight) in self.inputs {
                input.each(call, |call, (score, member)| add(call, (or_zero(score * weight), member)))?;
            }
        } else {
            self.sift(call, add)?;
        }
        let mut members: Vec<Scored> =
            scores.into_iter().map(|(member, score)| (score + 0.0, member)).collect();
        members.sort_by(|(a, _), (b, _)| a.total_cmp(b));
        Ok(members)
    }
}

fn of_sets(call: &mut Call, words: &[Bytes], operation: Operation) -> Result<Reply> {
    let members = Combination::open(call, operation, &words[1..], false)?.members(call)?;
    Ok(Reply::Set(members.into_iter().map(|(_, member)| Reply::string(member)).collect()))
}

fn store_set(call: &mut Call, words: &[Bytes], operation: Operation) -> Result<Reply> {
    let members = Combination::open(call, operation, &words[2..], false)?.members(call)?;
    call.keys.vacate(&words[1])?;
    let mut set = Set::open(&mut call.keys, &words[1])?;
    members.iter().try_for_each(|(_, member)| set.add(&mut call.keys, member).map(drop))?;
    call.keys.save(&words[1], set.0).map(|()| set.0.len.into())
}

fn sintercard(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let count = at_least(1, &words[1], "numkeys should be greater than 0")?;
    let Some((keys, options)) = words[2..].split_at_checked(count as usize) else {
        return error("ERR Number of keys can't be greater than number of args");
    };
    let limit =
        Combination::open(call, Intersection, &[], false)?.with_options(options, Some("limit"))?.limit;
    Combination { limit, ..Combination::open(call, Intersection, keys, false)? }.count(call)
}

fn of_sorted(call: &mut Call, words: &[Bytes], operation: Operation) -> Result<Reply> {
    let combination = Combination::parse(call, operation, words, 1, Some("withscores"))?;
    let (wants_scores, members) = (combination.wants_scores, combination.members(call)?);
    Ok(Reply::Array(sorted::items(members, wants_scores.then_some(call.dialect))))
}

fn store_sorted(call: &mut Call, words: &[Bytes], operation: Operation) -> Result<Reply> {
    let members = Combination::parse(call, operation, words, 2, None)?.members(call)?;
    sorted::store(call, &words[1], &members)
}

fn zintercard(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    Combination::parse(call, Intersection, words, 1, Some("limit"))?.count(call)
}

//! The functions that look for a pattern, which is their second argument, in their first.

use std::borrow::Cow;

use rilua::{LuaResult, Val, vm::state::LuaState};

use super::{
    between,
    pattern::{Capture, Match, search},
};
use crate::lua::{
    numbers::{self, before_zero},
    state::{Given, State, fail},
};

/// `find` takes a pattern with none of these for plain text.
const SPECIAL: &[u8] = b"^$*+?.([%-";

fn number(count: usize) -> Val {
    Val::Num(count as f64)
}

fn search_from(state: &LuaState, from: usize, is_anchored: bool) -> LuaResult<Option<Match>> {
    search(&state.text(1)?, &state.text(2)?[is_anchored.into()..], from, is_anchored)
}

impl Match {
    /// The whole match stands in for a first capture.
    fn text<'a>(&self, index: usize, subject: &'a [u8]) -> LuaResult<Cow<'a, [u8]>> {
        match self.captures.get(index) {
            Some(Capture::Text(range)) => Ok(subject[range.clone()].into()),
            Some(Capture::Position(at)) => Ok(numbers::text((at + 1) as f64)),
            Some(Capture::Open(_)) => fail("unfinished capture"),
            None if index == 0 => Ok(subject[self.whole.clone()].into()),
            None => fail("invalid capture index"),
        }
    }

    fn value(&self, index: usize, state: &mut LuaState) -> LuaResult<Val> {
        if let Some(Capture::Position(at)) = self.captures.get(index) {
            return Ok(number(at + 1));
        }
        let text = self.text(index, &state.text(1)?)?.into_owned();
        Ok(state.string(text))
    }

    fn values(&self, least: usize, state: &mut LuaState) -> LuaResult<Vec<Val>> {
        (0..self.captures.len().max(least)).map(|index| self.value(index, state)).collect()
    }
}

pub fn find(state: &mut LuaState, gives_places: bool) -> Given {
    let (text, pattern) = (state.text(1)?, state.text(2)?);
    let from = between(state.long_or(3, 1)?, -1, text.len()).start;
    let is_plain =
        || state.argument(4).is_truthy() || !before_zero(&pattern).iter().any(|it| SPECIAL.contains(it));
    let found = if gives_places && is_plain() {
        let start = memchr::memmem::find(&text[from..], &pattern).map(|offset| from + offset);
        start.map(|start| Match { whole: start..start + pattern.len(), captures: Vec::new() })
    } else {
        search_from(state, from, pattern.starts_with(b"^"))?
    };
    let Some(found) = found else { return state.give([Val::Nil]) };
    let places = gives_places.then_some([found.whole.start + 1, found.whole.end].map(number));
    let values = found.values((!gives_places).into(), state)?;
    state.give(places.into_iter().flatten().chain(values))
}

pub fn gmatch(state: &mut LuaState) -> Given {
    state.text(1).and(state.text(2))?;
    let next = state.function("next", next_match, &[state.argument(1), state.argument(2), number(0)]);
    state.give([next])
}

/// Its upvalues are the text, the pattern, and where to go on.
fn next_match(state: &mut LuaState) -> Given {
    state.top = state.base;
    (0..2).for_each(|index| state.push(state.upvalue(index)));
    let from = state.upvalue(2).as_number().unwrap_or_default() as usize;
    let Some(found) = search_from(state, from, false)? else { return Ok(0) };
    state.set_upvalue(2, number(found.whole.end + usize::from(found.whole.is_empty())));
    found.values(1, state).and_then(|values| state.give(values))
}

pub fn gsub(state: &mut LuaState) -> Given {
    let (len, is_anchored) = (state.text(1)?.len(), state.text(2)?.starts_with(b"^"));
    let most = state.int_or(4, len as i64 + 1)?.min(if is_anchored { 1 } else { i64::MAX });
    if !matches!(state.argument(3), Val::Num(_) | Val::Str(_) | Val::Table(_) | Val::Function(_)) {
        return Err(state.arg_error(3, "string/function/table expected"));
    }
    let (mut out, mut copied, mut from, mut count) = (Vec::new(), 0, 0, 0);
    while count < most
        && let Some(found) = search_from(state, from, is_anchored)?
    {
        out.extend_from_slice(&state.text(1)?[copied..found.whole.start]);
        replace(state, &found, &mut out)?;
        (copied, from, count) =
            (found.whole.end, found.whole.end + usize::from(found.whole.is_empty()), count + 1);
    }
    out.extend_from_slice(&state.text(1)?[copied..]);
    let out = state.string(out);
    state.give([out, number(count as usize)])
}

fn replace(state: &mut LuaState, found: &Match, out: &mut Vec<u8>) -> LuaResult<()> {
    let value = match state.argument(3) {
        table @ Val::Table(_) => found.value(0, state).and_then(|key| state.gettable(table, key))?,
        function @ Val::Function(_) => {
            found.values(1, state).and_then(|values| state.call(function, &values))?
        }
        _ => return expand(&state.text(3)?, found, &state.text(1)?, out),
    };
    match state.as_text(value) {
        Some(text) => out.extend_from_slice(&text),
        None if value.is_truthy() => {
            return fail(format!("invalid replacement value (a {})", value.type_name()));
        }
        None => out.extend_from_slice(&state.text(1)?[found.whole.clone()]),
    }
    Ok(())
}

fn expand(mut template: &[u8], found: &Match, subject: &[u8], out: &mut Vec<u8>) -> LuaResult<()> {
    while let Some(&byte) = template.split_off_first() {
        match (byte == b'%').then(|| template.split_off_first().copied().unwrap_or(0)) {
            Some(b'0') => out.extend_from_slice(&subject[found.whole.clone()]),
            Some(digit @ b'1'..=b'9') => out.extend_from_slice(&found.text((digit - b'1').into(), subject)?),
            escaped => out.push(escaped.unwrap_or(byte)),
        }
    }
    Ok(())
}

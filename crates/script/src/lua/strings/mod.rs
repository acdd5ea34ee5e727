//! `string`. No function copies more of a string than it gives back.

mod format;
mod pattern;
mod searching;

use std::ops::Range;

use rilua::{Val, stdlib::string};

use super::{
    base::MAX_VALUES,
    errors,
    state::{Library, State, fail},
};

pub const LIBRARY: Library = &[
    ("format", format::format),
    ("find", |state| searching::find(state, true)),
    ("match", |state| searching::find(state, false)),
    ("gmatch", searching::gmatch),
    ("gfind", searching::gmatch),
    ("gsub", searching::gsub),
    ("len", |state| state.give([Val::Num(state.text(1)?.len() as f64)])),
    ("lower", |state| state.give_string(state.text(1)?.to_ascii_lowercase())),
    ("upper", |state| state.give_string(state.text(1)?.to_ascii_uppercase())),
    ("reverse", |state| state.give_string(Vec::from_iter(state.text(1)?.iter().rev().copied()))),
    ("rep", |state| state.give_string(state.text(1)?.repeat(state.int(2)?.max(0) as usize))),
    ("sub", |state| {
        let text = state.text(1)?;
        let part = Vec::from(&text[between(state.long(2)?, state.long_or(3, -1)?, text.len())]);
        state.give_string(part)
    }),
    ("byte", |state| {
        let (text, first) = (state.text(1)?, state.long_or(2, 1)?);
        let bytes = &text[between(first, state.long_or(3, first)?, text.len())];
        if bytes.len() + state.arguments().len() > MAX_VALUES {
            return fail("stack overflow (string slice too long)");
        }
        state.give(Vec::from_iter(bytes.iter().map(|byte| Val::Num((*byte).into()))))
    }),
    ("char", |state| {
        let byte =
            |number| u8::try_from(state.int(number)?).map_err(|_| state.arg_error(number, "invalid value"));
        state.give_string((1..=state.arguments().len()).map(byte).collect::<Result<Vec<_>, _>>()?)
    }),
    ("dump", |state| {
        state.function_argument(1)?;
        string::str_dump(state).inspect(|_| errors::adopt_last(state))
    }),
];

/// Places count from 1, or from the end if they are negative.
fn between(first: i64, last: i64, len: usize) -> Range<usize> {
    let [first, last] =
        [first, last].map(|it| (if it < 0 { it + 1 + len as i64 } else { it }).max(0) as usize);
    let start = first.saturating_sub(1).min(len);
    start..last.clamp(start, len)
}

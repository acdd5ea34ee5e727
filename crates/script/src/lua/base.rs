//! The base functions on values in which the library differs from Valkey.

use rilua::{Val, stdlib::base, vm::state::LuaState};

use super::{
    numbers::{self, before_zero, is_space, span},
    state::{Given, Library, State, fail},
};

/// The arguments and results of one call, in C's Lua. Dramatiq looks for this limit by trying.
pub const MAX_VALUES: usize = 8000;

pub const LIBRARY: Library = &[
    ("tonumber", tonumber),
    ("tostring", |state| {
        let value = state.any(1)?;
        match (state.metafield(value, "__tostring"), value) {
            (Val::Nil, Val::Str(_)) => state.give([value]),
            (Val::Nil, Val::Num(number)) => state.give_string(numbers::text(number)),
            (Val::Nil, Val::LightUserdata(0)) => state.give_string("userdata: (nil)"),
            (Val::Nil, _) => state.give_string(value.to_string()),
            (method, _) => state.call(method, &[value]).and_then(|text| state.give([text])),
        }
    }),
    ("type", |state| state.give_string(state.any(1)?.type_name())),
    ("getmetatable", |state| state.any(1).and_then(|_| base::lua_getmetatable(state))),
    ("rawequal", |state| state.any(1).and(state.any(2)).and_then(|_| base::lua_rawequal(state))),
    ("select", |state| {
        let count = state.arguments().len() as i64;
        if let Some([b'#', ..]) = state.bytes(state.argument(1)) {
            return state.give([Val::Num((count - 1) as f64)]);
        }
        let index = state.int(1)?;
        match if index < 0 { count + index } else { index.min(count) } {
            ..1 => Err(state.arg_error(1, "index out of range")),
            skipped => Ok((count - skipped) as u32),
        }
    }),
    ("unpack", |state| {
        let len = state.len(1)?;
        let (table, first, last) = (state.table_argument(1)?, state.int_or(2, 1)?, state.int_or(3, len)?);
        if last - first >= MAX_VALUES as i64 - state.arguments().len() as i64 {
            return fail("too many results to unpack");
        }
        state.give(Vec::from_iter((first..=last).map(|index| table.get_int(index))))
    }),
];

/// In other bases than ten it reads as `strtoul` does.
fn tonumber(state: &mut LuaState) -> Given {
    let base = state.int_or(2, 10)?;
    if base == 10 {
        return state.give([state.as_number(state.any(1)?).map_or(Val::Nil, Val::Num)]);
    }
    let text = before_zero(&state.text(1)?).to_ascii_lowercase();
    if !(2..=36).contains(&base) {
        return Err(state.arg_error(2, "base out of range"));
    }
    let signed = &text[span(&text, is_space)..];
    let rest = &signed[usize::from(matches!(signed, [b'+' | b'-', ..]))..];
    let rest = rest.strip_prefix(b"0x").filter(|_| base == 16).unwrap_or(rest);
    let (digits, rest) = rest.split_at(span(rest, |byte| char::from(*byte).is_digit(base as u32)));
    if digits.is_empty() || !rest.iter().all(is_space) {
        return state.give([Val::Nil]);
    }
    let size = u64::from_str_radix(&String::from_utf8_lossy(digits), base as u32);
    state.give([Val::Num(
        size.map_or(u64::MAX, |size| if signed[0] == b'-' { size.wrapping_neg() } else { size }) as f64,
    )])
}

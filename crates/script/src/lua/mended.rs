//! The standard functions in which the library differs from the Lua 5.1.5 that Valkey has.

use std::ops::RangeInclusive;

use rilua::{
    LuaResult, Val,
    stdlib::{base, string, table},
    vm::state::LuaState,
};

use super::state::{Given, Library, State, fail};

/// The arguments and results of one call, in C's Lua. Dramatiq looks for this limit by trying.
const MAX_UNPACKED: i64 = 8000;

pub const BASE: Library = &[
    ("tonumber", tonumber),
    ("select", |state| base::lua_select(numbers(state, 1..=1))),
    ("unpack", unpack),
];

pub const TABLE: Library = &[
    ("concat", |state| table::tab_concat(numbers(state, 3..=4))),
    ("remove", |state| {
        let len = len(state)?;
        if (1..=len).contains(&state.opt_integer(2, len)?) {
            table::tab_remove(numbers(state, 2..=2))
        } else {
            Ok(0)
        }
    }),
];

pub const STRING: Library = &[
    ("byte", byte),
    ("char", |state| {
        let byte = |argument| {
            u8::try_from(state.check_integer(argument)?)
                .map_err(|_| state.arg_error(argument, "invalid value"))
        };
        state.give_string((1..=state.arguments().len()).map(byte).collect::<Result<Vec<_>, _>>()?)
    }),
    ("gsub", |state| {
        if !matches!(state.argument(3), Val::Str(_) | Val::Table(_) | Val::Function(_)) {
            let text = state.string(
                state.check_string(3).map_err(|_| state.arg_error(3, "string/function/table expected"))?,
            );
            state.set_argument(3, text);
        }
        string::str_gsub(state)
    }),
    // It has no anchor.
    ("gmatch", |state| {
        if let Some(pattern @ [b'^', ..]) = state.bytes(state.argument(2)) {
            let escaped = state.string([b"%", pattern].concat());
            state.set_argument(2, escaped);
        }
        string::str_gmatch(state)
    }),
];

pub fn insert(state: &mut LuaState) -> Given {
    let last_number = state.arguments().len().saturating_sub(1);
    table::tab_insert(numbers(state, 2..=last_number))
}

/// Makes numbers of those of these arguments that are numbers' texts, as all of `ARGV` is.
fn numbers(state: &mut LuaState, arguments: RangeInclusive<usize>) -> &mut LuaState {
    for argument in arguments {
        if let Val::Str(_) = state.argument(argument)
            && let Ok(number) = state.check_number(argument)
        {
            state.set_argument(argument, Val::Num(number));
        }
    }
    state
}

fn len(state: &LuaState) -> LuaResult<i64> {
    let table = state.table(state.argument(1)).ok_or_else(|| state.type_error(1, "table"))?;
    Ok(table.len(&state.gc.string_arena) as i64)
}

fn unpack(state: &mut LuaState) -> Given {
    let (last, first) = (state.opt_integer(3, len(state)?)?, state.opt_integer(2, 1)?);
    if last.saturating_sub(first) >= MAX_UNPACKED - state.arguments().len() as i64 {
        return fail("too many results to unpack");
    }
    base::lua_unpack(numbers(state, 2..=3))
}

fn byte(state: &mut LuaState) -> Given {
    let converted = if let Val::Str(_) = state.argument(1) { Vec::new() } else { state.check_string(1)? };
    let text = state.bytes(state.argument(1)).unwrap_or(&converted);
    let place = |number: i64| if number < 0 { (text.len() as i64 + 1 + number).max(0) } else { number };
    let first = place(state.opt_integer(2, 1)?);
    let last = place(state.opt_integer(3, first)?).min(text.len() as i64);
    let bytes = text.get(first.max(1) as usize - 1..last as usize).unwrap_or_default();
    state.give(Vec::from_iter(bytes.iter().map(|byte| Val::Num((*byte).into()))))
}

/// It reads as C does: up to a zero byte, and in other bases than ten without a sign.
fn tonumber(state: &mut LuaState) -> Given {
    if let Some(text) = state.bytes(state.argument(1))
        && let Some(len) = text.iter().position(|byte| *byte == 0)
    {
        let start = Vec::from(&text[..len]);
        let start = state.string(start);
        state.set_argument(1, start);
    }
    let base @ (2..=9 | 11..=36) = state.opt_integer(2, 10)? else {
        return base::lua_tonumber(numbers(state, 2..=2));
    };
    let text = String::from_utf8_lossy(state.check_string(1)?.trim_ascii()).to_ascii_lowercase();
    let digits = text.strip_prefix(['+', '-']).unwrap_or(&text);
    let digits = digits.strip_prefix("0x").filter(|_| base == 16).unwrap_or(digits);
    let add = |high: u64, digit: char| {
        Some(high.saturating_mul(base as u64).saturating_add(digit.to_digit(base as u32)?.into()))
    };
    let size = digits.chars().try_fold(0, add).filter(|_| !digits.is_empty());
    state.give([size.map_or(Val::Nil, |size| {
        Val::Num(if text.starts_with('-') { size.wrapping_neg() } else { size } as f64)
    })])
}

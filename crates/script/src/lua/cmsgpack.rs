//! `cmsgpack`: MessagePack without its binary and extension types.

use rilua::{LuaResult, Val, runtime_error, vm::state::LuaState};
use rmp::{Marker, encode};

use super::state::{Given, Library, State, fail};

/// A table that is nested deeper is packed as nil.
const MAX_PACKED_DEPTH: usize = 16;
const MAX_UNPACKED_DEPTH: usize = 1000;

pub const LIBRARY: Library = &[
    ("pack", |state| {
        if state.arguments().is_empty() {
            return Err(state.arg_error(0, "MessagePack pack needs input."));
        }
        let mut out = Vec::new();
        state.arguments().iter().for_each(|value| pack(state, *value, 0, &mut out));
        state.give_string(out)
    }),
    ("unpack", |state| unpack(state, 0, 0)),
    ("unpack_one", |state| unpack(state, 1, state.long_or(2, 0)?)),
    ("unpack_limit", |state| unpack(state, state.long(2)?, state.long_or(3, 0)?)),
];

/// Writing to a vector cannot fail.
fn pack(state: &LuaState, value: Val, depth: usize, out: &mut Vec<u8>) {
    match value {
        Val::Bool(holds) => _ = encode::write_bool(out, holds),
        Val::Num(number) if number as i64 as f64 == number && number < i64::MAX as f64 => {
            _ = encode::write_sint(out, number as i64)
        }
        Val::Num(number) if f64::from(number as f32) == number => _ = encode::write_f32(out, number as f32),
        Val::Num(number) => _ = encode::write_f64(out, number),
        Val::Str(_) => {
            let bytes = state.bytes(value).unwrap_or_default();
            _ = encode::write_str_len(out, bytes.len() as u32);
            out.extend_from_slice(bytes);
        }
        Val::Table(_) if depth < MAX_PACKED_DEPTH => {
            let mut pairs = state.pairs(value);
            let len = pairs.len() as u32;
            let index = |key: Val| {
                key.as_number()
                    .filter(|key| key.fract() == 0.0 && (1.0..=len.into()).contains(key))
                    .map(|key| key as u32)
            };
            let is_array = pairs.iter().all(|(key, _)| index(*key).is_some());
            if is_array {
                pairs.sort_by_key(|(key, _)| index(*key));
            }
            _ = if is_array { encode::write_array_len(out, len) } else { encode::write_map_len(out, len) };
            let items =
                pairs.into_iter().flat_map(|(key, value)| [key, value].into_iter().skip(is_array.into()));
            items.for_each(|item| pack(state, item, depth + 1, out));
        }
        _ => _ = encode::write_nil(out),
    }
}

/// With a `limit` or an `offset`, the first result is the next offset, or -1 at the end.
fn unpack(state: &mut LuaState, limit: i64, offset: i64) -> Given {
    let (len, is_whole) = (state.text(1)?.len(), limit == 0 && offset == 0);
    if limit < 0 || offset < 0 {
        return fail(format!("Invalid request to unpack with offset of {offset} and limit of {limit}."));
    }
    let (mut at, mut values) = (offset as usize, Vec::new());
    if at > len {
        return fail(format!("Start offset {offset} greater than input length {len}."));
    }
    while at < len && (is_whole || values.len() < limit as usize) {
        values.push(read(state, &mut at, 0)?);
    }
    let next = if at == len { -1.0 } else { at as f64 };
    state.give((!is_whole).then_some(Val::Num(next)).into_iter().chain(values))
}

/// Reads on in the first argument.
fn take<T>(state: &LuaState, at: &mut usize, len: u64, read: fn(&[u8]) -> T) -> LuaResult<T> {
    let start = std::mem::replace(at, *at + len as usize);
    state.text(1)?.get(start..*at).map(read).ok_or_else(|| runtime_error("Missing bytes in input."))
}

fn read(state: &mut LuaState, at: &mut usize, depth: usize) -> LuaResult<Val> {
    use Marker::*;
    if depth > MAX_UNPACKED_DEPTH {
        return fail("Too many nested tables in input.");
    }
    let marker = Marker::from_u8(take(state, at, 1, |bytes| bytes[0])?);
    let mut following =
        |len| take(state, at, len, |bytes| bytes.iter().fold(0, |high, low| high << 8 | u64::from(*low)));
    // Its bits, or its length.
    let number = match marker {
        FixPos(number) | FixStr(number) | FixArray(number) | FixMap(number) => number.into(),
        U8 | I8 | Str8 => following(1)?,
        U16 | I16 | Str16 | Array16 | Map16 => following(2)?,
        U32 | I32 | F32 | Str32 | Array32 | Map32 => following(4)?,
        U64 | I64 | F64 => following(8)?,
        _ => 0,
    };
    Ok(match marker {
        Null => Val::Nil,
        True | False => Val::Bool(marker == True),
        FixPos(_) | U8 | U16 | U32 => Val::Num(number as f64),
        FixNeg(number) => Val::Num(number.into()),
        I8 => Val::Num((number as i8).into()),
        I16 => Val::Num((number as i16).into()),
        I32 => Val::Num((number as i32).into()),
        // Valkey takes both for signed.
        I64 | U64 => Val::Num(number as i64 as f64),
        F32 => Val::Num(f32::from_bits(number as u32).into()),
        F64 => Val::Num(f64::from_bits(number)),
        FixStr(_) | Str8 | Str16 | Str32 => state.string(take(state, at, number, <[u8]>::to_vec)?),
        FixArray(_) | Array16 | Array32 => {
            // It grows as Valkey's does, since that decides the length of one that has a nil.
            let table = state.array(&[]);
            for index in 1..=number {
                let item = read(state, at, depth + 1)?;
                state.set(table, Val::Num(index as f64), item)?;
            }
            table
        }
        FixMap(_) | Map16 | Map32 => {
            let table = state.array(&[]);
            for _ in 0..number {
                let (key, value) = (read(state, at, depth + 1)?, read(state, at, depth + 1)?);
                state.set(table, key, value)?;
            }
            table
        }
        _ => return fail("Bad data format in input."),
    })
}

//! `bit`: operations on 32 bits, whose results are signed.

use rilua::{LuaResult, Val, vm::state::LuaState};

use super::state::{Given, Library, State};

pub const LIBRARY: Library = &[
    ("tobit", |state| give(state, bits(state, 1)?)),
    ("bnot", |state| give(state, !bits(state, 1)?)),
    ("bswap", |state| give(state, bits(state, 1)?.swap_bytes())),
    ("band", |state| fold(state, |left, right| left & right)),
    ("bor", |state| fold(state, |left, right| left | right)),
    ("bxor", |state| fold(state, |left, right| left ^ right)),
    ("lshift", |state| shift(state, u32::wrapping_shl)),
    ("rshift", |state| shift(state, u32::wrapping_shr)),
    ("arshift", |state| shift(state, |bits, by| (bits as i32).wrapping_shr(by) as u32)),
    ("rol", |state| shift(state, u32::rotate_left)),
    ("ror", |state| shift(state, u32::rotate_right)),
    ("tohex", |state| {
        let digits = format!("{:08x}", bits(state, 1)?);
        let count = if state.arguments().len() < 2 { 8 } else { bits(state, 2)? as i32 };
        let digits = &digits[8 - count.unsigned_abs().min(8) as usize..];
        state.give_string(if count < 0 { digits.to_uppercase() } else { digits.into() })
    }),
];

/// As LuaBitOp takes them: the sum has the rounded number in its low bits, up to 2^51.
fn bits(state: &LuaState, argument: usize) -> LuaResult<u32> {
    Ok((state.number(argument)? + (3_u64 << 51) as f64).to_bits() as u32)
}

fn give(state: &mut LuaState, bits: u32) -> Given {
    state.give([Val::Num((bits as i32).into())])
}

fn fold(state: &mut LuaState, join: fn(u32, u32) -> u32) -> Given {
    let all = (2..=state.arguments().len())
        .try_fold(bits(state, 1)?, |all, next| bits(state, next).map(|bits| join(all, bits)));
    give(state, all?)
}

fn shift(state: &mut LuaState, shift: fn(u32, u32) -> u32) -> Given {
    give(state, shift(bits(state, 1)?, bits(state, 2)?))
}

//! Raising and catching errors, whose texts are any bytes.

use rilua::{
    LuaResult, Val,
    error::chunkid,
    stdlib::base,
    vm::{callinfo::CallInfo, proto::Proto, state::LuaState},
};

use super::{
    numbers::before_zero,
    state::{Given, Library, State, fail},
};

pub const LIBRARY: Library = &[
    ("error", |state| raise_at(state, state.argument(1), state.int_or(2, 1)?)),
    ("assert", |state| {
        if state.any(1)?.is_truthy() {
            return Ok(state.arguments().len() as u32);
        }
        let text = before_zero(&state.text_or(2, b"assertion failed!")?).to_vec();
        let text = state.string(text);
        raise_at(state, text, 1)
    }),
    // A call's error is raised as a table, but older scripts expect to catch its text.
    ("pcall", |state| {
        let given = protect(state)?;
        let [Val::Bool(false), error @ Val::Table(_)] = *state.arguments() else { return Ok(given) };
        let name = state.string("err");
        match state.gettable(error, name)? {
            text @ (Val::Str(_) | Val::Num(_)) => state.give([Val::Bool(false), text]),
            other => state.give([Val::Bool(false), error, other]),
        }
    }),
    ("xpcall", |state| {
        let handler = state.function("handle", handle, &[state.any(2)?]);
        state.set_argument(2, handler);
        let given = base::lua_xpcall(state)?;
        // The library leaves both of these behind if the handler fails.
        state.error_object = None;
        state.close_upvalues(state.base);
        Ok(given)
    }),
];

fn handle(state: &mut LuaState) -> Given {
    adopt_last(state);
    let handled = state.call(state.upvalue(0), &[state.argument(1)])?;
    state.give([handled])
}

/// Calls the first argument with the others. In their place come `true` and its results, or `false` and its error.
pub fn protect(state: &mut LuaState) -> Given {
    state.any(1)?;
    base::lua_pcall(state).inspect(|_| adopt_failure(state))
}

/// For arguments that are `true` and results, or `false` and an error.
pub fn adopt_failure(state: &mut LuaState) {
    if !state.argument(1).is_truthy() {
        adopt_last(state);
    }
}

/// The library may have made this string, and [not as a table needs it](super::heap::intern).
pub fn adopt_last(state: &mut LuaState) {
    if let Some(text) = state.bytes(state.stack_get(state.top - 1)).map(<[u8]>::to_vec) {
        let text = state.string(text);
        state.stack_set(state.top - 1, text);
    }
}

pub fn raise<T>(state: &mut LuaState, error: Val) -> LuaResult<T> {
    state.error_object = Some(error);
    fail(state.as_text(error).map_or_else(|| error.to_string(), |text| String::from_utf8_lossy(&text).into()))
}

/// A text begins with the place that the caller so many levels up has reached.
pub fn raise_at(state: &mut LuaState, mut error: Val, level: i64) -> Given {
    if let Some(text) = state.as_text(error).filter(|_| level > 0) {
        let text = [place(state, level).unwrap_or_default().as_bytes(), &text].concat();
        error = state.string(text);
    }
    raise(state, error)
}

fn place(state: &LuaState, mut level: i64) -> Option<String> {
    // A function that has ended in a tail call counts as a level, but has no frame.
    let frame = state.call_stack[..=state.ci].iter().rev().find(|frame| {
        let is_found = level == 0;
        level -= 1 + i64::from(frame.tail_calls);
        is_found
    })?;
    let (proto, at) = last_instruction(state, frame)?;
    Some(format!("{}:{}: ", chunkid(&proto.source), proto.line_info.get(at)?))
}

/// `None` unless it is a Lua function's frame. A frame knows its place only when it has made a call.
pub fn last_instruction<'a>(state: &'a LuaState, frame: &CallInfo) -> Option<(&'a Proto, usize)> {
    let (true, Val::Function(function)) = (frame.is_lua, state.stack_get(frame.func)) else { return None };
    Some((&state.gc.closures.get(function)?.as_lua()?.proto, frame.saved_pc.saturating_sub(1)))
}

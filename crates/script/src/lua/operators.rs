//! `%` and `..`, for which the compiler calls these functions. The library's `%` rounds once where C rounds twice. Its `..` writes
//! some numbers differently, and passes [`heap`](super::heap) by.
//!
//! The operands lie just below the function, whose argument says how many they are. It gives the result and `true`.
//! If it gives nothing, the library's instruction runs on them, to call a metamethod or to name the variable that is at fault.

use rilua::{RustFn, Val, vm::state::LuaState};

use super::state::{Given, State};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Operator {
    Modulo,
    Concat,
}

impl Operator {
    pub fn function(self) -> RustFn {
        match self {
            Self::Modulo => modulo,
            Self::Concat => concat,
        }
    }
}

/// Makes the operands the arguments.
fn take_operands(state: &mut LuaState) {
    let (count, end) = (state.pop().as_number().unwrap_or_default() as usize, state.ci().func);
    (end - count..end).for_each(|at| state.push(state.stack_get(at)));
}

fn modulo(state: &mut LuaState) -> Given {
    take_operands(state);
    let (Ok(left), Ok(right)) = (state.number(1), state.number(2)) else { return Ok(0) };
    state.give([Val::Num(left - (left / right).floor() * right), Val::Bool(true)])
}

/// It goes from right to left.
fn concat(state: &mut LuaState) -> Given {
    take_operands(state);
    let mut has_called = false;
    while let [.., left, right] = *state.arguments() {
        let texts = Vec::from_iter(state.arguments().iter().rev().map_while(|value| state.as_text(*value)));
        if texts.len() >= 2 {
            let (count, joined) = (texts.len(), Vec::from_iter(texts.into_iter().rev()).concat());
            let joined = state.string(joined);
            state.top -= count;
            state.push(joined);
        } else if has_called || [left, right].into_iter().any(|it| !state.metafield(it, "__concat").is_nil())
        {
            has_called = true;
            state.api_concat(2)?;
        } else {
            return Ok(0);
        }
    }
    state.give([state.argument(1), Val::Bool(true)])
}

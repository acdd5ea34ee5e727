//! `coroutine`. The library only switches between them.

use rilua::{
    LuaResult, Val,
    stdlib::coroutine,
    vm::{
        instructions::{Instruction, OpCode},
        state::{LuaState, LuaThread, ThreadStatus},
    },
};

use super::{
    errors,
    state::{Given, Library, State, fail},
};

pub const LIBRARY: Library = &[
    ("create", |state| create(state).and_then(|thread| state.give([thread]))),
    ("wrap", |state| {
        let thread = create(state)?;
        let wrapped = state.function("wrapped", wrapped, &[thread]);
        state.give([wrapped])
    }),
    ("resume", resume),
    ("yield", suspend),
    ("status", |state| state.give_string(status(state)?)),
    ("running", |state| state.give([state.current_thread.map_or(Val::Nil, Val::Thread)])),
];

fn create(state: &mut LuaState) -> LuaResult<Val> {
    match state.argument(1) {
        body @ Val::Function(it) if state.gc.closures.get(it).is_some_and(|it| it.as_lua().is_some()) => {
            // With the hook, it can be cancelled.
            let thread = LuaThread { hook: state.hook.clone(), ..LuaThread::new(body, state.global) };
            Ok(Val::Thread(state.gc.alloc_thread(thread)))
        }
        _ => Err(state.arg_error(1, "Lua function expected")),
    }
}

fn status(state: &LuaState) -> LuaResult<&'static str> {
    let Val::Thread(thread) = state.argument(1) else { return Err(state.arg_error(1, "coroutine expected")) };
    Ok(match state.gc.threads.get(thread).map(|thread| thread.status) {
        _ if state.current_thread == Some(thread) => "running",
        Some(ThreadStatus::Initial | ThreadStatus::Suspended) => "suspended",
        Some(ThreadStatus::Running | ThreadStatus::Normal) => "normal",
        Some(ThreadStatus::Dead) | None => "dead",
    })
}

/// Its results take the place of its arguments.
fn resume(state: &mut LuaState) -> Given {
    match status(state)? {
        "suspended" => coroutine::co_resume(state).inspect(|_| errors::adopt_failure(state)),
        other => {
            let error = state.string(format!("cannot resume {other} coroutine"));
            state.top = state.base;
            state.give([Val::Bool(false), error])
        }
    }
}

fn wrapped(state: &mut LuaState) -> Given {
    state.push(state.upvalue(0));
    state.stack[state.base..state.top].rotate_right(1);
    let given = resume(state)?;
    if state.argument(1).is_truthy() { Ok(given - 1) } else { errors::raise_at(state, state.argument(2), 1) }
}

fn suspend(state: &mut LuaState) -> Given {
    // The library would let an iterator or a comparison yield, and then lose its place.
    let is_in_call = |frame| {
        errors::last_instruction(state, frame).is_some_and(|(proto, at)| {
            matches!(Instruction::from_raw(proto.code[at]).opcode(), OpCode::Call | OpCode::TailCall)
        })
    };
    if state.current_thread.is_none() || !state.call_stack[1..state.ci].iter().all(is_in_call) {
        return fail("attempt to yield across metamethod/C-call boundary");
    }
    // When a resumed function returns, the library leaves the stack's top just past its results. The caller's later registers
    // would be overwritten or collected. So the results are padded to the last of those.
    for callee in 2..state.ci {
        let (top, frame) = (state.call_stack[callee - 1].top, &mut state.call_stack[callee]);
        if frame.num_results >= 0 {
            frame.num_results = (top - frame.func) as i32;
        }
    }
    coroutine::co_yield(state)
}

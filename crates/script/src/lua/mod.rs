//! Lua 5.1 as Valkey's scripts know it. All of this runs in a sandbox, so it may run out of memory or stack.

mod base;
mod bit;
mod cjson;
mod cmsgpack;
mod compiler;
mod coroutines;
mod errors;
mod globals;
mod heap;
mod math;
mod numbers;
mod operators;
mod redis;
mod replies;
mod state;
mod strings;
mod structs;
mod tables;
#[cfg(test)]
mod tests;

use std::{
    cell::RefCell,
    collections::BTreeMap,
    rc::Rc,
    time::{Duration, Instant},
};

use rilua::{
    LuaError, Val,
    vm::state::{LuaState, MASK_COUNT},
};

use self::state::{Given, State, fail};
use crate::{
    message::{End, Report, Start},
    raised,
};

/// A script looks whether it has been cancelled after so many instructions: a few microseconds.
const STEPS_PER_LOOK: i32 = 1000;
/// A state is weighed once it has run for so long, in which it cannot have grown by much.
pub const WEIGH_AFTER: Duration = Duration::from_millis(2);
/// What a script takes once compiled, for each byte of its text, and what any object takes besides its contents.
const COMPILED_BYTES: usize = 4;
const OBJECT_BYTES: usize = 80;

/// The enclave, as a script reaches it.
pub trait Host {
    fn tell(&mut self, report: Report, words: &mut dyn Iterator<Item = &[u8]>);
    /// `None` if the script has been cancelled.
    fn answer(&mut self) -> Option<&[u8]>;
    fn is_cancelling(&self) -> bool;
}

thread_local! {
    /// Lua calls plain functions, which can capture nothing.
    static HOST: RefCell<Option<Rc<RefCell<dyn Host>>>> = const { RefCell::new(None) };
}

pub fn set_host(host: Rc<RefCell<dyn Host>>) {
    HOST.set(Some(host));
}

fn with_host<T>(call: impl FnOnce(&mut dyn Host) -> T) -> T {
    HOST.with_borrow(|host| call(&mut *host.as_ref().expect("it is set first").borrow_mut()))
}

/// One tenant's Lua state, with its compiled scripts.
pub struct Vm {
    state: LuaState,
    /// The table behind the read-only `_G`.
    globals: Val,
    scripts: BTreeMap<[u8; 20], Script>,
    bytes: usize,
    /// How long it has run since it was weighed.
    unweighed: Duration,
}

#[derive(Clone, Copy)]
struct Script {
    function: Val,
    may_write: bool,
    text_bytes: usize,
}

impl Vm {
    pub fn new() -> Self {
        let mut state = LuaState::new();
        heap::install(&mut state);
        let globals = globals::install(&mut state);
        state.hook.hook_func = state.function("look", look, &[]);
        state.hook.hook_mask = MASK_COUNT;
        Self { state, globals, scripts: BTreeMap::new(), bytes: 0, unweighed: WEIGH_AFTER }
    }

    pub fn set_arguments<'a>(&mut self, start: Start, words: impl Iterator<Item = &'a [u8]>) {
        let words: Vec<_> = words.map(|word| self.state.string(word)).collect();
        let (keys, arguments) = words.split_at(start.keys.unwrap_or(0));
        for (name, items) in [("KEYS", keys), ("ARGV", arguments)] {
            let items = self.state.array(items);
            self.state.set_field(self.globals, name, items);
        }
    }

    pub fn run(&mut self, start: Start) -> (End, Vec<u8>) {
        let began = Instant::now();
        heap::begin(&mut self.state);
        let ending = match self.script(start) {
            Err(error) => (End::Uncompiled, format!("ERR {error}").into_bytes()),
            Ok(_) if start.keys.is_none() => (End::Returned, Vec::new()),
            Ok(script) => self.call(script, start, began),
        };
        // Before the end is told, so that its own tenant waits for this and not the next.
        ["KEYS", "ARGV"]
            .into_iter()
            .for_each(|name| self.state.set_field(self.globals, name, Val::Bool(false)));
        self.unweighed += began.elapsed();
        if self.unweighed >= WEIGH_AFTER {
            self.weigh()
        } else {
            _ = self.state.gc_check()
        }
        ending
    }

    pub fn has_been_weighed(&self) -> bool {
        self.unweighed.is_zero()
    }

    /// Roughly its memory, when it was last weighed.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn weigh(&mut self) {
        _ = self.state.full_gc();
        let LuaState { gc, stack, call_stack, .. } = &self.state;
        let objects = [
            gc.string_arena.capacity(),
            gc.tables.capacity(),
            gc.closures.capacity(),
            gc.upvalues.capacity(),
            4 * gc.threads.capacity(),
        ];
        self.bytes = (objects.iter().sum::<u32>() as usize + call_stack.capacity() + 8 * self.scripts.len())
            * OBJECT_BYTES
            + stack.capacity() * size_of::<Val>()
            + heap::content_bytes(&self.state)
            + self.scripts.values().map(|script| script.text_bytes * COMPILED_BYTES).sum::<usize>();
        self.unweighed = Duration::ZERO;
    }

    fn script(&mut self, start: Start) -> Result<Script, String> {
        if let Some(script) = self.scripts.get(&start.sha.0) {
            return Ok(*script);
        }
        let script = with_host(|host| {
            host.tell(Report::NeedsText, &mut std::iter::empty());
            let text = host.answer().ok_or("cancelled")?;
            let (may_write, body) = shebang(text)?;
            let function = compiler::compile(&mut self.state, body, "@user_script")
                .map_err(|error| format!("Error compiling script (new function): {error}"))?;
            Ok::<_, String>(Script { function, may_write, text_bytes: text.len() })
        })?;
        _ = self.state.set(Val::Table(self.state.registry), script.function, Val::Bool(true));
        self.scripts.insert(start.sha.0, script);
        Ok(script)
    }

    fn call(&mut self, script: Script, start: Start, began: Instant) -> (End, Vec<u8>) {
        let state = &mut self.state;
        redis::begin(script.may_write, began);
        cjson::begin();
        math::begin(start.seed);
        (state.hook.base_hook_count, state.hook.hook_count) = (STEPS_PER_LOOK, STEPS_PER_LOOK);
        let at = state.top;
        state.push(script.function);
        let ending = match state.call_function(at, 1) {
            Ok(()) => replies::write(state, state.stack_get(at), start.is_resp3),
            Err(error) => (End::Raised, describe(state, &error).into_bytes()),
        };
        state.close_upvalues(at);
        (state.ci, state.base, state.top, state.ci_overflow, state.error_object) = (0, at, at, false, None);
        ending
    }
}

fn look(state: &mut LuaState) -> Given {
    if !with_host(|host| host.is_cancelling()) {
        return Ok(0);
    }
    // So that no `pcall` gets any further.
    (state.hook.base_hook_count, state.hook.hook_count) = (1, 1);
    fail("cancelled")
}

/// The reply for an error that nothing has caught. Its frames are still there.
fn describe(state: &mut LuaState, error: &LuaError) -> String {
    let text = match state.error_object {
        Some(table @ Val::Table(_)) => {
            let text = state.field(table, "err");
            String::from_utf8_lossy(state.bytes(text).unwrap_or(b"ERR unknown error")).into_owned()
        }
        _ => format!("ERR {error}"),
    };
    // A frame knows its line only when it has made a call.
    let stated = text.strip_prefix("ERR user_script:").and_then(|rest| rest.split(':').next()?.parse().ok());
    raised(&text, stated.filter(|_| state.ci().is_lua).unwrap_or_else(|| line(state)))
}

/// The line of the innermost Lua function's last call.
fn line(state: &LuaState) -> u32 {
    let lines = state.call_stack[..=state.ci].iter().rev().find_map(|frame| {
        errors::last_instruction(state, frame).and_then(|(proto, at)| proto.line_info.get(at))
    });
    lines.copied().unwrap_or(0)
}

/// Whether the script may write, and its text from the end of any first line such as `#!lua flags=no-writes`.
fn shebang(text: &[u8]) -> Result<(bool, &[u8]), String> {
    let Some(text) = text.strip_prefix(b"#!") else { return Ok((true, text)) };
    let (first, body) =
        text.split_at(text.iter().position(|byte| *byte == b'\n').ok_or("Invalid script shebang")?);
    let (first, mut may_write) = (String::from_utf8_lossy(first), true);
    let mut words = first.split_ascii_whitespace();
    let engine = words.next().unwrap_or_default();
    if !engine.eq_ignore_ascii_case("lua") {
        return Err(format!("Could not find scripting engine '{engine}'"));
    }
    for option in words {
        let flags =
            option.strip_prefix("flags=").ok_or_else(|| format!("Unknown lua shebang option: {option}"))?;
        for flag in flags.split_terminator(',') {
            match flag {
                "no-writes" => may_write = false,
                "allow-oom" | "allow-stale" | "no-cluster" | "allow-cross-slot-keys" => {}
                _ => return Err(format!("Unexpected flag in script shebang: {flag}")),
            }
        }
    }
    Ok((may_write, body))
}

/// A host that gives a script its text, and every call the same reply.
#[cfg(any(test, feature = "fuzz"))]
struct Canned {
    text_and_reply: [Vec<u8>; 2],
    has_called: bool,
}

#[cfg(any(test, feature = "fuzz"))]
impl Host for Canned {
    fn tell(&mut self, report: Report, _: &mut dyn Iterator<Item = &[u8]>) {
        self.has_called = matches!(report, Report::Call(_));
    }

    fn answer(&mut self) -> Option<&[u8]> {
        Some(&self.text_and_reply[usize::from(self.has_called)])
    }

    fn is_cancelling(&self) -> bool {
        false
    }
}

#[cfg(any(test, feature = "fuzz"))]
impl Vm {
    fn evaluate(&mut self, text: &[u8], arguments: &[&[u8]], reply: &[u8]) -> (End, Vec<u8>) {
        set_host(Rc::new(RefCell::new(Canned {
            text_and_reply: [text.into(), reply.into()],
            has_called: false,
        })));
        let start = Start { sha: crate::Sha::of(text), keys: Some(0), is_resp3: true, seed: 0 };
        self.set_arguments(start, arguments.iter().copied());
        self.run(start)
    }
}

/// Runs a script in this process, with no limits. Each of its calls gets `reply`.
#[cfg(feature = "fuzz")]
pub fn evaluate(text: &[u8], arguments: &[&[u8]], reply: &[u8]) -> (End, Vec<u8>) {
    Vm::new().evaluate(text, arguments, reply)
}

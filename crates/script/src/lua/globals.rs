//! What a script can name. None of it can be changed, so no script depends on which sandbox it has run in.
//!
//! Each table is reached through an empty one, a view, whose metatable reads from it and refuses to write.

use rilua::{
    LuaApiMut, LuaResult, StdLib, Val,
    stdlib::{base, open_libs_selective},
    vm::{gc::collector::DEFAULT_GC_STEPMUL, state::LuaState},
};

use super::{
    bit, cjson, cmsgpack,
    compiler::compile,
    coroutines, errors, heap, math,
    numbers::before_zero,
    redis,
    state::{Given, Library, State, fail},
    strings, structs, tables,
};

/// What is kept of the standard library, once its tables are mended.
const KEPT: &str = "_VERSION coroutine math string table";
const READ_ONLY: &str = "Attempt to modify a readonly table";

const REPLACED: Library = &[
    ("load", load),
    ("loadstring", |state| {
        let text = state.text(1)?.into_owned();
        give_compiled(state, &text, &text)
    }),
    ("rawset", |state| {
        state.table_argument(1)?;
        let (table, key, value) = (state.argument(1), state.any(2)?, state.any(3)?);
        refuse_view(state)?;
        state.set(table, key, value).or_else(|error| refuse(state, &error.to_string()))?;
        state.give([table])
    }),
    ("setmetatable", |state| {
        state.table_argument(1)?;
        let [_, Val::Nil | Val::Table(_), ..] = state.arguments() else {
            return Err(state.arg_error(2, "nil or table expected"));
        };
        refuse_view(state).and_then(|()| base::lua_setmetatable(state))
    }),
    ("rawget", |state| see_through(state).and(state.any(2)).and_then(|_| base::lua_rawget(state))),
    ("gcinfo", |state| state.give([Val::Num((heap::live_bytes(state) >> 10) as f64)])),
    ("next", next),
    ("collectgarbage", collect_garbage),
];

/// Gives the table behind `_G`.
pub fn install(state: &mut LuaState) -> Val {
    let libraries = StdLib::BASE | StdLib::STRING | StdLib::TABLE | StdLib::MATH | StdLib::COROUTINE;
    open_libs_selective(state, libraries).expect("a new state takes them");
    let (standard, globals) = (Val::Table(state.global), state.library(REPLACED, &[]));
    for functions in [super::base::LIBRARY, errors::LIBRARY] {
        state.add_functions(globals, functions, &[]);
    }
    for (name, functions) in [
        ("coroutine", coroutines::LIBRARY),
        ("math", math::LIBRARY),
        ("string", strings::LIBRARY),
        ("table", tables::LIBRARY),
    ] {
        let table = state.field(standard, name);
        state.add_functions(table, functions, &[]);
    }
    let (next, next_item) = (state.field(globals, "next"), state.function("next", next_item, &[]));
    state.add_functions(globals, &[("pairs", iterate)], &[next]);
    state.add_functions(globals, &[("ipairs", iterate)], &[next_item, Val::Num(0.0)]);

    let mut named: Vec<_> = KEPT.split(' ').map(|name| (name, state.field(standard, name))).collect();
    named.extend([
        ("_G", globals),
        ("redis", redis::library(state)),
        ("os", state.library(&[("clock", redis::clock)], &[])),
        ("cjson", cjson::library(state)),
        ("cmsgpack", state.library(cmsgpack::LIBRARY, &[])),
        ("bit", state.library(bit::LIBRARY, &[])),
        ("struct", state.library(structs::LIBRARY, &[])),
    ]);
    let refuse = state.function("refuse", |_| fail(READ_ONLY), &[]);
    for (name, value) in named {
        let value = if matches!(value, Val::Table(_)) { view(state, value, refuse) } else { value };
        state.set_field(globals, name, value);
    }
    let [server, strings, all] = ["redis", "string", "_G"].map(|name| state.field(globals, name));
    state.set_field(globals, "server", server);

    for metatable in state.gc.type_metatables.into_iter().flatten() {
        let shown = state.record("__index", strings);
        let shown = view(state, shown, refuse);
        state.set_field(Val::Table(metatable), "__metatable", shown);
    }
    let strict = state.library(&[("__index", missing)], &[]);
    set_metatable(state, globals, strict);
    if let Val::Table(all) = all {
        state.global = all;
    }
    globals
}

fn view(state: &mut LuaState, table: Val, refuse: Val) -> Val {
    let (view, metatable) = (state.array(&[]), state.record("__index", table));
    state.set_field(metatable, "__newindex", refuse);
    state.set_field(metatable, "__metatable", Val::Bool(false));
    set_metatable(state, view, metatable);
    _ = state.set(Val::Table(state.registry), view, table);
    view
}

fn set_metatable(state: &mut LuaState, table: Val, metatable: Val) {
    if let (Val::Table(table), Val::Table(metatable)) = (table, metatable)
        && let Some(table) = state.gc.tables.get_mut(table)
    {
        table.set_metatable(Some(metatable));
    }
}

/// What the first argument is a view of, or nil.
fn viewed(state: &LuaState) -> Val {
    let registry =
        state.table(Val::Table(state.registry)).filter(|_| matches!(state.argument(1), Val::Table(_)));
    registry.map_or(Val::Nil, |registry| registry.get(state.argument(1), &state.gc.string_arena))
}

fn see_through(state: &mut LuaState) -> LuaResult<()> {
    if let table @ Val::Table(_) = viewed(state) {
        state.set_argument(1, table);
    }
    state.table_argument(1).map(drop)
}

pub fn refuse_view(state: &mut LuaState) -> LuaResult<()> {
    if viewed(state).is_nil() { Ok(()) } else { refuse(state, READ_ONLY) }
}

/// The message gets no line.
fn refuse(state: &mut LuaState, text: &str) -> LuaResult<()> {
    let text = state.string(text);
    errors::raise(state, text)
}

fn next(state: &mut LuaState) -> Given {
    see_through(state)?;
    base::lua_next(state).or_else(|error| refuse(state, &error.to_string()).map(|()| 0))
}

fn next_item(state: &mut LuaState) -> Given {
    let index = state.int(2)? + 1;
    match state.table_argument(1)?.get_int(index) {
        Val::Nil => Ok(0),
        item => state.give([Val::Num(index as f64), item]),
    }
}

fn missing(state: &mut LuaState) -> Given {
    let name = state.text(2)?;
    fail(format!(
        "Script attempted to access nonexistent global variable '{}'",
        String::from_utf8_lossy(&name)
    ))
}

/// Its upvalues are the function that steps, and the first key.
fn iterate(state: &mut LuaState) -> Given {
    state.table_argument(1)?;
    state.give([state.upvalue(0), state.argument(1), state.upvalue(1)])
}

/// It lets no script stop the collector, or leave it half done.
fn collect_garbage(state: &mut LuaState) -> Given {
    let (option, amount) = (state.text_or(1, b"collect")?.into_owned(), state.int_or(2, 0));
    let result = match &*String::from_utf8_lossy(before_zero(&option)) {
        "collect" => state.full_gc().map(|()| Val::Num(0.0))?,
        "step" => state.full_gc().map(|()| Val::Bool(true))?,
        "count" => Val::Num(heap::live_bytes(state) as f64 / 1024.0),
        "stop" | "restart" => Val::Num(0.0),
        "setpause" => Val::Num(state.gc_set_pause(state.int_or(2, 0)? as u32).into()),
        "setstepmul" => Val::Num(DEFAULT_GC_STEPMUL.into()),
        other => return Err(state.arg_error(1, &format!("invalid option '{other}'"))),
    };
    amount.and_then(|_| state.give([result]))
}

fn load(state: &mut LuaState) -> Given {
    let (name, reader) = (state.text_or(2, b"=(load)")?.into_owned(), state.function_argument(1)?);
    let read = state.function("read", read_pieces, &[reader]);
    state.top = state.base;
    state.push(read);
    errors::protect(state)?;
    let (result, has_read) = (state.pop(), state.pop().is_truthy());
    match state.bytes(result).filter(|_| has_read).map(<[u8]>::to_vec) {
        Some(text) => give_compiled(state, &text, &name),
        None => state.give([Val::Nil, result]),
    }
}

fn read_pieces(state: &mut LuaState) -> Given {
    let mut text = Vec::new();
    loop {
        let piece = state.call(state.upvalue(0), &[])?;
        match state.as_text(piece).as_deref() {
            None if !piece.is_nil() => {
                let error = state.string("reader function must return a string");
                return errors::raise_at(state, error, 2);
            }
            None | Some([]) => return state.give_string(text),
            Some(piece) => text.extend_from_slice(piece),
        }
    }
}

fn give_compiled(state: &mut LuaState, text: &[u8], default_name: &[u8]) -> Given {
    let name = String::from_utf8_lossy(before_zero(&state.text_or(2, default_name)?)).into_owned();
    match compile(state, text, &name) {
        Ok(function) => state.give([function]),
        Err(error) => {
            let error = state.string(error.to_string());
            state.give([Val::Nil, error])
        }
    }
}

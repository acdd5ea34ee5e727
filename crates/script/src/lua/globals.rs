//! What a script can name. None of it can be changed, so no script depends on which sandbox it has run in.
//!
//! Each table is reached through an empty one, a view, whose metatable reads from it and refuses to write.

use rilua::{
    LuaResult, StdLib, Val,
    stdlib::{base, open_libs_selective},
    vm::state::LuaState,
};

use super::{
    bit, cjson, cmsgpack,
    compiler::compile,
    mended, random, redis,
    state::{Given, Library, State, fail},
    structs,
};

/// What is kept of the standard library as it is.
const KEPT: &str = "_VERSION assert coroutine error gcinfo getmetatable ipairs math rawequal string table tostring type xpcall";
const READ_ONLY: &str = "Attempt to modify a readonly table";

const REPLACED: Library = &[
    ("pcall", pcall),
    ("load", load),
    ("loadstring", |state| {
        let text = state.check_string(1)?;
        give_compiled(state, &text, &text)
    }),
    ("rawset", |state| refuse_view(state).and_then(base::lua_rawset)),
    ("setmetatable", |state| refuse_view(state).and_then(base::lua_setmetatable)),
    ("rawget", |state| base::lua_rawget(see_through(state))),
    ("next", next),
    ("collectgarbage", collect_garbage),
];

/// Gives the table behind `_G`.
pub fn install(state: &mut LuaState) -> Val {
    let libraries = StdLib::BASE | StdLib::STRING | StdLib::TABLE | StdLib::MATH | StdLib::COROUTINE;
    open_libs_selective(state, libraries).expect("a new state takes them");
    let (standard, globals) = (Val::Table(state.global), state.library(REPLACED, &[]));
    let [tables, strings, math, next] =
        [(standard, "table"), (standard, "string"), (standard, "math"), (globals, "next")]
            .map(|(table, name)| state.field(table, name));
    let insert: Library = &[("insert", |state| refuse_view(state).and_then(mended::insert))];
    for (table, functions) in [
        (globals, mended::BASE),
        (strings, mended::STRING),
        (tables, mended::TABLE),
        (tables, insert),
        (math, random::MATH),
    ] {
        state.add_functions(table, functions, &[]);
    }
    state.add_functions(globals, &[("pairs", pairs)], &[next]);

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

fn see_through(state: &mut LuaState) -> &mut LuaState {
    if let table @ Val::Table(_) = viewed(state) {
        state.stack_set(state.base, table);
    }
    state
}

fn refuse_view(state: &mut LuaState) -> LuaResult<&mut LuaState> {
    if viewed(state).is_nil() {
        return Ok(state);
    }
    // With an object, the message gets no line.
    state.error_object = Some(state.string(READ_ONLY));
    fail(READ_ONLY)
}

fn next(state: &mut LuaState) -> Given {
    base::lua_next(see_through(state))
}

fn missing(state: &mut LuaState) -> Given {
    let name = state.check_string(2)?;
    fail(format!(
        "Script attempted to access nonexistent global variable '{}'",
        String::from_utf8_lossy(&name)
    ))
}

/// A call's error is raised as a table, but older scripts expect to catch its text.
fn pcall(state: &mut LuaState) -> Given {
    let given = base::lua_pcall(state)?;
    if let [Val::Bool(false), error] = *state.arguments()
        && let text @ Val::Str(_) = state.field(error, "err")
    {
        state.stack_set(state.top - 1, text);
    }
    Ok(given)
}

fn pairs(state: &mut LuaState) -> Given {
    state.table(state.argument(1)).ok_or_else(|| state.type_error(1, "table"))?;
    state.give([state.upvalue(), state.argument(1), Val::Nil])
}

/// It lets no script stop the collector, or leave it half done.
fn collect_garbage(state: &mut LuaState) -> Given {
    match state.bytes(state.argument(1)) {
        Some(b"step") => state.full_gc().and_then(|()| state.give([Val::Bool(true)])),
        Some(b"stop" | b"setstepmul") => state.give([Val::Num(0.0)]),
        _ => base::lua_collectgarbage(state),
    }
}

fn load(state: &mut LuaState) -> Given {
    let mut text = Vec::new();
    loop {
        state.push(state.argument(1));
        state.call_function(state.top - 1, 1)?;
        let piece = state.pop();
        match state.bytes(piece) {
            None | Some([]) => return give_compiled(state, &text, b"=(load)"),
            Some(piece) => text.extend_from_slice(piece),
        }
    }
}

fn give_compiled(state: &mut LuaState, text: &[u8], default_name: &[u8]) -> Given {
    let name = state.opt_string(2)?;
    match compile(state, text, &String::from_utf8_lossy(name.as_deref().unwrap_or(default_name))) {
        Ok(function) => state.give([function]),
        Err(error) => {
            let error = state.string(error.to_string());
            state.give([Val::Nil, error])
        }
    }
}

//! `cjson`. No JSON library will do for it: its strings are any bytes, and its numbers are C's.

mod decode;
mod encode;

use std::cell::Cell;

use rilua::{
    LuaResult, Val,
    vm::{state::LuaState, value::Userdata},
};

use super::state::{Given, Library, State};

const NULL: Val = Val::LightUserdata(0);

#[derive(Clone, Copy)]
struct Settings {
    /// Whether an array with too many holes becomes an object, and what is too many: a ratio, above a length.
    sparse: [i64; 3],
    encode_depth: [i64; 1],
    decode_depth: [i64; 1],
    precision: [i64; 1],
    keeps_buffer: [i64; 1],
    /// What becomes of infinities and NaN: 0 an error, 1 their names, 2 `null`.
    encodes_invalid: [i64; 1],
    decodes_invalid: [i64; 1],
}

const DEFAULTS: Settings = Settings {
    sparse: [0, 2, 10],
    encode_depth: [1000],
    decode_depth: [1000],
    precision: [14],
    keeps_buffer: [1],
    encodes_invalid: [0],
    decodes_invalid: [1],
};

thread_local! {
    /// Those of the global `cjson`, which last for one script. Each result of `cjson.new` has its own.
    static SETTINGS: Cell<Settings> = const { Cell::new(DEFAULTS) };
}

/// What a setting may be.
enum Kind {
    Choice(&'static [&'static str]),
    Between(i64, i64),
}

const SWITCH: Kind = Kind::Choice(&["off", "on"]);
const COUNT: Kind = Kind::Between(0, i32::MAX as i64);
const DEPTH: Kind = Kind::Between(1, i32::MAX as i64);

const FUNCTIONS: Library = &[
    ("encode", |state| {
        state.give_string(encode::encode(state, only_argument(state)?, with_settings(state, Cell::get))?)
    }),
    ("decode", |state| {
        let (text, settings) =
            (only_argument(state).and_then(|_| state.text(1))?.into_owned(), with_settings(state, Cell::get));
        decode::decode(state, &text, settings).and_then(|value| state.give([value]))
    }),
    ("new", |state| {
        let settings = Val::Userdata(state.gc.alloc_userdata(Userdata::new(Box::new(Cell::new(DEFAULTS)))));
        let library = instance(state, &[settings]);
        state.give([library])
    }),
    ("encode_sparse_array", |state| configure(state, &[SWITCH, COUNT, COUNT], |it| &mut it.sparse)),
    ("encode_max_depth", |state| configure(state, &[DEPTH], |it| &mut it.encode_depth)),
    ("decode_max_depth", |state| configure(state, &[DEPTH], |it| &mut it.decode_depth)),
    ("encode_number_precision", |state| configure(state, &[Kind::Between(1, 14)], |it| &mut it.precision)),
    ("encode_keep_buffer", |state| configure(state, &[SWITCH], |it| &mut it.keeps_buffer)),
    ("encode_invalid_numbers", |state| {
        configure(state, &[Kind::Choice(&["off", "on", "null"])], |it| &mut it.encodes_invalid)
    }),
    ("decode_invalid_numbers", |state| configure(state, &[SWITCH], |it| &mut it.decodes_invalid)),
];

pub fn library(state: &mut LuaState) -> Val {
    instance(state, &[])
}

pub fn begin() {
    SETTINGS.set(DEFAULTS);
}

fn instance(state: &mut LuaState, settings: &[Val]) -> Val {
    let table = state.library(FUNCTIONS, settings);
    state.set_field(table, "null", NULL);
    for (name, text) in [("_NAME", "cjson"), ("_VERSION", "2.1.0")] {
        let text = state.string(text);
        state.set_field(table, name, text);
    }
    table
}

fn only_argument(state: &LuaState) -> LuaResult<Val> {
    if let [value] = state.arguments() { Ok(*value) } else { Err(state.arg_error(1, "expected 1 argument")) }
}

fn with_settings<T>(state: &LuaState, call: impl FnOnce(&Cell<Settings>) -> T) -> T {
    let own = if let Val::Userdata(own) = state.upvalue(0) { state.gc.userdata.get(own) } else { None };
    match own.and_then(Userdata::downcast_ref) {
        Some(own) => call(own),
        None => SETTINGS.with(call),
    }
}

/// Sets those that have an argument, and gives them all.
fn configure(state: &mut LuaState, kinds: &[Kind], choose: fn(&mut Settings) -> &mut [i64]) -> Given {
    if state.arguments().len() > kinds.len() {
        return Err(state.arg_error(kinds.len() + 1, "found too many arguments"));
    }
    let (mut settings, mut shown) = (with_settings(state, Cell::get), Vec::new());
    for ((number, kind), setting) in (1..).zip(kinds).zip(choose(&mut settings)) {
        *setting = match (state.argument(number), kind) {
            (Val::Nil, _) => *setting,
            (Val::Bool(is_on), Kind::Choice(_)) => is_on.into(),
            (_, Kind::Choice(names)) => {
                let name = String::from_utf8_lossy(&state.text(number)?).into_owned();
                let index = names.iter().position(|known| *known == name);
                index.ok_or_else(|| state.arg_error(number, &format!("invalid option '{name}'")))? as i64
            }
            (_, Kind::Between(least, most)) => Some(state.int(number)?)
                .filter(|value| (least..=most).contains(&value))
                .ok_or_else(|| state.arg_error(1, &format!("expected integer between {least} and {most}")))?,
        };
        shown.push(match (kind, *setting) {
            (Kind::Choice(_), index @ ..2) => Val::Bool(index == 1),
            (Kind::Choice(names), index) => state.string(names[index as usize]),
            (Kind::Between(..), value) => Val::Num(value as f64),
        });
    }
    with_settings(state, |kept| kept.set(settings));
    state.give(shown)
}

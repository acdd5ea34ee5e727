//! `table`. Where the library's function is right, only its arguments are checked here, for the sake of Valkey's errors.

use rilua::{LuaResult, Val, stdlib::table, vm::state::LuaState};

use super::{
    globals::refuse_view,
    state::{Given, Library, State, fail},
};

pub const LIBRARY: Library = &[
    ("concat", concat),
    ("insert", insert),
    ("remove", remove),
    ("sort", sort),
    ("getn", |state| state.give([Val::Num(state.len(1)? as f64)])),
    ("setn", |state| state.len(1).and_then(|_| table::tab_setn(state))),
    ("maxn", |state| state.len(1).and_then(|_| table::tab_maxn(state))),
    ("foreach", |state| table_and_function(state).and_then(table::tab_foreach)),
    ("foreachi", |state| table_and_function(state).and_then(table::tab_foreachi)),
];

fn table_and_function(state: &mut LuaState) -> LuaResult<&mut LuaState> {
    state.table_argument(1)?;
    state.function_argument(2).map(|_| state)
}

fn concat(state: &mut LuaState) -> Given {
    let (separator, table, mut out) = (state.text_or(2, b"")?, state.table_argument(1)?, Vec::new());
    let (first, last) = (state.int_or(3, 1)?, state.int_or(4, state.len(1)?)?);
    for index in first..=last {
        let item = table.get_int(index);
        let Some(text) = state.as_text(item) else {
            return fail(format!(
                "invalid value ({}) at index {index} in table for 'concat'",
                item.type_name()
            ));
        };
        out.extend_from_slice(&text);
        out.extend_from_slice(if index < last { &separator } else { &[] });
    }
    state.give_string(out)
}

fn put(state: &mut LuaState, index: i64, item: Val) -> LuaResult<()> {
    state.set(state.argument(1), Val::Num(index as f64), item)
}

fn item(state: &LuaState, index: i64) -> LuaResult<Val> {
    Ok(state.table_argument(1)?.get_int(index))
}

/// Copies items from one index to another, with one lookup of the table for them all.
fn shift(state: &mut LuaState, mut moves: impl Iterator<Item = (i64, i64)>) -> LuaResult<()> {
    state.change(state.argument(1), |table, strings| {
        moves.try_for_each(|(from, to)| table.raw_set(Val::Num(to as f64), table.get_int(from), strings))
    })
}

fn insert(state: &mut LuaState) -> Given {
    let len = state.len(1)?;
    let (place, new) = match *state.arguments() {
        [_, new] => (len + 1, new),
        [_, _, new] => (state.int(2)?, new),
        _ => return fail("wrong number of arguments to 'insert'"),
    };
    refuse_view(state)?;
    shift(state, (place..=len).rev().map(|index| (index, index + 1)))?;
    put(state, place, new).map(|()| 0)
}

fn remove(state: &mut LuaState) -> Given {
    let len = state.len(1)?;
    let place = state.int_or(2, len)?;
    if !(1..=len).contains(&place) {
        return Ok(0);
    }
    let removed = item(state, place)?;
    shift(state, (place..len).map(|index| (index + 1, index)))?;
    put(state, len, Val::Nil)?;
    state.give([removed])
}

fn sort(state: &mut LuaState) -> Given {
    if state.argument(2).is_nil() {
        let len = state.len(1)?;
        let are_all = |name| (1..=len).all(|index| item(state, index).is_ok_and(|it| it.type_name() == name));
        if are_all("number") || are_all("string") {
            return table::tab_sort(state);
        }
        let less = state.function("less", less, &[]);
        state.top = state.base + 1;
        state.push(less);
    }
    table_and_function(state).and_then(table::tab_sort)
}

fn less(state: &mut LuaState) -> Given {
    let (left, right) = (state.argument(1), state.argument(2));
    if left.type_name() == right.type_name()
        && state.as_text(left).is_none()
        && state.metafield(left, "__lt").is_nil()
    {
        return fail(format!("attempt to compare two {} values", left.type_name()));
    }
    state.api_lessthan(left, right).and_then(|holds| state.give([Val::Bool(holds)]))
}

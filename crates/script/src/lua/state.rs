//! Short ways to use a Lua state from Rust.
//!
//! Garbage is collected only while Lua code runs or a function [gives](State::give) its results, and all at once. So a function
//! that calls no Lua may hold values freely.

use std::borrow::Cow;

use rilua::{
    LuaResult, RustFn, Val, runtime_error,
    vm::{
        closure::{Closure, RustClosure},
        gc::arena::Arena,
        state::LuaState,
        string::LuaString,
        table::Table,
    },
};

use super::{
    heap,
    numbers::{self, before_zero, is_space, span},
};

pub type Library = &'static [(&'static str, RustFn)];
/// How many values a function has given back.
pub type Given = LuaResult<u32>;

pub fn fail<T>(message: impl Into<String>) -> LuaResult<T> {
    Err(runtime_error(message))
}

pub trait State {
    fn arguments(&self) -> &[Val];
    /// From 1, as in Lua's messages.
    fn argument(&self, number: usize) -> Val;
    fn set_argument(&mut self, number: usize, value: Val);
    /// These check an argument, with Valkey's errors. A default stands for nil.
    fn any(&self, number: usize) -> LuaResult<Val>;
    fn text(&self, number: usize) -> LuaResult<Cow<'_, [u8]>>;
    fn text_or<'a>(&'a self, number: usize, default: &'a [u8]) -> LuaResult<Cow<'a, [u8]>>;
    fn number(&self, number: usize) -> LuaResult<f64>;
    fn long(&self, number: usize) -> LuaResult<i64>;
    fn long_or(&self, number: usize, default: i64) -> LuaResult<i64>;
    /// It is cut to 32 bits.
    fn int(&self, number: usize) -> LuaResult<i64>;
    fn int_or(&self, number: usize, default: i64) -> LuaResult<i64>;
    fn table_argument(&self, number: usize) -> LuaResult<&Table>;
    /// A table's.
    fn len(&self, number: usize) -> LuaResult<i64>;
    fn function_argument(&self, number: usize) -> LuaResult<Val>;
    /// These two take strings and numbers.
    fn as_text(&self, value: Val) -> Option<Cow<'_, [u8]>>;
    fn as_number(&self, value: Val) -> Option<f64>;
    /// Gives its first result.
    fn call(&mut self, function: Val, arguments: &[Val]) -> LuaResult<Val>;
    fn metafield(&mut self, value: Val, name: &str) -> Val;
    fn give(&mut self, values: impl IntoIterator<Item = Val>) -> Given;
    fn give_string(&mut self, bytes: impl AsRef<[u8]>) -> Given;
    fn string(&mut self, bytes: impl AsRef<[u8]>) -> Val;
    fn bytes(&self, value: Val) -> Option<&[u8]>;
    fn table(&self, value: Val) -> Option<&Table>;
    fn array(&mut self, items: &[Val]) -> Val;
    /// A table with one field.
    fn record(&mut self, name: &str, value: Val) -> Val;
    /// These three pass metatables by.
    fn field(&mut self, table: Val, name: &str) -> Val;
    fn set_field(&mut self, table: Val, name: &str, value: Val);
    fn set(&mut self, table: Val, key: Val, value: Val) -> LuaResult<()>;
    fn change(
        &mut self,
        table: Val,
        change: impl FnOnce(&mut Table, &Arena<LuaString>) -> LuaResult<()>,
    ) -> LuaResult<()>;
    fn pairs(&self, table: Val) -> Vec<(Val, Val)>;
    fn function(&mut self, name: &str, function: RustFn, upvalues: &[Val]) -> Val;
    /// The running function's.
    fn upvalue(&self, index: usize) -> Val;
    fn set_upvalue(&mut self, index: usize, value: Val);
    fn library(&mut self, functions: Library, upvalues: &[Val]) -> Val;
    fn add_functions(&mut self, table: Val, functions: Library, upvalues: &[Val]);
}

impl State for LuaState {
    fn arguments(&self) -> &[Val] {
        &self.stack[self.base..self.top]
    }

    fn argument(&self, number: usize) -> Val {
        self.arguments().get(number - 1).copied().unwrap_or(Val::Nil)
    }

    fn set_argument(&mut self, number: usize, value: Val) {
        self.stack_set(self.base + number - 1, value);
    }

    fn any(&self, number: usize) -> LuaResult<Val> {
        self.arguments().get(number - 1).copied().ok_or_else(|| self.arg_error(number, "value expected"))
    }

    fn text(&self, number: usize) -> LuaResult<Cow<'_, [u8]>> {
        self.as_text(self.argument(number)).ok_or_else(|| self.type_error(number, "string"))
    }

    fn text_or<'a>(&'a self, number: usize, default: &'a [u8]) -> LuaResult<Cow<'a, [u8]>> {
        if self.argument(number).is_nil() { Ok(default.into()) } else { self.text(number) }
    }

    fn number(&self, number: usize) -> LuaResult<f64> {
        self.as_number(self.argument(number)).ok_or_else(|| self.type_error(number, "number"))
    }

    fn long(&self, number: usize) -> LuaResult<i64> {
        self.number(number).map(numbers::signed)
    }

    fn long_or(&self, number: usize, default: i64) -> LuaResult<i64> {
        if self.argument(number).is_nil() { Ok(default) } else { self.long(number) }
    }

    fn int(&self, number: usize) -> LuaResult<i64> {
        Ok((self.long(number)? as i32).into())
    }

    fn int_or(&self, number: usize, default: i64) -> LuaResult<i64> {
        if self.argument(number).is_nil() { Ok(default) } else { self.int(number) }
    }

    fn table_argument(&self, number: usize) -> LuaResult<&Table> {
        self.table(self.argument(number)).ok_or_else(|| self.type_error(number, "table"))
    }

    fn len(&self, number: usize) -> LuaResult<i64> {
        Ok(self.table_argument(number)?.len(&self.gc.string_arena) as i64)
    }

    fn function_argument(&self, number: usize) -> LuaResult<Val> {
        match self.argument(number) {
            function @ Val::Function(_) => Ok(function),
            _ => Err(self.type_error(number, "function")),
        }
    }

    fn as_text(&self, value: Val) -> Option<Cow<'_, [u8]>> {
        if let Val::Num(number) = value {
            Some(numbers::text(number))
        } else {
            self.bytes(value).map(Cow::from)
        }
    }

    fn as_number(&self, value: Val) -> Option<f64> {
        value.as_number().or_else(|| {
            let text = before_zero(self.bytes(value)?);
            let text = &text[span(text, is_space)..];
            numbers::leading(text)
                .and_then(|(number, len)| text[len..].iter().all(is_space).then_some(number))
        })
    }

    fn call(&mut self, function: Val, arguments: &[Val]) -> LuaResult<Val> {
        let at = self.top;
        [function].iter().chain(arguments).for_each(|value| self.push(*value));
        self.call_function(at, 1)?;
        self.top = at;
        Ok(self.stack_get(at))
    }

    fn metafield(&mut self, value: Val, name: &str) -> Val {
        self.table(value).and_then(Table::metatable).map_or(Val::Nil, |it| self.field(Val::Table(it), name))
    }

    fn give(&mut self, values: impl IntoIterator<Item = Val>) -> Given {
        let before = self.top;
        values.into_iter().for_each(|value| self.push(value));
        self.gc_check()?;
        Ok((self.top - before) as u32)
    }

    fn give_string(&mut self, bytes: impl AsRef<[u8]>) -> Given {
        let string = self.string(bytes);
        self.give([string])
    }

    fn string(&mut self, bytes: impl AsRef<[u8]>) -> Val {
        heap::intern(self, bytes.as_ref())
    }

    fn bytes(&self, value: Val) -> Option<&[u8]> {
        let Val::Str(string) = value else { return None };
        Some(self.gc.string_arena.get(string).expect("a string in use is not collected").data())
    }

    fn table(&self, value: Val) -> Option<&Table> {
        let Val::Table(table) = value else { return None };
        Some(self.gc.tables.get(table).expect("a table in use is not collected"))
    }

    fn array(&mut self, items: &[Val]) -> Val {
        let mut table = Table::with_sizes(items.len(), 0);
        for (index, item) in (1_u32..).zip(items) {
            table.raw_set(Val::Num(index.into()), *item, &self.gc.string_arena).expect("a number is a key");
        }
        Val::Table(self.gc.alloc_table(table))
    }

    fn record(&mut self, name: &str, value: Val) -> Val {
        let table = Val::Table(self.gc.alloc_table(Table::with_sizes(0, 1)));
        self.set_field(table, name, value);
        table
    }

    fn field(&mut self, table: Val, name: &str) -> Val {
        let name = self.string(name);
        self.table(table).map_or(Val::Nil, |table| table.get(name, &self.gc.string_arena))
    }

    fn set_field(&mut self, table: Val, name: &str, value: Val) {
        let name = self.string(name);
        self.set(table, name, value).expect("a string is a key");
    }

    fn set(&mut self, table: Val, key: Val, value: Val) -> LuaResult<()> {
        self.change(table, |table, strings| table.raw_set(key, value, strings))
    }

    fn change(
        &mut self,
        table: Val,
        change: impl FnOnce(&mut Table, &Arena<LuaString>) -> LuaResult<()>,
    ) -> LuaResult<()> {
        let Val::Table(table) = table else { return fail("table expected") };
        let table = self.gc.tables.get_mut(table).expect("a table in use is not collected");
        let before = table.estimated_memory();
        change(table, &self.gc.string_arena)?;
        self.gc.gc_state.track_alloc(table.estimated_memory().saturating_sub(before));
        Ok(())
    }

    fn pairs(&self, table: Val) -> Vec<(Val, Val)> {
        let next = |key| self.table(table)?.next(key, &self.gc.string_arena).ok()?;
        std::iter::successors(next(Val::Nil), |(key, _)| next(*key)).collect()
    }

    fn function(&mut self, name: &str, function: RustFn, upvalues: &[Val]) -> Val {
        let closure = RustClosure { upvalues: upvalues.to_vec(), ..RustClosure::new(function, name) };
        Val::Function(self.gc.alloc_closure(Closure::Rust(closure)))
    }

    fn upvalue(&self, index: usize) -> Val {
        let Val::Function(running) = self.stack_get(self.ci().func) else { return Val::Nil };
        let running = self.gc.closures.get(running).and_then(Closure::as_rust);
        running.and_then(|running| running.upvalues.get(index).copied()).unwrap_or(Val::Nil)
    }

    fn set_upvalue(&mut self, index: usize, value: Val) {
        if let Val::Function(running) = self.stack_get(self.ci().func)
            && let Some(Closure::Rust(running)) = self.gc.closures.get_mut(running)
        {
            running.upvalues[index] = value;
        }
    }

    fn library(&mut self, functions: Library, upvalues: &[Val]) -> Val {
        let table = Val::Table(self.gc.alloc_table(Table::with_sizes(0, functions.len())));
        self.add_functions(table, functions, upvalues);
        table
    }

    fn add_functions(&mut self, table: Val, functions: Library, upvalues: &[Val]) {
        for (name, function) in functions {
            let function = self.function(name, *function, upvalues);
            self.set_field(table, name, function);
        }
    }
}

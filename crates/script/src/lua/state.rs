//! Short ways to use a Lua state from Rust.
//!
//! Garbage is collected only while Lua code runs, and all at once. So a function that calls none may hold values freely.

use rilua::{
    LuaResult, RustFn, Val, runtime_error,
    vm::{
        closure::{Closure, RustClosure},
        state::LuaState,
        table::Table,
    },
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
    fn pairs(&self, table: Val) -> Vec<(Val, Val)>;
    fn function(&mut self, name: &str, function: RustFn, upvalues: &[Val]) -> Val;
    /// The running function's first.
    fn upvalue(&self) -> Val;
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

    fn give(&mut self, values: impl IntoIterator<Item = Val>) -> Given {
        let before = self.top;
        values.into_iter().for_each(|value| self.push(value));
        Ok((self.top - before) as u32)
    }

    fn give_string(&mut self, bytes: impl AsRef<[u8]>) -> Given {
        let string = self.string(bytes);
        self.give([string])
    }

    fn string(&mut self, bytes: impl AsRef<[u8]>) -> Val {
        Val::Str(self.gc.intern_string(bytes.as_ref()))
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
        let Val::Table(table) = table else { return fail("table expected") };
        self.gc.tables.get_mut(table).expect("a table in use is not collected").raw_set(
            key,
            value,
            &self.gc.string_arena,
        )
    }

    fn pairs(&self, table: Val) -> Vec<(Val, Val)> {
        let next = |key| self.table(table)?.next(key, &self.gc.string_arena).ok()?;
        std::iter::successors(next(Val::Nil), |(key, _)| next(*key)).collect()
    }

    fn function(&mut self, name: &str, function: RustFn, upvalues: &[Val]) -> Val {
        let closure = RustClosure { upvalues: upvalues.to_vec(), ..RustClosure::new(function, name) };
        Val::Function(self.gc.alloc_closure(Closure::Rust(closure)))
    }

    fn upvalue(&self) -> Val {
        let Val::Function(running) = self.stack_get(self.ci().func) else { return Val::Nil };
        let running = self.gc.closures.get(running).and_then(Closure::as_rust);
        running.and_then(|running| running.upvalues.first().copied()).unwrap_or(Val::Nil)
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

//! Turns the library's syntax tree into Lua 5.1's bytecode.
//!
//! The library has a code generator of its own, but that gets some assignments and conditions wrong without a word; see
//! `journal/scripts.md`. This one never goes back to improve an instruction. Local number *n* lives in register *n*, and every
//! other value is pushed on top of those.

mod expressions;
mod statements;

use std::collections::HashMap;

use rilua::{
    LuaResult, Val,
    compiler::{
        ast::{FuncBody, Stat},
        parser::parse,
    },
    vm::{
        closure::{Closure, LuaClosure},
        instructions::{Instruction, MAXARG_BX, MAXARG_SBX, MAXSTACK, OpCode},
        proto::{LocalVar, Proto, VARARG_HASARG, VARARG_ISVARARG, VARARG_NEEDSARG},
        state::LuaState,
    },
};

use super::{
    operators::Operator,
    state::{State, fail},
};

type Register = u32;
/// The place of a jump whose target is not yet known.
type Jump = usize;

/// Takes only source, never bytecode.
pub fn compile(state: &mut LuaState, text: &[u8], name: &str) -> LuaResult<Val> {
    // Or else a first line that begins with `#` would be skipped.
    let body = parse(&[b" ", text].concat(), name)?;
    let main = Function::new(Proto { is_vararg: VARARG_ISVARARG, ..Proto::new(name) });
    let mut compiler = Compiler { state, function: main, outer: Vec::new(), line: 1, fault: None };
    compiler.statements(&body);
    compiler.emit(OpCode::Return, 0, 1, 0);
    let Compiler { function, fault, .. } = compiler;
    if let Some((line, why)) = fault {
        return fail(format!("{}:{line}: {why}", rilua::error::chunkid(name)));
    }
    let closure = LuaClosure::new(function.proto.into(), state.global);
    Ok(Val::Function(state.gc.alloc_closure(Closure::Lua(closure))))
}

struct Compiler<'a> {
    state: &'a mut LuaState,
    function: Function,
    /// Those around it, the outermost first.
    outer: Vec<Function>,
    line: u32,
    /// The first reason to throw the code away, with its line.
    fault: Option<(u32, &'static str)>,
}

struct Function {
    proto: Proto,
    locals: Vec<Local>,
    /// Where each is in the function around this one.
    upvalues: Vec<Variable>,
    constants: HashMap<Constant, u32>,
    /// The first register that is free.
    top: Register,
    /// For each open loop, its first register and its `break`s.
    loops: Vec<(Register, Vec<Jump>)>,
}

struct Local {
    /// Its index in [`Proto::local_vars`].
    entry: usize,
    is_captured: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Variable {
    Local(Register),
    Upvalue(u32),
}

#[derive(PartialEq, Eq, Hash)]
enum Constant {
    Bits(u64),
    Text(Vec<u8>),
    Operator(Operator),
}

impl Function {
    fn new(proto: Proto) -> Self {
        let (locals, upvalues, constants, loops) = Default::default();
        Self { proto: Proto { max_stack_size: 2, ..proto }, locals, upvalues, constants, top: 0, loops }
    }

    /// `None` for a global.
    fn find(&mut self, name: &str, outer: &mut [Function]) -> Option<Variable> {
        if let Some(index) =
            self.locals.iter().rposition(|local| self.proto.local_vars[local.entry].name == name)
        {
            return Some(Variable::Local(index as Register));
        }
        let (around, outer) = outer.split_last_mut()?;
        let found = around.find(name, outer)?;
        if let Variable::Local(register) = found {
            around.locals[register as usize].is_captured = true;
        }
        let index = self.upvalues.iter().position(|known| *known == found).unwrap_or_else(|| {
            self.upvalues.push(found);
            self.proto.upvalue_names.push(name.into());
            self.upvalues.len() - 1
        });
        Some(Variable::Upvalue(index as u32))
    }
}

impl Compiler<'_> {
    fn refuse(&mut self, why: &'static str) {
        self.fault.get_or_insert((self.line, why));
    }

    /// For a number that must fit in an instruction.
    fn within(&mut self, number: usize, most: u32) -> u32 {
        if number > most as usize {
            self.refuse("function or expression too complex");
        }
        number.min(most as usize) as u32
    }

    fn here(&self) -> usize {
        self.function.proto.code.len()
    }

    fn emit_word(&mut self, word: u32) {
        self.function.proto.code.push(word);
        self.function.proto.line_info.push(self.line);
    }

    fn emit(&mut self, op: OpCode, a: u32, b: u32, c: u32) {
        self.emit_word(Instruction::abc(op, a, b, c).raw());
    }

    fn emit_wide(&mut self, op: OpCode, a: u32, bx: u32) {
        self.emit_word(Instruction::a_bx(op, a, bx).raw());
    }

    fn jump_by(&mut self, op: OpCode, a: u32) -> Jump {
        self.emit_wide(op, a, 0);
        self.here() - 1
    }

    fn jump(&mut self) -> Jump {
        self.jump_by(OpCode::Jmp, 0)
    }

    /// It is taken if the register's truth is `truth`.
    fn jump_if(&mut self, register: Register, truth: bool) -> Jump {
        self.emit(OpCode::Test, register, 0, truth.into());
        self.jump()
    }

    fn aim(&mut self, jump: Jump, target: usize) {
        self.within(target.abs_diff(jump + 1), MAXARG_SBX as u32);
        let mut instruction = Instruction::from_raw(self.function.proto.code[jump]);
        instruction.set_sbx((target as i32 - jump as i32 - 1).clamp(-MAXARG_SBX, MAXARG_SBX));
        self.function.proto.code[jump] = instruction.raw();
    }

    fn land(&mut self, jumps: impl IntoIterator<Item = Jump>) {
        jumps.into_iter().for_each(|jump| self.aim(jump, self.here()));
    }

    fn top(&self) -> Register {
        self.function.top
    }

    fn set_top(&mut self, top: Register) {
        self.function.top = top;
        let size = self.within(top as usize, MAXSTACK) as u8;
        self.function.proto.max_stack_size = self.function.proto.max_stack_size.max(size);
    }

    fn constant(&mut self, constant: Constant) -> u32 {
        let all = &mut self.function.proto.constants;
        let index = *self.function.constants.entry(constant).or_insert_with_key(|constant| {
            all.push(match constant {
                Constant::Bits(bits) => Val::Num(f64::from_bits(*bits)),
                Constant::Text(text) => self.state.string(text),
                Constant::Operator(operator) => self.state.function("operator", operator.function(), &[]),
            });
            all.len() as u32 - 1
        });
        self.within(index as usize, MAXARG_BX)
    }

    fn find(&mut self, name: &str) -> Option<Variable> {
        self.function.find(name, &mut self.outer)
    }

    /// Makes locals of the next registers after the present locals.
    fn declare(&mut self, names: impl IntoIterator<Item: Into<String>>) {
        for name in names {
            let (start_pc, function) = (self.here() as u32, &mut self.function);
            function.locals.push(Local { entry: function.proto.local_vars.len(), is_captured: false });
            function.proto.local_vars.push(LocalVar { name: name.into(), start_pc, end_pc: u32::MAX });
        }
        self.set_top(self.function.locals.len() as Register);
    }

    /// Ends the locals from this register on.
    fn end_scope(&mut self, first: Register) {
        let (end_pc, mut is_captured) = (self.here() as u32, false);
        for local in self.function.locals.drain(first as usize..) {
            self.function.proto.local_vars[local.entry].end_pc = end_pc;
            is_captured |= local.is_captured;
        }
        if is_captured {
            self.emit(OpCode::Close, first, 0, 0);
        }
        self.set_top(first);
    }

    /// A scope that begins with these locals, whose values are in place.
    fn block(&mut self, names: &[String], body: &[Stat]) {
        let first = self.top();
        self.declare(names);
        self.statements(body);
        self.end_scope(first);
    }

    fn closure(&mut self, body: &FuncBody, is_method: bool, target: Register) {
        let (line_defined, last_line_defined) = (body.span.line, body.end_line);
        let inner = Function::new(Proto {
            line_defined,
            last_line_defined,
            ..Proto::new(&self.function.proto.source)
        });
        self.outer.push(std::mem::replace(&mut self.function, inner));
        self.declare(is_method.then_some("self"));
        self.declare(&body.params);
        self.function.proto.num_params = self.top() as u8;
        if body.has_varargs {
            // One that never says `...` gets its arguments as a table, as in Lua 5.0.
            self.function.proto.is_vararg = VARARG_ISVARARG | VARARG_HASARG | VARARG_NEEDSARG;
            self.declare(["arg"]);
        }
        self.statements(&body.body);
        self.line = body.end_line;
        self.emit(OpCode::Return, 0, 1, 0);

        let around = self.outer.pop().expect("it was pushed above");
        let Function { proto, upvalues, .. } = std::mem::replace(&mut self.function, around);
        let num_upvalues = self.within(upvalues.len(), u8::MAX.into()) as u8;
        let index = self.within(self.function.proto.protos.len(), MAXARG_BX);
        self.function.proto.protos.push(Proto { num_upvalues, ..proto }.into());
        self.emit_wide(OpCode::Closure, target, index);
        upvalues.into_iter().for_each(|upvalue| self.load(upvalue, 0));
    }

    fn load(&mut self, variable: Variable, target: Register) {
        match variable {
            Variable::Local(register) => self.emit(OpCode::Move, target, register, 0),
            Variable::Upvalue(index) => self.emit(OpCode::GetUpval, target, index, 0),
        }
    }
}

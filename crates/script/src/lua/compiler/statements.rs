//! The code for statements. Each leaves no register taken but its locals'.

use std::slice;

use rilua::{
    compiler::ast::{Expr, Stat},
    vm::instructions::OpCode,
};

use super::{Compiler, Constant, Register, Variable, expressions::field};

/// What a `for` keeps its progress in. No script can name these.
const HIDDEN: [&str; 3] = ["(for)"; 3];

/// What an assignment writes to.
enum Place {
    Variable(Variable),
    Global(u32),
    Field(Register, u32),
}

impl Compiler<'_> {
    pub fn statements(&mut self, statements: &[Stat]) {
        for statement in statements {
            self.line = statement.span().line;
            self.statement(statement);
            self.set_top(self.function.locals.len() as Register);
        }
    }

    fn statement(&mut self, statement: &Stat) {
        let (first, start) = (self.top(), self.here());
        match statement {
            Stat::ExprStat { expr, .. } => self.push_many(expr, Some(0)),
            Stat::Do { body, .. } => self.block(&[], body),
            Stat::LocalDecl { names, values, .. } => {
                self.push_list(values, Some(names.len() as u32));
                self.declare(names);
            }
            Stat::LocalFunc { name, body, .. } => {
                self.declare([name]);
                self.closure(body, false, first);
            }
            Stat::FuncDecl { name, body, span } => {
                let within = |table, field: &String| Expr::Field {
                    table: Box::new(table),
                    field: field.clone(),
                    span: *span,
                };
                let path = name.parts[1..]
                    .iter()
                    .chain(&name.method)
                    .fold(Expr::Name(name.parts[0].clone(), *span), within);
                let (place, function) = (self.place(&path, false), self.top());
                self.set_top(function + 1);
                self.closure(body, name.method.is_some(), function);
                self.store(place, function);
            }
            Stat::Assign { targets, values, .. } => {
                let places: Vec<_> =
                    targets.iter().map(|target| self.place(target, targets.len() > 1)).collect();
                let registers = self.top()..self.top() + places.len() as u32;
                self.push_list(values, Some(places.len() as u32));
                places.into_iter().zip(registers).rev().for_each(|(place, value)| self.store(place, value));
            }
            Stat::Return { values, .. } => {
                let count = if let [only] = &values[..]
                    && let Some(arguments) = self.prepare_call(only)
                {
                    self.emit(OpCode::TailCall, first, field(arguments), 0);
                    None
                } else {
                    self.push_list(values, None)
                };
                self.emit(OpCode::Return, first, field(count), 0);
            }
            Stat::If { conditions, bodies, else_body, .. } => {
                let mut done = Vec::new();
                for (condition, body) in conditions.iter().zip(bodies) {
                    let fails = self.branch(condition, false);
                    self.block(&[], body);
                    done.push(self.jump());
                    self.land(fails);
                }
                self.block(&[], else_body.as_deref().unwrap_or_default());
                self.land(done);
            }
            Stat::Break { .. } => {
                let (first, mut breaks) = self.function.loops.pop().expect("the parser has found its loop");
                self.emit(OpCode::Close, first, 0, 0);
                breaks.push(self.jump());
                self.function.loops.push((first, breaks));
            }
            Stat::While { condition, body, .. } => self.in_loop(|this| {
                let ends = this.branch(condition, false);
                this.block(&[], body);
                this.jump_back(OpCode::Jmp, 0, start);
                this.land(ends);
            }),
            Stat::Repeat { body, condition, .. } => self.in_loop(|this| {
                this.statements(body);
                let has_ended = this.push(condition);
                this.end_scope(first);
                let again = this.jump_if(has_ended, false);
                this.aim(again, start);
            }),
            Stat::NumericFor { name, start, stop, step, body, span, .. } => self.in_loop(|this| {
                for value in [start, stop, step.as_ref().unwrap_or(&Expr::Number(1.0, *span))] {
                    this.push(value);
                }
                this.declare(HIDDEN);
                let entry = this.jump_by(OpCode::ForPrep, first);
                this.block(slice::from_ref(name), body);
                this.land([entry]);
                this.jump_back(OpCode::ForLoop, first, entry + 1);
            }),
            Stat::GenericFor { names, iterators, body, iter_line, .. } => self.in_loop(|this| {
                this.push_list(iterators, Some(3));
                // They are copied for each call.
                this.set_top(first + 6);
                this.declare(HIDDEN);
                let entry = this.jump();
                this.block(names, body);
                this.land([entry]);
                this.line = *iter_line;
                this.emit(OpCode::TForLoop, first, 0, names.len() as u32);
                this.jump_back(OpCode::Jmp, 0, entry + 1);
            }),
        }
    }

    fn in_loop(&mut self, emit: impl FnOnce(&mut Self)) {
        self.function.loops.push((self.top(), Vec::new()));
        emit(self);
        let (first, breaks) = self.function.loops.pop().expect("it was pushed above");
        self.end_scope(first);
        self.land(breaks);
    }

    fn jump_back(&mut self, op: OpCode, a: u32, target: usize) {
        let jump = self.jump_by(op, a);
        self.aim(jump, target);
    }

    /// A table or key that is a local is copied, if `others` are assigned to as well: it may be one of them.
    fn place(&mut self, target: &Expr, others: bool) -> Place {
        let register = if others { Self::push } else { Self::register };
        match target {
            Expr::Name(name, _) => match self.find(name) {
                Some(variable) => Place::Variable(variable),
                None => Place::Global(self.constant(Constant::Text(name.as_bytes().into()))),
            },
            Expr::Field { table, field, .. } => Place::Field(register(self, table), self.name_operand(field)),
            Expr::Index { table, key, .. } => Place::Field(register(self, table), register(self, key)),
            _ => {
                self.refuse("syntax error near '='");
                Place::Global(0)
            }
        }
    }

    fn store(&mut self, place: Place, value: Register) {
        match place {
            Place::Variable(Variable::Local(register)) => self.emit(OpCode::Move, register, value, 0),
            Place::Variable(Variable::Upvalue(index)) => self.emit(OpCode::SetUpval, value, index, 0),
            Place::Global(name) => self.emit_wide(OpCode::SetGlobal, value, name),
            Place::Field(table, key) => self.emit(OpCode::SetTable, table, key, value),
        }
    }
}

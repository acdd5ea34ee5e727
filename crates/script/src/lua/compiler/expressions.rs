//! The code for expressions.

use rilua::{
    compiler::ast::{BinOp, Expr, TableField, UnOp},
    vm::{
        instructions::{LFIELDS_PER_FLUSH, MAXARG_C, MAXINDEXRK, OpCode, index_k, is_k, rk_as_k},
        proto::VARARG_NEEDSARG,
    },
};

use super::{Compiler, Constant, Jump, Operator, Register, Variable};

/// How many values there are, unless that is known only as the code runs.
type Count = Option<u32>;

/// How instructions give a count.
pub fn field(count: Count) -> u32 {
    count.map_or(0, |count| count + 1)
}

fn has_many_values(value: &Expr) -> bool {
    matches!(value, Expr::Call { .. } | Expr::MethodCall { .. } | Expr::VarArg(_))
}

fn constant(value: &Expr) -> Option<Constant> {
    match value {
        Expr::Number(number, _) => Some(Constant::Bits(number.to_bits())),
        Expr::Str(text, _) => Some(Constant::Text(text.clone())),
        _ => None,
    }
}

/// A table's size as `NEWTABLE` takes it: three bits behind a leading one and five of exponent, rounded up.
fn size_hint(size: usize) -> u32 {
    let size_of =
        |hint: u32| if hint < 8 { hint as usize } else { (hint as usize & 7 | 8) << (hint / 8 - 1) };
    (0..256).find(|hint| size_of(*hint) >= size).unwrap_or(0)
}

impl Compiler<'_> {
    /// Puts one value in the first free register.
    pub fn push(&mut self, value: &Expr) -> Register {
        let target = self.top();
        self.line = value.span().line;
        match value {
            Expr::Nil(_) => self.emit(OpCode::LoadNil, target, target, 0),
            Expr::True(_) => self.emit(OpCode::LoadBool, target, 1, 0),
            Expr::False(_) => self.emit(OpCode::LoadBool, target, 0, 0),
            Expr::Number(..) | Expr::Str(..) => {
                _ = constant(value).map(|constant| self.push_constant(constant))
            }
            Expr::Call { .. } | Expr::MethodCall { .. } | Expr::VarArg(_) => self.push_many(value, Some(1)),
            Expr::Paren(inner, _) => _ = self.push(inner),
            Expr::FuncDef { body, .. } => self.closure(body, false, target),
            Expr::TableCtor { fields, .. } => self.table(fields),
            Expr::Name(name, _) => match self.find(name) {
                Some(variable) => self.load(variable, target),
                None => {
                    let name = self.constant(Constant::Text(name.as_bytes().into()));
                    self.emit_wide(OpCode::GetGlobal, target, name);
                }
            },
            Expr::Index { table, key, .. } => {
                let (table, key) = (self.register(table), self.operand(key));
                self.emit(OpCode::GetTable, target, table, key);
            }
            Expr::Field { table, field, .. } => {
                let (table, key) = (self.register(table), self.name_operand(field));
                self.emit(OpCode::GetTable, target, table, key);
            }
            Expr::UnOp { op, operand, .. } => {
                let operand = self.register(operand);
                let op = match op {
                    UnOp::Neg => OpCode::Unm,
                    UnOp::Not => OpCode::Not,
                    UnOp::Len => OpCode::Len,
                };
                self.emit(op, target, operand, 0);
            }
            Expr::BinOp { op, left, right, .. } => self.binary(value, *op, left, right),
        }
        self.set_top(target + 1);
        target
    }

    fn binary(&mut self, whole: &Expr, op: BinOp, left: &Expr, mut right: &Expr) {
        let target = self.top();
        let op = match op {
            BinOp::Add => OpCode::Add,
            BinOp::Sub => OpCode::Sub,
            BinOp::Mul => OpCode::Mul,
            BinOp::Div => OpCode::Div,
            BinOp::Mod => {
                let left = self.operand(left);
                self.set_top(target + 1);
                // A local is read only after the right side has run, as for any other operator.
                for (operand, place) in [(left, target), (self.operand(right), target + 1)] {
                    if is_k(operand) {
                        self.emit_wide(OpCode::LoadK, place, index_k(operand));
                    } else if operand != place {
                        self.emit(OpCode::Move, place, operand, 0);
                    }
                }
                return self.operate(Operator::Modulo, OpCode::Mod, target, target + 1);
            }
            BinOp::Pow => OpCode::Pow,
            BinOp::Concat => {
                self.push(left);
                while let Expr::BinOp { op: BinOp::Concat, left, right: rest, .. } = right {
                    self.push(left);
                    right = rest;
                }
                let last = self.push(right);
                return self.operate(Operator::Concat, OpCode::Concat, target, last);
            }
            BinOp::And | BinOp::Or => {
                self.push(left);
                let decided = self.jump_if(target, op == BinOp::Or);
                self.set_top(target);
                self.push(right);
                return self.land([decided]);
            }
            BinOp::Eq | BinOp::Ne | BinOp::Lt | BinOp::Le | BinOp::Gt | BinOp::Ge => {
                let holds = self.branch(whole, true);
                self.emit(OpCode::LoadBool, target, 0, 1);
                self.land(holds);
                return self.emit(OpCode::LoadBool, target, 1, 0);
            }
        };
        let (left, right) = (self.operand(left), self.operand(right));
        self.emit(op, target, left, right);
    }

    /// Calls the operator's function on these registers, and runs `op` if that declines. The result is in the first.
    fn operate(&mut self, operator: Operator, op: OpCode, first: Register, last: Register) {
        self.set_top(last + 1);
        let result = self.push_constant(Constant::Operator(operator));
        self.push_constant(Constant::Bits(f64::from(result - first).to_bits()));
        self.emit(OpCode::Call, result, field(Some(1)), field(Some(2)));
        let done = self.jump_if(result + 1, true);
        self.emit(op, result, first, last);
        self.land([done]);
        self.emit(OpCode::Move, first, result, 0);
    }

    /// The jumps are taken if the condition's truth is `truth`.
    pub fn branch(&mut self, condition: &Expr, truth: bool) -> Vec<Jump> {
        use BinOp::{And, Eq, Ge, Gt, Le, Lt, Ne, Or};
        let top = self.top();
        let jumps = match condition {
            Expr::Paren(inner, _) => self.branch(inner, truth),
            Expr::UnOp { op: UnOp::Not, operand, .. } => self.branch(operand, !truth),
            Expr::BinOp { op: op @ (And | Or), left, right, .. } => {
                let deciding = *op == Or;
                let (decided, mut jumps) = (self.branch(left, deciding), self.branch(right, truth));
                if deciding == truth {
                    jumps.extend(decided)
                } else {
                    self.land(decided)
                }
                jumps
            }
            Expr::BinOp { op: op @ (Eq | Ne | Lt | Le | Gt | Ge), left, right, .. } => {
                let (left, right) = (self.operand(left), self.operand(right));
                match op {
                    Lt => self.emit(OpCode::Lt, truth.into(), left, right),
                    Le => self.emit(OpCode::Le, truth.into(), left, right),
                    Gt => self.emit(OpCode::Lt, truth.into(), right, left),
                    Ge => self.emit(OpCode::Le, truth.into(), right, left),
                    _ => self.emit(OpCode::Eq, (truth == (*op == Eq)).into(), left, right),
                }
                vec![self.jump()]
            }
            _ => {
                let value = self.register(condition);
                vec![self.jump_if(value, truth)]
            }
        };
        self.set_top(top);
        jumps
    }

    /// [`push`](Self::push), unless it is a local.
    pub fn register(&mut self, value: &Expr) -> Register {
        if let Expr::Name(name, span) = value
            && let Some(Variable::Local(register)) = self.find(name)
        {
            self.line = span.line;
            return register;
        }
        self.push(value)
    }

    /// A register, or a constant.
    pub fn operand(&mut self, value: &Expr) -> u32 {
        match constant(value) {
            Some(constant) => self.constant_operand(constant),
            None => self.register(value),
        }
    }

    pub fn name_operand(&mut self, name: &str) -> u32 {
        self.constant_operand(Constant::Text(name.into()))
    }

    fn constant_operand(&mut self, constant: Constant) -> u32 {
        if self.function.constants.len() > MAXINDEXRK as usize {
            self.push_constant(constant)
        } else {
            rk_as_k(self.constant(constant))
        }
    }

    fn push_constant(&mut self, constant: Constant) -> Register {
        let (target, index) = (self.top(), self.constant(constant));
        self.emit_wide(OpCode::LoadK, target, index);
        self.set_top(target + 1);
        target
    }

    /// Pushes a list's values, cut or filled to the count that is `wanted`. Says how many there are.
    pub fn push_list(&mut self, values: &[Expr], wanted: Count) -> Count {
        let first = self.top();
        let (singles, many) =
            values.split_at(values.len() - usize::from(values.last().is_some_and(has_many_values)));
        singles.iter().for_each(|value| _ = self.push(value));
        let missing = wanted.map(|wanted| wanted.saturating_sub(singles.len() as u32));
        match (many, missing) {
            ([last], _) => self.push_many(last, missing),
            (_, Some(missing @ 1..)) => self.emit(OpCode::LoadNil, self.top(), self.top() + missing - 1, 0),
            _ => {}
        }
        wanted
            .inspect(|wanted| self.set_top(first + wanted))
            .or(many.is_empty().then_some(singles.len() as u32))
    }

    /// For a call, or `...`.
    pub fn push_many(&mut self, value: &Expr, wanted: Count) {
        let first = self.top();
        match self.prepare_call(value) {
            Some(arguments) => self.emit(OpCode::Call, first, field(arguments), field(wanted)),
            None => {
                self.function.proto.is_vararg &= !VARARG_NEEDSARG;
                self.emit(OpCode::VarArg, first, field(wanted), 0);
            }
        }
        self.set_top(first + wanted.unwrap_or(1));
    }

    /// If it is a call, pushes the function and the arguments, and says how many of those there are.
    pub fn prepare_call(&mut self, call: &Expr) -> Option<Count> {
        let (first, Expr::Call { args, .. } | Expr::MethodCall { args, .. }) = (self.top(), call) else {
            return None;
        };
        if let Expr::MethodCall { table, method, .. } = call {
            let table = self.register(table);
            // The table is copied before the key is read.
            self.set_top(first + 2);
            let key = self.name_operand(method);
            self.emit(OpCode::OpSelf, first, table, key);
            self.set_top(first + 2);
        } else if let Expr::Call { func, .. } = call {
            self.push(func);
        }
        let (line, implied) = (self.line, self.top() - first - 1);
        let count = self.push_list(args, None);
        self.line = line;
        Some(count.map(|count| count + implied))
    }

    fn table(&mut self, fields: &[TableField]) {
        let (fields, tail) = match fields {
            [before @ .., TableField::ValueField { value, .. }] if has_many_values(value) => {
                (before, Some(value))
            }
            _ => (fields, None),
        };
        let (table, mut batch) = (self.top(), 1);
        let items = fields.iter().filter(|field| matches!(field, TableField::ValueField { .. })).count();
        self.emit(OpCode::NewTable, table, size_hint(items), size_hint(fields.len() - items));
        self.set_top(table + 1);
        for field in fields {
            let top = self.top();
            let (key, value) = match field {
                TableField::NameField { name, value, .. } => (self.name_operand(name), self.operand(value)),
                TableField::IndexField { key, value, .. } => (self.operand(key), self.operand(value)),
                TableField::ValueField { value, .. } => {
                    if self.push(value) == table + LFIELDS_PER_FLUSH {
                        self.store_items(table, LFIELDS_PER_FLUSH, batch);
                        batch += 1;
                    }
                    continue;
                }
            };
            self.emit(OpCode::SetTable, table, key, value);
            self.set_top(top);
        }
        if let Some(tail) = tail {
            self.push_many(tail, None);
            self.store_items(table, 0, batch);
        } else if self.top() > table + 1 {
            self.store_items(table, self.top() - table - 1, batch);
        }
    }

    /// A count of 0 stands for all that a call has left.
    fn store_items(&mut self, table: Register, count: u32, batch: u32) {
        self.emit(OpCode::SetList, table, count, if batch > MAXARG_C { 0 } else { batch });
        if batch > MAXARG_C {
            self.emit_word(batch);
        }
        self.set_top(table + 1);
    }
}

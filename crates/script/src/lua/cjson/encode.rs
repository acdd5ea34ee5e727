//! `cjson.encode`.

use rilua::{LuaResult, Val, vm::state::LuaState};

use super::Settings;
use crate::lua::{
    numbers,
    state::{State, fail},
};

pub fn encode(state: &LuaState, value: Val, settings: Settings) -> LuaResult<Vec<u8>> {
    let mut encoder = Encoder { state, settings, out: Vec::new() };
    encoder.value(value, 0).map(|()| encoder.out)
}

struct Encoder<'a> {
    state: &'a LuaState,
    settings: Settings,
    out: Vec<u8>,
}

fn refuse<T>(value: Val, why: &str) -> LuaResult<T> {
    fail(format!("Cannot serialise {}: {why}", value.type_name()))
}

impl Encoder<'_> {
    fn value(&mut self, value: Val, depth: i64) -> LuaResult<()> {
        match value {
            Val::Nil | Val::LightUserdata(0) => self.out.extend(b"null"),
            Val::Bool(holds) => self.out.extend(if holds { "true" } else { "false" }.bytes()),
            Val::Num(number) => self.out.extend(self.number(number)?.bytes()),
            Val::Str(_) => self.string(self.state.bytes(value).unwrap_or_default()),
            Val::Table(_) if depth < self.settings.encode_depth[0] => self.table(value, depth + 1)?,
            Val::Table(_) => return fail(format!("Cannot serialise, excessive nesting ({})", depth + 1)),
            _ => return refuse(value, "type not supported"),
        }
        Ok(())
    }

    fn number(&self, number: f64) -> LuaResult<String> {
        match self.settings.encodes_invalid {
            _ if number.is_finite() => {
                Ok(numbers::float(number, b'g', self.settings.precision[0] as usize, false))
            }
            [0] => refuse(Val::Num(number), "must not be NaN or Inf"),
            [1] => Ok(number.to_string().to_lowercase()),
            _ => Ok("null".into()),
        }
    }

    fn string(&mut self, bytes: &[u8]) {
        self.out.push(b'"');
        for &byte in bytes {
            match byte {
                b'"' | b'\\' | b'/' => self.out.extend([b'\\', byte]),
                8..=10 | 12 | 13 => self.out.extend([b'\\', b"btn fr"[usize::from(byte - 8)]]),
                ..32 | 127 => self.out.extend(format!("\\u{byte:04x}").bytes()),
                _ => self.out.push(byte),
            }
        }
        self.out.push(b'"');
    }

    fn table(&mut self, table: Val, depth: i64) -> LuaResult<()> {
        let pairs = self.state.pairs(table);
        let index = |key: Val| key.as_number().filter(|key| *key >= 1.0 && key.fract() == 0.0);
        // A key past C's `int` makes it an object.
        let index = |key| index(key).filter(|key| *key <= i32::MAX.into());
        let len = pairs.iter().try_fold(0, |len, (key, _)| Some((index(*key)? as i64).max(len))).unwrap_or(0);
        let [converts, ratio, safe_len] = self.settings.sparse;
        let is_sparse = ratio > 0 && len > safe_len.max(ratio * pairs.len() as i64);
        if is_sparse && converts == 0 {
            return refuse(table, "excessively sparse array");
        }
        if let Some(array) = self.state.table(table).filter(|_| len > 0 && !is_sparse) {
            for index in 1..=len {
                self.out.push(if index == 1 { b'[' } else { b',' });
                self.value(array.get_int(index), depth)?;
            }
            self.out.push(b']');
            return Ok(());
        }
        self.out.push(b'{');
        for (index, (key, value)) in pairs.into_iter().enumerate() {
            self.out.extend((index > 0).then_some(b','));
            match (key, self.state.bytes(key)) {
                (Val::Num(number), _) => self.string(self.number(number)?.as_bytes()),
                (_, Some(name)) => self.string(name),
                _ => return refuse(key, "table key must be a number or string"),
            }
            self.out.push(b':');
            self.value(value, depth)?;
        }
        self.out.push(b'}');
        Ok(())
    }
}

//! Valkey's conversions between RESP and Lua's values.

use rilua::{Val, vm::state::LuaState};

use super::{numbers, redis, state::State};
use crate::{End, decimal};

/// Clients read replies by recursion too, and a table may hold itself.
const MAX_DEPTH: usize = 128;

/// Takes one reply off the front of `rest`.
pub fn read(state: &mut LuaState, rest: &mut &[u8], depth: usize) -> Option<Val> {
    let end = rest.iter().position(|byte| *byte == b'\r').filter(|_| depth < MAX_DEPTH)?;
    let (kind, line) = rest.split_off(..end + 2)?[..end].split_first()?;
    let text = || str::from_utf8(line).ok();
    let count = || text()?.parse::<u32>().ok().map(|count| count as usize);
    let (field, value) = match kind {
        b'$' | b'*' if line == b"-1" => return Some(Val::Bool(false)),
        b'_' => return Some(Val::Nil),
        b':' => return Some(Val::Num(text()?.parse::<i64>().ok()? as f64)),
        b'$' => return Some(state.string(rest.split_off(..count()? + 2)?.strip_suffix(b"\r\n")?)),
        b'*' => {
            let items: Option<Vec<_>> = (0..count()?).map(|_| read(state, rest, depth + 1)).collect();
            return Some(state.array(&items?));
        }
        b'+' => ("ok", state.string(line)),
        b'-' => ("err", state.string(line)),
        b',' => ("double", Val::Num(text()?.parse().ok()?)),
        b'=' => {
            let (format, text) =
                rest.split_off(..count()? + 2)?.strip_suffix(b"\r\n")?.split_at_checked(4)?;
            let (format, text) = (state.string(&format[..3]), state.string(text));
            let table = state.record("format", format);
            state.set_field(table, "string", text);
            ("verbatim_string", table)
        }
        b'%' | b'~' => {
            let table = state.array(&[]);
            for _ in 0..count()? {
                let key = read(state, rest, depth + 1)?;
                let value = if *kind == b'%' { read(state, rest, depth + 1)? } else { Val::Bool(true) };
                state.set(table, key, value).ok()?;
            }
            (if *kind == b'%' { "map" } else { "set" }, table)
        }
        _ => return None,
    };
    Some(state.record(field, value))
}

/// The reply of a script that has returned `value`, for a client that speaks RESP3 or not.
pub fn write(state: &mut LuaState, value: Val, is_resp3: bool) -> (End, Vec<u8>) {
    let mut writer = Writer { state, is_resp3, out: Vec::with_capacity(64) };
    writer.value(value, 0);
    match &writer.out[..] {
        [b'-', text @ .., _, _] => (End::ReturnedError, text.to_vec()),
        _ => (End::Returned, writer.out),
    }
}

struct Writer<'a> {
    state: &'a mut LuaState,
    is_resp3: bool,
    out: Vec<u8>,
}

fn one_line(text: &[u8]) -> impl Iterator<Item = u8> {
    text.iter().map(|byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { *byte })
}

fn line(out: &mut Vec<u8>, kind: u8, text: &[u8]) {
    out.extend([kind].into_iter().chain(one_line(text)).chain(*b"\r\n"));
}

fn number(out: &mut Vec<u8>, kind: u8, number: impl itoa::Integer) {
    line(out, kind, itoa::Buffer::new().format(number).as_bytes());
}

fn string(out: &mut Vec<u8>, kind: u8, bytes: &[u8]) {
    out.reserve(bytes.len() + 32);
    number(out, kind, bytes.len());
    out.extend_from_slice(bytes);
    out.extend_from_slice(b"\r\n");
}

impl Writer<'_> {
    fn value(&mut self, value: Val, depth: usize) {
        let out = &mut self.out;
        match value {
            _ if depth > MAX_DEPTH => line(out, b'-', b"ERR reached lua stack limit"),
            Val::Str(_) => string(out, b'$', self.state.bytes(value).unwrap_or_default()),
            Val::Num(value) => number(out, b':', numbers::signed(value)),
            Val::Bool(holds) if redis::is_resp3() && self.is_resp3 => {
                line(out, b'#', if holds { b"t" } else { b"f" })
            }
            Val::Bool(holds) if holds || redis::is_resp3() => number(out, b':', u8::from(holds)),
            Val::Table(_) => self.table(value, depth + 1),
            _ if self.is_resp3 => line(out, b'_', b""),
            _ => number(out, b'$', -1),
        }
    }

    fn table(&mut self, table: Val, depth: usize) {
        if self.state.table(table).is_some_and(|table| table.hash_size() > 0)
            && self.marked(table, depth).is_some()
        {
            return;
        }
        let item =
            |index| self.state.table(table).map(|table| table.get_int(index)).filter(|item| !item.is_nil());
        let items: Vec<_> = (1..).map_while(item).collect();
        self.items(b'*', items.len(), items, depth);
    }

    /// In RESP2 every kind is an array.
    fn items(&mut self, kind: u8, count: usize, items: Vec<Val>, depth: usize) {
        let (kind, count) = if self.is_resp3 { (kind, count) } else { (b'*', items.len()) };
        number(&mut self.out, kind, count);
        items.into_iter().for_each(|item| self.value(item, depth));
    }

    /// In RESP2 every kind is a string.
    fn scalar(&mut self, kind: u8, text: &[u8]) {
        if self.is_resp3 {
            line(&mut self.out, kind, text)
        } else {
            string(&mut self.out, b'$', &Vec::from_iter(one_line(text)))
        }
    }

    fn text(&mut self, table: Val, name: &str) -> Option<Vec<u8>> {
        let text = self.state.field(table, name);
        self.state.bytes(text).map(<[u8]>::to_vec)
    }

    /// Writes a table that has a field to say what kind of reply it is.
    fn marked(&mut self, table: Val, depth: usize) -> Option<()> {
        if let Some(text) = self.text(table, "err") {
            line(&mut self.out, b'-', &text);
        } else if let Some(text) = self.text(table, "ok") {
            line(&mut self.out, b'+', &text);
        } else if let Val::Num(value) = self.state.field(table, "double") {
            self.scalar(b',', decimal(value).to_lowercase().as_bytes());
        } else if let Some(digits) = self.text(table, "big_number") {
            self.scalar(b'(', &digits);
        } else if let verbatim @ Val::Table(_) = self.state.field(table, "verbatim_string")
            && let (Some(format), Some(text)) = (self.text(verbatim, "format"), self.text(verbatim, "string"))
        {
            let format = format.into_iter().chain([b' '; 3]).take(3).chain([b':']).filter(|_| self.is_resp3);
            string(
                &mut self.out,
                if self.is_resp3 { b'=' } else { b'$' },
                &Vec::from_iter(format.chain(text)),
            );
        } else if let map @ Val::Table(_) = self.state.field(table, "map") {
            let pairs = self.state.pairs(map);
            self.items(b'%', pairs.len(), pairs.into_iter().flat_map(<[Val; 2]>::from).collect(), depth);
        } else if let set @ Val::Table(_) = self.state.field(table, "set") {
            let pairs = self.state.pairs(set);
            self.items(b'~', pairs.len(), pairs.into_iter().map(|(member, _)| member).collect(), depth);
        } else {
            return None;
        }
        Some(())
    }
}

//! `string.format`, which is C's `printf`.

use rilua::{LuaResult, vm::state::LuaState};

use crate::lua::{
    numbers::{self, before_zero, span},
    state::{Given, State, fail},
};

const FLAGS: &[u8] = b"-+ #0";
/// Lua copies a string of this length as it is, unless it has a precision.
const LONG_BYTES: usize = 100;

/// What stands between a `%` and its letter.
struct Layout<'a> {
    flags: &'a [u8],
    width: usize,
    precision: Option<usize>,
}

pub fn format(state: &mut LuaState) -> Given {
    let template = state.text(1)?;
    let (mut rest, mut out, mut argument) = (&template[..], Vec::new(), 1);
    while let Some(&byte) = rest.split_off_first() {
        if byte != b'%' || take(&mut rest, b'%') {
            out.push(byte);
            continue;
        }
        argument += 1;
        if argument > state.arguments().len() {
            return Err(state.arg_error(argument, "no value"));
        }
        let layout = Layout::take(&mut rest)?;
        out.extend(layout.write(rest.split_off_first().copied().unwrap_or(0), state, argument)?);
    }
    state.give_string(out)
}

fn take(rest: &mut &[u8], byte: u8) -> bool {
    rest.strip_prefix(&[byte]).map(|after| *rest = after).is_some()
}

fn take_number(rest: &mut &[u8]) -> LuaResult<usize> {
    match rest.split_off(..span(rest, u8::is_ascii_digit)).unwrap_or_default() {
        [_, _, _, ..] => fail("invalid format (width or precision too long)"),
        digits => Ok(digits.iter().fold(0, |high, low| high * 10 + usize::from(low - b'0'))),
    }
}

impl<'a> Layout<'a> {
    fn take(rest: &mut &'a [u8]) -> LuaResult<Self> {
        let flags = rest.split_off(..span(rest, |byte| FLAGS.contains(byte))).unwrap_or_default();
        if flags.len() > FLAGS.len() {
            return fail("invalid format (repeated flags)");
        }
        let width = take_number(rest)?;
        Ok(Self { flags, width, precision: take(rest, b'.').then(|| take_number(rest)).transpose()? })
    }

    fn has(&self, flag: u8) -> bool {
        self.flags.contains(&flag)
    }

    fn write(&self, letter: u8, state: &LuaState, argument: usize) -> LuaResult<Vec<u8>> {
        let written = match letter {
            b'c' => {
                let code = i32::try_from(state.long(argument)?).unwrap_or(0);
                before_zero(&self.pad("", &[code as u8], false)).into()
            }
            b'd' | b'i' => {
                let number = state.long(argument)?;
                self.integer(self.sign(number < 0), number.unsigned_abs(), letter)
            }
            b'o' | b'u' | b'x' | b'X' => {
                let number = numbers::unsigned(state.number(argument)?);
                let has_prefix = self.has(b'#') && number != 0 && matches!(letter, b'x' | b'X');
                self.integer(if has_prefix { "0x" } else { "" }, number, letter)
            }
            b'e' | b'E' | b'f' | b'g' | b'G' => {
                let (number, precision) = (state.number(argument)?, self.precision.unwrap_or(6));
                let digits =
                    numbers::float(number.abs(), letter.to_ascii_lowercase(), precision, self.has(b'#'));
                self.pad(self.sign(number.is_sign_negative()), digits.as_bytes(), number.is_finite())
            }
            b'q' => quoted(&state.text(argument)?),
            b's' => match (state.text(argument)?, self.precision) {
                (text, None) if text.len() >= LONG_BYTES => text.into(),
                (text, most) => {
                    self.pad("", before_zero(&text[..most.unwrap_or(LONG_BYTES).min(text.len())]), false)
                }
            },
            _ => {
                let letter = String::from_utf8_lossy(before_zero(&[letter])).into_owned();
                return fail(format!("invalid option '%{letter}' to 'format'"));
            }
        };
        Ok(if letter.is_ascii_uppercase() { written.to_ascii_uppercase() } else { written })
    }

    fn sign(&self, is_negative: bool) -> &'static str {
        match () {
            () if is_negative => "-",
            () if self.has(b'+') => "+",
            () if self.has(b' ') => " ",
            () => "",
        }
    }

    fn integer(&self, prefix: &str, size: u64, letter: u8) -> Vec<u8> {
        let least = self.precision.unwrap_or(1);
        let mut digits = match letter {
            _ if size == 0 && least == 0 => String::new(),
            b'o' => format!("{size:0least$o}"),
            b'x' | b'X' => format!("{size:0least$x}"),
            _ => format!("{size:0least$}"),
        };
        if letter == b'o' && self.has(b'#') && !digits.starts_with('0') {
            digits.insert(0, '0');
        }
        self.pad(prefix, digits.as_bytes(), self.precision.is_none())
    }

    fn pad(&self, prefix: &str, body: &[u8], takes_zeros: bool) -> Vec<u8> {
        let (prefix, missing) = (prefix.as_bytes(), self.width.saturating_sub(prefix.len() + body.len()));
        match () {
            () if self.has(b'-') => [prefix, body, &vec![b' '; missing]].concat(),
            () if self.has(b'0') && takes_zeros => [prefix, &vec![b'0'; missing], body].concat(),
            () => [&vec![b' '; missing], prefix, body].concat(),
        }
    }
}

fn quoted(text: &[u8]) -> Vec<u8> {
    let mut out = vec![b'"'];
    for &byte in text {
        match byte {
            b'"' | b'\\' | b'\n' => out.extend([b'\\', byte]),
            b'\r' => out.extend(b"\\r"),
            0 => out.extend(b"\\000"),
            _ => out.push(byte),
        }
    }
    out.push(b'"');
    out
}

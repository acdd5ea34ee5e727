//! `struct`: numbers and strings in C's layouts, with the sizes of a 64-bit machine whose low byte comes first.

use rilua::{LuaResult, Val, vm::state::LuaState};

use super::{
    numbers,
    state::{Given, Library, State, fail},
};

const MAX_INTEGER_BYTES: usize = 32;

pub const LIBRARY: Library = &[("pack", pack), ("unpack", unpack), ("size", size)];

/// What is left of a format, and what it has set so far.
struct Format<'a> {
    rest: &'a [u8],
    is_big_endian: bool,
    alignment: usize,
    /// `size` passes over the letters and digits that mean nothing.
    is_lenient: bool,
}

struct Field {
    letter: u8,
    padding: usize,
    /// 0 for a string whose length the format does not give.
    size: usize,
}

impl<'a> Format<'a> {
    fn new(rest: &'a [u8]) -> Self {
        Self { rest, is_big_endian: false, alignment: 1, is_lenient: false }
    }

    fn number_or(&mut self, default: usize) -> LuaResult<usize> {
        let digits;
        (digits, self.rest) =
            self.rest.split_at(self.rest.iter().take_while(|byte| byte.is_ascii_digit()).count());
        match String::from_utf8_lossy(digits).parse::<i32>() {
            Ok(number) => Ok(number as usize),
            Err(_) if digits.is_empty() => Ok(default),
            Err(_) => fail("integral size overflow"),
        }
    }

    /// The field that follows `offset` bytes.
    fn next(&mut self, state: &LuaState, offset: usize) -> LuaResult<Option<Field>> {
        while let Some(&letter @ 1..) = self.rest.split_off_first() {
            let size = match letter {
                b's' => 0,
                b'b' | b'B' | b'x' => 1,
                b'h' | b'H' => 2,
                b'f' => 4,
                b'l' | b'L' | b'T' | b'd' => 8,
                b'c' => self.number_or(1)?,
                b'i' | b'I' => match self.number_or(4)? {
                    size @ ..=MAX_INTEGER_BYTES => size,
                    size => {
                        return fail(format!(
                            "integral size {size} is larger than limit of {MAX_INTEGER_BYTES}"
                        ));
                    }
                },
                _ => {
                    self.set(state, letter)?;
                    continue;
                }
            };
            let alignment = if letter == b'c' { 1 } else { size.clamp(1, self.alignment) };
            let padding = (alignment - (offset & (alignment - 1))) & (alignment - 1);
            return Ok(Some(Field { letter, padding, size }));
        }
        Ok(None)
    }

    fn set(&mut self, state: &LuaState, option: u8) -> LuaResult<()> {
        match option {
            b' ' => {}
            b'<' | b'>' => self.is_big_endian = option == b'>',
            b'!' => match self.number_or(8)? {
                alignment if alignment.is_power_of_two() => self.alignment = alignment,
                alignment => return fail(format!("alignment {alignment} is not a power of 2")),
            },
            _ if self.is_lenient && option.is_ascii_alphanumeric() => {}
            _ => return Err(state.arg_error(1, &format!("invalid format option '{}'", char::from(option)))),
        }
        Ok(())
    }

    /// From or to the order with the low byte first.
    fn ordered(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        if self.is_big_endian {
            bytes.reverse();
        }
        bytes
    }
}

fn pack(state: &mut LuaState) -> Given {
    let text = state.text(1)?;
    let (mut format, mut out, mut argument) = (Format::new(&text), Vec::new(), 1);
    while let Some(Field { letter, padding, size }) = format.next(state, out.len())? {
        out.resize(out.len() + padding, 0);
        argument += usize::from(letter != b'x');
        out.extend(match letter {
            b'x' => vec![0],
            b's' => [&state.text(argument)?[..], &[0]].concat(),
            b'c' if size == 0 => state.text(argument)?.into(),
            b'c' => state
                .text(argument)?
                .get(..size)
                .ok_or_else(|| state.arg_error(argument + 1, "string too short"))?
                .into(),
            b'f' => format.ordered((state.number(argument)? as f32).to_le_bytes().into()),
            b'd' => format.ordered(state.number(argument)?.to_le_bytes().into()),
            _ => {
                let mut bytes = numbers::unsigned(state.number(argument)?).to_le_bytes().to_vec();
                bytes.resize(size, 0);
                format.ordered(bytes)
            }
        });
    }
    state.give_string(out)
}

fn unpack(state: &mut LuaState) -> Given {
    let (text, len, first) = (state.text(1)?.into_owned(), state.text(2)?.len(), state.long_or(3, 1)?);
    if first == 0 {
        return Err(state.arg_error(3, "offset must be 1 or greater"));
    } else if first as usize - 1 > len {
        return Err(state.arg_error(2, "data string too short"));
    }
    let (mut format, mut values, mut offset) = (Format::new(&text), Vec::new(), first as usize - 1);
    while let Some(Field { letter, padding, size }) = format.next(state, offset)? {
        let data = state.text(2)?;
        let rest = data.get(offset + padding..);
        let size = match (letter, size, rest) {
            (b'c', 0, _) => match values.pop().and_then(|size| state.as_number(size)) {
                Some(size) => numbers::unsigned(size) as usize,
                None => return fail("format 'c0' needs a previous size"),
            },
            (b's', _, Some(rest)) => match rest.iter().position(|byte| *byte == 0) {
                Some(len) => len + 1,
                None => return fail("unfinished string in data"),
            },
            _ => size,
        };
        let bytes = rest
            .and_then(|rest| rest.get(..size))
            .ok_or_else(|| state.arg_error(2, "data string too short"))?;
        offset += padding + size;
        let bits = || format.ordered(bytes.into()).iter().rfold(0, |high, low| high << 8 | u64::from(*low));
        let sign_bits = u64::MAX.wrapping_shl((8 * size).wrapping_sub(1) as u32);
        values.push(match letter {
            b'x' => continue,
            b'c' | b's' => {
                let text = Vec::from(&bytes[..size - usize::from(letter == b's')]);
                state.string(text)
            }
            b'f' => Val::Num(f32::from_bits(bits() as u32).into()),
            b'd' => Val::Num(f64::from_bits(bits())),
            b'a'..=b'z' if bits() & sign_bits != 0 => Val::Num((bits() | sign_bits) as i64 as f64),
            _ => Val::Num(bits() as f64),
        });
    }
    state.give(values.into_iter().chain([Val::Num((offset + 1) as f64)]))
}

fn size(state: &mut LuaState) -> Given {
    let text = state.text(1)?;
    let (mut format, mut offset) = (Format { is_lenient: true, ..Format::new(&text) }, 0);
    while let Some(Field { letter, padding, size }) = format.next(state, offset)? {
        if let (b's' | b'c', 0) = (letter, size) {
            let option = if letter == b's' { "s" } else { "c0" };
            return Err(state.arg_error(1, &format!("option '{option}' has no fixed size")));
        }
        offset += padding + size;
    }
    state.give([Val::Num(offset as f64)])
}

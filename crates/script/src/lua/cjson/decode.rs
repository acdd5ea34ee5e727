//! `cjson.decode`.

use rilua::{LuaResult, Val, vm::state::LuaState};

use super::{NULL, Settings};
use crate::lua::{
    numbers::{self, span},
    state::{State, fail},
};

pub fn decode(state: &mut LuaState, text: &[u8], settings: Settings) -> LuaResult<Val> {
    if let [0, _, ..] | [_, 0, ..] = text {
        return fail("JSON parser does not support UTF-16 or UTF-32");
    }
    let mut decoder = Decoder { state, settings, text, at: 0, token_at: 0 };
    let first = decoder.token();
    let value = decoder.value(first, 0)?;
    match decoder.token() {
        Token::End => Ok(value),
        other => decoder.expected("the end", other),
    }
}

#[derive(Clone, Copy)]
enum Token {
    /// One of `{}[]:,`.
    Mark(u8),
    Value(Val),
    End,
    Invalid(&'static str),
}

struct Decoder<'a> {
    state: &'a mut LuaState,
    settings: Settings,
    text: &'a [u8],
    at: usize,
    /// Where the last token began, or went wrong.
    token_at: usize,
}

/// The number at the start of `text`, its length, and whether JSON allows it.
fn number(text: &[u8]) -> Option<(f64, usize, bool)> {
    let is_invalid = matches!(
        text.strip_prefix(b"-").unwrap_or(text),
        [b'+' | b'i' | b'I' | b'n' | b'N', ..] | [b'0', b'0'..=b'9' | b'x' | b'X', ..]
    );
    numbers::leading(text).map(|(number, len)| (number, len, !is_invalid))
}

/// The character that `\uXXXX`, or a pair of those, at the start of `text` stands for.
fn escaped_character(text: &[u8]) -> Option<char> {
    let unit =
        |escape: &[u8; 6]| hex::FromHex::from_hex(escape.strip_prefix(b"\\u")?).ok().map(u16::from_be_bytes);
    char::decode_utf16(text.as_chunks().0.iter().map_while(unit)).next()?.ok()
}

impl Decoder<'_> {
    fn token(&mut self) -> Token {
        self.at += span(&self.text[self.at..], |byte| b" \t\r\n".contains(byte));
        self.token_at = self.at;
        let (token, len) = match &self.text[self.at..] {
            [] | [0, ..] => (Token::End, 0),
            [b'"', ..] => return self.string(),
            [mark, ..] if b"{}[]:,".contains(mark) => (Token::Mark(*mark), 1),
            rest if rest.starts_with(b"true") => (Token::Value(Val::Bool(true)), 4),
            rest if rest.starts_with(b"false") => (Token::Value(Val::Bool(false)), 5),
            rest if rest.starts_with(b"null") => (Token::Value(NULL), 4),
            rest => match number(rest)
                .filter(|(.., is_valid)| *is_valid || self.settings.decodes_invalid == [1])
            {
                Some((number, len, _)) if rest[0] != b'.' => (Token::Value(Val::Num(number)), len),
                _ if matches!(rest[0], b'+' | b'-' | b'0'..=b'9') => (Token::Invalid("invalid number"), 0),
                _ => (Token::Invalid("invalid token"), 0),
            },
        };
        self.at += len;
        token
    }

    fn string(&mut self) -> Token {
        let mut bytes = Vec::new();
        self.at += 1;
        let fault = loop {
            let rest = &self.text[self.at..];
            self.at += match rest {
                [] | [0, ..] => break "unexpected end of string",
                [b'"', ..] => {
                    self.at += 1;
                    return Token::Value(self.state.string(bytes));
                }
                [b'\\', b'u', ..] => {
                    let Some(character) = escaped_character(rest) else {
                        break "invalid unicode escape code";
                    };
                    bytes.extend(character.encode_utf8(&mut [0; 4]).bytes());
                    6 * character.len_utf16()
                }
                [b'\\', after @ ..] => {
                    let Some(index) = b"\"\\/btnfr".iter().position(|letter| Some(letter) == after.first())
                    else {
                        break "invalid escape code";
                    };
                    bytes.push(b"\"\\/\x08\t\n\x0c\r"[index]);
                    2
                }
                _ => {
                    let len = span(rest, |byte| !matches!(byte, 0 | b'"' | b'\\'));
                    bytes.extend_from_slice(&rest[..len]);
                    len
                }
            };
        };
        self.token_at = self.at;
        Token::Invalid(fault)
    }

    fn value(&mut self, first: Token, depth: i64) -> LuaResult<Val> {
        let (close, ending) = match first {
            Token::Value(value) => return Ok(value),
            Token::Mark(b'[') => (b']', "comma or array end"),
            Token::Mark(b'{') => (b'}', "comma or object end"),
            other => return self.expected("value", other),
        };
        if depth >= self.settings.decode_depth[0] {
            return fail(format!(
                "Found too many nested data structures ({}) at character {}",
                depth + 1,
                self.at
            ));
        }
        let (table, mut len) = (self.state.array(&[]), 0_u32);
        loop {
            let mut token = match self.token() {
                Token::Mark(mark) if mark == close => return Ok(table),
                token if len == 0 => token,
                Token::Mark(b',') => self.token(),
                other => return self.expected(ending, other),
            };
            len += 1;
            let mut key = Val::Num(len.into());
            if close == b'}' {
                let Token::Value(name @ Val::Str(_)) = token else {
                    return self.expected("object key string", token);
                };
                (key, token) = match self.token() {
                    Token::Mark(b':') => (name, self.token()),
                    other => return self.expected("colon", other),
                };
            }
            let value = self.value(token, depth + 1)?;
            self.state.set(table, key, value)?;
        }
    }

    fn expected<T>(&self, wanted: &str, found: Token) -> LuaResult<T> {
        let found = match found {
            Token::Mark(b'{') => "T_OBJ_BEGIN",
            Token::Mark(b'}') => "T_OBJ_END",
            Token::Mark(b'[') => "T_ARR_BEGIN",
            Token::Mark(b']') => "T_ARR_END",
            Token::Mark(b':') => "T_COLON",
            Token::Mark(_) => "T_COMMA",
            Token::Value(Val::Str(_)) => "T_STRING",
            Token::Value(Val::Num(_)) => "T_NUMBER",
            Token::Value(Val::Bool(_)) => "T_BOOLEAN",
            Token::Value(_) => "T_NULL",
            Token::End => "T_END",
            Token::Invalid(fault) => fault,
        };
        fail(format!("Expected {wanted} but found {found} at character {}", self.token_at + 1))
    }
}

//! Requests typed as a line of words, with Valkey's quoting.

use bytes::Bytes;

/// `None` if a quote is left open, or is not followed by a space.
pub fn split(mut line: &[u8]) -> Option<Vec<Bytes>> {
    let mut words = Vec::new();
    loop {
        line = line.trim_ascii_start();
        if line.is_empty() {
            return Some(words);
        }
        let mut word = Vec::new();
        while let [byte, rest @ ..] = line
            && !byte.is_ascii_whitespace()
        {
            line = match byte {
                b'"' | b'\'' => quoted(*byte, rest, &mut word)?,
                _ => {
                    word.push(*byte);
                    rest
                }
            };
        }
        words.push(word.into());
    }
}

/// Appends the text before the closing `quote`, and returns what follows it.
fn quoted<'a>(quote: u8, mut text: &'a [u8], word: &mut Vec<u8>) -> Option<&'a [u8]> {
    loop {
        let mut byte = [0];
        (byte[0], text) = match (quote, text) {
            (b'"', [b'\\', b'x', high, low, rest @ ..])
                if hex::decode_to_slice([*high, *low], &mut byte).is_ok() =>
            {
                (byte[0], rest)
            }
            (b'"', [b'\\', escaped, rest @ ..]) => (unescape(*escaped), rest),
            (b'\'', [b'\\', b'\'', rest @ ..]) => (b'\'', rest),
            (_, [closing, rest @ ..]) if *closing == quote => {
                return rest.first().is_none_or(u8::is_ascii_whitespace).then_some(rest);
            }
            (_, [plain, rest @ ..]) => (*plain, rest),
            (_, []) => return None,
        };
        word.push(byte[0]);
    }
}

fn unescape(letter: u8) -> u8 {
    match letter {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'a' => 0x07,
        other => other,
    }
}

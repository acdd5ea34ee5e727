//! Numbers as C reads, writes and casts them. Where C leaves a cast open, these give what x86-64 does.

use std::borrow::Cow;

const TWO_TO_63: f64 = 9_223_372_036_854_775_808.0;

pub fn signed(number: f64) -> i64 {
    if number < TWO_TO_63 { number as i64 } else { i64::MIN }
}

pub fn unsigned(number: f64) -> u64 {
    (if number >= TWO_TO_63 { signed(number - TWO_TO_63) ^ i64::MIN } else { signed(number) }) as u64
}

/// Lua's own way to write a number.
pub fn text(number: f64) -> Cow<'static, [u8]> {
    let text = if number.fract() == 0.0 && (1.0..1e14).contains(&number.abs()) {
        itoa::Buffer::new().format(number as i64).into()
    } else {
        float(number, b'g', 14, false)
    };
    text.into_bytes().into()
}

/// `%e`, `%f` or `%g`. The flag `#` is `keeps_point`.
pub fn float(number: f64, letter: u8, precision: usize, keeps_point: bool) -> String {
    if !number.is_finite() {
        let sign = if number.is_sign_negative() { "-" } else { "" };
        return format!("{sign}{}", if number.is_nan() { "nan" } else { "inf" });
    }
    let decimals = if letter == b'g' { precision.saturating_sub(1) } else { precision };
    let scientific = format!("{number:.decimals$e}");
    let (mantissa, exponent) = scientific.split_once('e').expect("a finite number has an exponent");
    let exponent: isize = exponent.parse().expect("that is a number");
    let (mut digits, suffix) = match (letter, decimals.checked_add_signed(-exponent)) {
        (b'f', _) => (format!("{number:.decimals$}"), String::new()),
        (b'g', Some(decimals)) if exponent >= -4 => (format!("{number:.decimals$}"), String::new()),
        _ => (mantissa.into(), format!("e{exponent:+03}")),
    };
    match (digits.contains('.'), keeps_point) {
        (false, true) => digits.push('.'),
        (true, false) if letter == b'g' => {
            digits.truncate(digits.trim_end_matches('0').trim_end_matches('.').len())
        }
        _ => {}
    }
    digits + &suffix
}

pub fn is_space(byte: &u8) -> bool {
    matches!(byte, b' ' | 9..=13)
}

/// How many bytes at the start of `text` belong.
pub fn span(text: &[u8], belongs: impl Fn(&u8) -> bool) -> usize {
    text.iter().take_while(|byte| belongs(byte)).count()
}

/// What C sees of a string.
pub fn before_zero(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(0, text).unwrap_or(text.len())]
}

/// `strtod`: the number at the start of `text`, and its length.
pub fn leading(text: &[u8]) -> Option<(f64, usize)> {
    let sign = usize::from(matches!(text, [b'+' | b'-', ..]));
    if let [b'0', b'x' | b'X', digits @ ..] = &text[sign..]
        && let Some((size, len)) = hexadecimal(digits)
    {
        return Some((if text[0] == b'-' { -size } else { size }, sign + 2 + len));
    }
    let is_there = |name: &&str| {
        text[sign..].get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name.as_bytes()))
    };
    let len = match ["infinity", "inf", "nan"].into_iter().find(is_there) {
        Some(name) => sign + name.len(),
        None => {
            let len = sign + mantissa_len(&text[sign..], u8::is_ascii_digit);
            len + exponent_len(&text[len..], b'e')
        }
    };
    Some((parse(&text[..len])?, len))
}

fn parse(text: &[u8]) -> Option<f64> {
    str::from_utf8(text).ok()?.parse().ok()
}

fn mantissa_len(text: &[u8], is_digit: fn(&u8) -> bool) -> usize {
    let whole = span(text, is_digit);
    whole + text[whole..].strip_prefix(b".").map_or(0, |fraction| 1 + span(fraction, is_digit))
}

fn exponent_len(text: &[u8], letter: u8) -> usize {
    if text.first().map(u8::to_ascii_lowercase) != Some(letter) {
        return 0;
    }
    let before = 1 + usize::from(matches!(text, [_, b'+' | b'-', ..]));
    match span(&text[before..], u8::is_ascii_digit) {
        0 => 0,
        digits => before + digits,
    }
}

fn hexadecimal(text: &[u8]) -> Option<(f64, usize)> {
    let (mantissa, rest) = text.split_at(mantissa_len(text, u8::is_ascii_hexdigit));
    let stated = &rest[..exponent_len(rest, b'p')];
    let decimals = mantissa.iter().rev().position(|byte| *byte == b'.').unwrap_or(0);
    let (mut bits, mut exponent) =
        (None, stated.get(1..).and_then(parse).unwrap_or(0.0) - 4.0 * decimals as f64);
    for digit in mantissa.iter().filter_map(|digit| char::from(*digit).to_digit(16)) {
        let bits = bits.get_or_insert(0_u64);
        if *bits >> 60 == 0 {
            *bits = *bits << 4 | u64::from(digit);
        } else {
            // It can only break a tie.
            *bits |= u64::from(digit != 0);
            exponent += 4.0;
        }
    }
    Some((libm::ldexp(bits? as f64, exponent as i32), mantissa.len() + stated.len()))
}

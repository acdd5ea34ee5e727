//! Valkey's arithmetic for `INCRBYFLOAT`: x86's 80-bit floats, printed with up to 17 decimals. With 64 bits, 0.1
//! and 0.2 would not add up to 0.3.

use bytes::Bytes;
use keelbox_enclave::KEY_WORK;
use num_bigint::BigUint;
use rustc_apfloat::{
    Float as _, FloatConvert, Round, Status,
    ieee::{Double, X87DoubleExtended},
};

use super::{Call, error};
use crate::keyspace::Result;

const MAX_TEXT_BYTES: usize = 5119;
const DECIMALS: usize = 17;
/// The exponent that makes the 64 bits of the significand a whole number.
const WHOLE_EXPONENT: i64 = 16_383 + 63;
/// The most that converting one number costs, and each of its bytes.
const WORK: (u64, u64) = (32 * KEY_WORK, KEY_WORK / 4);

#[derive(Clone, Copy)]
pub struct Float(X87DoubleExtended);

impl Float {
    pub fn parse(call: &mut Call, text: &[u8], invalid: &str) -> Result<Self> {
        let text = str::from_utf8(text).ok().filter(|text| text.len() <= MAX_TEXT_BYTES);
        call.keys.txn.spend(WORK.0 + WORK.1 * text.map_or(0, str::len) as u64)?;
        text.and_then(Self::from_text).map_or_else(|| error(invalid), Ok)
    }

    fn from_text(text: &str) -> Option<Self> {
        // The other parser's grammar is looser than C's. The standard library's is C's, without hexadecimals.
        let text = match text.parse::<f64>() {
            Ok(rough) if text.bytes().all(|byte| !byte.is_ascii_digit()) => {
                return rough.is_infinite().then_some(Self(X87DoubleExtended::INFINITY));
            }
            Ok(_) => text,
            Err(_) => &hexadecimal(text)?,
        };
        let parsed = X87DoubleExtended::from_str_r(text, Round::NearestTiesToEven).ok()?;
        let is_lost = parsed.status.contains(Status::UNDERFLOW) && parsed.value.is_zero();
        (parsed.value.is_finite() && !is_lost).then_some(Self(parsed.value))
    }

    pub fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    pub fn rounded(self) -> f64 {
        let double: Double = self.0.convert(&mut false).value;
        f64::from_bits(double.to_bits() as u64)
    }

    /// The sum, as it is stored and replied.
    pub fn plus(self, other: Self) -> Result<Bytes> {
        let sum = (self.0 + other.0).value;
        if !sum.is_finite() {
            return error("ERR increment would produce NaN or Infinity");
        }
        let bits = sum.to_bits();
        let shift = ((bits >> 64) as i64 & 0x7fff).max(1) - WHOLE_EXPONENT;
        let scaled = BigUint::from(bits as u64) * 10_u64.pow(DECIMALS as u32);
        let units = match u64::try_from(-shift) {
            Ok(dropped @ 1..) => {
                let is_tie = scaled.trailing_zeros() == Some(dropped - 1);
                let rounds_up = scaled.bit(dropped - 1) && (!is_tie || scaled.bit(dropped));
                (scaled >> dropped) + u8::from(rounds_up)
            }
            _ => scaled << shift,
        };
        let digits = format!("{units:0width$}", width = DECIMALS + 1);
        let (whole, decimals) = digits.split_at(digits.len() - DECIMALS);
        let sign = if sum.is_negative() && units != BigUint::ZERO { "-" } else { "" };
        let text = format!("{sign}{whole}.{decimals}");
        Ok(Bytes::copy_from_slice(text.trim_end_matches('0').trim_end_matches('.').as_bytes()))
    }
}

/// A hexadecimal number of C's, with the exponent that C may leave out.
fn hexadecimal(text: &str) -> Option<String> {
    let (number, exponent) = text.split_once(['p', 'P']).unwrap_or((text, "0"));
    let unsigned = |text| str::strip_prefix(text, ['+', '-']).unwrap_or(text);
    let digits = unsigned(number).strip_prefix('0')?.strip_prefix(['x', 'X'])?.replacen('.', "", 1);
    let are_digits = |text: &str, radix| !text.is_empty() && text.chars().all(|digit| digit.is_digit(radix));
    (are_digits(&digits, 16) && are_digits(unsigned(exponent), 10)).then(|| format!("{number}p{exponent}"))
}

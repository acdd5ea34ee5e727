//! The bytes that stand for each write. Their length and contents follow from the write's number.

use bytes::Bytes;
use keelbox_history::{GARBLED, Key, Value};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};

const NUMBER_BYTES: usize = size_of::<Value>();

pub fn encode(key: Key, value: Value) -> Bytes {
    let mut rng = SmallRng::seed_from_u64(value);
    let most = match (key, rng.random_range(0..10)) {
        (Key::File(_), 0..3) | (Key::Record(_), 9) => 1200,
        (Key::File(_), _) => 6000,
        (Key::Record(_), 0..4) => 16,
        (Key::Record(_), _) => 200,
    };
    let mut bytes = vec![0; rng.random_range(NUMBER_BYTES..=most)];
    rng.fill_bytes(&mut bytes);
    bytes[..NUMBER_BYTES].copy_from_slice(&value.to_le_bytes());
    bytes.into()
}

pub fn decode(key: Key, bytes: &[u8]) -> Value {
    let value = bytes.first_chunk().map(|number| Value::from_le_bytes(*number));
    value.filter(|value| encode(key, *value) == bytes).unwrap_or(GARBLED)
}

pub fn name(key: Key) -> Vec<u8> {
    key.to_string().into_bytes()
}

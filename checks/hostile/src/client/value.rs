//! Values that say which write they came from. The stamp decides the length and every byte, so a reader
//! can tell a whole value from a torn or mixed one.

use bytes::Bytes;
use keelbox_history::{GARBLED, Key, Value};

const STAMP_BYTES: usize = size_of::<Value>();

/// Shares in a thousand, and the most bytes that such a value has.
const RECORD_SIZES: [(u64, u64); 3] = [(900, 300), (98, 4 << 10), (2, 100 << 10)];
const FILE_SIZES: [(u64, u64); 3] = [(700, 16 << 10), (270, 1200 << 10), (30, 8 << 20)];

pub fn encode(key: Key, stamp: Value) -> Bytes {
    let mut stream = blake3::Hasher::new().update(&stamp.to_le_bytes()).finalize_xof();
    let mut draw = || {
        let mut bytes = [0; 8];
        stream.fill(&mut bytes);
        u64::from_le_bytes(bytes)
    };
    let (mut share, mut most) = (draw() % 1000, 0);
    for class in if matches!(key, Key::File(_)) { FILE_SIZES } else { RECORD_SIZES } {
        most = class.1;
        let Some(rest) = share.checked_sub(class.0) else { break };
        share = rest;
    }
    let mut bytes = vec![0; STAMP_BYTES + (draw() % most) as usize];
    bytes[..STAMP_BYTES].copy_from_slice(&stamp.to_le_bytes());
    stream.fill(&mut bytes[STAMP_BYTES..]);
    bytes.into()
}

pub fn decode(key: Key, bytes: &[u8]) -> Value {
    let stamp = bytes.first_chunk().copied().map(Value::from_le_bytes);
    stamp.filter(|&stamp| encode(key, stamp) == bytes).unwrap_or(GARBLED)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_whole_value_decodes() {
        for (key, stamp) in [(Key::Record(0), 7), (Key::File(0), 8)] {
            let mut bytes = encode(key, stamp).to_vec();
            assert_eq!(decode(key, &bytes), stamp);
            assert_eq!(decode(key, &bytes[..bytes.len() - 1]), GARBLED);
            *bytes.last_mut().unwrap() ^= 1;
            assert_eq!(decode(key, &bytes), GARBLED);
        }
    }
}

//! A commit's ciphertext as it rides with its anchor. The ledger keeps these bytes without reading them.

use bytes::Bytes;

use crate::Chunk;

pub fn pack_cargo(chunks: &[Chunk]) -> Bytes {
    let room = chunks.iter().map(|chunk| chunk.bytes.len() + size_of::<Chunk>()).sum();
    postcard::to_extend(chunks, Vec::with_capacity(room)).expect("chunks can be encoded").into()
}

/// `None` if it is not cargo. The chunks have yet to be authenticated.
pub fn unpack_cargo(cargo: &[u8]) -> Option<Vec<Chunk>> {
    postcard::take_from_bytes(cargo).ok().filter(|(_, rest)| rest.is_empty()).map(|(chunks, _)| chunks)
}

#[cfg(test)]
mod tests {
    use keelbox_chain::SegmentId;

    use super::*;

    #[test]
    fn cargo_keeps_its_stored_form() {
        let segment = SegmentId { generation: 7, random: [9; 16] };
        let chunks = vec![Chunk { segment, offset: 300, bytes: Bytes::from_static(b"frame") }];
        let stored = [&[1, 7][..], &[9; 16], &[0xac, 2, 5], b"frame"].concat();
        assert_eq!(pack_cargo(&chunks), stored);
        assert_eq!(unpack_cargo(&stored), Some(chunks));
        assert_eq!(unpack_cargo(&stored[..stored.len() - 1]), None);
        assert_eq!(unpack_cargo(&[&stored[..], &[0]].concat()), None);
    }
}

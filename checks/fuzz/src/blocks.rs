//! Commits and tree nodes, as they are once decrypted. Only a key holder can write these, but a bug could.

use bytes::Bytes;
use keelbox_chain::{SegmentId, Version};
use keelbox_region::format::{
    commit::{self, Commit, Header, Link, Previous},
    entry::{self, Payload},
    frame::{self, Place},
    node::Node,
};

pub fn examples() -> Vec<Vec<u8>> {
    let place = Place { segment: 1, offset: 300, len: 70, digest: [7; 16] };
    let (mut pointers, mut leaf, mut branch) = Default::default();
    entry::push(&mut pointers, b"\0a", Payload::Pointer(place));
    let mut run = Vec::clone(&pointers);
    entry::push(&mut run, b"\0b", Payload::Inline(b"value"));
    Node::encode(0, &run, &mut leaf);
    Node::encode(1, &pointers, &mut branch);
    entry::push(&mut run, b"\x01c", Payload::Deleted);
    let id = SegmentId::default();
    let (previous, links) = (Previous::new(&Version::EMPTY, id), vec![Link { number: 1, id, len: 9 }]);
    let header = Header { number: 1, segment: 1, previous, links, checkpoint: None };
    vec![leaf, branch, Commit::encode(&header, &run), commit::encode_ending(&[place], &run)]
}

pub fn check(input: &[u8]) {
    let bytes = Bytes::copy_from_slice(input);
    assert!(frame::header(input).is_none_or(|(_, len)| len <= frame::MAX_FRAME_BYTES));
    assert!(commit::parse_ending(&bytes).is_none_or(|(_, last)| input.ends_with(&last)));
    if let Some(Commit { run, .. }) = Commit::parse(bytes.clone()) {
        let mut again = Vec::new();
        entry::entries(&run).for_each(|(_, entry)| entry::push(&mut again, entry.key, entry.payload()));
        assert_eq!(again, run);
    }
    if let Some(node) = Node::parse(bytes) {
        for index in 0..node.count() {
            let entry = node.entry(index);
            assert!(entry.size().is_some() && node.route(entry.key) < node.count());
            assert!(node.level == 0 || Some(node.child(index)) == entry.pointer());
        }
    }
}

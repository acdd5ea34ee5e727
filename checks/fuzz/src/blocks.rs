//! Commits and tree nodes, as they are once decrypted. Only a key holder can write these, but a bug could.

use bytes::Bytes;
use keelbox_chain::{SegmentId, Version};
use keelbox_region::format::{
    commit::{self, Checkpoint, Commit, Header, Link, Listed, Previous},
    entry::{self, Payload},
    filter::KeyHash,
    frame::{self, Place},
    node::{self, Node},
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
    let (mut run_leaf, mut filtered, mut run_branch) = (vec![], vec![], vec![]);
    Node::encode(0, &run, &mut run_leaf);
    node::link(0, &run, place, &mut filtered);
    Node::encode(1, &filtered, &mut run_branch);
    let id = SegmentId::default();
    let (previous, links) = (Previous::new(&Version::EMPTY, id), vec![Link { number: 1, id, len: 9 }]);
    let segments = vec![Listed { link: links[0], live_bytes: 9, holds_nodes: true }];
    let mut header = Header { number: 1, segment: 1, previous, links, checkpoint: None };
    let plain = Commit::encode(None, &header, &[], &run);
    header.checkpoint.insert(Checkpoint { segments, ..Checkpoint::default() }).tree.levels[1].root =
        Some(place);
    let ending = commit::encode_ending(&[place], &run);
    let stamp =
        keelbox_chain::Stamp { era: keelbox_chain::Era(0), published: 1, milestone: None, released: None };
    vec![leaf, branch, run_leaf, run_branch, plain, Commit::encode(Some(stamp), &header, &[], &run), ending]
}

pub fn check(input: &[u8]) {
    let bytes = Bytes::copy_from_slice(input);
    assert!(frame::header(input).is_none_or(|(_, len)| len <= frame::MAX_FRAME_BYTES));
    assert!(commit::parse_ending(&bytes).is_none_or(|(_, last)| input.ends_with(&last)));
    if let Some(Commit { docket, run, .. }) = Commit::parse(bytes.clone()) {
        keelbox_region::docket::Docket::default().replay(&docket);
        let mut again = Vec::new();
        entry::entries(&run).for_each(|(_, entry)| entry::push(&mut again, entry.key, entry.payload()));
        assert_eq!(again, run);
    }
    if let Some(node) = Node::parse(bytes) {
        for index in 0..node.count() {
            let entry = node.entry(index);
            assert!(node.route(entry.key) < node.count());
            assert!(node.search_from(index, entry.key).unwrap_or_else(|after| after) <= node.count());
            if !node.is_leaf() {
                let has_filter = entry.pointer() != Some(node.child(index));
                assert!(node.child_may_hold(index, KeyHash::of(entry.key)) || has_filter);
            }
        }
    }
}

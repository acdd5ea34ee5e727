//! Requests about volumes: whatever is accepted is within the limits that the enclave relies on, takes memory in
//! proportion to its frame, and means the same when it is encoded again.

use bytes::Bytes;
use keelbox_volume::{holder::SessionId, protocol::*};

pub fn examples() -> Vec<Vec<u8>> {
    let (name, session, bytes) = (String::from("main"), SessionId([7; 16]), Bytes::from("some bytes"));
    let edits = [Edit::Truncate(9), Edit::Punch(3..1 << 20), Edit::Write(MAX_FILE_BYTES - 10, bytes.clone())];
    let change = Change {
        rows: vec![(bytes.clone(), Some(bytes.clone())), (Bytes::new(), None)],
        edits: edits.map(|edit| (2, edit)).into(),
    };
    let longest = Change { rows: vec![(Bytes::new(), None); MAX_STEPS], edits: vec![] };
    let fetches = [
        Fetch::Rows { from: bytes, limit: 128 },
        Fetch::Bytes { file: 2, range: 5..1 << 20 },
        Fetch::Usage,
        Fetch::NextData { file: 2, from: 5 },
        Fetch::Holes { file: 2, range: 5..9 },
    ];
    let others = [
        Request::Open { name: name.clone(), session, replaces: Some(session) },
        Request::Resume { name: name.clone(), session },
        Request::Change { number: 1, change },
        Request::Change { number: u64::MAX, change: longest },
        Request::Confirm { number: 1 },
        Request::List,
        Request::Delete { name },
    ];
    let requests = fetches.map(|fetch| Request::Fetch { id: 1, needs: 300, fetch }).into_iter().chain(others);
    requests.map(|request| encode(&request).split_off(4)).collect()
}

pub fn check(body: &[u8]) {
    let _ = decode::<Reply>(body);
    let Ok(request) = Request::parse(body) else { return };
    let again = encode(&request);
    assert!(again.len() - 4 <= body.len());
    assert_eq!(Request::parse(&again[4..]).as_ref(), Ok(&request));
    match request {
        Request::Change { change: Change { rows, edits }, .. } => {
            assert!(rows.len().max(edits.len()) <= MAX_STEPS && rows.len() + edits.len() <= body.len() / 2);
            assert!(rows.iter().all(|(key, _)| key.len() <= MAX_KEY_BYTES));
            for (_, edit) in edits {
                match edit {
                    Edit::Truncate(len) => assert!(len <= MAX_FILE_BYTES),
                    Edit::Punch(range) => {
                        assert!(range.end <= MAX_FILE_BYTES && range.end - range.start <= MAX_PUNCH_BYTES)
                    }
                    Edit::Write(offset, bytes) => assert!(offset + bytes.len() as u64 <= MAX_FILE_BYTES),
                }
            }
        }
        Request::Fetch { fetch: Fetch::Rows { limit, .. }, .. } => {
            assert!((1..=MAX_FETCH_ROWS).contains(&limit))
        }
        Request::Fetch { fetch: Fetch::Bytes { range, .. }, .. } => {
            assert!(range.end <= MAX_FILE_BYTES && range.end - range.start <= MAX_RUN_BYTES as u64);
        }
        Request::Open { name, .. } | Request::Resume { name, .. } | Request::Delete { name } => {
            assert!(name.len() <= MAX_NAME_BYTES && name.bytes().all(|byte| byte.is_ascii_graphic()));
        }
        Request::Fetch { fetch: Fetch::Holes { range, .. }, .. } => {
            assert!(range.end - range.start <= MAX_PUNCH_BYTES)
        }
        Request::Fetch { fetch: Fetch::Usage | Fetch::SweptUsage | Fetch::NextData { .. }, .. }
        | Request::Fetch { fetch: Fetch::Claim { .. }, .. }
        | Request::Confirm { .. }
        | Request::List
        | Request::Attach { .. }
        | Request::Records { .. }
        | Request::Packet { .. }
        | Request::OfferRewrites
        | Request::TakesSigns
        | Request::Holds { .. }
        | Request::Collect => {}
    }
}

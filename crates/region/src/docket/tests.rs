use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

fn session(number: u64) -> SessionId {
    (RunId([7; 16]), number)
}

fn envelope(number: u64, date: u64) -> Envelope {
    Envelope { number, settled: number, date, is_in_doubt: true }
}

fn mark(client: u64, envelope: Envelope, reply: Vec<u8>) -> Mark {
    let next = envelope.number + 1;
    let replies = vec![Kept { numbers: envelope.number..next, until: None, reply: reply.into() }];
    Mark { session: session(client), envelope, next, replies }
}

#[test]
fn a_plain_write_adds_five_bytes_to_its_commit() {
    let mut docket = Docket::default();
    docket.enter(mark(0, envelope(0, 1_800_000_000), Vec::new()));
    assert_eq!(docket.seal(false).len(), 27);
    docket.enter(mark(0, envelope(7, 1_800_000_003), Vec::new()));
    assert_eq!(docket.seal(false).len(), 5);
}

#[test]
fn a_session_is_kept_for_a_while_and_is_then_unproven_unless_its_request_is_newer() {
    let mut docket = Docket::default();
    docket.enter(mark(0, envelope(0, 100), b"first".into()));
    docket.sweep(100 + KEPT_SECS);
    assert!(matches!(docket.find(session(0), &envelope(0, 100), 0), Finding::Answered(_)));
    docket.sweep(100 + 2 * KEPT_SECS);
    assert_eq!(docket.bytes(), 0);
    assert_eq!(docket.find(session(0), &envelope(0, 100), 0), Finding::Unproven);
    assert_eq!(docket.find(session(0), &envelope(1, 101), 1), Finding::New);
}

/// Whatever is entered, it stays within its bounds, takes no write for new, gives no other's reply, and can be replayed.
#[test]
fn no_load_makes_a_docket_grow_past_its_bound_or_say_what_is_untrue() {
    for seed in 0..8 {
        let (rng, mut docket, mut copy) =
            (&mut SmallRng::seed_from_u64(seed), Docket::default(), Docket::default());
        let (mut nexts, mut entered, mut answered) = ([0u64; 40], Vec::new(), 0);
        for step in 0..2000 {
            let (client, date) = (rng.random_range(0..nexts.len()), step / 20);
            let number = nexts[client] + rng.random_range(0..3);
            nexts[client] = number + 1;
            let settled = number.saturating_sub(rng.random_range(0..6));
            let envelope = Envelope { settled, ..envelope(number, date) };
            let reply =
                vec![step as u8; [0, 0, 9, 9, 300_000, 2 * MAX_SESSION_BYTES][rng.random_range(0..6)]];
            let mark = mark(client as u64, envelope, reply);
            entered.push((mark.session, envelope, mark.replies[0].reply.clone()));
            docket.sweep(date);
            docket.enter(mark);
            assert!(docket.bytes() <= MAX_BYTES);
            if rng.random_bool(0.3) {
                let is_whole = rng.random_bool(0.05);
                copy = if is_whole { Docket::default() } else { copy };
                copy.replay(&docket.seal(is_whole)).unwrap();
                assert_eq!((copy.whole_from, copy.bytes), (docket.whole_from, docket.bytes));
                assert!(copy.entries == docket.entries);
            }
            entered.drain(..entered.len().saturating_sub(300));
            let (session, envelope, reply) = &entered[rng.random_range(0..entered.len())];
            match docket.find(*session, envelope, envelope.number) {
                Finding::New => panic!("seed {seed}: {envelope:?} would run again"),
                Finding::Answered(kept) => {
                    assert!(kept.reply == reply, "seed {seed}: {envelope:?} gets another's reply");
                    answered += 1;
                }
                Finding::Unproven => {}
            }
        }
        assert!(answered > 50, "seed {seed}: {answered}");
    }
}

#[test]
fn notes_that_no_docket_can_have_sealed_are_refused() {
    let mut docket = Docket::default();
    docket.enter(mark(0, envelope(3, 100), b"reply".into()));
    let sealed = docket.seal(true);
    assert_eq!(Docket::default().replay(&sealed[..sealed.len() - 1]), None);
    assert_eq!(Docket::default().replay(&[2, 0, 0, 1, 0]), None, "no session has that place");
    assert_eq!(docket.replay(&sealed), None, "the session is open already");
}

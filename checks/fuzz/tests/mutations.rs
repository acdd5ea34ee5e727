//! A short run of each target, on seeded mutations of its examples.

use keelbox_fuzz::{
    anchors, api, archives, blocks, browsers, certificates, decrees, heads, locations, log, records, relays,
    requests, rows, scripts, segments, volumes,
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

fn mutate(input: &mut Vec<u8>, other: &[u8], rng: &mut SmallRng) {
    let at = rng.random_range(0..=input.len());
    let end = rng.random_range(at..=input.len().min(at + 4));
    match rng.random_range(0..5) {
        0 => input.truncate(at),
        1 => drop(input.splice(at..end, other[rng.random_range(0..=other.len())..].iter().copied())),
        2 => input[at..end].fill(*b"\0\x7f\x80\xff\r\n9-".choose(rng).unwrap()),
        3 => input.insert(at, rng.random()),
        _ => input.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
    }
}

fn fuzz(examples: &[Vec<u8>], check: fn(&[u8]), inputs: u64) {
    examples.iter().for_each(|example| check(example));
    for seed in 0..inputs {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut input = examples.choose(rng).unwrap().clone();
        for _ in 0..rng.random_range(1..4) {
            mutate(&mut input, examples.choose(rng).unwrap(), rng);
        }
        let checked = std::panic::catch_unwind(|| check(&input));
        assert!(checked.is_ok(), "seed {seed}: {}", input.escape_ascii());
    }
}

#[test]
fn chain_records() {
    fuzz(&records::examples(), records::check, 50_000);
}

#[test]
fn conversations() {
    fuzz(&relays::examples(), relays::check, 30_000);
}

#[test]
fn redis_requests() {
    fuzz(&requests::examples(), requests::check, 200_000);
}

#[test]
fn what_scripts_parse() {
    fuzz(&scripts::examples(), scripts::check, 30_000);
}

#[test]
fn edited_segments() {
    fuzz(&segments::examples(), segments::check, 3000);
}

#[test]
fn decrypted_blocks() {
    fuzz(&blocks::examples(), blocks::check, 200_000);
}

#[test]
fn s3_requests() {
    fuzz(&keelbox_fuzz::s3::examples(), keelbox_fuzz::s3::check, 100_000);
}

#[test]
fn volume_requests() {
    fuzz(&volumes::examples(), volumes::check, 50_000);
}

#[test]
fn short_anchors() {
    fuzz(&anchors::examples(), anchors::check, 20_000);
}

#[test]
fn edited_heads() {
    fuzz(&heads::examples(), heads::check, 3000);
}

#[test]
fn edited_log() {
    fuzz(&log::examples(), log::check, 3000);
}

#[test]
fn forged_archives() {
    fuzz(&archives::examples(), archives::check, 5000);
}

#[test]
fn forms_and_cors_rules() {
    fuzz(&browsers::examples(), browsers::check, 30_000);
}

#[test]
fn certificate_files() {
    fuzz(&certificates::examples(), certificates::check, 20_000);
}

#[test]
fn mutated_decrees() {
    fuzz(&decrees::examples(), decrees::check, 3000);
}

#[test]
fn api_requests() {
    fuzz(&api::examples(), api::check, 30_000);
}

#[test]
fn archive_locations() {
    fuzz(&locations::examples(), locations::check, 30_000);
}

#[test]
fn witnessed_rows() {
    fuzz(&rows::examples(), rows::check, 20_000);
}

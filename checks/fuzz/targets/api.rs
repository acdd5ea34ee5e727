#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| keelbox_fuzz::api::check(input));

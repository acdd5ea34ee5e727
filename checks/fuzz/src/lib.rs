//! Fuzz targets for the parsers that Keelbox has of its own.
//!
//! Each module's `check` panics if an input breaks a promise, and its `examples` are valid inputs to start from.
//! The tests mutate those with a seeded generator. `targets/` hands the same checks to libFuzzer.

pub mod anchors;
pub mod api;
pub mod archives;
pub mod blocks;
pub mod browsers;
pub mod certificates;
pub mod decrees;
mod edits;
pub mod heads;
mod http;
pub mod locations;
pub mod log;
pub mod records;
pub mod relays;
pub mod requests;
pub mod rows;
pub mod s3;
pub mod scripts;
pub mod segments;
pub mod volumes;

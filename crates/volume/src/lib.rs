//! Volumes, as a thin layer over the enclave's tenant API.
//!
//! To the enclave a volume is an ordered map of rows, a set of numbered sparse files, and the one session that
//! may change them. What the rows mean, inodes and directories, is known only to the client in `keelbox run`:
//! it is the only writer, and can spoil nothing but its own volume.

pub mod holder;
pub mod protocol;

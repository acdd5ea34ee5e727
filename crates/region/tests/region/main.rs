//! The region through its public interface, on a disk that can lose power and be tampered with.

mod model;
mod rig;

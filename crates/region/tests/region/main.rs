//! The region through its public interface, on a disk that can lose power and be tampered with.

mod any_workload;
mod bad_blocks;
mod basis;
mod churn;
mod damage;
mod databases;
mod docket;
mod full_disk;
mod gaps;
mod golden;
mod mirroring;
mod model;
mod pace;
mod quota;
mod reads;
mod restart;
mod rig;
mod runs;
mod shared;
mod space;
mod thrift;
mod transactions;

//! A fleet's layout: its fleet file, bundles and local processes.
#![allow(clippy::disallowed_methods)]

mod cluster;
pub mod files;
mod guard;

pub use cluster::{Cluster, Process, Tenant, port};
pub use guard::{DevFleet, DevOptions, LIFELINE};

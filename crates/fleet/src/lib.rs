//! A fleet's layout: its fleet file, bundles and local processes.
#![allow(clippy::disallowed_methods)]

mod access;
mod cluster;
mod delay;
pub mod files;
mod folder;
mod guard;
mod local;
mod plan;
mod ports;
mod settings;
mod spares;
mod targets;
mod unit;

pub use access::{Access, Audited};
pub use cluster::{Cluster, Process, Tenant, client_tls, port};
pub use delay::Delay;
pub use folder::{FleetFolder, NodeFiles};
pub use guard::{DevFleet, DevOptions};
pub use keelbox_machine::LIFELINE;
pub use local::{LocalFleet, Shape, lock};
pub use plan::{Kind, Node, Objection, Plan};
pub use ports::Ports;
pub use settings::Settings;
pub use spares::Replaced;
pub use unit::FINAL_STATUS;

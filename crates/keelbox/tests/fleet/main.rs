//! The command, tested from the outside: real processes, real sockets and a stock Redis client.
#![allow(clippy::disallowed_methods)]

mod absences;
mod backup;
mod bundles;
mod certificates;
mod dev;
mod golden;
mod harness;
mod hosts;
mod init;
mod keys;
mod monitoring;
mod names;
mod replace;
mod rewound_ledger;
mod slips;
mod spread;
mod tenants;
mod usage;
mod zones;

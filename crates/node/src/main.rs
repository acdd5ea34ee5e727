//! The enclave alone, with as little trusted code as it can have. Hosts' units run it.

use std::process::ExitCode;

use clap::Parser;
use keelbox_node::{enclave, process};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Run one host's enclave. It takes the same flags as `keelbox enclave`.
#[derive(Parser)]
#[command(name = "keelbox-enclave", version, max_term_width = 110)]
struct Cli {
    #[command(flatten)]
    args: enclave::Args,
}

fn main() {
    process::enable_scripts();
    process::main(|| enclave::run(Cli::parse().args).map(|()| ExitCode::SUCCESS))
}

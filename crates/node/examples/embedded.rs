//! An enclave with code of its own inside: it keeps a count in each tenant that its host owns.

use std::{process::ExitCode, time::Duration};

use anyhow::Result;
use clap::Parser;
use futures::future::join_all;
use keelbox_enclave::{Enclave, Error, Space, Tenant};
use keelbox_node::{enclave, process};

#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    enclave: enclave::Args,
}

fn main() {
    process::main(|| enclave::run_with(Cli::parse().enclave, keep_counting).map(|()| ExitCode::SUCCESS))
}

async fn keep_counting(enclave: Enclave) -> Result<()> {
    loop {
        // Tenants come and go with moves and failovers, so each round asks again.
        join_all(enclave.tenants().iter().map(async |tenant| match count(tenant).await {
            Ok(count) => println!("{} {count}", tenant.name()),
            Err(error) => eprintln!("{}: {error}", tenant.name()),
        }))
        .await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Returns once the new count is anchored, so it may be shown to anybody.
async fn count(tenant: &Tenant) -> Result<u64, Error> {
    let session = tenant.session().await?;
    let counted = session.transact(|txn| {
        let old = txn.get(Space::Records, b"rounds")?;
        let new = old.and_then(|old| str::from_utf8(&old).ok()?.parse().ok()).unwrap_or(0) + 1;
        txn.put(Space::Records, b"rounds", format!("{new}").into())?;
        Ok(new)
    });
    counted.await
}

//! `keelbox connect`: a tenant's records at a loopback address, through any failover.
//!
//! ```text
//! program -> door -> one conversation for each connection -> one spur -> [any host ->] the owner
//!                                                               ^ the keeper replaces it
//! ```

mod door;
mod keeper;
mod peers;

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    pin::pin,
    sync::mpsc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use keelbox_machine::Machine;
use tokio::time::timeout;

pub use self::keeper::Keeper;
use self::{door::Door, peers::Peers};
use crate::cli::{LoginArgs, WayArgs};

/// How long it waits for its clients after a signal. A conversation serves one that never rests for 15 s.
const PARTING_LIMIT: Duration = Duration::from_secs(20);
/// The same once the secret has ended. By then each request has been turned down.
const FAILING_LIMIT: Duration = Duration::from_secs(1);
/// The messages that may wait for standard error. No client waits for them.
const MAX_MESSAGES: usize = 64;

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  export KEELBOX_SECRET=...
  keelbox connect --address host-0.example.com:6379 --address host-1.example.com:6379 \\
    --ca ca.pem --tenant acme --records 127.0.0.1:6379

Run it inside your program's own enclave: whoever can reach the port has the tenant's records.
SIGTERM answers the requests under way, closes each connection between two of them, and ends the process.")]
pub struct Args {
    #[command(flatten)]
    login: LoginArgs,
    /// The loopback address at which to serve the tenant's records, with no TLS or login
    #[arg(long, value_name = "ADDRESS", value_parser = parse_loopback)]
    records: SocketAddr,
    #[command(flatten)]
    way: WayArgs,
}

fn parse_loopback(text: &str) -> Result<SocketAddr> {
    let text = text.trim();
    let port = text.strip_prefix("localhost:").unwrap_or(text).parse::<u16>();
    let address = port.map(|port| (Ipv4Addr::LOCALHOST, port).into()).or_else(|_| text.parse::<SocketAddr>());
    let address = address.ok().context("write an address and a port, like 127.0.0.1:6379")?;
    ensure!(
        address.ip().is_loopback(),
        "the port has no TLS or login, so it must be on loopback, like 127.0.0.1:{}",
        address.port()
    );
    Ok(address)
}

impl Args {
    /// Serves until the tenant is lost for good, or the future that `stop_requested` gives has come. A second ends it at once.
    pub fn run<F: Future>(&self, stop_requested: impl Fn() -> io::Result<F>) -> Result<()> {
        let (say, messages) = mpsc::sync_channel::<String>(MAX_MESSAGES);
        std::thread::spawn(|| messages.into_iter().for_each(|message| crate::say_as("connect", &message)));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(self.serve(stop_requested, move |message| _ = say.try_send(message)));
        // A name may still be being looked up.
        runtime.shutdown_background();
        outcome
    }

    async fn serve<F: Future>(
        &self,
        stop_requested: impl Fn() -> io::Result<F>,
        say: impl Fn(String) + Clone + Send + Sync + 'static,
    ) -> Result<()> {
        let stop = stop_requested()?;
        let keeper =
            Keeper::new(Machine::os(), self.login.read_for_a_relay()?, !self.way.indirect, say.clone())?;
        let peers =
            Peers::open().context("cannot open a netlink socket, by which it sees its clients close")?;
        let opened = Door::open(self.records, peers, keeper.outpost().clone());
        let (door, address) = opened.with_context(|| format!("cannot listen on {}", self.records))?;
        say(format!("serving the records at {address}"));
        let mut keeping = pin!(keeper.run());
        let lost = tokio::select! {
            Err(lost) = &mut keeping => Some(lost),
            error = door.attend() => return Err(anyhow!(error).context("cannot wait for connections")),
            _ = stop => None,
        };
        door.shut();
        keeper.outpost().stopping.cancel();
        if let Some(lost) = lost {
            let _ = timeout(FAILING_LIMIT, door.clients.wait()).await;
            return Err(lost.into());
        }
        tokio::select! {
            Err(lost) = keeping => return Err(lost.into()),
            _ = timeout(PARTING_LIMIT, door.clients.wait()) => {}
            _ = stop_requested()? => {}
        }
        Ok(())
    }
}

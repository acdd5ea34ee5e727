//! Changes that reach the owner twice, on purpose.
//!
//! A change only sets rows and bytes, so a repeat does harm only if it comes after later changes and nothing covers it
//! up before the next read. A storm seldom arranges that.

use std::{io, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use keelbox_machine::{Listener, Machine, Net, Stream};
use keelbox_run::volume::Login;
use parking_lot::Mutex;
use rand::Rng;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, duplex, sink, split},
    time::{Instant, sleep, timeout},
};

use super::{Customers, program::Program};
use crate::{Fleet, Run, Shape};

const STEP: Duration = Duration::from_secs(1);
const ROUNDS: usize = 20;

/// Answers the first call with a stream that is ready, and passes the rest on.
struct Tap {
    net: Arc<dyn Net>,
    near: Mutex<Option<Stream>>,
}

impl Net for Tap {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.net.listen(address)
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        match self.near.lock().take() {
            Some(near) => async { Ok(near) }.boxed(),
            None => self.net.connect(address),
        }
    }
}

/// Programs follow one another on a volume, with no fault but that some changes of each arrive again after its last one.
pub fn run_with_resends(seed: u64) -> Run {
    let mut fleet = Fleet::start(seed, Shape { hosts: 1, tenants: 1, clients: 0, ..Shape::default() });
    let customers = Customers::arrive(&mut fleet);
    let (programs, name) = (&customers.programs, fleet.names[0].clone());
    *programs.is_stormy.lock() = false;
    fleet.run_for(2000);
    let (secret, tenant) = programs.newest_secrets(&name).remove(0);
    let login = Login { secret, ..customers.login(&name) };
    for _ in 0..ROUNDS {
        let seed = fleet.world.rng.random();
        let program = Program { programs: programs.clone(), name: name.clone(), tenant, seed };
        let round =
            fleet.world.spawn(customers.site, repeat(program, customers.machine.clone(), login.clone()));
        fleet.wait(round).expect("a round takes a fixed time").expect("the owner keeps the first connection");
    }
    programs.record.lock().judge(&fleet.log, false);
    fleet.finish()
}

/// Holds back what the program sends for a while and drops its end, so that it resends that on another connection and goes
/// on. Once it has been killed, the first connection delivers.
async fn repeat(program: Program, machine: Machine, login: Login) -> io::Result<()> {
    let (mut from_host, mut to_host) = split(machine.net.connect(&login.addresses[0]).await?);
    let (near, far) = duplex(32 << 10);
    let (mut from_program, mut to_program) = split(far);
    let net = Arc::new(Tap { net: machine.net.clone(), near: Mutex::new(Some(Box::new(near))) });
    let running = tokio::spawn(program.run(Machine { net, ..machine }, login));
    let (mut held, until) = (Vec::new(), Instant::now() + STEP);
    let holding = async {
        while from_program.read_buf(&mut held).await? > 0 && Instant::now() < until {
            to_host.write_all(&std::mem::take(&mut held)).await?;
        }
        timeout(STEP / 2, from_program.read_to_end(&mut held)).await.unwrap_or(Ok(0))
    };
    // Replies still pass, or a program that waits for one would send nothing more.
    tokio::select! {
        biased;
        outcome = holding => outcome.map(drop)?,
        outcome = copy(&mut from_host, &mut to_program) => outcome.map(drop)?,
    }
    drop((from_program, to_program));
    sleep(STEP / 2).await;
    running.abort();
    sleep(STEP / 4).await;
    to_host.write_all(&held).await?;
    let _ = timeout(STEP / 4, copy(&mut from_host, &mut sink())).await;
    Ok(())
}

//! The way from a program to the fleet, which a hostile host controls.
//!
//! It leads to any enclave, clones included. It can hold a connection's bytes back and drop the program's end, so
//! that the program resends on another connection, and deliver them long afterwards.

use std::{io, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use keelbox_machine::{Listener, Machine, Net, Stream};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, copy_bidirectional},
    time::{sleep, timeout},
};

use super::Programs;
use crate::shape::pick;

const BUFFER_BYTES: usize = 32 << 10;

pub struct Route {
    pub machine: Machine,
    pub programs: Arc<Programs>,
}

impl Net for Route {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.machine.net.listen(address)
    }

    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        let mut rng = SmallRng::from_seed(self.machine.random());
        let address = self.programs.ports.lock().choose(&mut rng).cloned();
        async move {
            let host = self.machine.net.connect(&address.ok_or(io::ErrorKind::ConnectionRefused)?).await?;
            if !*self.programs.is_stormy.lock() || rng.random_ratio(1, 3) {
                return Ok(host);
            }
            let (near, far) = tokio::io::duplex(BUFFER_BYTES);
            tokio::spawn(meddle(far, host, rng));
            Ok(Box::new(near) as Stream)
        }
        .boxed()
    }
}

async fn meddle(mut program: DuplexStream, mut host: Stream, mut rng: SmallRng) -> io::Result<()> {
    let mut up_to = |limits: &[u64]| {
        let most = pick(&mut rng, limits);
        Duration::from_millis(rng.random_range(0..most))
    };
    let passing = async { copy_bidirectional(&mut program, &mut host).await };
    if timeout(up_to(&[60, 500, 2000]), passing).await.is_ok() {
        return Ok(());
    }
    let mut held = Vec::new();
    let _ = timeout(up_to(&[1, 100]), program.read_to_end(&mut held)).await;
    drop(program);
    sleep(up_to(&[10, 300, 1500])).await;
    host.write_all(&held).await?;
    // The host's replies go nowhere.
    let _ = timeout(Duration::from_secs(1), tokio::io::copy(&mut host, &mut tokio::io::sink())).await;
    Ok(())
}

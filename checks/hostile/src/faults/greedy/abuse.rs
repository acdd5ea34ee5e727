//! One abuse: the same bytes sent on many connections, by a client with bad habits.

use crate::client::Dialler;
use anyhow::Result;
use bytes::Bytes;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use std::{fmt, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::runtime::Runtime;
use tokio::time::sleep;

const THREADS: usize = 4;
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
const SLOW_READ_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Login {
    pub name: String,
    pub secret: String,
}

#[derive(Clone, Copy, Debug)]
pub enum Reads {
    Everything,
    Slowly,
    Nothing,
}

#[derive(Clone, Copy, Debug)]
pub enum Then {
    Repeats,
    Stalls,
    HangsUp,
}

pub struct Abuse {
    pub name: String,
    pub address: String,
    pub connections: usize,
    /// Without TLS, the bytes land in the handshake.
    pub tls: bool,
    /// Sent once on each connection, before `request`.
    pub opening: Bytes,
    pub request: Bytes,
    pub then: Then,
    pub reads: Reads,
}

impl Abuse {
    /// Repeats the request on up to `connections`, with any habit of reading.
    pub fn new(rng: &mut StdRng, name: String, address: &str, connections: usize, request: Vec<u8>) -> Self {
        Self {
            name,
            address: address.into(),
            connections: up_to(rng, connections),
            tls: true,
            opening: Bytes::new(),
            request: request.into(),
            then: Then::Repeats,
            reads: *[Reads::Everything, Reads::Slowly, Reads::Nothing].choose(rng).expect("not empty"),
        }
    }

    async fn connection(&self, dialler: &Dialler) -> Result<()> {
        if self.tls {
            self.talk(dialler.dial(&self.address).await?).await
        } else {
            self.talk(tokio::net::TcpStream::connect(&self.address).await?).await
        }
    }

    async fn talk(&self, stream: impl AsyncRead + AsyncWrite) -> Result<()> {
        let (mut replies, mut requests) = tokio::io::split(stream);
        let send = async {
            requests.write_all(&self.opening).await?;
            loop {
                requests.write_all(&self.request).await?;
                requests.flush().await?;
                match self.then {
                    Then::Repeats => tokio::task::yield_now().await,
                    Then::Stalls => std::future::pending().await,
                    Then::HangsUp => return Ok(()),
                }
            }
        };
        let receive = async {
            match self.reads {
                Reads::Everything => drop(tokio::io::copy(&mut replies, &mut tokio::io::sink()).await?),
                Reads::Slowly => {
                    while replies.read(&mut [0; 1024]).await? > 0 {
                        sleep(SLOW_READ_PAUSE).await;
                    }
                }
                Reads::Nothing => std::future::pending().await,
            }
            Ok(())
        };
        tokio::select! { ended = send => ended, ended = receive => ended }
    }
}

impl fmt::Display for Abuse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, connections, then, reads, .. } = self;
        write!(f, "{name} on {connections} connections ({then:?}, reads {reads:?})")
    }
}

/// The limit itself half the time. Otherwise each order of magnitude below it is as likely as the next.
pub fn up_to(rng: &mut StdRng, most: usize) -> usize {
    if rng.random() { most } else { (most as f64).powf(rng.random()) as usize }
}

/// The abuse goes on until this is dropped.
pub struct Running(Option<Runtime>);

/// It runs on threads of its own, so that it delays the other clients only through the fleet.
pub fn start(dialler: &Dialler, abuses: Vec<Abuse>) -> Result<Running> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    for abuse in abuses.into_iter().map(Arc::new) {
        for _ in 0..abuse.connections {
            let (abuse, dialler) = (abuse.clone(), dialler.clone());
            runtime.spawn(async move {
                loop {
                    // Being refused or cut off is a fair answer to abuse.
                    let _ = abuse.connection(&dialler).await;
                    sleep(RECONNECT_PAUSE).await;
                }
            });
        }
    }
    Ok(Running(Some(runtime)))
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

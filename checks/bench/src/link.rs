//! Keeps a tenant connected, through any host that will take it, and moves its bytes.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    pin::{Pin, pin},
    rc::Rc,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use bytes::{Buf, BytesMut};
use keelbox_machine::Stream;
use rand::seq::IteratorRandom;
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::Semaphore,
    task::spawn_local,
    time::{sleep, timeout},
};

use crate::{
    Run,
    oracle::Tick,
    protocol::{self, Protocol, Reply},
    worker::Worker,
};

const MAX_HANDSHAKES_PER_THREAD: usize = 128;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What one thread's links know about the hosts, so that thousands of them do not all dial a dead one.
///
/// A host that fails is left alone until a health check reaches it. No tenant waits for that check.
pub struct Dialler {
    run: Arc<Run>,
    handshakes: Semaphore,
    is_down: Vec<Cell<bool>>,
}

impl Dialler {
    pub fn new(run: Arc<Run>) -> Self {
        let is_down = vec![Cell::new(false); run.hosts.len()];
        Self { run, handshakes: Semaphore::new(MAX_HANDSHAKES_PER_THREAD), is_down }
    }

    /// `first` if it seems to be up, or else another host that does.
    fn choose(&self, first: Option<usize>) -> Option<usize> {
        let is_up = |host: &usize| !self.is_down[*host].get();
        let named = self.run.args.balancer.as_deref().unwrap_or_default();
        let is_offered = |host: &usize| named.is_empty() || named.contains(&self.run.hosts[*host].name);
        let any = || (0..self.is_down.len()).filter(is_up).filter(is_offered).choose(&mut rand::rng());
        first.filter(|host| is_up(host) && self.run.args.balancer.is_none()).or_else(any)
    }

    fn mark_down(self: &Rc<Self>, host: usize) {
        if self.is_down[host].replace(true) {
            return;
        }
        let dialler = self.clone();
        spawn_local(async move {
            sleep(RETRY_PAUSE).await;
            while dialler.connect(host, Protocol::Records).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            dialler.is_down[host].set(false);
        });
    }

    async fn connect(&self, host: usize, protocol: Protocol) -> Result<Stream> {
        let address = match protocol {
            Protocol::Records => &self.run.hosts[host].records,
            Protocol::Objects => &self.run.hosts[host].files,
        };
        let handshake = async {
            self.run.tls.connect(self.run.hosts[host].server_name.clone(), dial(address).await?).await
        };
        Ok(Box::new(timeout(self.run.args.timeout, handshake).await??))
    }

    /// At the `host`, unless the tenant has a `local` port.
    async fn log_in(
        self: &Rc<Self>,
        host: usize,
        local: Option<&String>,
        protocol: Protocol,
        login: &[u8],
    ) -> Result<Stream> {
        let mut stream = if let Some(local) = local {
            Box::new(dial(local).await?)
        } else {
            let _turn = self.handshakes.acquire().await;
            ensure!(!self.is_down[host].get(), "it does not take connections");
            self.connect(host, protocol).await.inspect_err(|_| self.mark_down(host))?
        };
        self.insist(&mut stream, protocol, login).await?;
        if let (Some(library), Protocol::Records) = (&self.run.args.library, protocol) {
            let mut request = Vec::new();
            protocol::header(b'*', 4, &mut request);
            for word in ["CLIENT", "SETINFO", "LIB-NAME", library] {
                protocol::string(&[word.as_bytes()], &mut request);
            }
            self.insist(&mut stream, protocol, &request).await?;
        }
        Ok(stream)
    }

    /// Sends a request that must be answered `OK`.
    async fn insist(&self, stream: &mut Stream, protocol: Protocol, request: &[u8]) -> Result<()> {
        stream.write_all(request).await?;
        stream.flush().await?;
        let (mut input, patience) = (Vec::new(), self.run.args.timeout);
        loop {
            ensure!(timeout(patience, stream.read_buf(&mut input)).await?? > 0, "it closed the connection");
            match protocol.parse(&input)? {
                Some((Reply::Ok, _)) => return Ok(()),
                Some((reply, _)) => bail!("logging in got {reply:?}"),
                None => {}
            }
        }
    }
}

async fn dial(address: &str) -> std::io::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true).map(|()| socket)
}

/// Serves the worker's link number `link` until the thread ends.
pub async fn keep_connected(worker: Rc<RefCell<Worker>>, dialler: Rc<Dialler>, link: usize) {
    let run = &dialler.run;
    let tenant = worker.borrow().links[link].tenant;
    let protocol = worker.borrow().tenants[tenant].protocol();
    let home = (worker.borrow().tenants[tenant].plan.host + usize::from(run.args.relay)) % run.hosts.len();
    let mut prefers_home = true;
    loop {
        poll_fn(|context| {
            let link = &mut worker.borrow_mut().links[link];
            link.waker = Some(context.waker().clone());
            if link.is_unwanted() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
        let Some(host) = dialler.choose(prefers_home.then_some(home)) else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        let login = worker.borrow_mut().tenants[tenant].login();
        let index = worker.borrow().tenants[tenant].plan.index;
        let local = run.connects.get(&index).filter(|_| protocol == Protocol::Records);
        match dialler.log_in(host, local, protocol, &login).await {
            Ok(stream) => {
                worker.borrow_mut().links[link].host = host;
                let mut conversation = Conversation::new(stream, protocol, link, &mut worker.borrow_mut());
                let ended = poll_fn(|context| conversation.poll(&mut worker.borrow_mut(), context)).await;
                if let Ended::Silent = ended {
                    dialler.mark_down(host);
                }
                worker.borrow_mut().disconnected(link);
                prefers_home = !matches!(ended, Ended::Fenced) || host != home;
            }
            Err(error) => {
                worker.borrow_mut().last_error = format!("{}: {error:#}", run.hosts[host].name);
                // Every other attempt is at home, so that a restarted fleet is not left relaying everything.
                prefers_home = host != home || !prefers_home || !worker.borrow().links[link].has_connected;
                // A host that is down is no reason to wait before trying another.
                if !dialler.is_down[host].get() {
                    sleep(RETRY_PAUSE.mul_f64(rand::random_range(0.5..1.5))).await;
                }
            }
        }
    }
}

enum Ended {
    Closed,
    Silent,
    Fenced,
}

struct Conversation {
    stream: Stream,
    protocol: Protocol,
    link: usize,
    connection: Tick,
    input: BytesMut,
    output: Vec<u8>,
    is_fenced: bool,
}

impl Conversation {
    fn new(stream: Stream, protocol: Protocol, link: usize, worker: &mut Worker) -> Self {
        let connection = worker.tick();
        worker.links[link].connection = Some(connection);
        worker.measurements.reconnects +=
            u64::from(std::mem::replace(&mut worker.links[link].has_connected, true));
        if protocol == Protocol::Objects {
            worker.links[link].was_used(Instant::now());
        }
        Self {
            stream,
            protocol,
            link,
            connection,
            input: BytesMut::new(),
            output: Vec::new(),
            is_fenced: false,
        }
    }

    fn poll(&mut self, worker: &mut Worker, context: &mut Context) -> Poll<Ended> {
        // Replies first: a server that closes the connection has sent its last ones before.
        let is_open = self.read(worker, context).and_then(|()| self.write(worker, context)).is_ok();
        if self.is_fenced && !(is_open && worker.is_owed_replies(self.link)) {
            Poll::Ready(Ended::Fenced)
        } else if !is_open {
            Poll::Ready(Ended::Closed)
        } else if worker.links[self.link].is_unwanted() {
            worker.links[self.link].has_connected = false;
            Poll::Ready(Ended::Closed)
        } else if worker.links[self.link].is_timed_out {
            Poll::Ready(Ended::Silent)
        } else {
            worker.links[self.link].waker = Some(context.waker().clone());
            Poll::Pending
        }
    }

    fn read(&mut self, worker: &mut Worker, context: &mut Context) -> Result<()> {
        loop {
            self.input.reserve(1024);
            let Poll::Ready(count) = pin!(self.stream.read_buf(&mut self.input)).poll(context) else {
                return Ok(());
            };
            ensure!(count? > 0, "closed");
            worker.links[self.link].is_timed_out = false;
            let now = Instant::now();
            while let Some((reply, length)) = self
                .protocol
                .parse(&self.input)
                .inspect_err(|error| worker.measurements.record_wrong(error.to_string()))?
            {
                self.is_fenced |= matches!(reply, Reply::Error(message) if message.starts_with("FENCED"));
                worker.receive(self.link, &reply, now);
                self.input.advance(length);
            }
        }
    }

    fn write(&mut self, worker: &mut Worker, context: &mut Context) -> Result<()> {
        loop {
            if !self.is_fenced {
                worker.send(self.link, self.connection, &mut self.output);
            }
            if self.output.is_empty() {
                let _ = Pin::new(&mut self.stream).poll_flush(context)?;
                return Ok(());
            }
            match Pin::new(&mut self.stream).poll_write(context, &self.output)? {
                Poll::Ready(count) => drop(self.output.drain(..count)),
                Poll::Pending => return Ok(()),
            }
        }
    }
}

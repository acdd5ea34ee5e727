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
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::client::TlsStream;

use crate::{
    Run,
    oracle::Tick,
    protocol::{self, Reply},
    worker::Worker,
};

const MAX_HANDSHAKES_PER_THREAD: usize = 128;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

type Stream = TlsStream<TcpStream>;

/// What one thread's links know about the hosts, so that thousands of them do not all dial a dead one.
pub struct Dialler {
    run: Arc<Run>,
    handshakes: Semaphore,
    avoid_until: Vec<Cell<Instant>>,
}

impl Dialler {
    pub fn new(run: Arc<Run>) -> Self {
        let avoid_until = vec![Cell::new(Instant::now()); run.hosts.len()];
        Self { run, handshakes: Semaphore::new(MAX_HANDSHAKES_PER_THREAD), avoid_until }
    }

    /// `first` if it seems to be up, or else another host that does.
    fn choose(&self, first: Option<usize>) -> Option<usize> {
        let (hosts, now) = (self.avoid_until.len(), Instant::now());
        let offset = rand::random_range(0..hosts);
        let others = (0..hosts).map(|host| (host + offset) % hosts);
        first.into_iter().chain(others).find(|host| self.avoid_until[*host].get() <= now)
    }

    fn avoid(&self, host: usize, length: Duration) {
        self.avoid_until[host].set(Instant::now() + length);
    }

    async fn log_in(&self, host: usize, login: &[u8]) -> Result<Stream> {
        let patience = self.run.args.timeout;
        let handshake = async {
            let socket = TcpStream::connect(&self.run.hosts[host].address).await?;
            socket.set_nodelay(true)?;
            self.run.tls.connect(self.run.hosts[host].server_name.clone(), socket).await
        };
        let turn = self.handshakes.acquire().await;
        ensure!(self.choose(Some(host)) == Some(host), "it does not take connections");
        let outcome = timeout(patience, handshake).await;
        let mut stream = outcome
            .inspect_err(|_| self.avoid(host, patience))?
            .inspect_err(|_| self.avoid(host, RETRY_PAUSE))?;
        drop(turn);

        stream.write_all(login).await?;
        stream.flush().await?;
        let mut input = Vec::new();
        loop {
            ensure!(timeout(patience, stream.read_buf(&mut input)).await?? > 0, "it closed the connection");
            match protocol::parse(&input)? {
                Some((Reply::Ok, _)) => return Ok(stream),
                Some((reply, _)) => bail!("AUTH got {reply:?}"),
                None => {}
            }
        }
    }
}

/// Serves the worker's link number `link` until the thread ends.
pub async fn keep_connected(worker: Rc<RefCell<Worker>>, dialler: Rc<Dialler>, link: usize) {
    let run = &dialler.run;
    let mut login = b"*3\r\n$4\r\nAUTH\r\n".to_vec();
    let home = {
        let plan = &worker.borrow().tenants[link / usize::from(run.args.connections)].plan;
        [&plan.name, &plan.secret].iter().for_each(|word| protocol::string(&[word.as_bytes()], &mut login));
        (plan.host + usize::from(run.args.relay)) % run.hosts.len()
    };
    let mut prefers_home = true;
    loop {
        let Some(host) = dialler.choose(prefers_home.then_some(home)) else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        match dialler.log_in(host, &login).await {
            Ok(stream) => {
                let mut conversation = Conversation::new(stream, link, &mut worker.borrow_mut());
                let ended = poll_fn(|context| conversation.poll(&mut worker.borrow_mut(), context)).await;
                if let Ended::Silent = ended {
                    dialler.avoid(host, RETRY_PAUSE);
                }
                worker.borrow_mut().disconnected(link);
                prefers_home = !matches!(ended, Ended::Fenced) || host != home;
            }
            Err(error) => {
                worker.borrow_mut().last_error = format!("{}: {error:#}", run.hosts[host].name);
                // Every other attempt is at home, so that a restarted fleet is not left relaying everything.
                prefers_home = host != home || !prefers_home || !worker.borrow().links[link].has_connected;
                sleep(RETRY_PAUSE.mul_f64(rand::random_range(0.5..1.5))).await;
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
    link: usize,
    connection: Tick,
    input: BytesMut,
    output: Vec<u8>,
    is_fenced: bool,
}

impl Conversation {
    fn new(stream: Stream, link: usize, worker: &mut Worker) -> Self {
        let connection = worker.tick();
        worker.links[link].connection = Some(connection);
        worker.measurements.reconnects +=
            u64::from(std::mem::replace(&mut worker.links[link].has_connected, true));
        Self { stream, link, connection, input: BytesMut::new(), output: Vec::new(), is_fenced: false }
    }

    fn poll(&mut self, worker: &mut Worker, context: &mut Context) -> Poll<Ended> {
        // Replies first: a server that closes the connection has sent its last ones before.
        let is_open = self.read(worker, context).and_then(|()| self.write(worker, context)).is_ok();
        if self.is_fenced && !(is_open && worker.is_owed_replies(self.link)) {
            Poll::Ready(Ended::Fenced)
        } else if !is_open {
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
            while let Some((reply, length)) = protocol::parse(&self.input)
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

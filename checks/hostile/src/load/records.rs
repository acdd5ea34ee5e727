//! One client of a tenant's records. It keeps sending while replies are late, so that requests reach an
//! enclave after it has been replaced.

use super::{Workload, millis, request::Request};
use crate::client::records::{Connection, Frame, command, show};
use crate::recorder::Recorder;
use futures::{SinkExt, StreamExt};
use keelbox_chain::Record;
use keelbox_history::{Key, Operation, Outcome, Promise, Published, Receipt, Step, Tenant, Value};
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};
use std::collections::HashMap;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

const MAX_REQUESTS_IN_FLIGHT: usize = 128;
const SURGE_REQUESTS: u32 = 64;
const MAX_BURST_REQUESTS: u32 = 7;
/// One burst in this many ends by asking for a receipt, and so does every connection.
const BURSTS_PER_RECEIPT: u32 = 4;

/// A connection that has logged in, with what is needed to record its requests.
pub(super) struct Session<'a> {
    recorder: &'a Recorder,
    tenant: Tenant,
    secret: String,
    number: u64,
}

struct Sent {
    /// `None` asks for a receipt.
    request: Option<Request>,
    replies: usize,
    invoked: Duration,
}

pub(super) async fn client(workload: Arc<Workload>, tenant: Tenant, mut rng: StdRng) {
    let known = Mutex::default();
    while workload.goes_on(tenant).await {
        match Session::open(&workload.recorder, tenant, &mut rng).await {
            Some((session, connection)) => session.run(connection, &workload, &known, &mut rng).await,
            None => sleep(millis(&mut rng, 20..150)).await,
        }
    }
}

impl<'a> Session<'a> {
    /// Logs in through any host, and records a failure.
    pub async fn open(
        recorder: &'a Recorder,
        tenant: Tenant,
        rng: &mut StdRng,
    ) -> Option<(Self, Connection)> {
        let account = recorder.account(tenant);
        let session =
            Self { recorder, tenant, secret: account.secret.lock().clone(), number: recorder.unique() };
        let (address, invoked) = (recorder.any_endpoint(rng).records, recorder.now());
        match Connection::login(&recorder.dialler, &address, &account.name, &session.secret).await.ok()? {
            (connection, Frame::SimpleString(_)) => Some((session, connection)),
            (_, error) => {
                session.record(invoked, Vec::new(), session.interpret(invoked, &error));
                None
            }
        }
    }

    pub fn record(&self, invoked: Duration, steps: Vec<Step>, outcome: Outcome) {
        let (tenant, connection, returned) = (self.tenant, self.number, self.recorder.now());
        self.recorder.record(Operation { tenant, connection, invoked, returned, steps, outcome });
    }

    pub fn interpret(&self, invoked: Duration, error: &Frame) -> Outcome {
        self.recorder.interpret(self.tenant, &self.secret, invoked, &show(error))
    }

    /// Uses the connection for a few seconds, or until it fails.
    async fn run(
        &self,
        connection: Connection,
        workload: &Workload,
        known: &Mutex<HashMap<Key, Option<Value>>>,
        rng: &mut StdRng,
    ) {
        let (mut sink, mut stream) = connection.0.split();
        let (queue, mut sent) = mpsc::channel(MAX_REQUESTS_IN_FLIGHT);
        let leave = workload.stop.child_token();
        let (patience, end) = (millis(rng, 1500..8000), Instant::now() + millis(rng, 1000..8000));
        let leaves_on_error = rng.random_ratio(2, 3);
        let is_write = |sent: &Sent| {
            u64::from(sent.request.as_ref().is_some_and(|request| !request.intent().is_empty()))
        };
        let send = async {
            let queue = queue;
            let mut last = false;
            while !last {
                let burst = rng.random_range(1..=MAX_BURST_REQUESTS);
                let burst = tokio::select! {
                    () = sleep(workload.gap.mul_f64(f64::from(burst) * rng.random_range(0.0..2.0))) => burst,
                    () = workload.surge.notified() => SURGE_REQUESTS,
                    () = leave.cancelled() => 0,
                };
                last = burst == 0
                    || Instant::now() > end
                    || self.recorder.account(self.tenant).asleep.load(Relaxed);
                let receipt = last || rng.random_ratio(1, BURSTS_PER_RECEIPT);
                for index in 0..burst + u32::from(receipt) {
                    if queue.capacity() == 0 {
                        timeout_at(Instant::now() + patience, sink.flush()).await.ok()?.ok()?;
                    }
                    let place = queue.reserve().await.ok()?;
                    let request = (index < burst)
                        .then(|| Request::random(rng, self.recorder, self.tenant, &known.lock()));
                    let commands = match &request {
                        Some(request) => request.commands(&self.recorder.prefix),
                        None => vec![command(["KEELBOX.RECEIPT".into()])],
                    };
                    let sent = Sent { request, replies: commands.len(), invoked: self.recorder.now() };
                    let flying = workload.writes_in_flight.fetch_add(is_write(&sent), Relaxed);
                    workload.most_writes_in_flight.fetch_max(flying, Relaxed);
                    place.send(sent);
                    for command in commands {
                        timeout_at(Instant::now() + patience, sink.feed(command)).await.ok()?.ok()?;
                    }
                }
                timeout_at(Instant::now() + patience, sink.flush()).await.ok()?.ok()?;
            }
            Some(())
        };
        let receive = async {
            let mut broken = false;
            while let Some(request) = sent.recv().await {
                let (mut replies, deadline) = (Vec::new(), Instant::now() + patience);
                while !broken && replies.len() < request.replies {
                    match timeout_at(deadline, stream.next()).await {
                        Ok(Some(Ok(reply))) => replies.push(reply),
                        _ => broken = true,
                    }
                }
                if broken {
                    sent.close();
                }
                if broken || leaves_on_error && matches!(replies.last(), Some(Frame::Error(_))) {
                    leave.cancel();
                }
                workload.writes_in_flight.fetch_sub(is_write(&request), Relaxed);
                self.answered(&request, &replies, known);
            }
        };
        tokio::join!(send, receive);
    }

    fn answered(&self, sent: &Sent, replies: &[Frame], known: &Mutex<HashMap<Key, Option<Value>>>) {
        let intent = || sent.request.as_ref().map(Request::intent).unwrap_or_default();
        let understood = match (replies.get(sent.replies - 1), &sent.request) {
            (None, _) => return self.record(sent.invoked, intent(), Outcome::Unknown),
            (Some(error @ Frame::Error(_)), _) => {
                return self.record(sent.invoked, intent(), self.interpret(sent.invoked, error));
            }
            (Some(reply), None) => self.keep_receipt(sent.invoked, reply),
            (Some(_), Some(request)) => request.effects(replies).map(|effects| {
                for (steps, outcome) in effects {
                    for &(Step::Read(key, value) | Step::Write(key, value)) in &steps {
                        if outcome == Outcome::Done && key < Key::Record(super::request::FIRST_FRESH_KEY) {
                            known.lock().insert(key, value);
                        }
                    }
                    self.record(sent.invoked, steps, outcome);
                }
            }),
        };
        if understood.is_none() {
            let what = format!("{:?} got the replies {}", intent(), show(&Frame::Array(replies.into())));
            self.recorder.find(Promise::Interface, Some(self.tenant), what);
            self.record(sent.invoked, intent(), Outcome::Unknown);
        }
    }

    fn keep_receipt(&self, invoked: Duration, reply: &Frame) -> Option<()> {
        let Frame::BulkString(text) = reply else { return None };
        let record = Published::of(&Record::parse(hex::decode(text).ok()?.into()).ok()?);
        let (tenant, connection, returned) = (self.tenant, self.number, self.recorder.now());
        self.recorder.receipt(Receipt { tenant, connection, invoked, returned, record });
        Some(())
    }
}

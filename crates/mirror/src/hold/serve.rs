//! The mirror's end of the live and bulk links.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use keelbox_store::{Error, Persister};
use keelbox_wire::{Link, Receiver, rpc};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{
    Holder,
    copy::{Claim, Copy},
};
use crate::protocol::{Notice, Order, PIECE_BYTES, Request, Response, Span, Ticket, span};

/// How long a live link may carry nothing, not even a ping, before it is closed.
const SILENCE: Duration = Duration::from_secs(10);
/// The most notices in one write.
const NOTICES_AT_ONCE: usize = 1024;

/// The way back to one owner.
pub(crate) struct Line {
    /// Each answers an order, and an owner has a bounded number of those under way.
    notices: mpsc::UnboundedSender<Notice>,
    last_heard: Mutex<Instant>,
}

impl Line {
    pub fn tell(&self, notice: Notice) {
        drop(self.notices.send(notice));
    }

    pub fn last_heard(&self) -> Instant {
        *self.last_heard.lock()
    }
}

/// The attachments made on one live link, which end with it.
struct Session {
    holder: Arc<Holder>,
    line: Arc<Line>,
    copies: BTreeMap<Ticket, Arc<Copy>>,
    persister: Persister<(Arc<Copy>, Ticket, Span)>,
}

impl Session {
    async fn listen(&mut self, mut receiver: Receiver<Order>) -> io::Result<()> {
        let (mut touched, mut ended) = (Vec::new(), Vec::new());
        loop {
            let mut next = tokio::select! {
                biased;
                () = self.persister.next(&mut ended) => None,
                order = receiver.recv() => Some(order?),
            };
            for ((copy, ticket, span), outcome) in ended.drain(..) {
                match outcome.and_then(|()| copy.check_faults()) {
                    Ok(()) => self.line.tell(Notice::Synced(ticket, vec![span])),
                    Err(error) => copy.fault(&error),
                }
            }
            if next.is_some() {
                *self.line.last_heard.lock() = Instant::now();
            }
            // All that has arrived is queued before any work starts, so that it shares a sync.
            while let Some(order) = next {
                touched.extend(self.obey(order));
                next = receiver.try_recv().unwrap_or_default();
            }
            touched.drain(..).for_each(|copy: Arc<Copy>| copy.work());
            self.persister.submit();
        }
    }

    /// Returns the copy that has been given work.
    fn obey(&mut self, order: Order) -> Option<Arc<Copy>> {
        match order {
            Order::Attach { ticket, head, keep } => {
                let claim = Claim { ticket, line: self.line.clone() };
                let copy = self.holder.learn(&head).filter(|copy| copy.attach(&head, claim, keep))?;
                self.holder.tickets.lock().insert(ticket, copy.clone());
                self.copies.insert(ticket, copy.clone());
                Some(copy)
            }
            Order::Put(ticket, chunk) => {
                let copy = self.copies.get(&ticket)?.clone();
                // Until the comparison is done, a put must wait behind whatever else is queued for the folder.
                if !copy.is_compared(ticket) {
                    copy.queue_put(ticket, chunk);
                    return Some(copy);
                }
                let span = span(&chunk);
                match copy.accept(ticket, chunk) {
                    Ok(buffered) => {
                        self.persister.push(buffered, &copy.sealed_key, (copy.clone(), ticket, span))
                    }
                    Err(error) => copy.fault(&error),
                }
                None
            }
            Order::Remove(ticket, segments) => {
                self.copies.get(&ticket).inspect(|copy| copy.queue_removal(ticket, segments)).cloned()
            }
            Order::Detach(ticket) => {
                self.holder.tickets.lock().remove(&ticket);
                self.copies.remove(&ticket)?.detach(ticket, "the owner has let go");
                None
            }
            Order::Ping => {
                self.line.tell(Notice::Pong(self.holder.host.log.store().headroom().room_for_mirrors()));
                None
            }
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        while let Some(&ticket) = self.copies.keys().next() {
            self.obey(Order::Detach(ticket));
        }
    }
}

impl Holder {
    pub async fn serve_live(self: Arc<Self>, link: Link) {
        self.host.log.first_replay().await;
        let (mut sender, receiver) = link.split::<Notice, Order>();
        let (notices, mut outbox) = mpsc::unbounded_channel();
        let line = Arc::new(Line { notices, last_heard: Mutex::new(Instant::now()) });
        let persister = Persister::new(self.host.log.clone());
        let mut session = Session { holder: self, persister, line: line.clone(), copies: BTreeMap::new() };
        let answer = async {
            let mut batch = Vec::new();
            while outbox.recv_many(&mut batch, NOTICES_AT_ONCE).await > 0 {
                batch.drain(..).try_for_each(|notice| sender.feed(&notice))?;
                sender.flush().await?;
            }
            Ok(())
        };
        let silence = async {
            while line.last_heard().elapsed() < SILENCE {
                sleep_until(line.last_heard() + SILENCE).await;
            }
            Err(io::ErrorKind::TimedOut.into())
        };
        let ended = tokio::select! {
            biased;
            ended = session.listen(receiver) => ended,
            ended = answer => ended,
            ended = silence => ended,
        };
        tracing::debug!(?ended, "the link from an owner closed");
    }

    pub async fn serve_bulk(self: Arc<Self>, link: Link) {
        self.host.log.first_replay().await;
        rpc::serve(link, |request| self.clone().answer_fully(request)).await;
    }

    /// Denies having bytes only once the log of every other process on this disk has been looked through too.
    async fn answer_fully(self: Arc<Self>, request: Request) -> Response {
        let again = matches!(request, Request::Read { .. }).then(|| request.clone());
        match (self.clone().answer_in_turn(request).await, again) {
            (Response::Absent, Some(request)) if self.host.log.replay().await => {
                self.answer_in_turn(request).await
            }
            (Response::Absent, _) => Response::Failed,
            (response, _) => response,
        }
    }

    async fn answer_in_turn(self: Arc<Self>, request: Request) -> Response {
        if let Request::Put { chunks, is_refill: true, .. } = &request {
            self.host.incoming.take(chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum()).await;
        }
        let copy = match &request {
            Request::Put { ticket, .. } => self.tickets.lock().get(ticket).cloned(),
            Request::Read { head, .. } | Request::Seed { head, .. } => {
                self.copies.lock().get(&head.tenant()).cloned()
            }
        };
        let (machine, answer) = (self.host.machine.clone(), move || self.answer(request));
        match copy {
            Some(copy) => copy.bulk_threads.run(&machine, answer).await.unwrap_or(Response::Failed),
            None => machine.blocking(answer).await,
        }
    }

    /// Blocking.
    fn answer(&self, request: Request) -> Response {
        match request {
            Request::Put { ticket, chunks, .. } => {
                let Some(copy) = self.tickets.lock().get(&ticket).cloned() else { return Response::Failed };
                copy.store(ticket, &chunks)
                    .inspect_err(|error| copy.fault(error))
                    .map_or(Response::Failed, |_| Response::Synced)
            }
            Request::Read { head, segment, offset, max_bytes } => {
                let Some(folder) = self.host.folder(&head) else { return Response::Absent };
                match folder.read(segment, offset, max_bytes.min(PIECE_BYTES) as usize) {
                    Ok(chunk) => Response::Chunk(chunk),
                    Err(Error::Mismatch(_)) => Response::Absent,
                    Err(_) => Response::Failed,
                }
            }
            Request::Seed { head, chunk } => {
                let Some(folder) = self.host.folder(&head) else { return Response::Failed };
                // A folder goes on failing until it has been compared, and a refused tenant has no owner to ask for
                // that. Any claim ends first, as it may have lost bytes and would no longer hear of it.
                if chunk.offset == 0
                    && let Err(error) = folder.sync()
                {
                    let copy = self.copies.lock().get(&head.tenant()).cloned();
                    copy.inspect(|copy| copy.fault(&error));
                    if folder.holdings().is_err() {
                        return Response::Failed;
                    }
                }
                let failed_syncs = folder.failed_syncs();
                let is_stored = folder.put(&chunk).and_then(|()| folder.sync()).is_ok();
                if is_stored && folder.failed_syncs() == failed_syncs {
                    Response::Synced
                } else {
                    Response::Failed
                }
            }
        }
    }
}

//! The sending end of a pair's link.
//!
//! Whoever has something to send writes it to the socket, and never waits. The link's own task is woken only for
//! what could not go then, or is in no hurry. The link has no pace of its own: commits come once a batch, and answers once a sync.

use std::{
    collections::VecDeque,
    io,
    pin::{Pin, pin},
    task::{Context, Poll, Waker},
    time::Duration,
};

use keelbox_store::Chunk;
use keelbox_wire::Sender;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::{
    task::coop::unconstrained,
    time::{Instant, Sleep, sleep_until},
};

use crate::protocol::{Frame, Notice, Order, PIECE_BYTES, Span, Ticket};

/// A link that has carried no commit or answer for this long is not worth waiting on for a ride.
const LONGEST_RIDE_WAIT: Duration = Duration::from_millis(10);
/// More take longer to encode and encrypt than to hand to the link's task.
const MAX_INLINE_ORDERS: usize = 8;

pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    /// `None` once the link has ended.
    writer: Mutex<Option<Writer>>,
}

struct Queue {
    orders: VecDeque<Order>,
    /// Commits that wait for their batch. No answer or heartbeat takes them along, which would cost the mirror a sync.
    unbatched: VecDeque<Order>,
    /// These go ahead of the orders, so that a backlog of commits delays no answer and never looks like silence.
    others: Vec<Frame>,
    /// A write waits for one of `others`.
    is_urgent: bool,
    /// When the others must go, if no message has taken them along.
    riders_due: Option<Instant>,
    /// When a message last went that a write waited for.
    busy_at: Option<Instant>,
    /// Wakes the link's task.
    waker: Waker,
}

struct Writer {
    sender: Sender<Frame>,
    is_flushing: bool,
    /// Set while something waits for a ride. It is dropped when that goes sooner, so that it wakes nobody.
    timer: Option<Pin<Box<Sleep>>>,
    failure: Option<io::Error>,
    messages: Counter,
}

impl Outbox {
    pub fn new(sender: Sender<Frame>, messages: Counter) -> Self {
        let queue = Queue {
            orders: VecDeque::new(),
            unbatched: VecDeque::new(),
            others: Vec::new(),
            is_urgent: false,
            riders_due: None,
            busy_at: None,
            waker: Waker::noop().clone(),
        };
        let writer = Writer { sender, is_flushing: false, timer: None, failure: None, messages };
        Self { queue: Mutex::new(queue), writer: Mutex::new(Some(writer)) }
    }

    /// Queues a commit for the next [`send_batch`](Self::send_batch).
    pub fn put(&self, ticket: Ticket, chunks: &[Chunk]) {
        self.queue.lock().unbatched.extend(chunks.iter().map(|chunk| Order::Put(ticket, chunk.clone())));
    }

    /// A batch that is long or may `linger` is left to the link's task, which in a burst runs beside the caller.
    pub fn send_batch(&self, linger: Duration) {
        let mut queue = self.queue.lock();
        queue.close_batch(linger);
        if linger.is_zero() && queue.orders.len() <= MAX_INLINE_ORDERS {
            drop(queue);
            self.flush();
        } else if !queue.orders.is_empty() {
            queue.waker.wake_by_ref();
        }
    }

    /// Has the link's task send an order at once, behind the commits so far.
    pub fn order(&self, order: Order) {
        let mut queue = self.queue.lock();
        queue.close_batch(Duration::ZERO);
        queue.orders.push_back(order);
        queue.waker.wake_by_ref();
    }

    /// Has the link's task send a notice at once.
    pub fn tell(&self, notice: Notice) {
        self.send_soon(Frame::Notice(notice));
    }

    /// Has the link's task send a frame at once, ahead of any orders.
    pub fn send_soon(&self, frame: Frame) {
        let mut queue = self.queue.lock();
        queue.others.push(frame);
        queue.is_urgent = true;
        queue.waker.wake_by_ref();
    }

    /// For the link's task, which sends it at the end of its turn.
    pub fn answer(&self, ticket: Ticket, span: Span) {
        let mut queue = self.queue.lock();
        queue.others.push(Frame::Notice(Notice::Synced(ticket, vec![span])));
        queue.is_urgent = true;
    }

    /// Sends something that no write waits for. On a busy link it goes with the next message.
    pub fn ride(&self, frame: Frame) {
        let mut queue = self.queue.lock();
        queue.others.push(frame);
        let due = queue.busy_at.map_or_else(Instant::now, |busy| busy + LONGEST_RIDE_WAIT);
        queue.riders_due.get_or_insert(due);
        drop(queue);
        self.flush();
    }

    /// Sends what is due, and leaves the rest to the link's task.
    pub fn flush(&self) {
        let queue = self.queue.lock();
        if queue.orders.is_empty() && queue.others.is_empty() {
            return;
        }
        let waker = queue.waker.clone();
        drop(queue);
        let Some(mut writer) = self.writer.try_lock() else { return waker.wake() };
        if let Some(writer) = writer.as_mut().filter(|writer| writer.failure.is_none())
            && let Poll::Ready(error) = self.write(writer, &mut Context::from_waker(&waker))
        {
            writer.failure = Some(error);
            waker.wake();
        }
    }

    /// For the link's task. Sends what is due, and is ready only when the link has failed.
    pub fn poll_send(&self, context: &mut Context) -> Poll<io::Error> {
        self.queue.lock().waker.clone_from(context.waker());
        match &mut *self.writer.lock() {
            Some(writer) => writer.failure.take().map_or_else(|| self.write(writer, context), Poll::Ready),
            None => Poll::Ready(io::ErrorKind::NotConnected.into()),
        }
    }

    /// Lets go of the socket. Whatever is queued from now on goes nowhere.
    pub fn close(&self) {
        *self.writer.lock() = None;
    }

    fn write(&self, writer: &mut Writer, context: &mut Context) -> Poll<io::Error> {
        loop {
            if writer.is_flushing {
                // A caller that has used up its share of the runtime would otherwise never get to send.
                let flushed = pin!(unconstrained(writer.sender.flush())).poll(context);
                if let Err(error) = std::task::ready!(flushed) {
                    return Poll::Ready(error);
                }
                writer.is_flushing = false;
            }
            let (mut queue, now) = (self.queue.lock(), Instant::now());
            let is_urgent = queue.is_urgent || !queue.orders.is_empty();
            let Some(due) = is_urgent.then_some(now).or(queue.riders_due) else { return Poll::Pending };
            if due > now {
                drop(queue);
                writer.timer.take_if(|timer| timer.deadline() != due);
                let timer = writer.timer.get_or_insert_with(|| Box::pin(sleep_until(due)));
                std::task::ready!(timer.as_mut().poll(context));
                continue;
            }
            let frames = queue.take(now);
            drop(queue);
            if let Err(error) = frames.iter().try_for_each(|frame| writer.sender.feed(frame)) {
                return Poll::Ready(error);
            }
            (writer.is_flushing, writer.timer) = (true, None);
            writer.messages.inc();
        }
    }
}

impl Queue {
    fn close_batch(&mut self, linger: Duration) {
        if !self.unbatched.is_empty() {
            self.orders.push_back(Order::Linger(linger));
        }
        self.orders.append(&mut self.unbatched);
    }

    /// The frames of the next message. Orders past its size stay for the one after, which is then due at once.
    fn take(&mut self, now: Instant) -> Vec<Frame> {
        if std::mem::take(&mut self.is_urgent) || !self.orders.is_empty() {
            self.busy_at = Some(now);
        }
        self.riders_due = None;
        let (mut frames, mut bytes) = (std::mem::take(&mut self.others), 0);
        while let Some(order) = self.orders.pop_front_if(|_| bytes < PIECE_BYTES) {
            if let Order::Put(_, chunk) = &order {
                bytes += chunk.bytes.len() as u64;
            }
            frames.push(Frame::Order(order));
        }
        frames
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, sync::Arc};

    use keelbox_wire::Link;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_rider_waits_only_on_a_busy_link_and_goes_with_its_next_message() {
        let (near, far) = tokio::io::duplex(1 << 16);
        let ((sender, _), messages) = (Link::new(Box::new(near)).split::<_, Frame>(), Counter::default());
        let (_, mut receiver) = Link::new(Box::new(far)).split::<Frame, Frame>();
        let outbox = Arc::new(Outbox::new(sender, messages.clone()));
        let of_task = outbox.clone();
        tokio::spawn(poll_fn(move |context| of_task.poll_send(context)));
        let (ride, order) =
            (|| outbox.ride(Frame::Show(Vec::new())), || outbox.order(Order::Detach(Ticket([0; 12]))));
        // How long so many frames take to come, and in how many messages all so far have.
        let mut take = async |frames| {
            let began = Instant::now();
            for _ in 0..frames {
                tokio::time::timeout(2 * LONGEST_RIDE_WAIT, receiver.recv()).await.unwrap().unwrap();
            }
            (began.elapsed(), messages.get())
        };
        ride();
        assert_eq!(take(1).await, (Duration::ZERO, 1));
        order();
        assert_eq!(take(1).await, (Duration::ZERO, 2));
        ride();
        order();
        assert_eq!(take(2).await, (Duration::ZERO, 3));
        ride();
        assert_eq!(take(1).await, (LONGEST_RIDE_WAIT, 4));
        ride();
        assert_eq!(take(1).await, (Duration::ZERO, 5));
    }
}

//! A carrier of TLS links. It has one link until the path seems to lose packets.
//!
//! A lost packet holds up all that is behind it on its link, and halves that link's window. So on such a path there is a
//! link for each message of a round trip. They are used in turn, each within the window that it is sure to have, and one
//! that has something overdue is passed over.

use std::{
    collections::VecDeque,
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Wake, Waker},
    time::Duration,
};

use futures::task::AtomicWaker;
use keelbox_machine::level::Level;
use tokio::time::Instant;

use super::{Carrier, PIECE_BYTES, Room, window::Window};
use crate::{
    Claims,
    budget::{LEAST_ROUND, PACKET_BYTES},
    group::Surroundings,
    link::{Event, ReplicaLink},
    pacer::Pacer,
    protocol::HEARTBEAT,
    witness_protocol::{MAX_LINKS, Question, Testified, WITNESS_KEEPALIVE, WITNESS_SERVICE},
};

/// The id of a question that only tries a link, or keeps it open.
const OWN_PROBE: u64 = 0;
/// Spare links are closed once the path has seemed clean for so long.
const SPARES_KEPT: Duration = Duration::from_secs(60);
/// A spare link is probed this often, and dialled again if it answers nothing for as long.
const SPARE_PATIENCE: Duration = WITNESS_KEEPALIVE.saturating_mul(3);
/// Links whose windows were cut are dialled afresh, one in so many links at each review. TCP would widen them only by a
/// packet in each round trip that they spend full.
const LINKS_PER_RENEWAL: usize = 6;

pub(crate) struct Streams {
    around: Arc<Surroundings>,
    group: usize,
    member: usize,
    /// Never empty. The first carries everything while it is not spreading, since riders must then keep their order.
    links: Vec<Link>,
    waiting: Arc<AtomicWaker>,
    is_open: bool,
    queued: Vec<Question>,
    is_spreading: bool,
    /// When it last had a use for spare links.
    spread: Instant,
    /// Pieces since the last review, and in the period before it. A small flush counts as one.
    pieces: [usize; 2],
    delays: Pacer,
    /// For how long the replica had the question that it answered last.
    held: Duration,
}

struct Link {
    link: ReplicaLink<Question, Testified>,
    bell: Arc<Bell>,
    waker: Waker,
    /// `None` while it is being dialled.
    used: Option<Instant>,
    /// It is the first, or has had testimony. A witness gives none on a link until it has judged the greeting there.
    is_usable: bool,
    /// Oldest first.
    unanswered: VecDeque<Flight>,
    window: Window,
}

struct Flight {
    id: u64,
    at: Instant,
    /// Those of its flush, if it was the last question in that, and all that were then under way on its link.
    packets: usize,
    load: usize,
}

/// Only a link whose bell has rung is polled.
struct Bell {
    is_rung: AtomicBool,
    waiting: Arc<AtomicWaker>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.is_rung.store(true, SeqCst);
        self.waiting.wake();
    }
}

impl Streams {
    pub fn new(around: &Arc<Surroundings>, group: usize, member: usize) -> Self {
        let now = Instant::now();
        let mut streams = Self {
            around: around.clone(),
            group,
            member,
            links: Vec::new(),
            waiting: Arc::default(),
            is_open: false,
            queued: Vec::new(),
            is_spreading: false,
            spread: now,
            pieces: [0; 2],
            delays: Pacer::new(now),
            held: Duration::ZERO,
        };
        streams.add_link();
        streams
    }

    fn add_link(&mut self) {
        let bell = Arc::new(Bell { is_rung: true.into(), waiting: self.waiting.clone() });
        self.links.push(Link {
            link: ReplicaLink::new(self.around.clone(), WITNESS_SERVICE, self.group, self.member),
            waker: bell.clone().into(),
            bell,
            used: None,
            is_usable: false,
            unanswered: VecDeque::new(),
            window: Window::NEW,
        });
        self.waiting.wake();
    }

    fn add_spares(&mut self) {
        let in_a_round = self.pieces[1] as f64 * self.round().div_duration_f64(HEARTBEAT);
        self.add_links((2 + (in_a_round * 2.0) as usize).min(MAX_LINKS));
    }

    /// A replica of level 9 takes too few links.
    fn add_links(&mut self, wanted: usize) {
        while self.is_open && self.links.len() < wanted && self.around.machine.levels.allow(Level::TEN) {
            self.add_link();
        }
    }

    fn round(&self) -> Duration {
        self.delays.base().unwrap_or_default().max(LEAST_ROUND)
    }

    /// The usable links that have nothing overdue, with their positions.
    fn flowing(&self, now: Instant) -> impl Iterator<Item = (usize, &Link)> + Clone {
        let patience = self.delays.base().unwrap_or(Duration::MAX / 2) + self.held + self.round() / 4;
        let is_flowing = move |link: &Link| link.unanswered.front().is_none_or(|it| now - it.at <= patience);
        self.links.iter().enumerate().filter(move |(_, link)| link.is_usable && is_flowing(link))
    }

    /// The link for so many packets.
    fn choose(&self, packets: usize, now: Instant) -> usize {
        let fitting = self.flowing(now).filter(|(_, link)| link.room() >= packets);
        let usable = || self.links.iter().enumerate().filter(|(_, link)| link.is_usable);
        fitting
            .min_by_key(|(_, link)| (!link.unanswered.is_empty(), link.used))
            .or_else(|| self.flowing(now).max_by_key(|(_, link)| link.room()))
            .or_else(|| usable().min_by_key(|(_, link)| link.load()))
            .map_or(0, |(position, _)| position)
    }

    /// A link for the last of `questions`, and the first of them that goes there too.
    fn place(&self, questions: &[Question], now: Instant) -> (usize, usize) {
        // A window is only an estimate, so none is filled that need not be.
        let position = self.choose(packets(questions) + 1, now);
        let (room, last) = (self.links[position].room(), questions.len() - 1);
        (position, (0..last).find(|&first| packets(&questions[first..]) < room).unwrap_or(last))
    }

    fn note_answer(&mut self, position: usize, answer: &Testified, now: Instant) {
        let (round, link) = (self.round(), &mut self.links[position]);
        link.is_usable |= answer.testimony.is_some();
        let flight = link.unanswered.iter().position(|it| it.id == answer.id);
        let Some(Flight { at, load, .. }) = flight.and_then(|it| link.unanswered.remove(it)) else { return };
        let delay = (now - at).saturating_sub(answer.held);
        self.delays.note(delay, now);
        if delay <= self.delays.base().unwrap_or(delay) + round / 8 {
            link.window.note_timely(load);
        }
        self.held = answer.held;
    }

    /// Leaves only one link, which is being dialled.
    fn close_around(&mut self, position: usize) {
        self.links.swap(0, position);
        self.links.truncate(1);
        self.links[0].forget();
        self.queued.clear();
        (self.is_open, self.delays) = (false, Pacer::new(Instant::now()));
    }

    fn has_other_than(&self, position: usize) -> bool {
        self.links.iter().enumerate().any(|(other, link)| other != position && link.is_usable)
    }
}

impl Carrier for Streams {
    fn poll_event(&mut self, context: &mut Context, now: Instant) -> Option<Event<Testified>> {
        self.waiting.register(context.waker());
        while let Some(position) = self.links.iter().position(|link| link.bell.is_rung.load(SeqCst)) {
            match self.links[position].poll_event(now) {
                None => {}
                Some(Event::Opened) => {
                    let link = &mut self.links[position];
                    link.used = Some(now);
                    if !mem::replace(&mut self.is_open, true) {
                        link.is_usable = true;
                        return Some(Event::Opened);
                    }
                    link.probe(now);
                }
                Some(Event::Message(answer)) => {
                    self.note_answer(position, &answer, Instant::now());
                    if answer.id != OWN_PROBE {
                        return Some(Event::Message(answer));
                    }
                }
                Some(Event::Closed) if self.links[position].is_usable => {
                    self.close_around(position);
                    return Some(Event::Closed);
                }
                Some(Event::Closed) => self.links[position].forget(),
            }
            // The task has used up its share of the runtime, and every link would ring again at once.
            if !tokio::task::coop::has_budget_remaining() {
                context.waker().wake_by_ref();
                break;
            }
        }
        None
    }

    fn send(&mut self, question: Question) {
        self.queued.extend(self.is_open.then_some(question));
    }

    fn poll_flush(&mut self, _: &mut Context, now: Instant) {
        if self.queued.is_empty() {
            return;
        }
        let mut queued = mem::take(&mut self.queued);
        self.pieces[0] += queued.iter().map(|it| it.claims.size()).sum::<usize>() / PIECE_BYTES + 1;
        // The newest come first to the links. Repeats are older, and can better bear a link that is full.
        let mut rest = &queued[..];
        while !rest.is_empty() {
            let (position, first) = if self.is_spreading { self.place(rest, now) } else { (0, 0) };
            self.links[position].send(&rest[first..], now);
            rest = &rest[..first];
        }
        queued.clear();
        self.queued = queued;
    }

    fn note_loss(&mut self, id: u64, now: Instant) {
        for Link { unanswered, window, .. } in &mut self.links {
            unanswered
                .iter()
                .filter(|it| it.id == id)
                .for_each(|it| window.note_overtaken(it.load, it.at, now));
        }
    }

    fn note_flood(&mut self, now: Instant) {
        (self.links[0].window, self.spread) = (Window::unknown(now), now);
        self.add_links(2);
    }

    fn shed_spares(&mut self) -> bool {
        self.set_spreading(false);
        self.links.split_off(1).iter().flat_map(|link| &link.unanswered).any(|it| it.id != OWN_PROBE)
    }

    fn redial(&mut self) {
        self.links[0].link.redial();
        self.close_around(0);
    }

    fn room(&self, now: Instant) -> Option<Room> {
        if !self.is_spreading || !self.has_other_than(0) {
            return None;
        }
        let (mut best, mut next, mut free, mut used) = (0, 0, 0, 0);
        for (room, load) in self.flowing(now).map(|(_, link)| (link.room(), link.load())) {
            (best, next, free, used) = (best.max(room), next.max(best.min(room)), free + room, used + load);
        }
        let [for_one, free, used] = [next, free, used].map(|packets| packets * PACKET_BYTES);
        Some(Room { for_one, free, used })
    }

    fn review(&mut self, may_widen: bool, now: Instant) {
        self.pieces = [0, self.pieces[0]];
        if self.is_spreading {
            self.spread = now;
            self.add_spares();
        }
        if self.links.len() == 1 {
            return;
        }
        let is_uncut = |link: &Link| link.is_usable && link.window.cut.is_none();
        if let Some(uncut) = self.links.iter().position(is_uncut).filter(|_| !self.is_spreading) {
            self.links.swap(0, uncut);
        }
        let mut renewals = if may_widen { self.links.len().div_ceil(LINKS_PER_RENEWAL) } else { 0 };
        for position in (0..self.links.len()).rev() {
            let is_spare = self.has_other_than(position) && (self.is_spreading || position > 0);
            let link = &mut self.links[position];
            let waited = link.unanswered.front().map(|it| now - it.at);
            if is_spare && waited.is_none() && now - self.spread >= SPARES_KEPT {
                self.links.remove(position);
            } else if is_spare
                && waited.map_or(link.window.cut.is_some() && renewals > 0, |it| it >= SPARE_PATIENCE)
            {
                renewals = renewals.saturating_sub(1);
                link.link.redial();
                link.forget();
            } else if waited.is_none()
                && link.used.is_some_and(|it| !link.is_usable || now - it >= SPARE_PATIENCE)
            {
                link.probe(now);
            }
        }
    }

    fn set_spreading(&mut self, is_spreading: bool) {
        match (mem::replace(&mut self.is_spreading, is_spreading), is_spreading) {
            (false, true) => {
                self.spread = Instant::now();
                // Nothing has shown what became of its window while it was alone.
                self.links[0].window = Window::unknown(self.spread);
                self.add_spares();
            }
            (true, false) => {
                let widest = self.choose(usize::MAX, Instant::now());
                self.links.swap(0, widest);
            }
            _ => {}
        }
    }
}

fn packets(questions: &[Question]) -> usize {
    questions.iter().map(|it| it.claims.size()).sum::<usize>() / PACKET_BYTES + 1
}

impl Link {
    fn poll_event(&mut self, now: Instant) -> Option<Event<Testified>> {
        self.bell.is_rung.store(false, SeqCst);
        let context = &mut Context::from_waker(&self.waker);
        let event = self.link.poll_event(context, now);
        match event {
            Some(_) => self.bell.is_rung.store(true, SeqCst),
            // It may have rung for room to write.
            None => self.link.poll_flush(context),
        }
        event
    }

    fn send(&mut self, questions: &[Question], now: Instant) {
        let packets = packets(questions);
        let (load, context) = (self.load() + packets, &mut Context::from_waker(&self.waker));
        for (position, question) in questions.iter().enumerate() {
            self.link.send(question);
            let packets = if position + 1 == questions.len() { packets } else { 0 };
            self.unanswered.push_back(Flight { id: question.id, at: now, packets, load });
            // A probe times the path, and no part of a TLS record is read before all of it has come.
            if packets > 0 || question.claims.count() == 0 {
                self.link.poll_flush(context);
            }
        }
        self.used = Some(now);
    }

    fn probe(&mut self, now: Instant) {
        self.send(&[Question { id: OWN_PROBE, claims: Claims::default() }], now);
    }

    fn load(&self) -> usize {
        self.unanswered.iter().map(|it| it.packets).sum()
    }

    /// In packets.
    fn room(&self) -> usize {
        self.window.packets.saturating_sub(self.load())
    }

    /// It is being dialled again.
    fn forget(&mut self) {
        (self.used, self.is_usable, self.window) = (None, false, Window::NEW);
        self.unanswered.clear();
        self.waker.wake_by_ref();
    }
}

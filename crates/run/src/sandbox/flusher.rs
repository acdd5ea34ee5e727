//! Orders to the [`super::syncer`] that must hold up no other, and pins that keep pages in the cache.
//!
//! Each gets a thread of its own in the sandbox's first process. All share one channel, and an answer has its order's
//! number. So any number of them can wait at no cost in descriptors, which are limited even on their way through a
//! socket, and there for all processes of a user together.

use super::channel::Channel;
use super::syncer::{self, Answer, DONE, Files, Found, Keeper, Order};
use crate::sys;
use parking_lot::Mutex;
use rustix::fs::{self, Advice, OFlags};
use rustix::pipe::{self, SpliceFlags};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::{io, thread};

#[derive(Serialize, Deserialize)]
enum Request {
    Order(Order),
    Pin(Page),
    /// It has the pin's number, and gets no answer.
    Unpin,
}

#[derive(Serialize, Deserialize)]
struct Page {
    alias: u64,
    /// Any of its bytes.
    at: u64,
}

type Outcome = Result<Answer, String>;
/// `None` once the sandbox has ended.
type Waiting = Mutex<Option<HashMap<u64, mpsc::Sender<Outcome>>>>;

/// The outer end. Its calls block until the order is done.
pub struct Flusher {
    requests: mpsc::Sender<(u64, Request)>,
    waiting: Arc<Waiting>,
    next: AtomicU64,
}

/// Keeps a page in the cache until it is dropped.
pub struct Pin {
    number: u64,
    requests: mpsc::Sender<(u64, Request)>,
}

impl Drop for Pin {
    fn drop(&mut self) {
        let _ = self.requests.send((self.number, Request::Unpin));
    }
}

impl Flusher {
    pub(super) fn start(channel: Channel) -> io::Result<Self> {
        let (channel, waiting) = (Arc::new(channel), Arc::new(Waiting::new(Some(HashMap::new()))));
        let (requests, to_send) = mpsc::channel::<(u64, Request)>();
        let (sender, waiters) = (channel.clone(), waiting.clone());
        // A pin is dropped under a lock, so it cannot wait for room in the channel.
        thread::Builder::new().spawn(move || {
            for request in to_send {
                if let Err(error) = sender.send(&request, None) {
                    deliver(&waiters, request.0, Err(error.to_string()));
                }
            }
        })?;
        let waiters = waiting.clone();
        thread::Builder::new().spawn(move || {
            while let Ok(Some(((number, outcome), _))) = channel.receive() {
                deliver(&waiters, number, outcome);
            }
            *waiters.lock() = None;
        })?;
        Ok(Self { requests, waiting, next: AtomicU64::new(0) })
    }

    pub fn order(&self, order: Order) -> io::Result<()> {
        self.ask(self.next.fetch_add(1, Relaxed), Request::Order(order)).map(drop)
    }

    /// For [`Order::WriteBack`]. `None` if the alias has lapsed.
    pub fn find(&self, order: Order) -> io::Result<Option<Found>> {
        syncer::decode(self.ask(self.next.fetch_add(1, Relaxed), Request::Order(order))?)
    }

    /// Pins the page of the byte `at`.
    pub fn pin(&self, alias: u64, at: u64) -> io::Result<Pin> {
        let pin = Pin { number: self.next.fetch_add(1, Relaxed), requests: self.requests.clone() };
        self.ask(pin.number, Request::Pin(Page { alias, at })).map(|_| pin)
    }

    fn ask(&self, number: u64, request: Request) -> io::Result<Answer> {
        let (answer, answered) = mpsc::channel();
        self.waiting.lock().as_mut().ok_or_else(syncer::killed)?.insert(number, answer);
        self.requests.send((number, request)).map_err(|_| syncer::killed())?;
        answered.recv().map_err(|_| syncer::killed())?.map_err(io::Error::other)
    }
}

fn deliver(waiting: &Waiting, number: u64, outcome: Outcome) {
    if let Some(waiter) = waiting.lock().as_mut().and_then(|all| all.remove(&number)) {
        let _ = waiter.send(outcome);
    }
}

/// Runs inside. Call it before this process opens any file of the volume: see [`start_pinner`].
pub(super) fn start_obeying(channel: Channel, files: Files) -> io::Result<()> {
    let (pinner, channel) = (start_pinner(channel.0.try_clone()?)?, Arc::new(channel));
    let obey = move || {
        let mut pins = HashMap::new();
        while let Ok(Some(((number, request), _))) = channel.receive() {
            let started = match request {
                Request::Order(order) => {
                    let (channel, files) = (channel.clone(), files.clone());
                    let work = move || answer(&channel, number, Keeper::new(files).carry_out(order));
                    thread::Builder::new().spawn(work).map(drop)
                }
                Request::Pin(page) => {
                    let (hold, unpinned) = mpsc::channel();
                    pins.insert(number, hold);
                    pinner.send((number, page, unpinned)).map_err(|_| syncer::killed())
                }
                Request::Unpin => {
                    pins.remove(&number);
                    continue;
                }
            };
            if let Err(error) = started {
                answer(&channel, number, Err(error));
            }
        }
    };
    thread::Builder::new().spawn(obey).map(drop)
}

fn answer(channel: &Channel, number: u64, done: io::Result<Answer>) {
    let outcome: Outcome = done.map_err(|error| error.to_string());
    let _ = channel.send(&(number, outcome), None);
}

/// Gives each pin a table of descriptors of its own, so that no limit on those counts the pins.
///
/// A new table starts as a copy. Closing the copy of a file's descriptor can need the file's lock, which a punch holds
/// until its edges are pinned. So the copies are made of a table that never has a file.
fn start_pinner(channel: OwnedFd) -> io::Result<mpsc::Sender<(u64, Page, mpsc::Receiver<()>)>> {
    let (pinner, pins) = mpsc::channel::<(u64, Page, mpsc::Receiver<()>)>();
    sys::spawn_with_only([channel], |[channel]| {
        let channel = Channel(channel);
        for (number, page, unpinned) in pins {
            let hold = move |[channel]: [OwnedFd; 1]| {
                let mut held = Held::default();
                answer(&Channel(channel), number, held.pin(&page));
                // That has let the punch end.
                held.file = None;
                let _ = unpinned.recv();
            };
            if let Err(error) = channel.0.try_clone().and_then(|copy| sys::spawn_with_only([copy], hold)) {
                answer(&channel, number, Err(error));
            }
        }
    })?;
    Ok(pinner)
}

#[derive(Default)]
struct Held {
    file: Option<OwnedFd>,
    /// It has the page.
    pipe: Option<io::PipeReader>,
}

impl Held {
    fn pin(&mut self, &Page { alias, mut at }: &Page) -> io::Result<Answer> {
        self.file = syncer::open(alias, OFlags::RDONLY | OFlags::CLOEXEC)?;
        let Some(file) = &self.file else { return Ok(None) };
        let (reader, writer) = io::pipe()?;
        // The room in a user's pipes is limited too.
        pipe::fcntl_setpipe_size(&writer, 1)?;
        self.pipe = Some(reader);
        fs::fadvise(file, 0, None, Advice::Random)?;
        pipe::splice(file, Some(&mut at), writer, None, 1, SpliceFlags::empty())?;
        Ok(DONE)
    }
}

//! A path that loses packets or is narrow, and what a TCP sender with Reno makes of it.
//!
//! A packet's whole fate is drawn when it is first sent. Acknowledgements are never lost, delayed or queued.

use std::{cmp::Reverse, collections::BinaryHeap};

use rand::{Rng, rngs::SmallRng};

use super::Millis;

/// The most that one packet carries.
pub(super) const PACKET_BYTES: usize = 1448;
const HEADER_BYTES: usize = 52;
/// A packet that would wait longer for a narrow path is lost.
const QUEUE_MILLIS: Millis = 100;
/// What it takes beyond the round trip to find a loss by the packets behind it.
const DETECTION_MILLIS: Millis = 4;
const FIRST_WINDOW: f64 = 10.0;
const LEAST_WINDOW: f64 = 2.0;
/// A time-out doubles at most so often.
const MAX_BACKOFFS: u32 = 6;

/// Of one direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub delay: Millis,
    /// The share of packets that are lost.
    pub loss: f64,
    /// For all of its connections together.
    pub bytes_per_second: Option<u64>,
}

#[derive(Default)]
pub(super) struct Path {
    pub conditions: Conditions,
    busy_until_micros: u64,
}

impl Path {
    /// When a packet that is sent `now` arrives, unless it is lost.
    fn carry(&mut self, bytes: usize, rng: &mut SmallRng, now: Millis) -> Option<Millis> {
        let Conditions { delay, loss, bytes_per_second } = self.conditions;
        if rng.random_bool(loss) {
            return None;
        }
        let Some(rate) = bytes_per_second else { return Some(now + delay) };
        (self.busy_until_micros <= (now + QUEUE_MILLIS) * 1000).then(|| {
            let takes_micros = (bytes + HEADER_BYTES) as u64 * 1_000_000 / rate;
            self.busy_until_micros = self.busy_until_micros.max(now * 1000) + takes_micros;
            self.busy_until_micros / 1000 + delay
        })
    }
}

/// What a sender will learn of a packet.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum News {
    Lost {
        sent: Millis,
    },
    /// The window grows only if it was in full use, as Linux's does.
    Acknowledged {
        sent: Millis,
    },
}

/// One connection's congestion window. It counts packets, however short.
pub(super) struct Reno {
    window: f64,
    threshold: f64,
    under_way: usize,
    news: BinaryHeap<Reverse<(Millis, News)>>,
    /// When the window was last halved, and when it was last in full use.
    halved: Millis,
    filled: Millis,
}

impl Default for Reno {
    fn default() -> Self {
        let news = BinaryHeap::new();
        Self { window: FIRST_WINDOW, threshold: f64::INFINITY, under_way: 0, news, halved: 0, filled: 0 }
    }
}

impl Reno {
    /// To be asked only while there is something to send.
    pub fn has_room(&mut self, now: Millis) -> bool {
        while self.news.peek().is_some_and(|Reverse((due, _))| *due <= now) {
            let Reverse((due, news)) = self.news.pop().expect("it was seen");
            self.hear(news, due);
        }
        let is_slow_start = self.window < self.threshold;
        if (self.under_way + 1) as f64 * if is_slow_start { 2.0 } else { 1.0 } >= self.window {
            self.filled = now;
        }
        self.under_way < self.window as usize
    }

    fn hear(&mut self, news: News, now: Millis) {
        match news {
            News::Lost { sent } if sent >= self.halved => {
                self.window = (self.window / 2.0).floor().max(LEAST_WINDOW);
                (self.threshold, self.halved) = (self.window, now);
            }
            News::Lost { .. } => {}
            News::Acknowledged { sent } => {
                self.under_way -= 1;
                if (self.halved..=self.filled).contains(&sent) {
                    self.window += if self.window < self.threshold { 1.0 } else { 1.0 / self.window.floor() };
                }
            }
        }
    }

    /// When the packet arrives, after as many tries as it takes. Those after the first take no room on the path.
    pub fn send(&mut self, bytes: usize, path: &mut Path, rng: &mut SmallRng, now: Millis) -> Millis {
        let Conditions { delay, loss, .. } = path.conditions;
        let arrives = path.carry(bytes, rng, now).unwrap_or_else(|| {
            let queue = (path.busy_until_micros / 1000).saturating_sub(now);
            let (trip, mut sent) = (2 * delay + queue + DETECTION_MILLIS, now);
            for tries in 0..=MAX_BACKOFFS {
                self.news.push(Reverse((sent + (trip << tries), News::Lost { sent })));
                sent += trip << tries;
                if !rng.random_bool(loss) {
                    break;
                }
            }
            sent + queue + delay
        });
        self.under_way += 1;
        self.news.push(Reverse((arrives + delay, News::Acknowledged { sent: now })));
        arrives
    }
}

//! Decides, as answers arrive, whether a tenant's read could be right.
//!
//! A read must return a write to its key that was not refused, and that no other write separates from the
//! read. One request precedes another if it was seen to take effect before the other was sent, or if it was
//! sent earlier on the same connection. A write of unknown fate may take effect at any later time.
//!
//! A key with nothing in doubt costs eight bytes.

use std::collections::HashMap;

/// A point on one generator thread's logical clock. It starts at the Unix time in nanoseconds and gains one
/// for each event, so the ticks of a later run are all greater.
pub type Tick = u64;

/// What a key holds: the tick of the write that stored it, or one of these two.
pub type Content = u64;
pub const ABSENT: Content = 0;
/// A value stored by an earlier run.
pub const EARLIER: Content = 1;
/// Before its first use, a key of a reused key space may be absent or hold an earlier run's value.
const EITHER: Content = 2;

const NEVER: Tick = Tick::MAX;

/// The table of keys grows a page at a time. Moving a table of millions would stall the load, and count as waits.
const PAGE_KEYS: usize = 1 << 14;

/// When and where a request was sent.
#[derive(Clone, Copy, PartialEq)]
pub struct Sent {
    pub tick: Tick,
    pub connection: Tick,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Applied,
    NotApplied,
    Unknown,
}

#[derive(Clone, Copy)]
struct Write {
    sent: Sent,
    content: Content,
    /// When it was first known to have taken effect.
    seen: Tick,
    is_under_way: bool,
}

impl Write {
    /// Whether this write, if it ever takes effect, does so before `later`.
    fn precedes(&self, later: Sent) -> bool {
        self.seen < later.tick || (self.sent.connection == later.connection && self.sent.tick < later.tick)
    }
}

/// A key with requests under way, or with several possible contents.
struct Doubt {
    /// In the order sent.
    writes: Vec<Write>,
    /// The ticks of the unanswered reads, in order.
    reads: Vec<Tick>,
}

pub struct Oracle {
    /// What each key holds, unless it is in `doubts`. Every page but the last is full.
    settled: Vec<Vec<Content>>,
    keys: usize,
    doubts: HashMap<usize, Doubt>,
    unused: Content,
}

impl Oracle {
    /// `earlier_keys` keys are known to hold values of an earlier run; with `reused`, any other might.
    pub fn new(earlier_keys: usize, reused: bool) -> Self {
        let unused = if reused { EITHER } else { ABSENT };
        let page = |first: usize| vec![EARLIER; PAGE_KEYS.min(earlier_keys - first)];
        let settled = (0..earlier_keys).step_by(PAGE_KEYS).map(page).collect();
        Self { settled, keys: earlier_keys, doubts: HashMap::new(), unused }
    }

    pub fn keys(&self) -> usize {
        self.keys
    }

    pub fn add_key(&mut self) -> usize {
        let key = self.keys;
        self.keys += 1;
        self.settled.resize_with(self.keys.div_ceil(PAGE_KEYS), Vec::new);
        self.settled[key / PAGE_KEYS].push(self.unused);
        key
    }

    fn doubt(&mut self, key: usize) -> &mut Doubt {
        self.doubts.entry(key).or_insert_with(|| {
            let old = |content| Write {
                sent: Sent { tick: 0, connection: 0 },
                content,
                seen: 0,
                is_under_way: false,
            };
            let writes = match self.settled[key / PAGE_KEYS][key % PAGE_KEYS] {
                EITHER => vec![old(ABSENT), old(EARLIER)],
                content => vec![old(content)],
            };
            Doubt { writes, reads: Vec::new() }
        })
    }

    pub fn write_sent(&mut self, key: usize, sent: Sent, content: Content) {
        self.doubt(key).writes.push(Write { sent, content, seen: NEVER, is_under_way: true });
    }

    pub fn read_sent(&mut self, key: usize, sent: Sent) {
        self.doubt(key).reads.push(sent.tick);
    }

    pub fn write_ended(&mut self, key: usize, sent: Sent, fate: Fate, now: Tick) -> Result<(), &'static str> {
        let writes = &mut self.doubt(key).writes;
        let index = writes.partition_point(|write| write.sent.tick < sent.tick);
        writes[index].is_under_way = false;
        let mut verdict = Ok(());
        match fate {
            Fate::Applied => writes[index].seen = writes[index].seen.min(now),
            Fate::NotApplied if writes[index].seen == NEVER => drop(writes.remove(index)),
            Fate::NotApplied => verdict = Err("a write that had been read was reported as not applied"),
            Fate::Unknown => {}
        }
        self.forget_overwritten(key);
        verdict
    }

    /// `found` is `None` if the read failed.
    pub fn read_ended(
        &mut self,
        key: usize,
        sent: Sent,
        found: Option<Content>,
        now: Tick,
    ) -> Result<(), &'static str> {
        let doubt = self.doubt(key);
        doubt.reads.retain(|tick| *tick != sent.tick);
        let verdict = found.map_or(Ok(()), |content| doubt.observe(sent, content, now));
        self.forget_overwritten(key);
        verdict
    }

    fn forget_overwritten(&mut self, key: usize) {
        let doubt = self.doubt(key);
        let oldest_read = doubt.reads.first().copied().unwrap_or(NEVER);
        if let Some(&newest) = doubt.writes.iter().rfind(|write| write.seen < oldest_read) {
            doubt.writes.retain(|write| write.is_under_way || !write.precedes(newest.sent));
        }
        if let ([only], []) = (&doubt.writes[..], &doubt.reads[..])
            && !only.is_under_way
        {
            self.settled[key / PAGE_KEYS][key % PAGE_KEYS] = only.content;
            self.doubts.remove(&key);
        }
    }
}

impl Doubt {
    fn observe(&mut self, read: Sent, content: Content, now: Tick) -> Result<(), &'static str> {
        let possible = |write: &Write| {
            let is_between =
                |other: &Write| other.seen != NEVER && other.precedes(read) && write.precedes(other.sent);
            let is_after = write.sent.connection == read.connection && write.sent.tick > read.tick;
            write.content == content && !is_after && !self.writes.iter().any(is_between)
        };
        let mut sources = (0..self.writes.len()).filter(|index| possible(&self.writes[*index]));
        match (sources.next(), sources.next()) {
            (None, _) if content == ABSENT => return Err("an acknowledged value is missing"),
            (None, _) => {
                return Err("a read returned a value that was overwritten, refused or not yet written");
            }
            (Some(only), None) => self.writes[only].seen = self.writes[only].seen.min(now),
            // One of several deletes, with no way to tell which.
            (Some(_), Some(_)) => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;

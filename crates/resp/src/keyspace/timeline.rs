//! When a tenant's requests arrived, on the ledger's clock.
//!
//! The time last heard from the ledger is too early to start a lifetime from, since the host can delay the ledger.
//! Asking first would double the wait of `SET ... EX`. So the write stores its lifetime with a ticket, and the
//! time that comes back with its anchor is noted here as that ticket's start, before the write is acknowledged. The
//! background soon replaces the ticket by a deadline.
//!
//! A crash loses these notes, and a slow clock delays the background. So the write also stores its commit's deadline,
//! and no lifetime starts later than that. A copy of a tenant whose background can commit nothing takes the notes along.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use keelbox_enclave::{Error, LedgerTime, Reading, Session};
use parking_lot::Mutex;

use super::Wait;

/// Several seconds of a busy tenant's. A ticket whose start is forgotten takes the next one, which is later.
const MAX_STARTS: usize = 2048;

/// What a transaction knows of the ledger's time.
#[derive(Clone, Copy)]
pub struct Moment {
    /// A time that is no earlier than the requests, if the ledger has been asked for one.
    pub now: Option<u64>,
    /// How far past the time that has been heard the gate's is likely to be.
    pub doubt_millis: u64,
    /// Issued after the requests arrived.
    pub ticket: u64,
    /// All the data that was dead when the requests first found no room has been swept.
    pub is_swept: bool,
}

impl Moment {
    pub fn new(session: &Session, now: Option<LedgerTime>, ticket: u64) -> Self {
        Self {
            now: now.map(LedgerTime::as_millis),
            doubt_millis: session.doubt().as_millis() as u64,
            ticket,
            is_swept: false,
        }
    }
}

#[derive(Default)]
pub struct Timeline {
    tickets: AtomicU64,
    known: Mutex<Arc<Known>>,
    told_micros: Mutex<u64>,
    has_had_meta: [AtomicBool; 2 * keelbox_enclave::DATABASES as usize],
    awaited: AwaitsStart,
}

/// While one of these is held, writes ask for the time before they set a lifetime. Otherwise a key that is renewed
/// again and again might never be found with a start.
#[derive(Clone, Default)]
pub struct AwaitsStart(Arc<()>);

/// It is copied on write, so that a transaction keeps to what it first saw.
#[derive(Clone, Default)]
pub(super) struct Known {
    /// Every request with this ticket or an earlier one had arrived by this time. Both rise.
    starts: Starts,
    /// A generation, and when the ledger took the last of what it found in the region.
    inherited: Option<(u64, Reading)>,
    /// The generation from which the region was copied, and those of its `starts`.
    copied: Option<(u64, Arc<Starts>)>,
}

/// Tickets and times.
type Starts = VecDeque<(u64, u64)>;

fn start_among(starts: &Starts, ticket: u64) -> Option<u64> {
    starts.get(starts.partition_point(|(newest, _)| *newest < ticket)).map(|(_, time)| *time)
}

impl Timeline {
    /// For requests that have arrived.
    pub fn ticket(&self) -> u64 {
        self.tickets.fetch_add(1, SeqCst) + 1
    }

    /// `millis` must come from a ledger operation that began after the ticket was issued.
    pub fn note(&self, ticket: u64, millis: u64) {
        let known = &mut *self.known.lock();
        if known.starts.back().is_some_and(|(newest, _)| ticket <= *newest) {
            return;
        }
        let starts = &mut Arc::make_mut(known).starts;
        // The earlier requests had arrived by then too.
        while starts.pop_back_if(|(_, time)| millis <= *time).is_some() {}
        starts.push_back((ticket, millis));
        if starts.len() > MAX_STARTS {
            starts.pop_front();
        }
    }

    /// Asks the ledger for a time that is no earlier than this call.
    pub async fn now(&self, session: &Session) -> Result<LedgerTime, Error> {
        let ticket = self.ticket();
        let now = session.now().await?;
        self.note(ticket, now.as_millis());
        Ok(now)
    }

    /// A microsecond within the millisecond that has been `heard`, at least `rise` after the last that was told.
    pub(super) fn tell(&self, heard: u64, rise: u64) -> Result<u64, Wait> {
        let told = &mut *self.told_micros.lock();
        match told.saturating_add(rise).max(heard.saturating_mul(1000)) {
            _ if *told / 1000 > heard => return Err(Wait::Time),
            next if next / 1000 > heard => return Err(Wait::Tick),
            next => *told = next,
        }
        Ok(*told)
    }

    /// With this, the next [`now`](Self::now) ends a [`Wait::Start`].
    pub fn await_start(&self) -> AwaitsStart {
        self.awaited.clone()
    }

    pub(super) fn is_start_awaited(&self) -> bool {
        Arc::strong_count(&self.awaited.0) > 1
    }

    /// The starts, which a copy reads when it [inherits](Self::inherit).
    pub fn for_a_copy(&self) -> Option<Vec<u8>> {
        let starts = &self.known().starts;
        (!starts.is_empty()).then(|| postcard::to_stdvec(starts).expect("numbers serialise"))
    }

    /// Ends a [`Wait::InheritedTime`].
    pub async fn inherit(&self, session: &Session) -> Result<(), Error> {
        let ((generation, time), aside) =
            tokio::try_join!(biased; session.inherited_time(), session.transact(|txn| txn.aside()))?;
        let known = &mut *self.known.lock();
        let Known { inherited, copied, .. } = Arc::make_mut(known);
        if inherited.is_none_or(|(known, _)| known < generation) {
            *inherited = Some((generation, time));
            *copied =
                aside.and_then(|(of, starts)| Some((of, Arc::new(postcard::from_bytes(&starts).ok()?))));
        }
        Ok(())
    }

    pub(super) fn known(&self) -> Arc<Known> {
        self.known.lock().clone()
    }

    /// When the lifetime with this ticket of this generation began, if it has. `serving` is the generation that asks.
    pub(super) fn start_of(
        &self,
        known: &Known,
        generation: u64,
        ticket: u64,
        is_dated: bool,
        serving: u64,
    ) -> Result<Option<u64>, Wait> {
        // A backup can bring in the tickets of another tenant's generation with the same number.
        if generation == serving && ticket <= self.tickets.load(SeqCst) {
            return Ok(start_among(&known.starts, ticket));
        }
        let inherited = known.inherited.filter(|(known, _)| *known >= serving);
        let (_, time) = inherited.ok_or(Wait::InheritedTime)?;
        let copied = known.copied.as_ref().filter(|(of, _)| *of == generation);
        if let Some(start) = copied.and_then(|(_, starts)| start_among(starts, ticket)) {
            return Ok(Some(start));
        }
        // An undated lifetime is from a release whose log ran ahead of its requests, and has no other bound.
        let by_the_log = Some(time.earliest).filter(|logged| !is_dated && *logged > LedgerTime::ZERO);
        Ok(Some(by_the_log.unwrap_or(time.latest).as_millis()))
    }

    /// Whether a database had more than plain strings when somebody last looked. It is only a hint.
    pub fn has_had_meta(&self, database: u8) -> bool {
        self.has_had_meta[usize::from(database)].load(SeqCst)
    }

    pub(super) fn hint_meta(&self, database: u8, has_meta: bool) {
        if self.has_had_meta(database) != has_meta {
            self.has_had_meta[usize::from(database)].store(has_meta, SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B860 and B861
    #[test]
    fn the_time_that_is_told_rises_and_has_passed() {
        let timeline = Timeline::default();
        assert!((5000..6000).all(|micros| timeline.tell(5, 1) == Ok(micros)));
        assert_eq!(
            [5, 6, 5].map(|heard| timeline.tell(heard, 1)),
            [Err(Wait::Tick), Ok(6000), Err(Wait::Time)]
        );
    }

    #[test]
    fn a_lifetime_starts_at_the_first_time_learned_after_its_ticket() {
        let timeline = Timeline::default();
        let [first, second, third, fourth] = [(); 4].map(|()| timeline.ticket());
        timeline.note(second, 100);
        timeline.note(first, 105);
        timeline.note(third, 110);
        let starts = [first, second, third, fourth]
            .map(|ticket| timeline.start_of(&timeline.known(), 7, ticket, true, 7));
        assert_eq!(starts, [Some(100), Some(100), Some(110), None].map(Ok));
        assert_eq!(timeline.start_of(&timeline.known(), 6, first, true, 7), Err(Wait::InheritedTime));
        timeline.note(fourth, 9000);
        timeline.note(timeline.ticket(), 120);
        assert_eq!(
            timeline.start_of(&timeline.known(), 7, fourth, true, 7),
            Ok(Some(120)),
            "a wrong clock's time does not stick"
        );
        (0..MAX_STARTS as u64).for_each(|step| timeline.note(timeline.ticket(), 200 + step));
        assert_eq!(
            timeline.start_of(&timeline.known(), 7, first, true, 7),
            Ok(Some(200)),
            "what is forgotten starts later, never sooner"
        );
    }
}

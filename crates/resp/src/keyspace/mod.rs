//! A tenant's keys as Redis sees them: strings and collections, each perhaps with a time to expire.
//!
//! ```text
//! Records   key -> a string, or a collection's header
//! KeyMeta   key -> its kind and expiry; absent for a string that never expires
//! Fields    a collection's number, a name -> a member, or what its kind keeps of one
//! Ranks     a sorted set's number, a node's -> a node of its tree
//! Due       what is left to do in the background, in the order in which it falls due
//! ```
//!
//! Each [database](databases) has all of these. It guarantees that
//!
//! - a key is found expired only after a time that the ledger has reached, and is then deleted, or hidden from every later
//!   transaction. So what has been reported as expired stays so, whatever happens to the host;
//! - a write that starts a lifetime, or lets a key outlive one, is [dated](Txn::date), so the host cannot stretch a
//!   lifetime by more than [`COMMIT_WINDOW`];
//! - a key is taken to be alive only against a time of the ledger's that is no earlier than the request. Either that
//!   time is known beforehand, or the reply is checked against [`Keyspace::presumed_until`] at the gate. A write then
//!   leaves no trace that outlives the key, or has a deadline that comes before the key's;
//! - no key expires within a transaction;
//! - a tenant that has only plain strings reads and writes nothing but `Records`.

mod collection;
mod databases;
mod groups;
mod hash;
mod homes;
mod list;
mod ranks;
mod scripts;
mod set;
mod sorted;
mod stream;
mod timeline;
mod upkeep;

use std::{cell::OnceCell, sync::Arc};

use bytes::Bytes;
pub use keelbox_enclave::records::{Expiry, Kind, Meta};
use keelbox_enclave::{
    Blob, COMMIT_WINDOW,
    Space::{Due, KeyMeta, Ranks, Records},
    Txn, TxnError, Watch,
};
use keelbox_machine::planted::{self, Bug};

use self::collection::unreadable;
pub use self::{
    collection::{End, Header, ROUND_MEMBERS, SET_MARKS, name_of, peek_field, rounds},
    groups::{Consumer, Delivery, Group},
    hash::Hash,
    list::List,
    scripts::{Origin, SCRIPT_BYTES, Script, ScriptsInUse},
    set::Set,
    sorted::SortedSet,
    stream::{Id, Stream, Walk, pack_fields, packed_bytes, unpack_fields},
    timeline::{AwaitsStart, Moment, Timeline},
    upkeep::{Agenda, Bookmarks},
};
use crate::{reply::Reply, stay::hub::Publication};

/// A key with at least this long to live is presumed alive, if only a reply depends on it. A ledger that takes
/// longer than this to answer can then cost the request an error.
pub const READ_MARGIN_MILLIS: u64 = 1000;
/// The same for a write, whose error would be `UNKNOWN`. A generation gives up on the ledger sooner than this.
pub const WRITE_MARGIN_MILLIS: u64 = 6000;

/// Why a command stopped.
pub enum Stop {
    /// It changed nothing, and this is its reply.
    Reply(Reply),
    Region(TxnError),
    /// The whole transaction must be undone, and run again after this.
    Wait(Wait),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// A time of the ledger's that is no earlier than the request. If that is known, for it to be heard to pass.
    Time,
    /// A later millisecond, since `TIME` has told every microsecond of this one.
    Tick,
    /// The clients that are ahead in a line, to take what is theirs.
    Turn,
    /// The start of a lifetime that another request has just set.
    Start,
    /// The time by which the lifetimes that earlier generations left unstarted had begun.
    InheritedTime,
    /// The room, or a spare database, that an earlier `FLUSHDB` is still freeing.
    Flush,
    /// The quota that expired keys or deleted collections still take.
    Sweep,
    /// A way to store that a key has expired, or else the time after which no crash can bring it back.
    Store,
    /// This much memory for the replies.
    Room(usize),
    /// A transaction in which no earlier request has written.
    Alone,
    /// A process for its script, which has failed to start.
    Sandbox,
    /// Nothing: it knows better now, as when it took the tenant for one that has only plain strings.
    Nothing,
}

impl From<Reply> for Stop {
    fn from(reply: Reply) -> Self {
        Self::Reply(reply)
    }
}

impl From<TxnError> for Stop {
    fn from(error: TxnError) -> Self {
        Self::Region(error)
    }
}

impl From<Wait> for Stop {
    fn from(wait: Wait) -> Self {
        Self::Wait(wait)
    }
}

pub type Result<T, E = Stop> = std::result::Result<T, E>;

/// When a key expires, as far as that is known.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Deadline {
    Never,
    /// Milliseconds since 1970. It is alive until the ledger's time is past this.
    At(u64),
    /// Its lifetime has not begun, since the write that set it has not been acknowledged. It ends by `latest`.
    After {
        latest: u64,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum HasMeta {
    Unknown,
    /// Blind writes have gone ahead as if the answer were no.
    PresumedNot,
    No,
    Yes,
}

/// A key that a client watches.
pub struct Watched {
    watch: Watch,
    /// That of its [groups](Keyspace::touch_groups), if it was a stream.
    groups: Option<Watch>,
    database: u8,
    /// The key, if it was alive and had an expiry.
    expiring: Option<Bytes>,
}

/// The keys, within one transaction.
pub struct Keyspace<'a, 'txn> {
    pub txn: &'a mut Txn<'txn>,
    timeline: &'a Timeline,
    /// The starts of lifetimes, as they were when it first needed one.
    starts: OnceCell<Arc<timeline::Known>>,
    moment: Moment,
    has_meta: HasMeta,
    /// How long a key must have left for the running command to presume that it is alive. `None` for a write that could
    /// outlive the key, which needs the whole [`COMMIT_WINDOW`].
    pub margin_millis: Option<u64>,
    /// No key is presumed alive with less than this left, whatever the command.
    pub least_margin_millis: u64,
    /// The running command only reads, so it must not fail for want of a write.
    pub is_reading: bool,
    /// The replies hold only if the ledger's time at the gate is no later than this.
    pub presumed_until: Option<u64>,
    /// What `TIME` has told the running request.
    pub told_micros: Option<u64>,
    /// What the transaction has left for the background.
    pub agenda: Agenda,
    pub published: Vec<Publication>,
    /// `None` until a request of several commands has begun.
    pub homes: Option<homes::Homes>,
    /// The keys that it has found expired and a successor could find alive, so that their deletion must be stored.
    /// Each is with its database as that was before the `swaps`.
    told_gone: Vec<(u8, Bytes)>,
    swaps: Vec<[u8; 2]>,
    kept_scripts: Vec<Script>,
    /// The count of flushes that its first `SCRIPT FLUSH` found.
    flushes_before: Option<u64>,
    draws: u64,
}

pub fn wrong_type() -> Reply {
    Reply::error("WRONGTYPE Operation against a key holding the wrong kind of value")
}

impl<'a, 'txn> Keyspace<'a, 'txn> {
    pub fn new(txn: &'a mut Txn<'txn>, timeline: &'a Timeline, moment: Moment) -> Self {
        txn.keep_to_plain_records(false);
        Self {
            txn,
            timeline,
            starts: OnceCell::new(),
            moment,
            has_meta: HasMeta::Unknown,
            margin_millis: None,
            least_margin_millis: 0,
            is_reading: false,
            presumed_until: None,
            told_micros: None,
            agenda: Agenda::default(),
            published: Vec::new(),
            homes: None,
            told_gone: Vec::new(),
            swaps: Vec::new(),
            kept_scripts: Vec::new(),
            flushes_before: None,
            draws: 0,
        }
    }

    /// Call this last. It checks what blind writes took for granted. Commands that changed nothing leave the expired keys
    /// that they met to the sweeper, so that they go on while writes cannot.
    pub fn finish(&mut self) -> Result<()> {
        if self.txn.wrote() && !self.txn.has_effect() && self.told_gone.is_empty() {
            let published = std::mem::take(&mut self.published);
            self.rollback()?;
            self.published = published;
        }
        // A tenant's first flush must succeed at its quota too, where scripts are kept only in memory.
        if self.flushes_before == Some(0) && self.txn.growth_bytes() <= scripts::FLUSHES_BYTES {
            self.txn.waive_quota();
        } else if !self.agenda.has_garbage {
            self.await_flushed_room()?;
        }
        if self.has_meta == HasMeta::PresumedNot && !self.txn.presume_empty(KeyMeta) {
            self.has_meta()?;
        }
        self.await_swept_room()
    }

    /// Forgets the transaction's writes and messages, but for the deletions without which its reply might not stay true, and for
    /// the scripts that it has loaded.
    pub fn rollback(&mut self) -> Result<()> {
        self.txn.rollback();
        self.swaps.clear();
        self.flushes_before = None;
        self.published.clear();
        self.homes = self.homes.take().map(|_| Default::default());
        (self.has_meta, self.agenda) = (HasMeta::Unknown, Agenda::default());
        std::mem::take(&mut self.kept_scripts).into_iter().try_for_each(|script| self.keep_script(script))?;
        std::mem::take(&mut self.told_gone)
            .iter()
            .try_for_each(|(database, key)| self.within(*database, |keys| keys.meta(key).map(drop)))
    }

    /// Whether any key may be more than a plain string. Every access to a key begins here.
    fn has_meta(&mut self) -> Result<bool> {
        if matches!(self.has_meta, HasMeta::Unknown | HasMeta::PresumedNot) {
            let [metas] = self.txn.count_bounds([KeyMeta]);
            self.timeline.hint_meta(self.txn.database(), metas > 0);
            if metas > 0 && self.has_meta == HasMeta::PresumedNot {
                return Err(Wait::Nothing.into());
            }
            self.has_meta = if metas > 0 { HasMeta::Yes } else { HasMeta::No };
        }
        Ok(self.has_meta == HasMeta::Yes)
    }

    /// The key's type and expiry as they are stored, even if it has expired.
    fn stored_meta(&mut self, key: &[u8]) -> Result<Meta> {
        let stored = if self.has_meta()? { self.txn.get(KeyMeta, key)? } else { None };
        stored.map_or(Ok(Meta::PLAIN), |bytes| Meta::decode(&bytes).ok_or_else(unreadable))
    }

    /// The type and expiry of a key, which is deleted first if it has expired. A missing key has a plain string's.
    pub fn meta(&mut self, key: &[u8]) -> Result<Meta> {
        Ok(self.live_meta(key)?.unwrap_or(Meta::PLAIN))
    }

    /// `None` if the key had expired.
    fn live_meta(&mut self, key: &[u8]) -> Result<Option<Meta>> {
        let meta = self.stored_meta(key)?;
        if self.is_alive(meta.expiry)? {
            return Ok(Some(meta));
        }
        self.remove_expired(key, meta).map(|()| None)
    }

    fn remove_expired(&mut self, key: &[u8], meta: Meta) -> Result<()> {
        if self.could_return(meta) {
            if self.is_reading && self.txn.is_held() {
                return Err(Wait::Store.into());
            }
            let database = self.database_before_swaps()?;
            self.told_gone.push((database, Bytes::copy_from_slice(key)));
            self.txn.see_everything();
        }
        self.tidily(|keys| keys.remove(key, meta).map(drop))
    }

    /// Whether a crash could bring back a key that has expired, unless it is deleted.
    fn could_return(&mut self, meta: Meta) -> bool {
        !self.txn.has_passed(meta.expiry.latest_deadline())
    }

    /// For deleting keys that have been found to have expired.
    fn tidily(&mut self, delete: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.txn.set_tidying(true);
        let deleted = delete(self);
        self.txn.set_tidying(false);
        deleted
    }

    /// Watches a key, and changes nothing.
    pub fn watch(&mut self, key: &Bytes) -> Result<Watched> {
        let (may_expire, is_stream) = match self.stored_meta(key) {
            Ok(meta) => {
                (meta.expiry != Expiry::Never && self.is_alive(meta.expiry)?, meta.kind == Kind::Stream)
            }
            // A key that cannot be read is left to the transaction's commands.
            Err(Stop::Reply(_)) => (false, false),
            Err(stop) => return Err(stop),
        };
        Ok(Watched {
            watch: self.txn.watch(Records, key),
            groups: is_stream.then(|| self.txn.watch(Ranks, key)),
            database: self.txn.database(),
            expiring: may_expire.then(|| key.clone()),
        })
    }

    /// A stream's groups have changed. That spoils a `WATCH`, but must not wake the clients that wait for its entries, so it
    /// goes under the key's name in a space of which streams have nothing.
    pub fn touch_groups(&mut self, key: &[u8]) {
        self.txn.touch(Ranks, key);
    }

    /// Whether the key has been written or has expired since it was watched.
    pub fn has_changed(&mut self, Watched { watch, groups, database, expiring }: &Watched) -> Result<bool> {
        if [watch].into_iter().chain(groups).any(|watch| self.txn.changed(watch)) {
            return Ok(true);
        }
        let Some(key) = expiring else { return Ok(false) };
        Ok(self.within(*database, |keys| keys.meta(key))?.expiry == Expiry::Never)
    }

    /// [`Keyspace::meta`], or `None` if the key is missing.
    pub fn find(&mut self, key: &[u8]) -> Result<Option<Meta>> {
        let meta = self.meta(key)?;
        Ok((meta != Meta::PLAIN || self.txn.size(Records, key)?.is_some()).then_some(meta))
    }

    /// [`Keyspace::meta`] for a key that must not be a collection.
    pub fn string_meta(&mut self, key: &[u8]) -> Result<Meta> {
        Some(self.meta(key)?).filter(|meta| !meta.is_collection()).ok_or_else(|| wrong_type().into())
    }

    pub fn string(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        if !self.has_meta()? {
            return Ok(self.txn.get(Records, key)?);
        }
        Ok(self.string_blob(key)?.map(|value| self.txn.read(&value)).transpose()?)
    }

    /// A string's value, which is not read.
    pub fn string_blob(&mut self, key: &[u8]) -> Result<Option<Blob>> {
        // First, since blind writes before it may have to start over.
        self.has_meta()?;
        // A key that is missing, as many of a cache's are, has no meta to look for.
        let Some(value) = self.txn.blob(Records, key)? else { return Ok(None) };
        match self.live_meta(key)? {
            Some(meta) if meta.is_collection() => Err(wrong_type().into()),
            Some(_) => Ok(Some(value)),
            None => Ok(None),
        }
    }

    /// Changes the value of a key that has been found to be a string or missing, and keeps its expiry.
    pub fn update(&mut self, key: &[u8], value: Bytes) -> Result<()> {
        Ok(self.txn.put(Records, key, value)?)
    }

    /// Makes the key a string, whatever it was.
    pub fn set(&mut self, key: &[u8], value: Bytes, expiry: Expiry) -> Result<()> {
        let is_unasked = matches!(self.has_meta, HasMeta::Unknown | HasMeta::PresumedNot);
        // Asking takes the region's lock, which a blind write otherwise needs only for a moment at its end.
        if is_unasked && expiry == Expiry::Never && !self.timeline.has_had_meta(self.txn.database()) {
            self.has_meta = HasMeta::PresumedNot;
            return Ok(self.txn.put_blob(Records, key, Blob::prepare(value))?);
        }
        self.replace(key, Blob::prepare(value), Meta { kind: Kind::String, expiry })
    }

    /// Gives the key this stored value and meta, whatever it was.
    fn replace(&mut self, key: &[u8], value: Blob, meta: Meta) -> Result<()> {
        self.txn.expect_write();
        let old = self.stored_meta(key)?;
        if self.has_passed(meta.expiry) {
            return self.remove(key, old).map(drop);
        }
        if old.is_collection() {
            self.drop_members(key, old.kind)?;
        }
        self.txn.put_blob(Records, key, value)?;
        self.change_meta(key, old, meta)
    }

    /// Changes the expiry of a key that has been found with `meta`.
    pub fn expire(&mut self, key: &[u8], meta: Meta, expiry: Expiry) -> Result<()> {
        if self.has_passed(expiry) {
            return self.remove(key, meta).map(drop);
        }
        self.txn.touch(Records, key);
        self.change_meta(key, meta, Meta { expiry, ..meta })
    }

    /// Deletes a key that has been found with `meta`, and says whether it was there.
    pub fn remove(&mut self, key: &[u8], meta: Meta) -> Result<bool> {
        self.make_plain(key, meta)?;
        Ok(self.txn.delete(Records, key)?)
    }

    /// Deletes a key, whatever it is, without asking whether it has expired.
    pub fn vacate(&mut self, key: &[u8]) -> Result<()> {
        let meta = self.stored_meta(key)?;
        self.remove(key, meta).map(drop)
    }

    /// Deletes all that a key has outside `Records`.
    fn make_plain(&mut self, key: &[u8], meta: Meta) -> Result<()> {
        if meta.is_collection() {
            self.drop_members(key, meta.kind)?;
        }
        self.change_meta(key, meta, Meta::PLAIN)
    }

    /// Gives `to`, in `database`, the value and expiry of `from`, which has been found with `meta`. No value is read.
    pub fn copy(&mut self, from: &[u8], meta: Meta, database: u8, to: &[u8]) -> Result<()> {
        let value = if meta.is_collection() {
            self.copy_members(from, meta.kind, database)?.into()
        } else {
            self.stored(from)?
        };
        self.within(database, |keys| keys.replace(to, value, meta))
    }

    /// [`Keyspace::copy`], and deletes `from`. A collection's members stay where they are.
    pub fn rename(&mut self, from: &[u8], meta: Meta, to: &[u8]) -> Result<()> {
        let value = self.stored(from)?;
        self.replace(to, value, meta)?;
        self.change_meta(from, meta, Meta::PLAIN)?;
        Ok(self.txn.delete(Records, from).map(drop)?)
    }

    fn stored(&mut self, key: &[u8]) -> Result<Blob> {
        self.txn.blob(Records, key)?.ok_or_else(unreadable)
    }

    /// `old` must be what is stored.
    fn change_meta(&mut self, key: &[u8], old: Meta, new: Meta) -> Result<()> {
        if old == new {
            return Ok(());
        }
        let stored = (new != Meta::PLAIN).then(|| new.encode());
        self.txn.replace(KeyMeta, key, (old != Meta::PLAIN).then(|| old.encoded_len()), stored)?;
        self.has_meta = HasMeta::Yes;
        if old.expiry != new.expiry {
            if let Some(due) = old.expiry.due_key(key) {
                self.txn.replace(Due, &due, Some(0), None)?;
            }
            if let Some(due) = new.expiry.due_key(key) {
                self.txn.replace(Due, &due, None, Some(Bytes::new()))?;
                self.agenda.note(new.expiry);
            }
        }
        Ok(())
    }

    /// Up to `limit` keys in order, from `from` and before `to`, each with its type. Those that have expired
    /// come with `None`.
    pub fn list(
        &mut self,
        from: &[u8],
        to: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Option<Meta>)>> {
        let has_meta = self.has_meta()?;
        let rows = self.txn.scan_range(Records, from, to, limit)?;
        let mut keys: Vec<_> = rows.into_iter().map(|(key, _)| (key, Some(Meta::PLAIN))).collect();
        let Some((last, _)) = keys.last().filter(|_| has_meta) else { return Ok(keys) };
        for (key, stored) in self.txn.scan_range(KeyMeta, from, Some(&after(last)), keys.len())? {
            let meta = Meta::decode(&self.txn.read(&stored)?).ok_or_else(unreadable)?;
            let is_alive = self.is_alive(meta.expiry)?;
            if !is_alive && self.could_return(meta) {
                self.remove_expired(&key, meta)?;
            }
            if let Ok(index) = keys.binary_search_by(|(listed, _)| listed.cmp(&key)) {
                keys[index].1 = is_alive.then_some(meta);
            }
        }
        Ok(keys)
    }

    /// A number for one random choice. Each run of a transaction gets the same ones, or else it would never want what its dry
    /// run has fetched from the disk.
    pub fn next_draw(&mut self) -> u64 {
        self.draws += 1;
        self.moment.ticket ^ self.draws.reverse_bits()
    }

    /// The ledger's time, no earlier than the request.
    pub fn now(&self) -> Result<u64> {
        Ok(self.moment.now.ok_or(Wait::Time)?.max(self.heard()))
    }

    /// A time that the ledger has reached.
    pub fn heard(&self) -> u64 {
        self.txn.heard()
    }

    /// [`heard`](Self::heard), for telling a client. That was read before the transaction's turn, so another may have told a later one.
    pub fn tell_millis(&mut self) -> Result<u64> {
        Ok(self.tell(0)? / 1000)
    }

    /// The same in microseconds. Each request gets one reading, which is later than any before it.
    pub fn tell_micros(&mut self) -> Result<u64> {
        let micros = self.told_micros.map_or_else(|| self.tell(1), Ok)?;
        Ok(*self.told_micros.insert(micros))
    }

    /// A key that ends after the time that is told must be alive.
    fn tell(&mut self, rise_micros: u64) -> Result<u64> {
        self.txn.exclude_others();
        if self.txn.catch_up() {
            return Err(Wait::Nothing.into());
        }
        Ok(self.timeline.tell(self.heard(), rise_micros)?)
    }

    /// The expiry of a key that is to live for `millis` from this request.
    pub fn lifetime(&mut self, millis: u64) -> Result<Expiry> {
        Ok(match self.now() {
            Ok(now) => Expiry::At(now.max(self.txn.expired_before()).saturating_add(millis)),
            Err(wait) if self.timeline.is_start_awaited() || self.txn.is_copied() => return Err(wait),
            Err(_) if planted::is_on(Bug::LifetimeStartsAtTimeLastHeard) => Expiry::At(self.heard() + millis),
            Err(_) => Expiry::After {
                generation: self.txn.generation(),
                ticket: self.moment.ticket,
                millis,
                latest_start: Some(self.txn.date() + COMMIT_WINDOW.as_millis() as u64),
            },
        })
    }

    fn deadline(&self, expiry: Expiry) -> Result<Deadline> {
        Ok(match expiry {
            Expiry::Never => Deadline::Never,
            Expiry::At(time) => Deadline::At(time),
            Expiry::After { generation, ticket, millis, latest_start } => {
                let latest = latest_start.unwrap_or(u64::MAX).saturating_add(millis);
                let known = self.starts.get_or_init(|| self.timeline.known());
                let start = self.timeline.start_of(
                    known,
                    generation,
                    ticket,
                    latest_start.is_some(),
                    self.txn.generation(),
                )?;
                // A request may have waited since it got its ticket, and its lifetime starts no sooner than it ran.
                let date = latest_start.unwrap_or(0).saturating_sub(COMMIT_WINDOW.as_millis() as u64);
                match start.filter(|_| !self.is_own(expiry)) {
                    Some(start) => Deadline::At(start.max(date).saturating_add(millis).min(latest)),
                    None => Deadline::After { latest },
                }
            }
        })
    }

    /// When a key with this expiry goes, if ever.
    pub fn time_of(&self, expiry: Expiry) -> Result<Option<u64>> {
        match self.deadline(expiry)? {
            Deadline::Never => Ok(None),
            Deadline::At(time) => Ok(Some(time)),
            // A time that is known already may be from before the request that set the lifetime.
            Deadline::After { .. } => self.now().and(Err(Wait::Start.into())),
        }
    }

    /// [`time_of`](Self::time_of) a key that has been found with `meta`, for telling a client. It is stored, if so far
    /// only this process knows it, since a successor could start the lifetime at another time.
    pub fn settle_expiry(&mut self, key: &[u8], meta: Meta) -> Result<Option<u64>> {
        let Some(time) = self.time_of(meta.expiry)? else { return Ok(None) };
        self.change_meta(key, meta, Meta { expiry: Expiry::At(time), ..meta }).map(|()| Some(time))
    }

    /// If so, no later transaction tells an earlier time.
    fn has_passed(&mut self, expiry: Expiry) -> bool {
        let has_passed = matches!(expiry, Expiry::At(time) if time < self.heard());
        if has_passed {
            self.txn.hide_expired();
        }
        has_passed
    }

    /// Whether this transaction has set the lifetime, which therefore has not begun.
    fn is_own(&self, expiry: Expiry) -> bool {
        // A backup can bring in another tenant's ticket with the same numbers, but not with this date.
        let own = (
            self.txn.generation(),
            self.moment.ticket,
            Some(self.heard() + COMMIT_WINDOW.as_millis() as u64),
        );
        matches!(expiry, Expiry::After { generation, ticket, latest_start, .. } if (generation, ticket, latest_start) == own)
    }

    fn is_alive(&mut self, expiry: Expiry) -> Result<bool> {
        let (Deadline::At(time) | Deadline::After { latest: time }) = self.deadline(expiry)? else {
            return Ok(true);
        };
        let left_millis = time.saturating_sub(self.heard() + self.moment.doubt_millis);
        match self.margin_millis {
            _ if self.is_own(expiry) => {}
            _ if self.txn.has_passed(time) => {
                self.txn.hide_expired();
                return Ok(false);
            }
            _ if self.moment.now.is_some_and(|now| time < now) => return Err(Wait::Time.into()),
            None if self.moment.now.is_some() => _ = self.txn.date(),
            _ if self.moment.now.is_some() || planted::is_on(Bug::AliveByTimeLastHeard) => {}
            margin
                if left_millis
                    >= margin.unwrap_or(COMMIT_WINDOW.as_millis() as u64).max(self.least_margin_millis) =>
            {
                if margin.is_none() {
                    // So it takes effect while the key is alive, or never.
                    self.txn.date();
                }
                self.presumed_until = Some(time.min(self.presumed_until.unwrap_or(time)))
            }
            _ => return Err(Wait::Time.into()),
        }
        Ok(true)
    }
}

/// The first key after this one.
pub fn after(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// The first key after all that start with `prefix`, if there is one.
pub fn after_prefix(prefix: &[u8]) -> Option<Bytes> {
    let last = prefix.iter().rposition(|byte| *byte != u8::MAX)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat().into())
}

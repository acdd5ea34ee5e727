//! What the blocking commands share. None of them waits here: it answers nil, and notes what it lacks.
//!
//! In a transaction or a script nobody takes those notes, so nil is its reply.

use std::time::Duration;

use bytes::Bytes;
use keelbox_enclave::Space::{KeyMeta, Records};

use super::{Call, error, float::Float};
use crate::{
    batch::{Attempt, Blocked},
    keyspace::{Kind, Result, Stop, Wait, wrong_type},
    stay::lines::{Lack, Name, Ticket, Want},
};

/// The most keys that a client may wait for.
const MAX_KEYS: usize = 1024;
/// A longer time-out is as good as none, and might not fit the clock.
const FOR_EVER: Duration = Duration::from_secs(1 << 32);

/// One attempt at a blocking command.
pub struct Waiting {
    pub attempt: Attempt,
    pub ticket: Ticket,
    /// It has waited long enough for those ahead to take what is there.
    pub passes_others: bool,
    pub lacks: Vec<Lack>,
    pub blocked: Blocked,
}

impl Call<'_, '_> {
    /// Checks and notes a time-out that is given in seconds.
    pub(super) fn wait_seconds(&mut self, text: &[u8], keys: &[Bytes]) -> Result<()> {
        let seconds = match str::from_utf8(text).ok().and_then(|text| text.parse::<f64>().ok()) {
            Some(decimal) if !decimal.is_nan() => decimal,
            _ => Float::parse(self, text, "ERR timeout is not a float or out of range")?.rounded(),
        };
        self.wait_millis((seconds * 1000.0).ceil() as i64, keys)
    }

    pub(super) fn wait_millis(&mut self, millis: i64, keys: &[Bytes]) -> Result<()> {
        if millis < 0 {
            return error("ERR timeout is negative");
        } else if millis.checked_add_unsigned(self.keys.heard()).is_none() {
            return error("ERR timeout is out of range");
        } else if keys.len() > MAX_KEYS {
            return error(format_args!("ERR a blocking command is over its limit of {MAX_KEYS} keys"));
        }
        if let Some(waiting) = &mut self.waiting {
            let timeout = Duration::from_millis(millis as u64);
            waiting.blocked.timeout = (millis > 0 && timeout < FOR_EVER).then_some(timeout);
        }
        Ok(())
    }

    /// The first of the keys that has anything, if this client may pop up to `wanted` from it. `len` counts what one holds.
    ///
    /// A pop never skips such a key, since those who wait for it may never take what it holds. So one that a later key would
    /// answer goes ahead of them, and any other waits its turn.
    pub(super) fn first_to_pop<'k>(
        &mut self,
        keys: &'k [Bytes],
        (kind, wanted): (Kind, u64),
        len: impl Fn(&mut Self, &[u8]) -> Result<u64>,
    ) -> Result<Option<&'k Bytes>> {
        self.keys.txn.expect_write();
        let want = if kind == Kind::List { Want::Element } else { Want::Member };
        let (mut first, mut is_behind_other) = (None, false);
        for key in keys {
            let is_other = self.has_become_other(key, kind)?;
            let count = match if is_other { Ok(0) } else { len(self, key) } {
                Err(Stop::Reply(_)) if first.is_some() => return Ok(first),
                count => count?,
            };
            is_behind_other |= is_other && first.is_none();
            first = first.or((count > 0).then_some(key));
            match self.left_of(key, &want, count) {
                0 => self.lack(key, (want.clone(), wanted), count == 0)?,
                // Those ahead may leave more.
                left if first == Some(key) && left < wanted.min(count) => return Err(Wait::Turn.into()),
                _ if is_behind_other => return Err(wrong_type().into()),
                _ => return Ok(first),
            }
        }
        if first.is_some() && self.is_last_attempt() { Err(Wait::Turn.into()) } else { Ok(None) }
    }

    /// A client that is waiting already is not told that its key has a value of another kind, until some key has something for it.
    pub(super) fn has_become_other(&mut self, key: &[u8], kind: Kind) -> Result<bool> {
        let has_waited = self.waiting.as_ref().is_some_and(|it| it.attempt.waited.is_some());
        Ok(has_waited && self.keys.find(key)?.is_some_and(|meta| meta.kind != kind))
    }

    fn line(&self, key: &Bytes, want: Want) -> Name {
        Name { database: self.keys.txn.database(), key: key.clone(), want }
    }

    pub(super) fn is_last_attempt(&self) -> bool {
        self.waiting.as_ref().is_some_and(|it| it.attempt.is_last)
    }

    /// How many of the `count` that a key holds are not for clients that came earlier.
    pub(super) fn left_of(&self, key: &Bytes, want: &Want, count: u64) -> u64 {
        let in_line = self.waiting.as_ref().filter(|it| !it.passes_others);
        in_line.map_or(count, |it| self.stay.lines.left_for(&self.line(key, want.clone()), it.ticket, count))
    }

    /// Unless the key `is_empty`, what it holds is for clients that came earlier.
    pub(super) fn lack(&mut self, key: &Bytes, (want, count): (Want, u64), is_empty: bool) -> Result<()> {
        let spaces: &[_] = match want {
            _ if !is_empty => &[],
            // A group ends with its stream, whose expiry touches only the second.
            Want::NewEntry(_) => &[Records, KeyMeta],
            _ => &[Records],
        };
        let name = self.line(key, want);
        let Some(waiting) = self.waiting.as_mut().filter(|it| !it.attempt.is_last) else { return Ok(()) };
        let (bytes, watches) =
            (name.bytes(), spaces.iter().map(|it| self.keys.txn.watch(*it, key)).collect());
        waiting.lacks.push(Lack { name, count, watches });
        self.hold(bytes)
    }
}

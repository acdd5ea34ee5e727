//! Runs each call of an SDK once, however many of its attempts arrive, and in whatever order.
//!
//! An SDK gives all attempts of a call one random id. The transaction of the attempt that succeeds also stores an entry
//! under that id. Any other attempt finds it, changes nothing, and gets the same answer. So an attempt that a host has
//! held back undoes no later write, and a condition does not fail on its own call's work.
//!
//! - **A new call is never acknowledged without being run.** A repeat has the same id, target and body, and [fits](identity) the
//!   attempt that ran.
//! - **Every call that succeeds is remembered,** even if it changes nothing.
//! - **No attempt outlives its call's entry.** An entry outlasts the signature of every attempt that was sent before an answered
//!   one. An attempt that goes on for longer keeps [looking](Attempt::look) for it, and does no work once it could have missed it.
//! - **Entries take no quota,** since no client can delete one. Their number has a limit of its own.
//!
//! The id need not be signed. TLS ends in the enclave, so no host can read, change or remove it.

mod identity;

use std::time::Duration;

use aws_lc_rs::digest;
use bytes::Bytes;
use hyper::Method;
use keelbox_enclave::{
    COMMIT_WINDOW, LedgerTime, Session, Space, Txn,
    files::{FileError, FileTxn},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use self::identity::{Numbers, Ordinal, known_library};
use crate::{
    error::{Result, refuse, unavailable},
    object::{decode_label, encode_label},
    request::Request,
    signature::{MAX_SKEW, Validity},
};

/// A tenant may have an entry for each so many bytes of its quota, and of [`SPARE_BYTES`].
const BYTES_PER_ENTRY: u64 = 128;
const SPARE_BYTES: u64 = 64 << 20;
/// The entries that one transaction of a sweep looks at.
const SWEPT_AT_ONCE: usize = 1024;
/// The least life of an entry. An earlier attempt can be dated ahead by the skew that is allowed, and its signature holds for as long
/// again.
const LIFE: Duration = MAX_SKEW.saturating_mul(2);
/// How often a long attempt looks for its call's entry. Several looks in a row may fail.
const LOOK_EVERY: Duration = Duration::from_secs(LIFE.as_secs() / 6);

/// All that a call's reply needs beside its request.
pub trait Answer: Serialize + DeserializeOwned + Send + 'static {}
impl<T: Serialize + DeserializeOwned + Send + 'static> Answer for T {}

/// One request of a call that writes.
#[derive(Clone, Copy)]
pub struct Attempt {
    /// A hash of the call's id and its target.
    key: [u8; 16],
    /// The start of its body's MD5, or zeros if it has no use for a body.
    body: [u8; 8],
    ordinal: Ordinal,
    numbers: Numbers,
    /// How long its body lets it begin after its signature's end.
    grace: Duration,
    /// Until then it would find an entry that any attempt of its call has stored.
    horizon: Duration,
    /// When it last began to look for one.
    looked: Duration,
}

/// What [`run`] must know of a request.
#[derive(Clone, Copy)]
pub struct Terms {
    pub attempt: Option<Attempt>,
    pub deletes: bool,
    /// The fleet's level has entries with an [`Ordinal`].
    pub may_store_ordinal: bool,
}

#[derive(Serialize, Deserialize)]
struct Entry<T> {
    /// In seconds since the Unix epoch.
    kept_until: u64,
    body: [u8; 8],
    answer: T,
}

/// An entry from level 10 on, with the attempt that ran. Its `form` is 0, where a bare [`Entry`] has a time.
#[derive(Serialize, Deserialize)]
struct Ran<T> {
    form: u8,
    ordinal: Ordinal,
    entry: Entry<T>,
}

impl Attempt {
    /// `None` if it has no id that counts. A presigned URL or a form has none, as its signature can hold for days.
    pub fn of(request: &Request, validity: Validity, began: Duration) -> Option<Self> {
        let Validity::SentAt(signed) = validity else { return None };
        let header = |name| request.header(name).ok().flatten().filter(|value| !value.is_empty());
        let id = header("amz-sdk-invocation-id").filter(|_| !request.method.is_safe())?;
        let numbers = known_library(["user-agent", "x-amz-user-agent"].into_iter().filter_map(header))?;
        let call =
            (id, request.method.as_str(), &request.path, &request.parameters, header("x-amz-copy-source"));
        let hash = digest::digest(&digest::SHA256, &encode_label(&call));
        Some(Self {
            key: *hash.as_ref().first_chunk().expect("a hash has 32 bytes"),
            body: [0; 8],
            ordinal: Ordinal::new(header("amz-sdk-request").unwrap_or_default(), signed.as_secs()),
            numbers,
            grace: Duration::ZERO,
            horizon: validity.end(),
            looked: began,
        })
    }

    pub fn with_body(self, md5: Option<[u8; 16]>, grace: Duration) -> Self {
        Self { body: *md5.unwrap_or_default().first_chunk().expect("an MD5 has 16 bytes"), grace, ..self }
    }

    /// Says whether it should [look](Attempt::look) again `now`, and then not for a while.
    pub fn begin_look(&mut self, now: Duration) -> bool {
        let is_due = now > self.looked + LOOK_EVERY;
        if is_due {
            self.looked = now;
        }
        is_due
    }

    /// Whether an attempt of this call has succeeded, and the horizon that holds once the transaction has passed the gate.
    pub fn look(&self, txn: &mut FileTxn) -> Result<(bool, Duration)> {
        let found = self.stored(txn)?.map(|stored| self.own::<()>(&stored)).transpose()?.flatten();
        Ok(match found {
            Some((_, entry)) => (true, Duration::from_secs(entry.kept_until)),
            None if txn.heard() <= self.horizon => (false, txn.heard() + LIFE),
            None => (false, self.horizon),
        })
    }

    pub fn extend(&mut self, horizon: Duration) {
        self.horizon = self.horizon.max(horizon);
    }

    fn stored(&self, txn: &mut FileTxn) -> Result<Option<Bytes>> {
        Ok(txn.records().get(Space::Calls, &self.key).map_err(FileError::from)?)
    }

    /// What is `stored` under its key, unless that is of another call with the same id.
    fn own<T: Answer>(&self, stored: &[u8]) -> Result<Option<(Option<Ordinal>, Entry<T>)>> {
        Ok(Some(decode(stored)?)
            .filter(|(ran, _)| ran.is_none_or(|ran| self.ordinal.fits(ran, self.numbers))))
    }

    /// The answer of the attempt that has succeeded, if what is `stored` says that one has.
    fn recall<T: Answer>(&self, txn: &mut FileTxn, stored: &[u8]) -> Result<Option<T>> {
        let Some((ran, mut entry)) = self.own::<T>(stored)? else { return Ok(None) };
        if entry.body != self.body {
            refuse!(
                InvalidRequest,
                "a request with this amz-sdk-invocation-id has taken effect, and it had another body. Each call needs \
                 an id of its own, and its body must not change while it is sent"
            );
        }
        entry.kept_until = entry.kept_until.max(self.kept_until(txn.heard()));
        // It adds nothing, so even a full disk takes it.
        txn.records().waive_quota();
        self.store(txn, Some(stored.len()), encode(ran, &entry))?;
        Ok(Some(entry.answer))
    }

    fn kept_until(&self, heard: Duration) -> u64 {
        (heard.max(Duration::from_secs(self.ordinal.signed)) + LIFE + self.grace + COMMIT_WINDOW).as_secs()
            + 1
    }

    fn store(&self, txn: &mut FileTxn, old_len: Option<usize>, entry: Bytes) -> Result<()> {
        Ok(txn.records().replace(Space::Calls, &self.key, old_len, Some(entry)).map_err(FileError::from)?)
    }
}

/// A deletion that removes something passes at the limit too, since nothing new can be made there.
pub fn deletes(request: &Request) -> bool {
    request.method == Method::DELETE || request.parameter("delete").is_some()
}

/// Refuses a tenant that has all the entries that it may. That goes for a write with no id too, or deleting what it has
/// made would add entries without end.
fn require_room(txn: &mut FileTxn) -> Result<()> {
    let limit = txn.records().quota_bytes().saturating_add(SPARE_BYTES) / BYTES_PER_ENTRY;
    if txn.records().count_bounds([Space::Calls])[0] >= limit {
        let cause = format!("the tenant remembers {limit} recent writes, the most that its quota allows");
        return Err(unavailable("TRYAGAIN", &cause).into());
    }
    Ok(())
}

/// Does a call's work, unless another attempt has. The work may find the call not ready, and then says why.
pub fn run<T: Answer, E>(
    txn: &mut FileTxn,
    Terms { attempt, deletes, may_store_ordinal }: Terms,
    work: impl FnOnce(&mut FileTxn) -> Result<std::result::Result<T, E>>,
) -> Result<std::result::Result<T, E>> {
    let mut stored = None;
    if let Some(attempt) = attempt {
        stored = attempt.stored(txn)?;
        if let Some(stored) = &stored
            && let Some(answer) = attempt.recall(txn, stored)?
        {
            return Ok(Ok(answer));
        } else if txn.heard() > attempt.horizon {
            let cause =
                "the request was held up for so long that another attempt of its call may have taken effect";
            return Err(unavailable("TRYAGAIN", cause).into());
        }
    }
    let outcome = work(txn)?;
    let Ok(answer) = &outcome else { return Ok(outcome) };
    let adds = if txn.records().wrote() { !deletes } else { attempt.is_some() };
    if adds {
        require_room(txn)?;
    }
    if let Some(attempt) = attempt {
        let entry = Entry { kept_until: attempt.kept_until(txn.heard()), body: attempt.body, answer };
        let entry = encode(may_store_ordinal.then_some(attempt.ordinal), &entry);
        attempt.store(txn, stored.map(|stored| stored.len()), entry)?;
    }
    Ok(outcome)
}

fn encode(ran: Option<Ordinal>, Entry { kept_until, body, answer }: &Entry<impl Serialize>) -> Bytes {
    let entry = Entry { kept_until: *kept_until, body: *body, answer };
    match ran {
        Some(ordinal) => encode_label(&Ran { form: 0, ordinal, entry }),
        None => encode_label(&entry),
    }
}

fn decode<T: Answer>(stored: &[u8]) -> std::result::Result<(Option<Ordinal>, Entry<T>), FileError> {
    match decode_label::<u8>(stored) {
        Some(0) => decode_label(stored).map(|Ran { ordinal, entry, .. }| (Some(ordinal), entry)),
        _ => decode_label(stored).map(|entry| (None, entry)),
    }
    .ok_or(FileError::UnknownFormat)
}

/// Deletes the entries that are no longer needed at the time `now`, and counts them. A tenant with none at all costs no
/// look at the ledger.
pub async fn sweep(session: &Session, now: LedgerTime) -> std::result::Result<usize, FileError> {
    let has_any = |txn: &mut Txn| Ok(txn.count_bounds([Space::Calls]) != [0]);
    let (mut next, mut swept) = (session.read_ungated(None, has_any).await?.then(Vec::new), 0);
    while let Some(from) = next {
        let step = move |txn: &mut FileTxn| {
            let (heard, txn, mut swept) = (txn.heard().as_secs(), txn.records(), 0);
            if txn.is_still() {
                return Ok((0, None));
            }
            let entries = txn.scan(Space::Calls, &from, SWEPT_AT_ONCE)?;
            for (key, stored) in &entries {
                if decode::<()>(&txn.read(stored)?)?.1.kept_until < heard {
                    txn.replace(Space::Calls, key, Some(stored.len()), None)?;
                    swept += 1;
                }
            }
            Ok((swept, entries.get(SWEPT_AT_ONCE - 1).map(|(last, _)| [&last[..], &[0]].concat())))
        };
        let (more, rest) = session.files().transact_at(now, step).await?;
        (swept, next) = (swept + more, rest);
    }
    Ok(swept)
}

#[cfg(test)]
mod tests;

//! Runs each call of an SDK once, however many of its attempts arrive, and in whatever order.
//!
//! An SDK gives all attempts of a call one random id. The transaction of the attempt that succeeds also stores an entry
//! under that id. Any other attempt finds it, changes nothing, and gets the same answer. So an attempt that a host has
//! held back undoes no later write, and a condition does not fail on its own call's work.
//!
//! - **An entry outlasts every attempt that was sent before an answered one.** Each answer renews it, for as long as the
//!   ledger could still take a write under such an attempt's signature.
//! - **An id alone acknowledges nothing.** The request must have the same target and body too.
//! - **Entries take no quota,** since no client can delete one. Their number has a limit of its own.
//!
//! The id need not be signed. TLS ends in the enclave, so no host can read, change or remove it.

use std::time::Duration;

use aws_lc_rs::digest;
use hyper::Method;
use keelbox_enclave::{
    COMMIT_WINDOW, LedgerTime, Session, Space, Txn,
    files::{FileError, FileTxn},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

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
    signed: Duration,
    /// How long its body lets it begin after its signature's end.
    grace: Duration,
    is_first: bool,
}

/// What [`run`] must know of a request.
#[derive(Clone, Copy)]
pub struct Terms {
    pub attempt: Option<Attempt>,
    pub deletes: bool,
    /// The fleet's level has entries.
    pub may_remember: bool,
}

#[derive(Serialize, Deserialize)]
struct Entry<T> {
    /// In seconds since the Unix epoch.
    kept_until: u64,
    body: [u8; 8],
    answer: T,
}

impl Attempt {
    /// `None` if it has no id. A presigned URL or a form has none, as its signature can hold for days.
    pub fn of(request: &Request, validity: Validity) -> Option<Self> {
        let Validity::SentAt(signed) = validity else { return None };
        let header = |name| request.header(name).ok().flatten().filter(|value| !value.is_empty());
        let id = header("amz-sdk-invocation-id").filter(|_| !request.method.is_safe())?;
        let call =
            (id, request.method.as_str(), &request.path, &request.parameters, header("x-amz-copy-source"));
        let hash = digest::digest(&digest::SHA256, &encode_label(&call));
        Some(Self {
            key: *hash.as_ref().first_chunk().expect("a hash has 32 bytes"),
            body: [0; 8],
            signed,
            grace: Duration::ZERO,
            is_first: header("amz-sdk-request")
                .is_some_and(|it| it.split(';').any(|it| it.trim() == "attempt=1")),
        })
    }

    pub fn with_body(self, md5: Option<[u8; 16]>, grace: Duration) -> Self {
        Self { body: *md5.unwrap_or_default().first_chunk().expect("an MD5 has 16 bytes"), grace, ..self }
    }

    /// Whether an attempt of this call has succeeded.
    pub fn is_repeat(&self, txn: &mut FileTxn) -> Result<bool> {
        Ok(txn.records().size(Space::Calls, &self.key).map_err(FileError::from)?.is_some())
    }

    /// The answer of the attempt that has succeeded, if one has.
    fn recall<T: Answer>(&self, txn: &mut FileTxn) -> Result<Option<T>> {
        let Some(stored) = txn.records().get(Space::Calls, &self.key).map_err(FileError::from)? else {
            return Ok(None);
        };
        let mut entry: Entry<T> = decode(&stored)?;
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
        self.store(txn, Some(stored.len()), &entry)?;
        Ok(Some(entry.answer))
    }

    /// Call it at the end of the transaction that does the call's work, if [`Attempt::recall`] has found nothing.
    fn remember(&self, txn: &mut FileTxn, answer: &impl Answer) -> Result<()> {
        if !txn.records().wrote() {
            // No attempt was sent before this one, and a later one would be the first to change anything.
            if self.is_first {
                return Ok(());
            }
            require_room(txn)?;
        }
        self.store(txn, None, &Entry { kept_until: self.kept_until(txn.heard()), body: self.body, answer })
    }

    /// An earlier attempt can be dated ahead by the skew that is allowed, and its signature holds for as long again.
    fn kept_until(&self, heard: Duration) -> u64 {
        (heard.max(self.signed) + 2 * MAX_SKEW + self.grace + COMMIT_WINDOW).as_secs() + 1
    }

    fn store(&self, txn: &mut FileTxn, old_len: Option<usize>, entry: &Entry<impl Serialize>) -> Result<()> {
        let stored = txn.records().replace(Space::Calls, &self.key, old_len, Some(encode_label(entry)));
        Ok(stored.map_err(FileError::from)?)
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
    Terms { attempt, deletes, may_remember }: Terms,
    work: impl FnOnce(&mut FileTxn) -> Result<std::result::Result<T, E>>,
) -> Result<std::result::Result<T, E>> {
    if let Some(attempt) = attempt
        && let Some(answer) = attempt.recall(txn)?
    {
        return Ok(Ok(answer));
    }
    let outcome = work(txn)?;
    if may_remember && let Ok(answer) = &outcome {
        if !deletes && txn.records().wrote() {
            require_room(txn)?;
        }
        attempt.map_or(Ok(()), |attempt| attempt.remember(txn, answer))?;
    }
    Ok(outcome)
}

fn decode<T: Answer>(stored: &[u8]) -> std::result::Result<Entry<T>, FileError> {
    decode_label(stored).ok_or(FileError::UnknownFormat)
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
                if decode::<()>(&txn.read(stored)?)?.kept_until < heard {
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

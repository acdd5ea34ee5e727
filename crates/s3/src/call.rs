//! One request's way to its tenant, and the only ways to a [`Reply`].
//!
//! A reply that depends on the tenant's state needs a [`Passed`], and only a transaction that has been through the
//! reply gate gives one. Nothing here shows what a transaction found before then.

use std::{sync::OnceLock, time::Duration};

use hyper::StatusCode;
use keelbox_enclave::{
    Charge, LedgerTime, Session,
    files::{FileError, FileTxn},
};
use s3s::S3Error;

use crate::{
    error::{Failure, Result, of_tenant},
    reply::{self, Response},
    signature::Validity,
};

/// A request that is dated up to this far past the last time heard from the ledger shows that time to be recent.
const RECENT: Duration = Duration::from_secs(2);
/// A signature older than this may be near its end, so a write asks the ledger for the time first.
const YOUNG: Duration = Duration::from_secs(60);

/// What a read finds waits at the gate, and is charged by the work that found it. Up to this much is paid for by
/// the connection, and no more than the second figure is ever kept.
const FOUND_BYTES: (u64, u64) = (32 << 10, 64 << 20);

/// Proof that a transaction of this request has been through the reply gate.
pub struct Passed {
    /// For what it found, until that has been made into a reply.
    _charge: Option<Charge>,
}

/// An answer that may be sent.
pub struct Reply(std::result::Result<Response, S3Error>);

/// A refusal that a transaction has brought through the reply gate.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Verdict(S3Error);

impl Passed {
    pub fn reply(self, response: Response) -> Reply {
        Reply(Ok(response))
    }
}

impl Reply {
    /// Lets a failure out, once the ledger has confirmed that this session still stands. Even a bad signature
    /// is a verdict on the tenant's secret, which a fenced copy must not give.
    pub async fn of_failure(session: Session, failure: Failure) -> Self {
        let error = match failure {
            Failure::Verdict(Verdict(error)) => return Self(Err(error)),
            other => S3Error::from(other),
        };
        if error.status_code() == Some(StatusCode::SERVICE_UNAVAILABLE) {
            return Self(Err(error));
        }
        // A stranger must not wait in one of the tenant's seats.
        let confirmation = session.submit(|_| Ok(())).await;
        drop(session);
        Self(Err(confirmation.await.map_or_else(of_tenant, |()| error)))
    }

    pub fn into_response(self, request_id: &str) -> Response {
        self.0.unwrap_or_else(|error| reply::of_error(error, request_id))
    }
}

impl From<Verdict> for S3Error {
    fn from(Verdict(error): Verdict) -> Self {
        error
    }
}

/// A request whose signature matches its session's secret. The session ends when that secret is replaced.
pub struct Call {
    pub session: Session,
    validity: Validity,
    /// A time at which the signature holds, and that is no earlier than the request was sent, to the second.
    accepted_at: OnceLock<LedgerTime>,
    /// Set once the signature's age is settled: a long request must not fail for it after it has written.
    is_judged: OnceLock<()>,
}

impl Call {
    pub fn new(session: Session, validity: Validity) -> Self {
        // The host can keep the ledger's time from us, so what was last heard says nothing by itself. But it cannot
        // forge the client's date, and if the two agree, a write need not spend a round trip on asking.
        let (heard, accepted_at) = (session.time(), OnceLock::new());
        if let Validity::SentAt(sent) = validity
            && (heard.since_epoch().saturating_sub(YOUNG)..=heard.since_epoch() + RECENT).contains(&sent)
        {
            accepted_at.get_or_init(|| heard.max(LedgerTime::from_millis(sent.as_millis() as u64)));
        }
        Self { session, validity, accepted_at, is_judged: OnceLock::new() }
    }

    /// Whether [`Call::change`] can do without a round trip of its own for the time.
    pub fn knows_the_time(&self) -> bool {
        self.accepted_at.get().is_some()
    }

    /// The ledger's time, for a request that is about to write.
    pub async fn now(&self) -> Result<LedgerTime> {
        if !self.knows_the_time() {
            self.read(|_| Ok(())).await?;
        }
        self.is_judged.get_or_init(|| ());
        Ok(self.session.time().max(*self.accepted_at.get().expect("a read has found the time")))
    }

    /// Runs a transaction that only reads. The signature's age is judged by the time that comes with its answer.
    pub async fn read<T: Send + 'static>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<(T, Passed)> {
        let share = self.session.share().clone();
        let charged = move |txn: &mut FileTxn| {
            let (found, bytes) = (work(txn)?, txn.records().work().min(FOUND_BYTES.1));
            Ok((found, (bytes > FOUND_BYTES.0).then(|| share.try_charge(bytes as usize)).transpose()?))
        };
        let found = self.transact(self.session.time(), charged).await?;
        if self.is_judged.get().is_none() {
            let now = self.session.time();
            self.validity.check(now).map_err(|refusal| Verdict(refusal.into()))?;
            self.accepted_at.get_or_init(|| now);
            self.is_judged.get_or_init(|| ());
        }
        Ok(found.map(|(found, _charge)| (found, Passed { _charge }))?)
    }

    /// Runs a transaction that may write. That cannot be undone, so the signature's age is judged first.
    pub async fn change<T: Send + 'static>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<(T, Passed)> {
        Ok((self.transact(self.now().await?, work).await??, Passed { _charge: None }))
    }

    /// A refusal by the rules of S3 becomes the result of a transaction that changes nothing.
    async fn transact<T: Send + 'static>(
        &self,
        now: LedgerTime,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> std::result::Result<std::result::Result<T, Verdict>, FileError> {
        let settle = move |txn: &mut FileTxn| match work(txn) {
            Ok(value) => Ok(Ok(value)),
            Err(Failure::Files(error @ FileError::Region(_))) => Err(error),
            Err(refusal) => {
                txn.records().rollback();
                Ok(Err(S3Error::from(refusal)))
            }
        };
        Ok(self.session.files().transact_at(now, settle).await?.map_err(Verdict))
    }
}

#[cfg(test)]
mod tests {
    use keelbox_enclave::files::Labels;

    use super::*;
    use crate::support;

    #[tokio::test(flavor = "multi_thread")]
    async fn what_a_read_has_found_is_charged_until_it_is_a_reply() {
        let folder = tempfile::tempdir().unwrap();
        let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
        let call = Call::new(session.clone(), Validity::SentAt(session.now().await.unwrap().since_epoch()));
        let labels = Labels { attributes: vec![0; 8000].into(), ..Labels::default() };
        let put = move |txn: &mut FileTxn| {
            Ok((1..=100)
                .try_for_each(|name| txn.put(&[name], &Default::default(), labels.clone()).map(drop))?)
        };
        call.change(put).await.unwrap();
        let (_, passed) = call.read(|txn| Ok(txn.list(b"", b"", 100)?)).await.unwrap();
        let held_bytes = session.share().held_bytes();
        passed.reply(reply::empty());
        assert!(held_bytes - session.share().held_bytes() >= 100 * 8000);
    }

    /// The host froze the enclave for an hour, so the request's date agreed with the last time heard.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_read_is_judged_by_the_time_of_its_confirmation() {
        let folder = tempfile::tempdir().unwrap();
        let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
        let sent = session.now().await.unwrap().since_epoch() - Duration::from_secs(3600);
        let call = Call::new(session.clone(), Validity::SentAt(sent));
        call.accepted_at.set(LedgerTime::from_millis(sent.as_millis() as u64)).unwrap();
        assert!(matches!(call.read(|_| Ok(())).await, Err(Failure::Verdict(_))));
    }
}

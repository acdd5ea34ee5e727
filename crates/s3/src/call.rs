//! One request's way to its tenant, and the only ways to a [`Reply`].
//!
//! A reply that depends on the tenant's state needs a [`Passed`], and only a transaction that has been through the
//! reply gate gives one. Nothing here shows what a transaction found before then.
//!
//! A read's signature is judged by the time that comes with its answer. A write cannot be undone, so its commit has
//! the signature's end as a deadline, which the ledger enforces. A missed deadline ends the tenant's generation, so a
//! write whose signature is near its end is judged first. It must then begin by that end, and has the usual window.

use std::{
    convert::Infallible,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_enclave::{
    COMMIT_WINDOW, Charge, Error, LedgerTime, Session,
    files::{FileError, FileTxn, Scope, Start},
};
use keelbox_machine::level::Level;

use crate::{
    code::{Code, S3Error},
    cutoff::Cutoff,
    error::{Failure, Result, of_tenant, refuse, unavailable},
    names,
    once::{self, Answer, Attempt, Terms},
    reply::{self, Response},
    request::Request,
    signature::Validity,
};

/// A request that came in time may take as long as its body does at this rate. A host that holds a body back looks
/// like a slow link.
const SLOWEST_BYTES_PER_SECOND: u64 = 8 << 10;

/// What a read finds waits at the gate, and is charged by the work that found it. Up to this much is paid for by
/// the connection, and no more than the second figure is ever kept.
const FOUND_BYTES: (u64, u64) = (32 << 10, 64 << 20);

/// A name that is written all the time must be readable while the ledger is slow.
const MAX_READ_TRIES: u32 = 3;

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
        if error.code == Code::ServiceUnavailable {
            return Self(Err(error));
        }
        // A stranger must not wait in one of the tenant's seats.
        let confirmation = session.submit_for_stranger().await;
        drop(session);
        // The answer's `Date` is what a client sets its clock by.
        Self(Err(confirmation.timed().await.map_or_else(of_tenant, |_| error)))
    }

    pub fn into_response(self, request_id: &str) -> Response {
        self.0.unwrap_or_else(|error| reply::of_error(error, request_id))
    }
}

impl Failure {
    fn is_for_quota(&self) -> bool {
        match self {
            Self::Verdict(Verdict(error)) => error.code == Code::QuotaExceeded,
            other => matches!(other, Self::Files(FileError::Tenant(Error::Quota))),
        }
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
    /// The `Date` of a read's answer.
    pub began: LedgerTime,
    validity: Validity,
    /// Set once the signature is known to have held: a long request must not fail for its age half-way.
    is_judged: AtomicBool,
    /// The size of the body that it stores.
    body_bytes: AtomicU64,
    body_md5: OnceLock<[u8; 16]>,
    attempt: Option<parking_lot::Mutex<Attempt>>,
    deletes: bool,
    start: parking_lot::Mutex<Option<Start>>,
    cutoff: Cutoff,
    /// The host's name may mean this bucket, and not the one in the path.
    rival_bucket: Option<Arc<str>>,
}

impl Call {
    pub fn new(session: Session, validity: Validity) -> Self {
        Self {
            began: session.time(),
            session,
            validity,
            is_judged: AtomicBool::new(false),
            body_bytes: AtomicU64::new(0),
            body_md5: OnceLock::new(),
            attempt: None,
            deletes: false,
            start: None.into(),
            cutoff: Cutoff::default(),
            rival_bucket: None,
        }
    }

    pub fn until(self, cutoff: Cutoff) -> Self {
        Self { cutoff, ..self }
    }

    pub fn unless_there_is(self, rival_bucket: Option<Arc<str>>) -> Self {
        Self { rival_bucket, ..self }
    }

    pub fn being(self, request: &Request) -> Self {
        let attempt = Attempt::of(request, self.validity, self.began.since_epoch()).map(Into::into);
        Self { attempt, deletes: once::deletes(request), ..self }
    }

    /// Notes the body that the client has sent, once all of it has been checked.
    pub fn note_body(&self, md5: [u8; 16]) {
        self.body_md5.get_or_init(|| md5);
    }

    /// Notes the date, before a body is read.
    pub async fn note_start(&self) -> Result<()> {
        let start = self.session.files().start(self.validity.signed()).await?;
        *self.start.lock() = Some(start);
        Ok(())
    }

    pub fn start(&self) -> Option<Start> {
        *self.start.lock()
    }

    /// Whether [`Call::change`] can do without a round trip of its own for the time.
    pub fn has_time_to_spare(&self) -> bool {
        self.validity.holds_for(self.session.time().since_epoch(), COMMIT_WINDOW)
    }

    /// Lets a body of this size be stored after the signature's end, if the request arrived before it.
    pub fn allow_time_for(&self, body_bytes: u64) {
        self.body_bytes.store(body_bytes, Relaxed);
    }

    fn last_start(&self) -> Duration {
        self.validity.end() + time_for_body(self.body_bytes.load(Relaxed))
    }

    /// Waits for more of the request's body, unless its secret has ended or it could no longer be stored.
    pub async fn while_valid<T>(&self, arrival: impl Future<Output = T>) -> Result<T> {
        if self.session.time().since_epoch() > self.last_start() {
            self.validity.check(self.session.time())?;
        }
        tokio::select! {
            biased;
            () = self.session.closed() => Err(unavailable("FENCED", "the tenant has moved, or its secret has ended").into()),
            arrived = arrival => Ok(arrived),
        }
    }

    /// Runs a transaction that only reads.
    pub async fn read<T: Send + 'static>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<(T, Passed)> {
        let share = self.session.share().clone();
        let charged = move |txn: &mut FileTxn| {
            let (found, bytes) = (work(txn)?, txn.records().work().min(FOUND_BYTES.1));
            Ok((found, (bytes > FOUND_BYTES.0).then(|| share.try_charge(bytes as usize)).transpose()?))
        };
        let (found, _charge) = self.transact(charged).await?;
        Ok((found, Passed { _charge }))
    }

    /// [`Call::read`] for an answer that shows objects.
    pub async fn show<T: Send + 'static>(
        &self,
        scope: Scope,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<(T, Passed)> {
        self.show_after(scope, work, |found| async { Ok(found) }).await
    }

    /// The same for one that also waits for `prepare`.
    ///
    /// A client may take the time of the answer for the date of what it saw. So a read that a write has overtaken while
    /// this host held it is made again.
    pub async fn show_after<T: Send + 'static, U, F: Future<Output = Result<U>>>(
        &self,
        scope: Scope,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
        prepare: impl Fn(T) -> F,
    ) -> Result<(U, Passed)> {
        let (files, work, mut tries) = (self.session.files(), Arc::new(work), 0);
        loop {
            let (glance, work) = (files.glance(scope), work.clone());
            let read = async {
                let (found, passed) = self.read(move |txn| work(txn)).await?;
                Ok((prepare(found).await?, passed))
            };
            let answer = files.showing(scope, self.began, Box::pin(read)).await;
            tries += 1;
            let shows_state = matches!(answer, Ok(_) | Err(Failure::Verdict(_)));
            if !shows_state || tries == MAX_READ_TRIES || !glance.is_overtaken() {
                return answer;
            }
        }
    }

    /// [`Call::read`] for a look ahead of a write. It is `None` in place of a refusal if another attempt has done the
    /// call's work, which may be the very cause.
    pub async fn foresee<T: Send + 'static>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Option<T>> {
        let attempt = self.attempt();
        let look = move |txn: &mut FileTxn| {
            let (is_repeat, horizon) = attempt.map(|it| it.look(txn)).transpose()?.unwrap_or_default();
            match work(txn) {
                Err(error @ Failure::Files(FileError::Region(_))) => Err(error),
                Err(_) if is_repeat => Ok((None, horizon)),
                found => Ok((Some(found?), horizon)),
            }
        };
        let (found, horizon) = self.read(look).await?.0;
        self.attempt.iter().for_each(|attempt| attempt.lock().extend(horizon));
        Ok(found)
    }

    /// Call it between the steps of long work, so that no other attempt's entry can come and go unseen.
    pub async fn keep_watch(&self) {
        let now = || self.session.time().since_epoch();
        if self.attempt.as_ref().is_some_and(|attempt| attempt.lock().begin_look(now())) {
            // A look that fails leaves the horizon where it was.
            let _ = Box::pin(self.foresee(|_| Ok(()))).await;
        }
    }

    fn attempt(&self) -> Option<Attempt> {
        self.attempt.as_ref().map(|attempt| *attempt.lock())
    }

    /// The answer for a call whose work [another attempt has done](Call::foresee).
    pub async fn recall<T: Answer>(&self) -> Result<(T, Passed)> {
        self.once(|_| Err(unavailable("TRYAGAIN", "the call's first answer has just expired").into())).await
    }

    /// Runs the transaction that does the call's work, unless [another attempt](crate::once) has.
    pub async fn once<T: Answer>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<(T, Passed)> {
        let (Ok::<T, Infallible>(answer), passed) = self.try_once(move |txn| work(txn).map(Ok)).await?;
        Ok((answer, passed))
    }

    /// The same for a transaction that may find the call not ready to be done, and then says why.
    pub async fn try_once<T: Answer, E: Send + 'static>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<std::result::Result<T, E>> + Send + Sync + 'static,
    ) -> Result<(std::result::Result<T, E>, Passed)> {
        let grace = time_for_body(self.body_bytes.load(Relaxed));
        let attempt = self.attempt().map(|it| it.with_body(self.body_md5.get().copied(), grace));
        let may_store_ordinal = self.session.machine().levels.allow(Level::TEN);
        let terms = Terms { attempt, deletes: self.deletes, may_store_ordinal };
        self.change(move |txn| once::run(txn, terms, &work)).await
    }

    /// Runs a transaction that may write, in every attempt. It is for tidying up.
    pub async fn change<T: Send + 'static>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<(T, Passed)> {
        let cutoff = self.cutoff.clone();
        let work = move |txn: &mut FileTxn| cutoff.begin().and_then(|()| work(txn));
        let (work, validity) = (Arc::new(work), self.validity);
        if !self.is_judged.load(Relaxed) {
            let work = work.clone();
            let if_in_time = move |txn: &mut FileTxn| {
                if !validity.holds_for(txn.heard(), COMMIT_WINDOW) {
                    return Ok(None);
                }
                commit_by(txn, validity.end());
                work(txn).map(Some)
            };
            if let Some(value) = self.transact(if_in_time).await? {
                return Ok((value, Passed { _charge: None }));
            }
        }
        let last_start = self.last_start();
        let within_grace = move |txn: &mut FileTxn| {
            if txn.heard() > last_start {
                validity.check(LedgerTime::default() + txn.heard())?;
            }
            commit_by(txn, last_start + COMMIT_WINDOW);
            work(txn)
        };
        Ok((self.transact(within_grace).await?, Passed { _charge: None }))
    }

    /// A refusal for the quota stands only once dead keys have been swept.
    async fn transact<T: Send + 'static>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (work, mut is_swept) = (Arc::new(work), false);
        loop {
            let work = work.clone();
            match self.transact_once(move |txn| work(txn)).await {
                Err(refusal) if !is_swept && refusal.is_for_quota() => is_swept = true,
                outcome => return outcome,
            }
            Box::pin(self.session.await_sweep()).await?;
        }
    }

    /// A refusal by the rules of S3 becomes the result of a transaction that changes nothing. Once this has succeeded,
    /// the signature is judged: by the ledger if the transaction wrote, and otherwise by the time of its answer.
    async fn transact_once<T: Send + 'static>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (signed, rival_bucket) = (self.validity.signed(), self.rival_bucket.clone());
        let work = move |txn: &mut FileTxn| {
            if let Some(bucket) = &rival_bucket
                && txn.metadata(&names::bucket(bucket))?.is_some()
            {
                refuse!(
                    InvalidRequest,
                    "the host's name begins with that of the bucket {bucket}, so the request has two meanings. Send \
                     path-style requests to another name, or to one that the fleet's certificate spells out"
                );
            }
            txn.note_signed_date(signed);
            work(txn)
        };
        let settle = move |txn: &mut FileTxn| match work(txn) {
            Ok(value) => Ok((Ok(value), txn.records().wrote())),
            Err(Failure::Files(error @ FileError::Region(_))) => Err(error),
            Err(refusal) => {
                txn.rollback();
                Ok((Err(S3Error::from(refusal)), false))
            }
        };
        let ((outcome, wrote), now) = self.session.files().transact_timed(settle).await?;
        *self.start.lock() = self.start().map(|start| start.proven_by(now));
        if !wrote && !self.is_judged.load(Relaxed) {
            let is_over = self.session.has_passed(LedgerTime::ZERO + self.validity.end(), now).await?;
            let now = if is_over { now } else { now.min(LedgerTime::ZERO + self.validity.end()) };
            self.validity.check(now).map_err(|refusal| Verdict(refusal.into()))?;
        }
        self.is_judged.store(true, Relaxed);
        Ok(outcome.map_err(Verdict)?)
    }
}

pub fn time_for_body(bytes: u64) -> Duration {
    Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND)
}

fn commit_by(txn: &mut FileTxn, deadline: Duration) {
    txn.records().commit_by((LedgerTime::default() + deadline).as_millis());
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

    #[tokio::test(flavor = "multi_thread")]
    async fn a_read_is_judged_by_the_time_of_its_confirmation() {
        let folder = tempfile::tempdir().unwrap();
        let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
        let sent = session.now().await.unwrap().since_epoch() - Duration::from_secs(3600);
        let call = Call::new(session.clone(), Validity::SentAt(sent));
        assert!(matches!(call.read(|_| Ok(())).await, Err(Failure::Verdict(_))));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn every_write_has_a_deadline_that_follows_from_its_signature() {
        let folder = tempfile::tempdir().unwrap();
        let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
        let write = |txn: &mut FileTxn| {
            txn.put_record(b"key", "value".into())?;
            Ok(txn.records().deadline().map(Duration::from_millis))
        };
        for (life, grace) in [(COMMIT_WINDOW * 100, Duration::ZERO), (COMMIT_WINDOW, COMMIT_WINDOW)] {
            let expires = session.now().await.unwrap().since_epoch() + life - Duration::from_millis(1);
            let call = Call::new(session.clone(), Validity::Until { expires, made: Duration::ZERO });
            assert_eq!(call.change(write).await.unwrap().0, Some(expires + grace));
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_request_that_came_in_time_is_given_only_the_time_that_its_body_needs() {
        let folder = tempfile::tempdir().unwrap();
        let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
        let expires = session.now().await.unwrap().since_epoch() - Duration::from_millis(1);
        let call = Call::new(session.clone(), Validity::Until { expires, made: Duration::ZERO });
        call.is_judged.store(true, Relaxed);
        let write = |txn: &mut FileTxn| Ok(txn.put_record(b"key", "value".into())?);
        assert!(matches!(call.change(write).await, Err(Failure::Verdict(_))));
        assert_eq!(session.files().transact(|txn| txn.record(b"key")).await.unwrap(), None);
        call.allow_time_for(7200 * SLOWEST_BYTES_PER_SECOND);
        call.change(write).await.unwrap();
    }
}

//! One request's way to its tenant.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use hyper::HeaderMap;
use keelbox_enclave::{
    Pending, Session,
    files::{FileError, FileTxn},
};
use parking_lot::Mutex;

use crate::{
    checksum::{Claims, Hashers},
    error::{Failure, Result, refuse},
    transfers::{Permit, Transfers},
};

const CDATA: &[u8] = b"<![CDATA[";

pub struct Call {
    /// The signature is checked against this session's secret, and the session ends when that is replaced.
    pub session: Session,
    /// The body of a request that `s3s` parses, which it does without checking its checksums.
    pub document: Arc<Mutex<Vec<Bytes>>>,
    /// The room that the document takes.
    pub document_permit: Mutex<Permit>,
    /// Set once the signature has been found good.
    pub is_authentic: AtomicBool,
    transfers: Arc<Transfers>,
    has_passed_gate: AtomicBool,
}

impl Call {
    pub fn new(session: Session, transfers: Arc<Transfers>) -> Self {
        let (document, document_permit, is_authentic, has_passed_gate) = Default::default();
        Self { session, transfers, document, document_permit, is_authentic, has_passed_gate }
    }

    /// Runs one transaction, and waits for the reply gate whether it succeeds or not.
    pub async fn transact<T: Send + 'static>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let verdict = self.session.files().transact(move |txn| settle(txn, &work)).await;
        self.has_passed_gate.store(true, Ordering::Relaxed);
        verdict?
    }

    /// Looks at the tenant's files without waiting for the ledger, to prepare for a transaction that checks
    /// again. What it finds must not reach the client, so a failure does wait for the gate.
    pub async fn glance<T: Clone + Send + 'static>(
        &self,
        work: impl Fn(&mut FileTxn) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let now = self.session.machine().wall_time();
        let pending = self.session.submit(move |txn| FileTxn::run(txn, now, |txn| settle(txn, &work))).await;
        match pending.peek_unconfirmed() {
            Some(Ok(Ok(found))) => Ok(found.clone()),
            _ => {
                let verdict = pending.await;
                self.has_passed_gate.store(true, Ordering::Relaxed);
                verdict??
            }
        }
    }

    /// If no transaction has been through the reply gate, as with a bad signature, a place there for the answer.
    pub async fn confirmation(&self) -> Option<Pending<()>> {
        if self.has_passed_gate.load(Ordering::Relaxed) {
            return None;
        }
        Some(self.session.submit(|_| Ok(())).await)
    }

    pub async fn admit_transfer(&self, len: u64) -> Result<Permit> {
        self.transfers.admit(self.session.name(), len).await
    }

    /// Checks the XML document in the request's body against what `claims` finds in `headers`.
    pub fn verify_document(
        &self,
        headers: &HeaderMap,
        claims: fn(&HeaderMap) -> Result<Claims>,
    ) -> Result<()> {
        let claims = claims(headers)?;
        let mut hashers = Hashers::new(claims.algorithm);
        let document = std::mem::take(&mut *self.document.lock()).concat();
        // `s3s` drops such text, and what is left of a key may name another object.
        if document.windows(CDATA.len()).any(|text| text == CDATA) {
            refuse!(NotImplemented, "a CDATA section is not supported; escape the text instead");
        }
        hashers.update(&document);
        claims.verify(&hashers.finish(), None)
    }
}

/// Makes a refusal by the rules of S3 the result of a transaction that changes nothing.
fn settle<T>(
    txn: &mut FileTxn,
    work: &impl Fn(&mut FileTxn) -> Result<T>,
) -> std::result::Result<Result<T>, FileError> {
    match work(txn) {
        Err(Failure::Files(error)) => Err(error),
        Err(refusal) => {
            txn.records().rollback();
            Ok(Err(refusal))
        }
        done => Ok(done),
    }
}

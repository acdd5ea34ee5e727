//! Signatures: who made a request, and for how long it holds.
//!
//! The `s3s` library can check them too, but only against the host's clock, and by a reading of the request that it keeps to
//! itself. Here a signature is checked with no clock, and its [`Validity`] is judged later, on the ledger's time.

mod coverage;
mod form;
mod v4;

use std::time::Duration;

use keelbox_enclave::{Error, LedgerTime, Session, files::FileError};

pub use self::v4::{ChunkVerifier, ESCAPED};
use crate::{
    error::{Failure, Result, refuse},
    form::Form,
    request::Request,
};

/// How far a client's clock may be from the ledger's.
pub const MAX_SKEW: Duration = Duration::from_secs(15 * 60);
/// A URL can carry these headers, beside every `x-amz-*`.
const STANDARD_HEADERS: [&str; 3] = ["cache-control", "content-md5", "content-type"];

/// What a request says about its signature. Nothing has been verified.
pub struct Claim {
    pub access_key: String,
    validity: Validity,
    scheme: Scheme,
}

enum Scheme {
    Version4(v4::Claim),
    /// On a policy, in either version.
    Form(form::Claim),
}

/// A signature that is good, whatever the time.
pub struct Verified {
    pub validity: Validity,
    /// For a body whose chunks are signed in turn.
    pub chunks: Option<ChunkVerifier>,
}

/// When a signature holds. Times are since the Unix epoch.
#[derive(Clone, Copy)]
pub enum Validity {
    /// Signed in its headers, at this time by the client's clock.
    SentAt(Duration),
    /// A presigned URL or a form. It was `made` at zero if it does not say when.
    Until { expires: Duration, made: Duration },
}

impl Claim {
    /// Also turns the headers that `request` has in its URL or its form into real ones.
    pub fn take_from(request: &mut Request) -> Result<Self> {
        Form::adopt(request)?;
        if let Some(form) = &request.form {
            return form::Claim::of(form);
        }
        let in_url = ["X-Amz-Signature", "Signature"].map(|name| request.parameter(name).is_some());
        match (request.headers.contains_key("authorization"), in_url) {
            (false, [false, false]) => refuse!(AccessDenied, "requests must be signed"),
            (true, [false, false]) => v4::Claim::in_header(request),
            (false, [true, false]) => v4::Claim::in_url(request),
            // Its signer drops most options without a word, so nobody could tell what the URL was meant to grant.
            (false, [false, true]) => refuse!(
                InvalidRequest,
                "the URL is presigned in Signature Version 2, which leaves out its conditions, range and length. Presign \
                 it with AWS4-HMAC-SHA256: in boto3, with Config(signature_version='s3v4')"
            ),
            _ => refuse!(InvalidArgument, "a request can have only one signature"),
        }
    }

    /// The session of whichever of the tenant's secrets has signed it.
    pub fn admit(&self, request: &Request, stranger: &Session) -> Result<(Session, Verified)> {
        let (session, verified) = stranger.admit(|secret| match self.verify(request, secret.as_str()) {
            Err(Failure::Files(FileError::Tenant(Error::WrongSecret))) => None,
            signed => Some(signed),
        })?;
        Ok((session, verified?))
    }

    pub fn verify(&self, request: &Request, secret: &str) -> Result<Verified> {
        let chunks = match &self.scheme {
            Scheme::Form(claim) => claim.verify(request, secret).map(|()| None)?,
            Scheme::Version4(claim) => Some(claim.verify(request, secret)?),
        };
        Ok(Verified { validity: self.validity, chunks })
    }
}

/// Whose a presigned URL says that it is.
pub fn access_key_in_url(request: &Request) -> Option<&str> {
    v4::split_credential(request.option("X-Amz-Credential")?).ok().map(|(access_key, _)| access_key)
}

impl Validity {
    /// The last moment at which it holds.
    pub fn end(self) -> Duration {
        match self {
            Self::SentAt(sent) => sent + MAX_SKEW,
            Self::Until { expires, .. } => expires,
        }
    }

    /// When it was made by its client's clock, or zero if it does not say.
    pub fn signed(self) -> Duration {
        match self {
            Self::SentAt(sent) => sent,
            Self::Until { made, .. } => made,
        }
    }

    /// Refuses what has expired even by `heard`, a lower bound on the ledger's time.
    pub fn check_not_over(self, heard: LedgerTime) -> Result<()> {
        if heard.since_epoch() > self.end() { self.check(heard) } else { Ok(()) }
    }

    /// Whether it holds from `start` on, for all of `span`.
    pub fn holds_for(self, start: Duration, span: Duration) -> bool {
        self.check(LedgerTime::default() + start).is_ok() && start + span <= self.end()
    }

    /// `now` must be no earlier than the ledger's time when the request arrived.
    pub fn check(self, now: LedgerTime) -> Result<()> {
        let now = now.since_epoch();
        match self {
            Self::SentAt(sent) if now.abs_diff(sent) > MAX_SKEW => {
                refuse!(RequestTimeTooSkewed, "the request's date is over 15 minutes from the ledger's time")
            }
            Self::Until { made, .. } if made > now + MAX_SKEW => {
                refuse!(RequestTimeTooSkewed, "the URL's date is over 15 minutes ahead of the ledger's time")
            }
            Self::Until { expires, .. } if now > expires => refuse!(AccessDenied, "Request has expired"),
            _ => Ok(()),
        }
    }
}

fn mismatch<T>() -> Result<T> {
    Err(Error::WrongSecret.into())
}

/// Whether a URL's parameter stands for one of HTTP's own headers. SDKs spell these in either case.
pub fn is_standard_header(parameter: &str) -> bool {
    STANDARD_HEADERS.iter().any(|name| name.eq_ignore_ascii_case(parameter))
}

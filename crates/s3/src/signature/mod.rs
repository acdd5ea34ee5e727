//! Signatures: who made a request, and for how long it holds.
//!
//! `s3s` can check them too, but only against the host's clock, and by a reading of the request that it keeps to
//! itself. Here a signature is checked with no clock, and its [`Validity`] is judged later, on the ledger's time.

mod coverage;
mod form;
mod v2;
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
const MAX_SKEW: Duration = Duration::from_secs(15 * 60);
const MAX_PRESIGNED_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);
/// A URL can carry these headers, beside every `x-amz-*`. Version 2 signs no others.
const CONTENT_HEADERS: [&str; 2] = ["content-md5", "content-type"];

/// What a request says about its signature. Nothing has been verified.
pub struct Claim {
    pub access_key: String,
    validity: Validity,
    scheme: Scheme,
}

enum Scheme {
    /// Only in URLs, where it is boto3's default.
    Version2 {
        signature: Vec<u8>,
    },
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
    /// A presigned URL or a form, which may say when it was made.
    Until { expires: Duration, made: Option<Duration> },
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
            (false, [false, true]) => v2::claim(request),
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
            Scheme::Version2 { signature } => v2::verify(request, signature, secret).map(|()| None)?,
            Scheme::Form(claim) => claim.verify(request, secret).map(|()| None)?,
            Scheme::Version4(claim) => Some(claim.verify(request, secret)?),
        };
        Ok(Verified { validity: self.validity, chunks })
    }
}

/// Whose a presigned URL says that it is.
pub fn access_key_in_url(request: &Request) -> Option<&str> {
    let of_version_4 = request.option("X-Amz-Credential").and_then(|it| v4::split_credential(it).ok());
    of_version_4.map(|(access_key, _)| access_key).or(request.option("AWSAccessKeyId"))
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
            Self::Until { made, .. } => made.unwrap_or_default(),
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
            Self::Until { made: Some(made), .. } if made > now + MAX_SKEW => {
                refuse!(RequestTimeTooSkewed, "the URL's date is over 15 minutes ahead of the ledger's time")
            }
            Self::Until { expires, made: None } if expires > now + MAX_SKEW + MAX_PRESIGNED_LIFE => {
                too_long_lived()
            }
            Self::Until { expires, .. } if now > expires => refuse!(AccessDenied, "Request has expired"),
            _ => Ok(()),
        }
    }
}

fn too_long_lived<T>() -> Result<T> {
    refuse!(AuthorizationQueryParametersError, "a presigned URL can last at most 7 days")
}

fn mismatch<T>() -> Result<T> {
    Err(Error::WrongSecret.into())
}

fn required<'a>(request: &'a Request, name: &str) -> Result<&'a str> {
    match request.option(name) {
        Some(value) => Ok(value),
        None => refuse!(AuthorizationQueryParametersError, "a presigned URL needs the parameter {name}"),
    }
}

/// All the values of a header, as one.
fn joined(request: &Request, name: &str, tidy: impl Fn(&str) -> String) -> String {
    let values = request.headers.get_all(name).iter();
    values.map(|value| tidy(&String::from_utf8_lossy(value.as_bytes()))).collect::<Vec<_>>().join(",")
}

/// Whether a URL's parameter stands for one of HTTP's own headers. SDKs spell these in either case.
pub fn is_standard_header(parameter: &str) -> bool {
    CONTENT_HEADERS.iter().chain(&["cache-control"]).any(|name| name.eq_ignore_ascii_case(parameter))
}

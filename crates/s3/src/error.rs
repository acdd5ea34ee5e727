//! Failures, as S3 clients are told of them.

use hyper::{HeaderMap, header::HeaderValue};
use keelbox_enclave::{Error, Exhausted, Panicked, files::FileError};
use percent_encoding::{CONTROLS, utf8_percent_encode};

use crate::{
    call::Verdict,
    code::{S3Error, s3_error},
};

/// Repeats the cause of a 503, since the answer to `HEAD` has no body.
const CAUSE_HEADER: &str = "x-keelbox-error";

/// Why an operation failed: on the way to the tenant's files, or by the rules of S3.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Files(#[from] FileError),
    #[error(transparent)]
    S3(#[from] S3Error),
    #[error(transparent)]
    Verdict(#[from] Verdict),
}

pub type Result<T> = std::result::Result<T, Failure>;

/// Returns an S3 error, given as to `s3_error!`.
macro_rules! refuse {
    ($($error:tt)*) => {
        return Err($crate::code::s3_error!($($error)*).into())
    };
}
pub(crate) use refuse;

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Files(error.into())
    }
}

impl From<Exhausted> for Failure {
    fn from(exhausted: Exhausted) -> Self {
        Error::from(exhausted).into()
    }
}

impl From<Panicked> for Failure {
    fn from(panicked: Panicked) -> Self {
        s3_error!(InternalError, "{panicked}").into()
    }
}

impl From<Failure> for S3Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::S3(error) => error,
            Failure::Verdict(verdict) => verdict.into(),
            Failure::Files(FileError::Tenant(error)) => of_tenant(error),
            Failure::Files(FileError::NotFound) => s3_error!(NoSuchKey, "no such key"),
            Failure::Files(error @ FileError::BadName) => s3_error!(KeyTooLongError, "{error}"),
            Failure::Files(error @ FileError::TooLarge { .. }) => s3_error!(EntityTooLarge, "{error}"),
            Failure::Files(error @ FileError::Interrupted) => unavailable("TRYAGAIN", &error.to_string()),
            Failure::Files(error) => s3_error!(InternalError, "{error}"),
        }
    }
}

pub fn of_tenant(error: Error) -> S3Error {
    let cause = error.to_string();
    match error {
        Error::Refused(_) => unavailable("REFUSED", &cause),
        Error::Fenced(_) => unavailable("FENCED", &cause),
        Error::TryAgain(_) => unavailable("TRYAGAIN", &cause),
        Error::Unknown(_) => unavailable("UNKNOWN", &cause),
        Error::WrongSecret => s3_error!(
            SignatureDoesNotMatch,
            "the signature does not match the request and the tenant's secret"
        ),
        Error::NoSuchTenant => s3_error!(InvalidAccessKeyId, "the access key must be the name of a tenant"),
        Error::TooLarge(_) => s3_error!(EntityTooLarge, "{cause}"),
        Error::ReadOnly => s3_error!(AccessDenied, "NOPERM {cause}"),
        Error::Suspended => s3_error!(AllAccessDisabled, "SUSPENDED {cause}"),
        // Not a 5xx, which clients would retry in vain.
        Error::Quota => s3_error!(QuotaExceeded, "{cause}"),
    }
}

/// A 503. `word` says whether a write may have taken effect, as in the record protocol.
pub fn unavailable(word: &str, cause: &str) -> S3Error {
    let message = format!("{word} {cause}");
    let mut error = s3_error!(ServiceUnavailable, "{message}");
    set_header(&mut error, CAUSE_HEADER, &message);
    error
}

/// Whether an answer says that its request had no effect, since the tenant is served elsewhere.
pub fn is_fenced(headers: &HeaderMap) -> bool {
    cause_of(headers).is_some_and(|cause| cause.starts_with("FENCED"))
}

/// That of a 503.
pub fn cause_of(headers: &HeaderMap) -> Option<&str> {
    headers.get(CAUSE_HEADER)?.to_str().ok()
}

pub fn set_header(error: &mut S3Error, name: &'static str, value: &str) {
    let mut headers = HeaderMap::new();
    headers.insert(name, header_value(value));
    error.headers = Some(headers.into());
}

/// Any text as a header's value, with all but printable ASCII escaped.
pub fn header_value(text: &str) -> HeaderValue {
    HeaderValue::try_from(utf8_percent_encode(text, CONTROLS).to_string()).expect("it is printable ASCII")
}

/// A header's value, if it is there. One that is repeated is refused, never skipped.
pub fn header<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a str>> {
    let mut values = headers.get_all(name).iter();
    match (values.next().map(|value| str::from_utf8(value.as_bytes())), values.next()) {
        (None, _) => Ok(None),
        (Some(Ok(value)), None) => Ok(Some(value)),
        _ => refuse!(InvalidArgument, "the header {name} must appear once"),
    }
}

//! The errors of S3, and the status that goes with each.

use hyper::{HeaderMap, StatusCode};

macro_rules! codes {
    ($($status:ident: $($code:ident)*;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Code {
            $($($code,)*)*
        }

        impl Code {
            pub fn name(self) -> &'static str {
                match self {
                    $($(Self::$code => stringify!($code),)*)*
                }
            }

            pub fn status(self) -> StatusCode {
                match self {
                    $($(Self::$code)|* => StatusCode::$status,)*
                }
            }
        }
    };
}

codes! {
    NOT_MODIFIED: NotModified;
    BAD_REQUEST: AuthorizationHeaderMalformed AuthorizationQueryParametersError BadDigest EntityTooLarge EntityTooSmall
        IncompleteBody InvalidArgument InvalidBucketName InvalidDigest InvalidPart InvalidPartOrder InvalidPolicyDocument
        InvalidRequest InvalidURI KeyTooLongError MalformedPOSTRequest MalformedXML MaxMessageLengthExceeded
        MaxPostPreDataLengthExceededError MetadataTooLarge XAmzContentSHA256Mismatch;
    FORBIDDEN: AccessDenied AccessForbidden AllAccessDisabled InvalidAccessKeyId QuotaExceeded
        RequestTimeTooSkewed SignatureDoesNotMatch;
    NOT_FOUND: NoSuchBucket NoSuchCORSConfiguration NoSuchKey NoSuchUpload;
    CONFLICT: BucketAlreadyOwnedByYou BucketNotEmpty;
    LENGTH_REQUIRED: MissingContentLength;
    PRECONDITION_FAILED: PreconditionFailed;
    RANGE_NOT_SATISFIABLE: InvalidPartNumber InvalidRange;
    INTERNAL_SERVER_ERROR: InternalError;
    NOT_IMPLEMENTED: NotImplemented;
    SERVICE_UNAVAILABLE: ServiceUnavailable;
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {message}", code.name())]
pub struct S3Error {
    pub code: Code,
    pub message: String,
    /// For the answer. Few errors have any, and every result has room for an error.
    pub headers: Option<Box<HeaderMap>>,
}

/// An error with this code, and a message given as to `format!`.
macro_rules! s3_error {
    ($code:ident, $($message:tt)+) => {
        $crate::code::S3Error { code: $crate::code::Code::$code, message: format!($($message)+), headers: None }
    };
}
pub(crate) use s3_error;

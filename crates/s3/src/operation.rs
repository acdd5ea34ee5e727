//! Which operation a request is, and whether it asks for anything that we would not do.
//!
//! An option that cannot change the outcome is accepted and ignored, as S3 does. One that would is refused. An
//! option that S3 gains tomorrow may be of either kind, so it is ignored on a read and refused on a write.

use crate::{
    error::{Result, refuse},
    request::Request,
    signature::is_standard_header,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    ListBuckets,
    CreateBucket,
    DeleteBucket,
    HeadBucket,
    GetBucketLocation,
    GetBucketVersioning,
    GetBucketAcl,
    GetBucketCors,
    PutBucketCors,
    DeleteBucketCors,
    ListObjects,
    ListObjectsV2,
    ListMultipartUploads,
    DeleteObjects,
    GetObject,
    HeadObject,
    GetObjectTagging,
    GetObjectAcl,
    PutObject,
    PostObject,
    CopyObject,
    DeleteObject,
    CreateMultipartUpload,
    UploadPart,
    UploadPartCopy,
    ListParts,
    CompleteMultipartUpload,
    AbortMultipartUpload,
}

// Each list is of `name`, `prefix*` or `name=a value that is allowed`.

/// Parameters that name an operation of S3, whatever their value. So does any unknown one without a value.
const SUBRESOURCES: &str = "accelerate acl analytics attributes cors delete encryption intelligent-tiering inventory \
    legal-hold lifecycle location logging metrics notification object-lock ownershipControls policy policyStatus \
    publicAccessBlock replication requestPayment restore retention select tagging torrent uploadId uploads versioning \
    versions website";
/// Parameters of ours that clients may leave empty.
const OPTIONS: &str = "bucket-region continuation-token delimiter encoding-type fetch-owner key-marker list-type marker \
    max-* part-number-marker partNumber prefix response-* start-after upload-id-marker versionId";
/// Those that only a listing of objects has.
const OPTIONS_OF_OBJECTS: &str = "delimiter encoding-type fetch-owner list-type marker max-keys start-after";
/// A signature, a header that has been adopted, or a note for the log.
const HARMLESS_PARAMETERS: &str = "x-* X-* versionId=null";

/// Headers that operations either honour or have no use for, or that ask for what is true of everything here.
const HARMLESS_HEADERS: &str = "x-amz-content-sha256 x-amz-date x-amz-decoded-content-length x-amz-trailer x-amz-te \
    x-amz-user-agent x-amz-api-version x-amz-sdk-* x-amz-trace-id x-amz-security-token x-amz-request-payer x-amz-mfa \
    x-amz-expected-bucket-owner x-amz-source-expected-bucket-owner x-amz-bypass-governance-retention \
    x-amz-optional-object-attributes x-amz-meta-* x-amz-website-redirect-location x-amz-metadata-directive=COPY \
    x-amz-metadata-directive=REPLACE x-amz-tagging-directive x-amz-object-annotation-directive x-amz-checksum-mode \
    x-amz-checksum-algorithm x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme x-amz-checksum-sha1 \
    x-amz-checksum-sha256 x-amz-checksum-type=FULL_OBJECT x-amz-checksum-type=COMPOSITE x-amz-mp-object-size \
    x-amz-acl=private x-amz-acl=bucket-owner-read x-amz-acl=bucket-owner-full-control x-amz-object-ownership \
    x-amz-bucket-namespace=global x-amz-bucket-object-lock-enabled=false x-amz-bucket-object-lock-enabled=False \
    x-amz-object-lock-legal-hold=OFF x-amz-server-side-encryption=AES256 \
    x-amz-server-side-encryption-bucket-key-enabled x-amz-storage-class=STANDARD x-amz-storage-class=STANDARD_IA \
    x-amz-storage-class=ONEZONE_IA x-amz-storage-class=INTELLIGENT_TIERING x-amz-storage-class=REDUCED_REDUNDANCY \
    x-amz-storage-class=GLACIER_IR";
/// The standard headers that would change a write. Others, such as `User-Agent`, never do.
const SCREENED_HEADERS: &str = "x-amz-* content-range if-match if-none-match";
/// A read with a customer's key expects to fail without the right one.
const SCREENED_HEADERS_OF_READS: &str = "x-amz-server-side-encryption-customer-*";
/// Other headers count as absent when they are empty. An empty one of these is a safeguard that its sender has
/// failed to fill in, and the write must not go ahead without it.
const SAFEGUARDS: &str = "if-match if-none-match x-amz-copy-source-if-* x-amz-trailer \
    x-amz-checksum-* x-amz-sdk-checksum-algorithm x-amz-server-side-encryption-customer-*";
const CONDITIONS: &str = "if-match if-none-match";
const SOURCE: &str = "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match \
    x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since";

impl Operation {
    pub fn of(request: &Request) -> Result<Self> {
        let operation = Self::route(request)?;
        // A date that a client takes after a read can be later than a write which that read has missed.
        if !request.method.is_safe() && request.headers.contains_key("if-unmodified-since") {
            refuse!(
                NotImplemented,
                "a write cannot depend on If-Unmodified-Since: use If-Match with the object's ETag"
            );
        }
        require_filled_in(request)?;
        operation.screen_headers(request)?;
        operation.screen_parameters(request)?;
        Ok(operation)
    }

    fn route(request: &Request) -> Result<Self> {
        let is_subresource = |(name, value): &&(String, String)| {
            let is_unknown =
                || !lists(&[OPTIONS, HARMLESS_PARAMETERS], name, "") && name.starts_with(char::is_alphabetic);
            lists(&[SUBRESOURCES], name, "") || (value.is_empty() && is_unknown())
        };
        let subresources: Vec<_> =
            request.parameters.iter().filter(is_subresource).map(|(name, _)| &**name).collect();
        let is_copy = request.headers.contains_key("x-amz-copy-source");
        let (is_root, is_object) = (request.bucket.is_empty(), !request.key.is_empty());
        // A client that has put its bucket in the host's name would take a list of buckets for an empty bucket.
        let lists_objects =
            || request.parameters.iter().any(|(name, _)| lists(&[OPTIONS_OF_OBJECTS], name, ""));
        Ok(match (request.method.as_str(), is_object, &subresources[..]) {
            ("GET", _, []) if is_root && !lists_objects() => Self::ListBuckets,
            _ if is_root => {
                refuse!(NotImplemented, "the path must start with a bucket; use path-style requests")
            }
            _ if request.form.is_some() => Self::PostObject,
            ("PUT", false, []) => Self::CreateBucket,
            ("DELETE", false, []) => Self::DeleteBucket,
            ("HEAD", false, []) => Self::HeadBucket,
            ("GET", false, ["location"]) => Self::GetBucketLocation,
            ("GET", false, ["versioning"]) => Self::GetBucketVersioning,
            ("GET", false, ["acl"]) => Self::GetBucketAcl,
            ("GET", false, ["cors"]) => Self::GetBucketCors,
            ("PUT", false, ["cors"]) => Self::PutBucketCors,
            ("DELETE", false, ["cors"]) => Self::DeleteBucketCors,
            ("GET", false, []) if request.option("list-type") == Some("2") => Self::ListObjectsV2,
            ("GET", false, []) => Self::ListObjects,
            ("GET", false, ["uploads"]) => Self::ListMultipartUploads,
            ("POST", false, ["delete"]) => Self::DeleteObjects,
            ("GET", true, []) => Self::GetObject,
            ("HEAD", true, []) => Self::HeadObject,
            ("GET", true, ["tagging"]) => Self::GetObjectTagging,
            ("GET", true, ["acl"]) => Self::GetObjectAcl,
            ("PUT", true, []) if is_copy => Self::CopyObject,
            ("PUT", true, []) => Self::PutObject,
            ("DELETE", true, []) => Self::DeleteObject,
            ("POST", true, ["uploads"]) => Self::CreateMultipartUpload,
            ("PUT", true, ["uploadId"]) if is_copy => Self::UploadPartCopy,
            ("PUT", true, ["uploadId"]) => Self::UploadPart,
            ("GET", true, ["uploadId"]) => Self::ListParts,
            ("POST", true, ["uploadId"]) => Self::CompleteMultipartUpload,
            ("DELETE", true, ["uploadId"]) => Self::AbortMultipartUpload,
            (method, _, names) => {
                let of = if is_object { "an object" } else { "a bucket" };
                refuse!(NotImplemented, "{method} of {of} with {names:?} is not supported")
            }
        })
    }

    fn screen_headers(self, request: &Request) -> Result<()> {
        let own: &[&str] = match self {
            Self::PutObject | Self::DeleteObject | Self::CompleteMultipartUpload => &[CONDITIONS],
            Self::CopyObject => &[CONDITIONS, SOURCE],
            Self::UploadPartCopy => &[SOURCE, "x-amz-copy-source-range"],
            _ => &[],
        };
        let screened = if request.method.is_safe() { SCREENED_HEADERS_OF_READS } else { SCREENED_HEADERS };
        for (name, value) in request.headers.iter().filter(|(_, value)| !value.is_empty()) {
            let (name, value) = (name.as_str(), value.to_str().unwrap_or_default());
            if lists(&[screened], name, "")
                && !lists(&[HARMLESS_HEADERS], name, value)
                && !lists(own, name, value)
            {
                refuse!(NotImplemented, "{self:?} does not support the header {name}, or this value of it");
            }
        }
        Ok(())
    }

    fn screen_parameters(self, request: &Request) -> Result<()> {
        let own = if matches!(self, Self::UploadPart | Self::UploadPartCopy) {
            "uploadId partNumber"
        } else {
            SUBRESOURCES
        };
        for (name, value) in request.parameters.iter().filter(|(_, value)| !value.is_empty()) {
            let is_screened = !request.method.is_safe() || name == "versionId";
            if is_screened && !is_standard_header(name) && !lists(&[HARMLESS_PARAMETERS, own], name, value) {
                refuse!(
                    NotImplemented,
                    "{self:?} does not support the parameter {name:?}, or this value of it"
                );
            }
        }
        Ok(())
    }

    /// Whether S3 says in its answer how the object is encrypted.
    pub fn reports_encryption(self) -> bool {
        use Operation::*;
        matches!(
            self,
            GetObject
                | HeadObject
                | PutObject
                | PostObject
                | CopyObject
                | CreateMultipartUpload
                | UploadPart
                | UploadPartCopy
                | CompleteMultipartUpload
        )
    }
}

fn require_filled_in(request: &Request) -> Result<()> {
    // Without them, the request would be about the whole of the newest object.
    for name in ["partNumber", "versionId"] {
        if request.parameter(name) == Some("") {
            refuse!(InvalidArgument, "the parameter {name} cannot be empty");
        }
    }
    for (name, value) in &request.headers {
        if value.is_empty() && !request.method.is_safe() && lists(&[SAFEGUARDS], name.as_str(), "") {
            refuse!(InvalidArgument, "the header {name} cannot be empty");
        }
    }
    Ok(())
}

fn lists(lists: &[&str], name: &str, value: &str) -> bool {
    lists.iter().flat_map(|list| list.split(' ')).any(|entry| match entry.strip_suffix('*') {
        Some(prefix) => name.starts_with(prefix),
        None => entry.split_once('=').map_or(entry == name, |allowed| allowed == (name, value)),
    })
}

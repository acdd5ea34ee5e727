//! The operations of S3. Each is one transaction on the tenant's files, after any body has been stored.

mod buckets;
mod complete;
mod copy;
mod cors;
mod listing;
pub mod multipart;
mod page;
mod post;
mod read;
mod write;

pub use self::{buckets::Settings, complete::SentParts, write::Batch};
use crate::{
    call::{Call, Reply},
    error::Result,
    operation::Operation,
    receive::Payload,
    request::Request,
    xml::{Value, Xml},
};

pub async fn run(operation: Operation, call: &Call, request: &Request, mut body: Payload) -> Result<Reply> {
    if matches!(
        operation,
        Operation::DeleteBucket
            | Operation::DeleteBucketCors
            | Operation::CopyObject
            | Operation::DeleteObject
            | Operation::CreateMultipartUpload
            | Operation::UploadPartCopy
            | Operation::AbortMultipartUpload
    ) {
        // These writes have no use for a body, but one that lay unread would hide that their client has left.
        body.skip(call).await?;
    }
    match operation {
        Operation::ListBuckets => listing::list_buckets(call, request).await,
        Operation::CreateBucket => buckets::create_bucket(call, request, body).await,
        Operation::DeleteBucket => buckets::delete_bucket(call, request).await,
        Operation::HeadBucket => buckets::head_bucket(call, request).await,
        Operation::GetBucketLocation => buckets::get_bucket_location(call, request).await,
        Operation::GetBucketVersioning => buckets::get_bucket_versioning(call, request).await,
        Operation::GetBucketAcl | Operation::GetObjectAcl => buckets::get_acl(call, request).await,
        Operation::GetBucketCors => cors::get_bucket_cors(call, request).await,
        Operation::PutBucketCors => cors::put_bucket_cors(call, request, body).await,
        Operation::DeleteBucketCors => cors::delete_bucket_cors(call, request).await,
        Operation::ListObjects => listing::list_objects(call, request).await,
        Operation::ListObjectsV2 => listing::list_objects_v2(call, request).await,
        Operation::ListMultipartUploads => listing::list_multipart_uploads(call, request).await,
        Operation::DeleteObjects => write::delete_objects(call, request, body).await,
        Operation::GetObject => read::get_object(call, request).await,
        Operation::HeadObject => read::head_object(call, request).await,
        Operation::GetObjectTagging => read::get_object_tagging(call, request).await,
        Operation::PutObject => write::put_object(call, request, body).await,
        Operation::PostObject => post::post_object(call, request, body).await,
        Operation::CopyObject => copy::from_source(call, request, copy::copy_object).await,
        Operation::DeleteObject => write::delete_object(call, request).await,
        Operation::CreateMultipartUpload => multipart::create_multipart_upload(call, request).await,
        Operation::UploadPart => multipart::upload_part(call, request, body).await,
        Operation::UploadPartCopy => copy::from_source(call, request, copy::upload_part_copy).await,
        Operation::ListParts => multipart::list_parts(call, request).await,
        Operation::CompleteMultipartUpload => complete::complete_multipart_upload(call, request, body).await,
        Operation::AbortMultipartUpload => multipart::abort_multipart_upload(call, request).await,
    }
}

/// The tenant owns everything in it.
struct Owner(keelbox_chain::TenantName);

fn owner(call: &Call) -> Owner {
    Owner(call.session.name().clone())
}

impl Value for Owner {
    fn write(&self, xml: &mut Xml) {
        xml.field("DisplayName", self.0.as_str()).field("ID", self.0.as_str());
    }
}

/// The only storage class.
const STANDARD: &str = "STANDARD";

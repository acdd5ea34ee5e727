//! Creating, checking and deleting buckets.

use keelbox_enclave::files::{Content, Labels};
use s3s::{S3Request, S3Response, dto::*};

use super::{Answer, multipart::remove_upload};
use crate::{call::Call, checksum::Claims, error::refuse, names, object::require_bucket};

/// Deleting a bucket aborts its unfinished uploads, if it has no more than this.
const MAX_ABORTED_UPLOADS: usize = 1000;

pub async fn create_bucket(call: &Call, request: S3Request<CreateBucketInput>) -> Answer<CreateBucketOutput> {
    call.verify_document(&request.headers, Claims::of)?;
    let CreateBucketInput { bucket, create_bucket_configuration: configuration, .. } = request.input;
    if configuration
        .is_some_and(|configuration| configuration.bucket.is_some() || configuration.location.is_some())
    {
        refuse!(NotImplemented, "directory buckets are not supported");
    }
    let name = names::bucket(&bucket);
    call.transact(move |txn| {
        if txn.metadata(&name)?.is_some() {
            refuse!(BucketAlreadyOwnedByYou, "the tenant already has this bucket");
        }
        Ok(txn.put(&name, &Content::default(), Labels::default())?)
    })
    .await?;
    Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{bucket}")) }))
}

pub async fn delete_bucket(call: &Call, request: S3Request<DeleteBucketInput>) -> Answer<DeleteBucketOutput> {
    let bucket = request.input.bucket;
    call.transact(move |txn| {
        require_bucket(txn, &bucket)?;
        if !txn.list(&names::object(&bucket, ""), b"", 1)?.is_empty() {
            refuse!(BucketNotEmpty, "the bucket still has objects");
        }
        let uploads = txn.list(&names::uploads(&bucket), b"", MAX_ABORTED_UPLOADS + 1)?;
        if uploads.len() > MAX_ABORTED_UPLOADS {
            refuse!(
                BucketNotEmpty,
                "the bucket has over {MAX_ABORTED_UPLOADS} unfinished uploads; abort them"
            );
        }
        for upload in uploads {
            remove_upload(txn, &upload.name)?;
        }
        txn.remove(&names::bucket(&bucket))?;
        Ok(S3Response::new(DeleteBucketOutput {}))
    })
    .await
}

pub async fn head_bucket(call: &Call, request: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
    default_if_exists(call, request.input.bucket).await
}

pub async fn get_bucket_location(
    call: &Call,
    request: S3Request<GetBucketLocationInput>,
) -> Answer<GetBucketLocationOutput> {
    default_if_exists(call, request.input.bucket).await
}

/// The empty answer says that versioning has never been on.
pub async fn get_bucket_versioning(
    call: &Call,
    request: S3Request<GetBucketVersioningInput>,
) -> Answer<GetBucketVersioningOutput> {
    default_if_exists(call, request.input.bucket).await
}

async fn default_if_exists<T: Default>(call: &Call, bucket: String) -> Answer<T> {
    call.transact(move |txn| require_bucket(txn, &bucket)).await?;
    Ok(S3Response::new(T::default()))
}

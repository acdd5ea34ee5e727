//! Putting and deleting objects.

use hyper::HeaderMap;
use keelbox_enclave::files::{Content, FileTxn, Labels};
use s3s::{S3Error, S3Request, S3Response, dto::*};

use super::Answer;
use crate::{
    call::Call,
    checksum::Claims,
    conditions::Conditions,
    error::{Failure, Result, refuse},
    names::{self, MAX_KEY_BYTES},
    object::{Headers, Object, Summary, require_bucket},
    receive::{SMALL_BODY_BYTES, Upload, require_room},
};

const MAX_DELETED_KEYS: usize = 1000;

/// The object that a request writes, and the conditions on what is there now.
#[derive(Clone)]
pub struct Target {
    pub bucket: String,
    pub key: String,
    conditions: Conditions,
}

impl Target {
    pub fn new(bucket: String, key: String, headers: &HeaderMap) -> Result<Self> {
        Ok(Self { bucket, key, conditions: Conditions::of(headers)? })
    }

    /// The object that would be replaced, if the conditions allow it.
    pub fn check(&self, txn: &mut FileTxn) -> Result<Option<Object>> {
        let old = Object::find(txn, &self.bucket, &self.key)?;
        self.conditions.require(old.as_ref())?;
        Ok(old)
    }

    /// Fails now, before `len` bytes are stored, if putting them would.
    pub fn foresee(&self, txn: &mut FileTxn, len: u64) -> Result<()> {
        let old = self.check(txn)?;
        require_room(txn, len, old.map_or(0, |old| old.file.len))
    }

    pub fn put(&self, txn: &mut FileTxn, content: &Content, labels: Labels) -> Result<Object> {
        self.check(txn)?;
        Ok(txn.put(&names::object(&self.bucket, &self.key), content, labels)?.into())
    }

    fn delete(&self, txn: &mut FileTxn) -> Result<()> {
        if self.check(txn)?.is_some() {
            txn.remove(&names::object(&self.bucket, &self.key))?;
        }
        Ok(())
    }
}

pub async fn put_object(call: &Call, request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
    let S3Request { input, headers, trailing_headers, .. } = request;
    let target = Target::new(input.bucket, input.key, &headers)?;
    let kept = Headers::of(&headers)?;
    let upload = Upload::new(&headers, input.body, trailing_headers)?;
    if upload.len > SMALL_BODY_BYTES {
        let (target, len) = (target.clone(), upload.len);
        call.glance(move |txn| target.foresee(txn, len)).await?;
    }
    let (content, digests) = upload.receive(call).await?;
    let labels = Summary::from(digests).labels(&kept);
    let object = call.transact(move |txn| target.put(txn, &content, labels.clone())).await?;
    Ok(with_checksum_headers(PutObjectOutput { e_tag: Some(object.etag()), ..Default::default() }, &object))
}

pub fn with_checksum_headers<T>(output: T, object: &Object) -> S3Response<T> {
    let mut response = S3Response::new(output);
    if let Some(checksum) = object.checksum() {
        checksum.add_to(&mut response.headers);
    }
    response
}

pub async fn delete_object(call: &Call, request: S3Request<DeleteObjectInput>) -> Answer<DeleteObjectOutput> {
    let target = Target::new(request.input.bucket, request.input.key, &request.headers)?;
    call.transact(move |txn| target.delete(txn)).await?;
    Ok(S3Response::new(DeleteObjectOutput::default()))
}

pub async fn delete_objects(
    call: &Call,
    request: S3Request<DeleteObjectsInput>,
) -> Answer<DeleteObjectsOutput> {
    call.verify_document(&request.headers, Claims::of)?;
    let DeleteObjectsInput { bucket, delete: Delete { objects, quiet }, .. } = request.input;
    if objects.len() > MAX_DELETED_KEYS {
        refuse!(MalformedXML, "one request can delete at most {MAX_DELETED_KEYS} keys");
    }
    call.transact(move |txn| {
        require_bucket(txn, &bucket)?;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for object in &objects {
            let key = Some(object.key.clone());
            match delete_listed(txn, &bucket, object) {
                Ok(()) if quiet == Some(true) => {}
                Ok(()) => deleted.push(DeletedObject { key, ..Default::default() }),
                Err(Failure::S3(error)) => errors.push(listed_error(key, &error)),
                Err(failure) => return Err(failure),
            }
        }
        let (deleted, errors) = (Some(deleted), Some(errors));
        Ok(S3Response::new(DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    })
    .await
}

fn delete_listed(txn: &mut FileTxn, bucket: &str, object: &ObjectIdentifier) -> Result<()> {
    let names_a_version = object.version_id.as_ref().is_some_and(|version| version != "null");
    if names_a_version || object.size.is_some() || object.last_modified_time.is_some() {
        refuse!(NotImplemented, "a deletion can depend only on an ETag");
    }
    if object.key.len() > MAX_KEY_BYTES {
        refuse!(KeyTooLongError, "a key is limited to {MAX_KEY_BYTES} bytes");
    }
    let conditions = Conditions::matching(object.e_tag.as_ref().map(|etag| etag.value().to_owned()));
    Target { bucket: bucket.into(), key: object.key.clone(), conditions }.delete(txn)
}

fn listed_error(key: Option<String>, error: &S3Error) -> Error {
    let (code, message) = (Some(error.code().as_str().into()), error.message().map(String::from));
    Error { code, key, message, version_id: None }
}

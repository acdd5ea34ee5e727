//! Putting and deleting objects.

use std::sync::Arc;

use hyper::header::ETAG;
use keelbox_enclave::files::{Content, FileTxn, Labels, Start};
use s3s::{S3Error, S3ErrorCode, dto::*};
use serde::{Deserialize, Serialize};

use crate::{
    call::{Call, Passed, Reply},
    checksum::Claims,
    conditions::Conditions,
    document,
    error::{Failure, Result, refuse},
    names::{self, MAX_KEY_BYTES},
    object::{Headers, Object, Summary, Written, require_bucket},
    receive::{Payload, Upload, require_room},
    reply::{self, Response, legible},
    request::Request,
};

const MAX_DELETED_KEYS: usize = 1000;

/// The object that a request writes, and the conditions on what is there now.
#[derive(Clone)]
pub struct Target {
    pub bucket: String,
    pub key: String,
    conditions: Conditions,
    /// Of its upload, if it has one.
    start: Option<Start>,
}

impl Target {
    pub fn of(request: &Request) -> Result<Self> {
        let (bucket, key) = (request.bucket.clone(), request.key.clone());
        Ok(Self { bucket, key, conditions: Conditions::of_write(&request.headers)?, start: None })
    }

    pub fn begun_at(self, start: Option<Start>) -> Self {
        Self { start, ..self }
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

    pub fn put(&self, txn: &mut FileTxn, content: &Content, labels: Labels) -> Result<Written> {
        self.check(txn)?;
        let file = txn.put_upload(&names::object(&self.bucket, &self.key), content, labels, self.start)?;
        Ok(Object::new(txn, file).into())
    }

    fn delete(&self, txn: &mut FileTxn) -> Result<()> {
        if self.check(txn)?.is_some() {
            txn.remove(&names::object(&self.bucket, &self.key))?;
        }
        Ok(())
    }
}

pub async fn put_object(call: &Call, request: &Request, body: Payload) -> Result<Reply> {
    let (object, passed) = store_object(call, request, body).await?;
    Ok(passed.reply(stored(&object)))
}

pub async fn store_object(call: &Call, request: &Request, body: Payload) -> Result<(Written, Passed)> {
    let (target, kept, upload) =
        (Target::of(request)?, Headers::of(&request.headers)?, Upload::new(request, body)?);
    let (foreseen, len) = (target.clone(), upload.len);
    call.note_start().await?;
    let (content, digests) = upload.receive(call, move |txn| foreseen.foresee(txn, len)).await?;
    let (target, labels) = (target.begun_at(call.start()), Summary::from(digests).labels(&kept));
    call.once(move |txn| target.put(txn, &content, labels.clone())).await
}

/// The answer to an upload of an object or a part.
pub fn stored(object: &Written) -> Response {
    let mut response = reply::empty();
    response.headers_mut().insert(ETAG, object.tag.header());
    if let Some(checksum) = &object.checksum {
        checksum.add_to(response.headers_mut());
    }
    response
}

pub async fn delete_object(call: &Call, request: &Request) -> Result<Reply> {
    let target = Target::of(request)?;
    Ok(call.once(move |txn| target.delete(txn)).await?.1.reply(reply::no_content()))
}

pub async fn delete_objects(call: &Call, request: &Request, body: Payload) -> Result<Reply> {
    // One more child says whether to be quiet.
    let document = document::read::<Delete>(call, body, Claims::of(request)?, MAX_DELETED_KEYS + 1).await?;
    let Some(Delete { objects, quiet }) = document.root.filter(|root| root.objects.len() <= MAX_DELETED_KEYS)
    else {
        refuse!(MalformedXML, "the body must list at most {MAX_DELETED_KEYS} keys")
    };
    let (bucket, objects) = (request.bucket.clone(), Arc::new(objects));
    let listed = objects.clone();
    let delete = move |txn: &mut FileTxn| {
        require_bucket(txn, &bucket)?;
        let mut fates = Fates::default();
        for (index, object) in listed.iter().enumerate().filter(|(_, it)| require_supported(it).is_ok()) {
            let conditions = Conditions::matching(object.e_tag.as_ref().map(|etag| etag.value().to_owned()));
            match (Target { bucket: bucket.clone(), key: object.key.clone(), conditions, start: None })
                .delete(txn)
            {
                Err(Failure::S3(error)) if *error.code() == S3ErrorCode::NoSuchKey => {
                    fates.missing.insert(index)
                }
                Err(Failure::S3(error)) if *error.code() == S3ErrorCode::PreconditionFailed => {
                    fates.changed.insert(index)
                }
                outcome => outcome?,
            }
        }
        Ok(fates)
    };
    let (fates, passed) = call.once(delete).await?;
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    for (index, object) in objects.iter().enumerate() {
        // An answer that does not parse would say that the whole request had failed.
        let key = Some(legible(&object.key));
        match require_supported(object).and_then(|()| fates.require_deleted(index)) {
            Ok(()) if quiet == Some(true) => {}
            Ok(()) => deleted.push(DeletedObject { key, ..Default::default() }),
            Err(failure) => errors.push(listed_error(key, &failure.into())),
        }
    }
    let outcome = DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), ..Default::default() };
    Ok(passed.reply(reply::long_xml(call, objects.iter().map(|it| it.key.len()).sum(), outcome).await?))
}

/// The keys of a batch whose conditions have failed.
#[derive(Default, Serialize, Deserialize)]
struct Fates {
    missing: Indices,
    changed: Indices,
}

impl Fates {
    fn require_deleted(&self, index: usize) -> Result<()> {
        match () {
            () if self.missing.contains(index) => refuse!(NoSuchKey, "no such key"),
            () if self.changed.contains(index) => refuse!(PreconditionFailed, "the object has changed"),
            () => Ok(()),
        }
    }
}

/// A bit for each, up to the last that is set.
#[derive(Default, Serialize, Deserialize)]
struct Indices(Vec<u8>);

impl Indices {
    fn insert(&mut self, index: usize) {
        self.0.resize(self.0.len().max(index / 8 + 1), 0);
        self.0[index / 8] |= 1 << (index % 8);
    }

    fn contains(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|bits| bits & 1 << (index % 8) != 0)
    }
}

fn require_supported(object: &ObjectIdentifier) -> Result<()> {
    let names_a_version = object.version_id.as_ref().is_some_and(|version| version != "null");
    if names_a_version || object.size.is_some() || object.last_modified_time.is_some() {
        refuse!(NotImplemented, "a deletion can depend only on an ETag");
    }
    if object.key.len() > MAX_KEY_BYTES {
        refuse!(KeyTooLongError, "a key is limited to {MAX_KEY_BYTES} bytes");
    }
    Ok(())
}

fn listed_error(key: Option<String>, error: &S3Error) -> Error {
    let (code, message) = (Some(error.code().as_str().into()), error.message().map(String::from));
    Error { code, key, message, version_id: None }
}

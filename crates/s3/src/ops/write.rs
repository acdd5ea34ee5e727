//! Putting and deleting objects.

use std::sync::Arc;

use hyper::header::ETAG;
use keelbox_enclave::files::{Content, FileTxn, Labels, Start};
use serde::{Deserialize, Serialize};

use crate::{
    call::{Call, Passed, Reply},
    checksum::Claims,
    code::{Code, S3Error},
    conditions::Conditions,
    document,
    elements::{Element, Root, Unfit, once},
    error::{Failure, Result, refuse},
    names::{self, MAX_KEY_BYTES},
    object::{HTTP_DATE, Headers, Object, Summary, Written, require_bucket},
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

/// The objects that one request deletes.
pub struct Batch {
    pub objects: Vec<Listed>,
    quiet: Option<bool>,
}

pub struct Listed {
    key: String,
    etag: Option<String>,
    /// A version, a size or a date.
    has_other_conditions: bool,
}

impl Root for Batch {
    const NAME: &str = "Delete";

    fn read(root: &mut Element) -> std::result::Result<Self, Unfit> {
        let (mut objects, mut quiet) = (Vec::new(), None);
        root.children(|child, name| match name {
            b"Object" => Listed::read(child).map(|object| objects.push(object)),
            b"Quiet" => once(&mut quiet, || child.boolean()),
            _ => child.skip(),
        })?;
        if objects.is_empty() { Err(Unfit::Missing) } else { Ok(Self { objects, quiet }) }
    }
}

impl Listed {
    fn read(element: &mut Element) -> std::result::Result<Self, Unfit> {
        let (mut key, mut etag, mut version, mut size, mut date) = (None, None, None, None, None);
        element.children(|child, name| match name {
            b"Key" => once(&mut key, || child.text()),
            b"ETag" => once(&mut etag, || child.etag()),
            b"VersionId" => once(&mut version, || child.text()),
            b"Size" => once(&mut size, || child.number::<i64>()),
            b"LastModifiedTime" => once(&mut date, || {
                time::PrimitiveDateTime::parse(&child.text()?, HTTP_DATE).map_err(|_| Unfit::Content)
            }),
            _ => Err(Unfit::Name),
        })?;
        let has_other_conditions = version.is_some_and(|it| it != "null") || size.is_some() || date.is_some();
        Ok(Self { key: key.ok_or(Unfit::Missing)?, etag, has_other_conditions })
    }
}

pub async fn delete_objects(call: &Call, request: &Request, body: Payload) -> Result<Reply> {
    // One more child says whether to be quiet.
    let document = document::read::<Batch>(call, body, Claims::of(request)?, MAX_DELETED_KEYS + 1).await?;
    let Some(Batch { objects, quiet }) = document.root.filter(|root| root.objects.len() <= MAX_DELETED_KEYS)
    else {
        refuse!(MalformedXML, "the body must list at most {MAX_DELETED_KEYS} keys")
    };
    let (bucket, objects) = (request.bucket.clone(), Arc::new(objects));
    let listed = objects.clone();
    let delete = move |txn: &mut FileTxn| {
        require_bucket(txn, &bucket)?;
        let mut fates = Fates::default();
        for (index, object) in listed.iter().enumerate().filter(|(_, it)| require_supported(it).is_ok()) {
            let conditions = Conditions::matching(object.etag.clone());
            match (Target { bucket: bucket.clone(), key: object.key.clone(), conditions, start: None })
                .delete(txn)
            {
                Err(Failure::S3(error)) if error.code == Code::NoSuchKey => fates.missing.insert(index),
                Err(Failure::S3(error)) if error.code == Code::PreconditionFailed => {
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
        let key = legible(&object.key);
        match require_supported(object).and_then(|()| fates.require_deleted(index)) {
            Ok(()) if quiet == Some(true) => {}
            Ok(()) => deleted.push(key),
            Err(failure) => errors.push((key, S3Error::from(failure))),
        }
    }
    let text_bytes = objects.iter().map(|it| it.key.len()).sum();
    let outcome = reply::long_xml(call, text_bytes, "DeleteResult", |xml| {
        xml.each("Deleted", deleted, |xml, key| {
            xml.field("Key", key);
        });
        xml.each("Error", errors, |xml, (key, error)| {
            xml.field("Code", error.code.name()).field("Key", key).field("Message", error.message);
        });
    });
    Ok(passed.reply(outcome.await?))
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

fn require_supported(object: &Listed) -> Result<()> {
    if object.has_other_conditions {
        refuse!(NotImplemented, "a deletion can depend only on an ETag");
    }
    if object.key.len() > MAX_KEY_BYTES {
        refuse!(KeyTooLongError, "a key is limited to {MAX_KEY_BYTES} bytes");
    }
    Ok(())
}

//! Multipart uploads, up to their completion. Each part is a file, kept like any other once acknowledged.

use std::time::Duration;

use futures::TryStreamExt;
use keelbox_enclave::files::{Content, Entry, FileError, FileTxn, Labels};
use serde::{Deserialize, Serialize};

use super::{STANDARD, owner, page::page_size, write::stored};
use crate::{
    call::{Call, Passed, Reply},
    checksum::{self, Algorithm, Digests, Hashers},
    error::{Result, header_value, refuse},
    names,
    object::{Headers, Object, Summary, Written, credible, decode_label, encode_label, require_bucket},
    receive::{Payload, Upload, require_room},
    reply::{self, legible},
    request::Request,
    xml::Date,
};

pub const MAX_PARTS: i32 = 10_000;
/// How many uploads are searched for the one whose key a listing could not spell.
const MAX_LOOKALIKES: usize = 10_000;

/// What an upload will make, kept in the attributes of its file.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub headers: Headers,
    pub algorithm: Option<Algorithm>,
    /// Whether the checksum is of all the bytes, and not of the parts' checksums.
    pub is_of_whole: bool,
}

impl Plan {
    pub fn kind(&self) -> Option<&'static str> {
        self.algorithm.map(|_| checksum::kind(self.is_of_whole))
    }
}

/// An upload, as a request names it.
#[derive(Clone)]
pub struct UploadName {
    bucket: String,
    pub id: String,
    pub file: Vec<u8>,
}

impl UploadName {
    pub fn of(request: &Request) -> Result<Self> {
        Self::new(&request.bucket, &request.key, request.parameter("uploadId").unwrap_or_default().to_owned())
    }

    fn new(bucket: &str, key: &str, id: String) -> Result<Self> {
        if id.len() != names::UPLOAD_ID_BYTES || !id.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            refuse!(NoSuchUpload, "no such upload");
        }
        Ok(Self { bucket: bucket.into(), file: names::upload(bucket, key, &id), id })
    }

    pub fn plan(&self, txn: &mut FileTxn) -> Result<Plan> {
        require_bucket(txn, &self.bucket)?;
        match txn.metadata(&self.file)?.and_then(|file| decode_label(&file.labels.attributes)) {
            Some(plan) => Ok(plan),
            None => refuse!(NoSuchUpload, "no such upload: it may have been completed, aborted or abandoned"),
        }
    }

    /// Writes the upload's file. Its time tells an abandoned upload from one that is under way.
    fn touch(&self, txn: &mut FileTxn, plan: &Plan) -> Result<()> {
        txn.put(
            &self.file,
            &Content::default(),
            Labels { attributes: encode_label(plan), ..Labels::default() },
        )?;
        Ok(())
    }
}

/// The key of the upload with this id, which a listing has shown as `shown`. They differ if the key has a character
/// that XML cannot carry.
pub fn key_shown_as(txn: &mut FileTxn, bucket: &str, shown: &str, id: &str) -> Result<String> {
    let Some((start, _)) = shown.split_once(char::REPLACEMENT_CHARACTER) else { return Ok(shown.into()) };
    let (root, suffix) = (names::uploads(bucket), format!("\0{id}"));
    let uploads = txn.list(&[&root, start.as_bytes()].concat(), b"", MAX_LOOKALIKES)?;
    let mut keys =
        uploads.iter().filter_map(|it| str::from_utf8(&it.name[root.len()..]).ok()?.strip_suffix(&suffix));
    Ok(keys.find(|key| legible(key) == shown).unwrap_or(shown).into())
}

/// Removes the upload whose file has this name, with its parts, and counts those files.
pub fn remove_upload(txn: &mut FileTxn, name: &[u8]) -> std::result::Result<usize, FileError> {
    let parts = txn.list(&names::parts(&names::id_of_upload(name)), b"", MAX_PARTS as usize)?;
    for part in &parts {
        txn.discard(&part.name)?;
    }
    txn.discard(name)?;
    if let Some((object, siblings)) = names::target_of_upload(name) {
        // Those of a key that goes on with a zero byte lie among them.
        if txn.list(siblings, b"", 1)?.iter().all(|upload| upload.name.len() != name.len()) {
            txn.end_uploads(object)?;
        }
    }
    Ok(parts.len() + 1)
}

/// The part that a request writes.
#[derive(Clone)]
pub struct PartTarget {
    upload: UploadName,
    file: Vec<u8>,
}

impl PartTarget {
    pub fn of(request: &Request) -> Result<Self> {
        let Some(number @ 1..=MAX_PARTS) = request.number("partNumber")? else {
            refuse!(InvalidArgument, "a part's number must be from 1 to {MAX_PARTS}")
        };
        UploadName::of(request).map(|upload| Self { file: names::part(&upload.id, number), upload })
    }

    /// Fails now, before `len` bytes are stored, if putting them would. Returns the checksum that they need.
    pub fn foresee(&self, txn: &mut FileTxn, len: u64) -> Result<Option<Algorithm>> {
        let algorithm = self.upload.plan(txn)?.algorithm;
        let replaced_bytes = txn.metadata(&self.file)?.map_or(0, |old| old.len);
        require_room(txn, len, replaced_bytes)?;
        Ok(algorithm)
    }

    pub async fn put(self, call: &Call, content: Content, mut digests: Digests) -> Result<(Written, Passed)> {
        loop {
            let computed = digests.checksum.as_ref().map(|checksum| checksum.algorithm);
            let labels = Labels { summary: encode_label(&Summary::from(digests)), ..Labels::default() };
            let (target, bytes) = (self.clone(), content.clone());
            let put = move |txn: &mut FileTxn| {
                let plan = target.upload.plan(txn)?;
                match (plan.algorithm, computed) {
                    (Some(needed), None) => return Ok(Err(needed)),
                    (Some(needed), Some(sent)) if needed != sent => {
                        refuse!(InvalidRequest, "the upload was created with {}", needed.header())
                    }
                    _ => target.upload.touch(txn, &plan)?,
                }
                let file = txn.put(&target.file, &bytes, labels.clone())?;
                Ok(Ok(Object::new(txn, file).into()))
            };
            // A client that asks for a checksum nearly always names it again with each part.
            let mut hashers = match call.try_once(put).await? {
                (Ok(part), passed) => return Ok((part, passed)),
                (Err(needed), _) => Hashers::new(Some(needed)),
            };
            let mut reader = call.session.files().reader(content.view());
            while let Some(piece) = reader.try_next().await? {
                hashers.update_in_steps(&piece).await;
            }
            digests = hashers.finish();
        }
    }
}

pub async fn create_multipart_upload(call: &Call, request: &Request) -> Result<Reply> {
    let algorithm = Algorithm::asked_in(&request.headers, "x-amz-checksum-algorithm")?;
    let checksum_type = request.header("x-amz-checksum-type")?;
    let is_of_whole = match checksum_type {
        Some(kind) => kind == checksum::FULL_OBJECT,
        None => algorithm == Some(Algorithm::Crc64Nvme),
    };
    if is_of_whole && algorithm.and_then(Algorithm::crc).is_none() {
        refuse!(InvalidRequest, "a FULL_OBJECT checksum of a multipart upload must be a CRC");
    }
    let plan = Plan { headers: Headers::of(&request.headers)?, algorithm, is_of_whole };
    let (kind, random) = (plan.kind(), hex::encode(call.session.machine().random::<10>()));
    let (bucket, key) = (request.bucket.clone(), request.key.clone());
    let create = move |txn: &mut FileTxn| {
        require_bucket(txn, &bucket)?;
        let began = txn.begin_upload(&names::object(&bucket, &key))?;
        // The time comes first, so that a key's uploads are listed in the order in which they began.
        let upload = UploadName::new(&bucket, &key, format!("{:012x}{random}", began.as_millis()))?;
        upload.touch(txn, &plan).map(|()| upload.id)
    };
    let (id, passed) = call.once(create).await?;
    let mut response = reply::xml("InitiateMultipartUploadResult", |xml| {
        xml.field("Bucket", &request.bucket).field("Key", legible(&request.key)).field("UploadId", id);
    });
    if let Some((algorithm, kind)) = algorithm.zip(kind) {
        response.headers_mut().insert("x-amz-checksum-algorithm", header_value(algorithm.name()));
        response.headers_mut().insert("x-amz-checksum-type", header_value(kind));
    }
    Ok(passed.reply(response))
}

/// When the upload with this id began.
pub fn began(id: &str) -> Option<Duration> {
    u64::from_str_radix(id.get(..12)?, 16).ok().map(Duration::from_millis)
}

pub fn initiated(id: &str, now: Duration) -> Option<Date> {
    Some(Date(credible(began(id)?, now)))
}

pub async fn upload_part(call: &Call, request: &Request, body: Payload) -> Result<Reply> {
    let (target, upload) = (PartTarget::of(request)?, Upload::new(request, body)?);
    let (foreseen, len) = (target.clone(), upload.len);
    let (content, digests) = upload.receive(call, move |txn| foreseen.foresee(txn, len).map(drop)).await?;
    let (part, passed) = target.put(call, content, digests).await?;
    Ok(passed.reply(stored(&part)))
}

pub async fn abort_multipart_upload(call: &Call, request: &Request) -> Result<Reply> {
    let (UploadName { bucket, id, .. }, key) = (UploadName::of(request)?, request.key.clone());
    let abort = move |txn: &mut FileTxn| {
        let upload = UploadName::new(&bucket, &key_shown_as(txn, &bucket, &key, &id)?, id.clone())?;
        upload.plan(txn)?;
        Ok(remove_upload(txn, &upload.file).map(drop)?)
    };
    Ok(call.once(abort).await?.1.reply(reply::no_content()))
}

pub async fn list_parts(call: &Call, request: &Request) -> Result<Reply> {
    let (upload, limit) = (UploadName::of(request)?, page_size(request, "max-parts")?);
    let (upload_id, part_number_marker) = (upload.id.clone(), request.number::<i32>("part-number-marker")?);
    let prefix = names::parts(&upload_id);
    let from = names::part(&upload_id, part_number_marker.unwrap_or(0).clamp(0, MAX_PARTS) + 1);
    let look = move |txn: &mut FileTxn| {
        let (plan, entries) = (upload.plan(txn)?, txn.list(&prefix, &from, limit + 1)?);
        let number = |entry: &Entry| String::from_utf8_lossy(&entry.name[prefix.len()..]).parse::<i32>().ok();
        Ok((
            plan,
            entries.into_iter().map(|it| (number(&it), Object::new(txn, it.metadata))).collect::<Vec<_>>(),
        ))
    };
    let ((plan, entries), passed) = call.read(look).await?;
    let parts = &entries[..entries.len().min(limit)];
    Ok(passed.reply(reply::xml("ListPartsResult", |xml| {
        xml.field("Bucket", &request.bucket)
            .fields("ChecksumAlgorithm", plan.algorithm.map(Algorithm::name))
            .fields("ChecksumType", plan.kind())
            .field("Initiator", owner(call))
            .field("IsTruncated", entries.len() > limit)
            .field("Key", legible(&request.key))
            .field("MaxParts", limit)
            .fields("NextPartNumberMarker", parts.last().and_then(|(number, _)| *number))
            .field("Owner", owner(call))
            .fields("PartNumberMarker", part_number_marker)
            .each("Part", parts, |xml, (number, part)| {
                xml.checksum(part.checksum())
                    .field("ETag", part.tag())
                    .field("LastModified", part.listed_date())
                    .fields("PartNumber", number)
                    .field("Size", part.file.len);
            })
            .field("StorageClass", STANDARD)
            .field("UploadId", upload_id);
    })))
}

//! Multipart uploads, up to their completion. Each part is a file, kept like any other once acknowledged.

use keelbox_enclave::files::{Content, FileError, FileTxn, Labels};
use s3s::{S3Request, S3Response, dto::*};
use serde::{Deserialize, Serialize};

use super::{Answer, listing::page_size, owner, write::with_checksum_headers};
use crate::{
    call::Call,
    checksum::{self, Algorithm, with_checksum},
    error::{Result, refuse},
    names,
    object::{Headers, Object, Summary, decode_label, encode_label, require_bucket},
    receive::{Upload, require_room},
};

pub const MAX_PARTS: i32 = 10_000;

/// What an upload will make, kept in the attributes of its file.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub headers: Headers,
    pub algorithm: Option<Algorithm>,
    /// Whether the checksum is of all the bytes, and not of the parts' checksums.
    pub is_of_whole: bool,
}

impl Plan {
    pub fn kind(&self) -> Option<ChecksumType> {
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
    pub fn new(bucket: &str, key: &str, id: String) -> Result<Self> {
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

/// Removes the upload whose file has this name, with its parts.
pub fn remove_upload(txn: &mut FileTxn, name: &[u8]) -> std::result::Result<(), FileError> {
    let parts = names::parts(&names::id_of_upload(name));
    for part in txn.list(&parts, b"", MAX_PARTS as usize)? {
        txn.remove(&part.name)?;
    }
    txn.remove(name).map(drop)
}

/// The part that a request writes.
#[derive(Clone)]
pub struct PartTarget {
    upload: UploadName,
    file: Vec<u8>,
}

impl PartTarget {
    pub fn new(bucket: &str, key: &str, id: String, number: i32) -> Result<Self> {
        if !(1..=MAX_PARTS).contains(&number) {
            refuse!(InvalidArgument, "a part's number must be from 1 to {MAX_PARTS}");
        }
        Ok(Self { file: names::part(&id, number), upload: UploadName::new(bucket, key, id)? })
    }

    /// Fails now, before `len` bytes are stored, if putting them would. Returns the checksum that they need.
    pub fn foresee(&self, txn: &mut FileTxn, len: u64) -> Result<Option<Algorithm>> {
        let algorithm = self.upload.plan(txn)?.algorithm;
        let replaced_bytes = txn.metadata(&self.file)?.map_or(0, |old| old.len);
        require_room(txn, len, replaced_bytes)?;
        Ok(algorithm)
    }

    pub async fn put(self, call: &Call, content: Content, summary: Summary) -> Result<Object> {
        let labels = Labels { summary: encode_label(&summary), ..Labels::default() };
        call.transact(move |txn| {
            let plan = self.upload.plan(txn)?;
            self.upload.touch(txn, &plan)?;
            Ok(txn.put(&self.file, &content, labels.clone())?.into())
        })
        .await
    }
}

pub async fn create_multipart_upload(
    call: &Call,
    request: S3Request<CreateMultipartUploadInput>,
) -> Answer<CreateMultipartUploadOutput> {
    let CreateMultipartUploadInput { bucket, key, checksum_type, .. } = request.input;
    let algorithm = Algorithm::asked_in(&request.headers, "x-amz-checksum-algorithm")?;
    let is_of_whole = match checksum_type {
        Some(kind) => kind.as_str() == ChecksumType::FULL_OBJECT,
        None => algorithm == Some(Algorithm::Crc64Nvme),
    };
    if is_of_whole && algorithm.and_then(Algorithm::crc).is_none() {
        refuse!(InvalidRequest, "a FULL_OBJECT checksum of a multipart upload must be a CRC");
    }
    let plan = Plan { headers: Headers::of(&request.headers)?, algorithm, is_of_whole };
    // The time comes first, so that a key's uploads are listed in the order in which they began.
    let machine = call.session.machine();
    let id = format!("{:012x}{}", machine.wall_time().as_millis(), hex::encode(machine.random::<10>()));
    let upload = UploadName::new(&bucket, &key, id.clone())?;
    let output = CreateMultipartUploadOutput {
        bucket: Some(bucket),
        key: Some(key),
        upload_id: Some(id),
        checksum_algorithm: algorithm.map(Algorithm::name),
        checksum_type: plan.kind(),
        ..Default::default()
    };
    call.transact(move |txn| {
        require_bucket(txn, &upload.bucket)?;
        upload.touch(txn, &plan)
    })
    .await?;
    Ok(S3Response::new(output))
}

/// When the upload with this id began.
pub fn initiated(id: &str) -> Option<Timestamp> {
    let millis = u64::from_str_radix(id.get(..12)?, 16).ok()?;
    Some((std::time::UNIX_EPOCH + std::time::Duration::from_millis(millis)).into())
}

pub async fn upload_part(call: &Call, request: S3Request<UploadPartInput>) -> Answer<UploadPartOutput> {
    let S3Request { input, headers, trailing_headers, .. } = request;
    let target = PartTarget::new(&input.bucket, &input.key, input.upload_id, input.part_number)?;
    let mut upload = Upload::new(&headers, input.body, trailing_headers)?;
    let (foreseen, len) = (target.clone(), upload.len);
    upload.claims.require(call.glance(move |txn| foreseen.foresee(txn, len)).await?)?;
    let (content, digests) = upload.receive(call).await?;
    let part = target.put(call, content, digests.into()).await?;
    Ok(with_checksum_headers(UploadPartOutput { e_tag: Some(part.etag()), ..Default::default() }, &part))
}

pub async fn abort_multipart_upload(
    call: &Call,
    request: S3Request<AbortMultipartUploadInput>,
) -> Answer<AbortMultipartUploadOutput> {
    let upload = UploadName::new(&request.input.bucket, &request.input.key, request.input.upload_id)?;
    call.transact(move |txn| {
        upload.plan(txn)?;
        Ok(remove_upload(txn, &upload.file)?)
    })
    .await?;
    Ok(S3Response::new(AbortMultipartUploadOutput::default()))
}

pub async fn list_parts(call: &Call, request: S3Request<ListPartsInput>) -> Answer<ListPartsOutput> {
    let ListPartsInput { bucket, key, upload_id, max_parts, part_number_marker, .. } = request.input;
    let upload = UploadName::new(&bucket, &key, upload_id.clone())?;
    let limit = page_size(max_parts)?;
    let prefix = names::parts(&upload_id);
    let prefix_bytes = prefix.len();
    let from = names::part(&upload_id, part_number_marker.unwrap_or(0).clamp(0, MAX_PARTS) + 1);
    let (plan, entries) =
        call.transact(move |txn| Ok((upload.plan(txn)?, txn.list(&prefix, &from, limit + 1)?))).await?;
    let is_truncated = entries.len() > limit;
    let describe = |entry: keelbox_enclave::files::Entry| {
        let part_number = String::from_utf8_lossy(&entry.name[prefix_bytes..]).parse().ok();
        let part = Object::from(entry.metadata);
        let (e_tag, last_modified, size) =
            (Some(part.etag()), Some(part.modified()), Some(part.file.len as i64));
        with_checksum!(
            Part { part_number, e_tag, last_modified, size, ..Default::default() },
            part.checksum()
        )
    };
    let parts: Vec<Part> = entries.into_iter().take(limit).map(describe).collect();
    Ok(S3Response::new(ListPartsOutput {
        bucket: Some(bucket),
        key: Some(key),
        upload_id: Some(upload_id),
        owner: Some(owner(call)),
        checksum_algorithm: plan.algorithm.map(Algorithm::name),
        checksum_type: plan.kind(),
        max_parts: Some(limit as i32),
        part_number_marker,
        next_part_number_marker: parts.last().and_then(|part| part.part_number),
        is_truncated: Some(is_truncated),
        parts: Some(parts),
        ..Default::default()
    }))
}

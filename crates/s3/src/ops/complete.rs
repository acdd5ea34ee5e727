//! Completing a multipart upload: one transaction joins the parts by reference, and no byte is copied.

use hyper::HeaderMap;
use keelbox_enclave::files::{Content, FileTxn};
use s3s::{S3Request, S3Response, dto::*};

use super::{
    Answer,
    multipart::{MAX_PARTS, Plan, UploadName, remove_upload},
    write::Target,
};
use crate::{
    call::Call,
    checksum::{Algorithm, Checksum, Claims, Hashers, checksum_field, with_checksum},
    error::{Result, header, refuse},
    names,
    object::{Multipart, Object, Summary},
};

/// S3's least size for all parts but the last.
const MIN_PART_BYTES: u64 = 5 << 20;

/// What the client says it has uploaded.
struct Completion {
    upload: UploadName,
    target: Target,
    parts: Vec<ListedPart>,
    checksum: Option<(Algorithm, String)>,
    kind: Option<ChecksumType>,
    len: Option<i64>,
}

struct ListedPart {
    number: i32,
    etag: String,
    checksums: Vec<(Algorithm, String)>,
}

pub async fn complete_multipart_upload(
    call: &Call,
    request: S3Request<CompleteMultipartUploadInput>,
) -> Answer<CompleteMultipartUploadOutput> {
    let S3Request { input, headers, .. } = request;
    // Any other checksum in the headers is the object's, not the document's.
    call.verify_document(&headers, Claims::md5_only)?;
    let (bucket, key) = (input.bucket, input.key);
    let completion = Completion {
        upload: UploadName::new(&bucket, &key, input.upload_id)?,
        target: Target::new(bucket.clone(), key.clone(), &headers)?,
        parts: listed_parts(input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default())?,
        checksum: claimed_checksum(&headers)?,
        kind: input.checksum_type,
        len: input.mpu_object_size,
    };
    let object = call.transact(move |txn| completion.apply(txn)).await?;
    let output = CompleteMultipartUploadOutput {
        location: Some(request.uri.path().into()),
        bucket: Some(bucket),
        key: Some(key),
        e_tag: Some(object.etag()),
        checksum_type: object.checksum().map(Checksum::kind),
        ..Default::default()
    };
    Ok(S3Response::new(with_checksum!(output, object.checksum())))
}

fn claimed_checksum(headers: &HeaderMap) -> Result<Option<(Algorithm, String)>> {
    let Some(algorithm) = Claims::of(headers)?.algorithm else { return Ok(None) };
    Ok(header(headers, algorithm.header())?.map(|value| (algorithm, value.to_owned())))
}

fn listed_parts(parts: Vec<CompletedPart>) -> Result<Vec<ListedPart>> {
    if parts.is_empty() || parts.len() > MAX_PARTS as usize {
        refuse!(MalformedXML, "an upload needs from 1 to {MAX_PARTS} parts");
    }
    if !parts.is_sorted_by(|one, next| one.part_number < next.part_number) {
        refuse!(InvalidPartOrder, "parts must be listed in rising order");
    }
    let list = |mut part: CompletedPart| {
        let claim = |algorithm| Some((algorithm, checksum_field!(part, algorithm).take()?));
        let checksums = Algorithm::ALL.into_iter().filter_map(claim).collect();
        match (part.part_number, part.e_tag) {
            (Some(number), Some(etag)) => Ok(ListedPart { number, etag: etag.into_value(), checksums }),
            _ => refuse!(InvalidPart, "each part needs its number and its ETag"),
        }
    };
    parts.into_iter().map(list).collect()
}

impl Completion {
    fn apply(&self, txn: &mut FileTxn) -> Result<Object> {
        if let Some(object) = self.already_made(txn)? {
            return Ok(object);
        }
        let plan = self.upload.plan(txn)?;
        let (mut content, mut parts) = (Content::default(), Vec::new());
        for (index, listed) in self.parts.iter().enumerate() {
            let name = names::part(&self.upload.id, listed.number);
            let Some(part) = txn.metadata(&name)?.map(Object::from).filter(|part| listed.describes(part))
            else {
                refuse!(InvalidPart, "part {} is missing, or has another ETag or checksum", listed.number)
            };
            if part.file.len < MIN_PART_BYTES && index + 1 < self.parts.len() {
                refuse!(EntityTooSmall, "part {} is not the last, and is under 5 MiB", listed.number);
            }
            content.append(txn.content(&name)?);
            parts.push(part);
        }
        if self.len.is_some_and(|len| len as u64 != content.len()) {
            refuse!(InvalidRequest, "the parts hold {} bytes, not x-amz-mp-object-size", content.len());
        }
        let summary = Summary {
            md5: self.md5_of_md5s(),
            checksum: self.checksum(&plan, &parts)?,
            multipart: Some(Multipart { id: self.upload.id.clone(), parts: parts.len() }),
        };
        remove_upload(txn, &self.upload.file)?;
        self.target.put(txn, &content, summary.labels(&plan.headers))
    }

    /// Clients send this request again when its answer is lost, and must then be told that it worked.
    fn already_made(&self, txn: &mut FileTxn) -> Result<Option<Object>> {
        let is_ours = |summary: &Summary| {
            summary.multipart.as_ref().is_some_and(|upload| upload.id == self.upload.id)
                && summary.md5 == self.md5_of_md5s()
        };
        let object = Object::find(txn, &self.target.bucket, &self.target.key)?;
        Ok(object.filter(|object| object.summary.as_ref().is_some_and(is_ours)))
    }

    fn md5_of_md5s(&self) -> [u8; 16] {
        let mut hashers = Hashers::new(None);
        self.parts.iter().for_each(|part| hashers.update(&hex::decode(&part.etag).unwrap_or_default()));
        hashers.finish().md5
    }

    fn checksum(&self, plan: &Plan, parts: &[Object]) -> Result<Option<Checksum>> {
        if self.kind.is_some() && plan.algorithm.is_some() && self.kind != plan.kind() {
            refuse!(InvalidRequest, "the upload was created with another x-amz-checksum-type");
        }
        let claimed = self.checksum.as_ref().map(|(algorithm, _)| *algorithm);
        let Some(algorithm) = claimed.or(plan.algorithm) else { return Ok(None) };
        let of_part = |part: &Object| {
            Some((part.checksum().filter(|checksum| checksum.algorithm == algorithm)?.clone(), part.file.len))
        };
        let is_of_whole = plan.is_of_whole || plan.algorithm.is_none();
        let checksum =
            parts.iter().map(of_part).collect::<Option<Vec<_>>>().and_then(|parts| match is_of_whole {
                true => Checksum::combined(algorithm, &parts),
                false => Some(Checksum::composite(algorithm, &parts)),
            });
        let Some(checksum) = checksum else {
            refuse!(InvalidRequest, "the upload was not created with {}", algorithm.header())
        };
        if let Some((_, claimed)) = &self.checksum {
            checksum.verify(claimed)?;
        }
        Ok(Some(checksum))
    }
}

impl ListedPart {
    fn describes(&self, part: &Object) -> bool {
        let is_right = |(algorithm, value): &(Algorithm, String)| {
            part.checksum()
                .is_some_and(|checksum| checksum.algorithm == *algorithm && checksum.text() == *value)
        };
        part.summary.is_some() && part.etag().value() == self.etag && self.checksums.iter().all(is_right)
    }
}

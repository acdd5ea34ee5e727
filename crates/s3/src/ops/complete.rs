//! Completing a multipart upload: one transaction joins the parts by reference, and no byte is copied.

use keelbox_enclave::files::{Content, FileTxn, Start};

use super::{
    multipart::{MAX_PARTS, Plan, UploadName, began, remove_upload},
    write::Target,
};
use crate::{
    call::{Call, Reply},
    checksum::{Algorithm, Checksum, Claims, Hashers},
    document,
    elements::{Element, Root, Unfit, once},
    error::{Result, refuse},
    names,
    object::{Multipart, Object, Summary, Written, multipart_labels},
    receive::Payload,
    reply::{self, legible},
    request::Request,
};

/// S3's least size for all parts but the last.
const MIN_PART_BYTES: u64 = 5 << 20;

/// What the client says it has uploaded.
struct Completion {
    upload: UploadName,
    target: Target,
    parts: Vec<ListedPart>,
    checksum: Option<(Algorithm, String)>,
    kind: Option<String>,
    len: Option<u64>,
}

struct ListedPart {
    number: i32,
    etag: String,
    checksums: Vec<(Algorithm, String)>,
}

pub struct SentParts(pub Vec<SentPart>);

#[derive(Default)]
pub struct SentPart {
    number: Option<i32>,
    etag: Option<String>,
    /// In the order of [`Algorithm::ALL`].
    checksums: [Option<String>; Algorithm::ALL.len()],
}

impl Root for SentParts {
    const NAME: &str = "CompleteMultipartUpload";

    fn read(root: &mut Element) -> std::result::Result<Self, Unfit> {
        let mut parts = Vec::new();
        root.children(|child, name| match name {
            b"Part" => SentPart::read(child).map(|part| parts.push(part)),
            _ => child.skip(),
        })?;
        Ok(Self(parts))
    }
}

impl SentPart {
    fn read(element: &mut Element) -> std::result::Result<Self, Unfit> {
        let mut part = Self::default();
        element.children(|child, name| match name {
            b"PartNumber" => once(&mut part.number, || child.number()),
            b"ETag" => once(&mut part.etag, || child.etag()),
            _ => {
                let index = Algorithm::ALL.iter().position(|it| it.element().as_bytes() == name);
                once(&mut part.checksums[index.ok_or(Unfit::Name)?], || child.text())
            }
        })?;
        Ok(part)
    }
}

pub async fn complete_multipart_upload(call: &Call, request: &Request, body: Payload) -> Result<Reply> {
    // Any other checksum in the headers is the object's, not the document's.
    let claims = Claims::md5_only(request)?;
    let document = document::read::<SentParts>(call, body, claims, MAX_PARTS as usize).await?;
    let completion = Completion {
        upload: UploadName::of(request)?,
        target: Target::of(request)?,
        parts: listed_parts(document.root.map(|sent| sent.0).unwrap_or_default())?,
        checksum: Claims::of(request)?.into_claimed(),
        kind: request.header("x-amz-checksum-type")?.map(String::from),
        len: request.header_number("x-amz-mp-object-size")?,
    };
    let (object, passed) = call.once(move |txn| completion.apply(txn)).await?;
    let host = request.header("host").ok().flatten().unwrap_or_default();
    Ok(passed.reply(reply::xml("CompleteMultipartUploadResult", |xml| {
        xml.field("Bucket", &request.bucket)
            .checksum(object.checksum.as_ref())
            .fields("ChecksumType", object.checksum.as_ref().map(Checksum::kind))
            .field("ETag", &object.tag)
            .field("Key", legible(&request.key))
            .field("Location", format!("https://{host}{}", request.raw_path));
    })))
}

fn listed_parts(parts: Vec<SentPart>) -> Result<Vec<ListedPart>> {
    if parts.is_empty() || parts.len() > MAX_PARTS as usize {
        refuse!(MalformedXML, "an upload needs from 1 to {MAX_PARTS} parts");
    }
    if !parts.is_sorted_by(|one, next| one.number < next.number) {
        refuse!(InvalidPartOrder, "parts must be listed in rising order");
    }
    let list = |part: SentPart| {
        let claims = Algorithm::ALL.into_iter().zip(part.checksums);
        let checksums = claims.filter_map(|(algorithm, claim)| Some((algorithm, claim?))).collect();
        match (part.number, part.etag) {
            (Some(number), Some(etag)) => Ok(ListedPart { number, etag, checksums }),
            _ => refuse!(InvalidPart, "each part needs its number and its ETag"),
        }
    };
    parts.into_iter().map(list).collect()
}

impl Completion {
    fn apply(&self, txn: &mut FileTxn) -> Result<Written> {
        if let Some(object) = self.already_made(txn)? {
            return Ok(object.into());
        }
        let plan = self.upload.plan(txn)?;
        let (mut content, mut parts) = (Content::default(), Vec::new());
        for (index, listed) in self.parts.iter().enumerate() {
            let name = names::part(&self.upload.id, listed.number);
            let part = txn.metadata(&name)?.map(|file| Object::new(txn, file));
            let Some(part) = part.filter(|part| listed.describes(part)) else {
                refuse!(InvalidPart, "part {} is missing, or has another ETag or checksum", listed.number)
            };
            if part.file.len < MIN_PART_BYTES && index + 1 < self.parts.len() {
                refuse!(EntityTooSmall, "part {} is not the last, and is under 5 MiB", listed.number);
            }
            content.append(txn.content(&name)?);
            parts.push(part);
        }
        if self.len.is_some_and(|len| len != content.len()) {
            refuse!(InvalidRequest, "the parts hold {} bytes, not x-amz-mp-object-size", content.len());
        }
        let summary = Summary {
            md5: self.md5_of_md5s(),
            checksum: self.checksum(&plan, &parts)?,
            multipart: Some(Multipart { id: self.upload.id.clone(), parts: parts.len() }),
        };
        let is_even = parts[..parts.len() - 1].iter().all(|part| part.file.len == parts[0].file.len);
        let labels = multipart_labels(&summary, is_even.then_some(parts[0].file.len), &plan.headers);
        let object =
            self.target.clone().begun_at(began(&self.upload.id).map(Start::at)).put(txn, &content, labels)?;
        remove_upload(txn, &self.upload.file)?;
        Ok(object)
    }

    /// Clients send this request again when its answer is lost, and must then be told that it worked. Not all send an id.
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
        if self.kind.is_some() && plan.algorithm.is_some() && self.kind.as_deref() != plan.kind() {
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
        part.summary.is_some() && part.etag() == self.etag && self.checksums.iter().all(is_right)
    }
}

//! Copying objects, and ranges of them into parts.

use std::ops;

use futures::TryStreamExt;
use hyper::HeaderMap;
use keelbox_enclave::files::{Content, FileTxn, Labels, View};
use s3s::{S3Request, S3Response, dto::*};

use super::{Answer, multipart::PartTarget, write::Target};
use crate::{
    call::Call,
    checksum::{Algorithm, Checksum, with_checksum},
    conditions::Conditions,
    error::{Failure, Result, refuse},
    names,
    object::{Headers, Object, Summary, encode_label},
    receive::store,
};

struct Source {
    bucket: String,
    key: String,
    conditions: Conditions,
}

impl Source {
    fn new(source: CopySource, headers: &HeaderMap) -> Result<Self> {
        match source {
            CopySource::Bucket { bucket, key, version_id }
                if version_id.as_deref().is_none_or(|id| id == "null") =>
            {
                Ok(Self {
                    bucket: bucket.into(),
                    key: key.into(),
                    conditions: Conditions::of_copy_source(headers)?,
                })
            }
            _ => refuse!(NotImplemented, "the source of a copy must be a bucket and a key, with no version"),
        }
    }

    fn find(&self, txn: &mut FileTxn) -> Result<Object> {
        let object = Object::existing(txn, &self.bucket, &self.key)?;
        self.conditions.require(Some(&object))?;
        Ok(object)
    }

    fn name(&self) -> Vec<u8> {
        names::object(&self.bucket, &self.key)
    }
}

pub async fn copy_object(call: &Call, request: S3Request<CopyObjectInput>) -> Answer<CopyObjectOutput> {
    let S3Request { input, headers, .. } = request;
    let source = Source::new(input.copy_source, &headers)?;
    let target = Target::new(input.bucket, input.key, &headers)?;
    let replaces =
        input.metadata_directive.is_some_and(|directive| directive.as_str() == MetadataDirective::REPLACE);
    let attributes = if replaces { Some(encode_label(&Headers::of(&headers)?)) } else { None };
    let algorithm = Algorithm::asked_in(&headers, "x-amz-checksum-algorithm")?;
    if (&source.bucket, &source.key) == (&target.bucket, &target.key) && !replaces && algorithm.is_none() {
        refuse!(InvalidRequest, "copying an object to itself must replace its metadata or its checksum");
    }
    let relabel = move |labels: Labels| Labels {
        attributes: attributes.clone().unwrap_or(labels.attributes),
        ..labels
    };
    let copy = if algorithm.is_some() {
        copy_with_new_checksum(call, source, target, algorithm, relabel).await?
    } else {
        call.transact(move |txn| {
            let labels = relabel(source.find(txn)?.file.labels);
            let content = txn.content(&source.name())?;
            target.put(txn, &content, labels)
        })
        .await?
    };
    let result = CopyObjectResult {
        e_tag: Some(copy.etag()),
        last_modified: Some(copy.modified()),
        checksum_type: copy.checksum().map(Checksum::kind),
        ..Default::default()
    };
    let copy_object_result = Some(with_checksum!(result, copy.checksum()));
    Ok(S3Response::new(CopyObjectOutput { copy_object_result, ..Default::default() }))
}

/// Reads the source to hash it, and stores what it read if the source is still the same.
async fn copy_with_new_checksum(
    call: &Call,
    source: Source,
    target: Target,
    algorithm: Option<Algorithm>,
    relabel: impl Fn(Labels) -> Labels + Send + Sync + 'static,
) -> Result<Object> {
    let source = std::sync::Arc::new(source);
    let (hashed, view) = call
        .transact({
            let (source, target) = (source.clone(), target.clone());
            move |txn| {
                let file = source.find(txn)?.file;
                target.foresee(txn, file.len)?;
                Ok((file, txn.view(&source.name(), 0..u64::MAX)?))
            }
        })
        .await?;
    let (content, summary) = rewrite(call, view, hashed.len, algorithm).await?;
    call.transact(move |txn| {
        let file = source.find(txn)?.file;
        // Otherwise an object copied to itself could undo a write that was acknowledged meanwhile.
        if (file.id, file.revision) != (hashed.id, hashed.revision) {
            return Err(crate::error::unavailable("TRYAGAIN", "the source changed during the copy").into());
        }
        target.put(txn, &content, relabel(Labels { summary: encode_label(&summary), ..file.labels }))
    })
    .await
}

pub async fn upload_part_copy(
    call: &Call,
    request: S3Request<UploadPartCopyInput>,
) -> Answer<UploadPartCopyOutput> {
    let S3Request { input, headers, .. } = request;
    let source = Source::new(input.copy_source, &headers)?;
    let target = PartTarget::new(&input.bucket, &input.key, input.upload_id, input.part_number)?;
    let range = input.copy_source_range;
    let (view, len, algorithm) = call
        .transact({
            let target = target.clone();
            move |txn| {
                let range = source_range(range.as_deref(), source.find(txn)?.file.len)?;
                let len = range.end - range.start;
                Ok((txn.view(&source.name(), range)?, len, target.foresee(txn, len)?))
            }
        })
        .await?;
    let (content, summary) = rewrite(call, view, len, algorithm).await?;
    let part = target.put(call, content, summary).await?;
    let result = CopyPartResult {
        e_tag: Some(part.etag()),
        last_modified: Some(part.modified()),
        ..Default::default()
    };
    let copy_part_result = Some(with_checksum!(result, part.checksum()));
    Ok(S3Response::new(UploadPartCopyOutput { copy_part_result, ..Default::default() }))
}

fn source_range(asked: Option<&str>, len: u64) -> Result<ops::Range<u64>> {
    match asked.map(Range::parse) {
        None => Ok(0..len),
        Some(Ok(Range::Int { first, last: Some(last) })) if first <= last && last < len => {
            Ok(first..last + 1)
        }
        Some(_) => {
            refuse!(InvalidArgument, "the range must be bytes=first-last, within the source's {len} bytes")
        }
    }
}

async fn rewrite(
    call: &Call,
    view: View,
    len: u64,
    algorithm: Option<Algorithm>,
) -> Result<(Content, Summary)> {
    let bytes = call.session.files().reader(view).map_err(Failure::from);
    let (content, digests) = store(call, bytes, len, algorithm).await?;
    Ok((content, digests.into()))
}

//! Copying objects, and ranges of them into parts.

use std::ops;

use keelbox_enclave::files::{FileTxn, Labels, Scope};
use percent_encoding::percent_decode_str;

use super::{multipart::PartTarget, write::Target};
use crate::{
    call::{Call, Passed, Reply},
    checksum::{Algorithm, Checksum},
    conditions::Conditions,
    error::{Result, refuse, unavailable},
    names,
    object::{Headers, Object, REDIRECT, Summary, Written, decode_label, encode_label},
    range::Range,
    receive::rewrite,
    reply,
    request::Request,
};

pub struct Source {
    bucket: String,
    key: String,
    conditions: Conditions,
}

impl Source {
    fn of(request: &Request) -> Result<Self> {
        // It is escaped as a query is, where a plus stands for a space.
        let source = request.header("x-amz-copy-source")?.unwrap_or_default().replace('+', "%20");
        let (path, version) = source.split_once("?versionId=").unwrap_or((&source, "null"));
        let malformed =
            || refuse!(InvalidArgument, "x-amz-copy-source must be a bucket and a key, escaped as in a URL");
        let [Ok(path), Ok(version)] = [path, version].map(|it| percent_decode_str(it).decode_utf8()) else {
            return malformed();
        };
        let path = path.strip_prefix('/').unwrap_or(&path);
        let is_valid = |&(bucket, key): &(&str, &str)| {
            names::is_bucket_name(bucket) && key.len() <= names::MAX_KEY_BYTES
        };
        match path.split_once('/').filter(is_valid) {
            Some((bucket, key)) if version == "null" => Ok(Self {
                bucket: bucket.into(),
                key: key.into(),
                conditions: Conditions::of_copy_source(&request.headers)?,
            }),
            None if !path.starts_with("arn:") => malformed(),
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

/// A copy reads its source.
pub async fn from_source<'a, F: Future<Output = Result<Reply>>>(
    call: &'a Call,
    request: &'a Request,
    copy: impl FnOnce(&'a Call, &'a Request, Source) -> F,
) -> Result<Reply> {
    let source = Source::of(request)?;
    let (name, is_itself) = (source.name(), (&source.bucket, &source.key) == (&request.bucket, &request.key));
    let copy = Box::pin(copy(call, request, source));
    if is_itself {
        copy.await
    } else {
        call.session.files().showing(Scope::name(&name), call.began, copy).await
    }
}

pub async fn copy_object(call: &Call, request: &Request, source: Source) -> Result<Reply> {
    let (target, headers) = (Target::of(request)?, &request.headers);
    let replaces = request.header("x-amz-metadata-directive")? == Some("REPLACE");
    let attributes = if replaces { Some(encode_label(&Headers::of(headers)?)) } else { None };
    let algorithm = Algorithm::asked_in(headers, "x-amz-checksum-algorithm")?;
    let asks_for_storage = ["x-amz-storage-class", "x-amz-server-side-encryption"]
        .iter()
        .any(|name| headers.contains_key(*name));
    let redirect = request.header(REDIRECT)?.filter(|it| !it.is_empty()).map(String::from);
    let is_a_change = replaces || redirect.is_some() || algorithm.is_some() || asks_for_storage;
    if (&source.bucket, &source.key) == (&target.bucket, &target.key) && !is_a_change {
        refuse!(InvalidRequest, "copying an object to itself must replace its metadata or its checksum");
    }
    let relabel = move |labels: Labels| {
        let attributes = match (&attributes, &redirect) {
            (Some(replaced), _) => replaced.clone(),
            // It is set whatever the directive says.
            (None, Some(redirect)) => encode_label(
                &decode_label::<Headers>(&labels.attributes).unwrap_or_default().with(REDIRECT, redirect)?,
            ),
            (None, None) => labels.attributes,
        };
        Ok(Labels { attributes, ..labels })
    };
    let (copy, passed) = if algorithm.is_some() {
        copy_with_new_checksum(call, source, target, algorithm, relabel).await?
    } else {
        call.once(move |txn| {
            let labels = relabel(source.find(txn)?.file.labels)?;
            let content = txn.content(&source.name())?;
            target.put(txn, &content, labels)
        })
        .await?
    };
    Ok(passed.reply(reply::bare_xml("CopyObjectResult", |xml| {
        xml.checksum(copy.checksum.as_ref())
            .fields("ChecksumType", copy.checksum.as_ref().map(Checksum::kind))
            .field("ETag", &copy.tag)
            .field("LastModified", copy.date());
    })))
}

/// Reads the source to hash it, and stores what it read if the source is still the same.
async fn copy_with_new_checksum(
    call: &Call,
    source: Source,
    target: Target,
    algorithm: Option<Algorithm>,
    relabel: impl Fn(Labels) -> Result<Labels> + Send + Sync + 'static,
) -> Result<(Written, Passed)> {
    let source = std::sync::Arc::new(source);
    let found = call
        .foresee({
            let (source, target) = (source.clone(), target.clone());
            move |txn| {
                let file = source.find(txn)?.file;
                target.foresee(txn, file.len)?;
                Ok((file, txn.view(&source.name(), 0..u64::MAX)?))
            }
        })
        .await?;
    let Some((hashed, view)) = found else { return call.recall().await };
    let (content, digests) = rewrite(call, view, 1, algorithm).await?;
    let summary = Summary::from(digests);
    call.once(move |txn| {
        let file = source.find(txn)?.file;
        // Otherwise an object copied to itself could undo a write that was acknowledged meanwhile. A restore brings ids and
        // revisions back, so the dates and the summary count too.
        if file != hashed {
            return Err(unavailable("TRYAGAIN", "the source changed during the copy").into());
        }
        target.put(txn, &content, relabel(Labels { summary: encode_label(&summary), ..file.labels })?)
    })
    .await
}

pub async fn upload_part_copy(call: &Call, request: &Request, source: Source) -> Result<Reply> {
    let target = PartTarget::of(request)?;
    let (range, foreseen) = (request.header("x-amz-copy-source-range")?.map(String::from), target.clone());
    let look = move |txn: &mut FileTxn| {
        let range = source_range(range.as_deref(), source.find(txn)?.file.len)?;
        let view = txn.view(&source.name(), range)?;
        Ok((foreseen.foresee(txn, view.len())?, view))
    };
    let (part, passed) = match call.foresee(look).await? {
        Some((algorithm, view)) => {
            let (content, digests) =
                rewrite(call, view, request.number("partNumber")?.unwrap_or(1), algorithm).await?;
            target.put(call, content, digests).await?
        }
        None => call.recall().await?,
    };
    Ok(passed.reply(reply::bare_xml("CopyPartResult", |xml| {
        xml.checksum(part.checksum.as_ref()).field("ETag", &part.tag).field("LastModified", part.date());
    })))
}

fn source_range(asked: Option<&str>, len: u64) -> Result<ops::Range<u64>> {
    match asked.map(Range::parse) {
        None => Ok(0..len),
        Some(Some(Range::From { first, last: Some(last) })) if last < len => Ok(first..last + 1),
        Some(_) => {
            refuse!(InvalidArgument, "the range must be bytes=first-last, within the source's {len} bytes")
        }
    }
}

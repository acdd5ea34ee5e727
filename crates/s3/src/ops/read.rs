//! Reading objects.

use std::ops;

use futures::StreamExt;
use hyper::{
    HeaderMap,
    header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, ETAG, HeaderValue, LAST_MODIFIED},
};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Response, dto::*, s3_error};

use super::Answer;
use crate::{
    call::Call,
    conditions::{self, Conditions},
    error::{Result, header, header_value, set_header},
    names,
    object::Object,
    screen,
};

/// What `GET` and `HEAD` ask for.
struct Query {
    conditions: Conditions,
    range: Option<Range>,
    if_range: Option<String>,
    wants_checksum: bool,
}

impl Query {
    fn of<T>(request: &S3Request<T>, range: Option<Range>) -> Result<Self> {
        Ok(Self {
            conditions: Conditions::of(&request.headers)?,
            range,
            if_range: header(&request.headers, "if-range")?.map(String::from),
            wants_checksum: request.headers.contains_key("x-amz-checksum-mode")
                || screen::parameter(&request.uri, "x-amz-checksum-mode").is_some(),
        })
    }

    /// The part of the object to send, or `None` for all of it.
    fn select(&self, object: &Object) -> Result<Option<ops::Range<u64>>> {
        if !self.conditions.wants(object)? {
            let mut not_modified = S3Error::new(S3ErrorCode::NotModified);
            not_modified.set_headers(validators(object));
            return Err(not_modified.into());
        }
        // A date is too coarse to prove that nothing has changed, so it gets the whole object.
        let is_unchanged = self.if_range.as_ref().is_none_or(|tag| conditions::names(tag, object));
        let len = object.file.len;
        match self.range.filter(|_| is_unchanged).map(|range| range.check(len)) {
            None => Ok(None),
            Some(Ok(range)) if !range.is_empty() => Ok(Some(range)),
            Some(_) => {
                let mut error = s3_error!(InvalidRange, "the object has {len} bytes");
                set_header(&mut error, "content-range", &format!("bytes */{len}"));
                Err(error.into())
            }
        }
    }

    fn headers(&self, object: &Object, part: Option<&ops::Range<u64>>) -> HeaderMap {
        let mut headers = object.headers().to_response();
        headers.extend(validators(object));
        headers.insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
        headers.insert(CONTENT_LENGTH, part.map_or(object.file.len, |part| part.end - part.start).into());
        if let Some(part) = part {
            let range = format!("bytes {}-{}/{}", part.start, part.end - 1, object.file.len);
            headers.insert(CONTENT_RANGE, header_value(&range));
        } else if let Some(checksum) = object.checksum().filter(|_| self.wants_checksum) {
            checksum.add_to(&mut headers);
        }
        headers
    }
}

fn validators(object: &Object) -> HeaderMap {
    let mut date = Vec::new();
    let modified = object.modified().format(TimestampFormat::HttpDate, &mut date);
    let modified = modified.ok().and_then(|()| HeaderValue::try_from(date).ok());
    [(ETAG, object.etag().to_http_header().ok()), (LAST_MODIFIED, modified)]
        .into_iter()
        .filter_map(|(name, value)| Some((name, value?)))
        .collect()
}

/// Lets the `response-*` parameters of a request replace the object's own headers.
fn apply_overrides<T>(request: &S3Request<T>, headers: &mut HeaderMap) {
    for name in crate::object::KEPT_HEADERS {
        let value = screen::parameter(&request.uri, &["response-", name].concat());
        if let Some(value) = value.and_then(|value| HeaderValue::try_from(&*value).ok()) {
            headers.insert(name, value);
        }
    }
}

pub async fn get_object(call: &Call, request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
    let query = Query::of(&request, request.input.range)?;
    let (bucket, key) = (request.input.bucket.clone(), request.input.key.clone());
    let (mut headers, len, view) = call
        .transact(move |txn| {
            let object = Object::existing(txn, &bucket, &key)?;
            let part = query.select(&object)?;
            let headers = query.headers(&object, part.as_ref());
            let range = part.unwrap_or(0..object.file.len);
            Ok((headers, range.end - range.start, txn.view(&names::object(&bucket, &key), range)?))
        })
        .await?;
    apply_overrides(&request, &mut headers);
    let permit = call.admit_transfer(len).await?;
    // A failure in the first piece, and so in any small object, can still be told as a status. A later one
    // breaks the connection off short of its `Content-Length`.
    let mut reader = call.session.files().reader(view);
    let first = reader.next().await.transpose()?;
    let body = futures::stream::iter(first.map(Ok)).chain(reader).inspect(move |_| {
        let _held = &permit;
    });
    let output = GetObjectOutput {
        body: Some(StreamingBlob::wrap(body)),
        content_range: header(&headers, "content-range")?.map(String::from),
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, headers))
}

pub async fn head_object(call: &Call, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
    let query = Query::of(&request, request.input.range)?;
    let (bucket, key) = (request.input.bucket.clone(), request.input.key.clone());
    let mut headers = call
        .transact(move |txn| {
            let object = Object::existing(txn, &bucket, &key)?;
            Ok(query.headers(&object, query.select(&object)?.as_ref()))
        })
        .await?;
    apply_overrides(&request, &mut headers);
    Ok(S3Response::with_headers(HeadObjectOutput::default(), headers))
}

/// No object has tags, since setting them is refused. The aws CLI asks before a large copy.
pub async fn get_object_tagging(
    call: &Call,
    request: S3Request<GetObjectTaggingInput>,
) -> Answer<GetObjectTaggingOutput> {
    let GetObjectTaggingInput { bucket, key, .. } = request.input;
    call.transact(move |txn| Object::existing(txn, &bucket, &key)).await?;
    Ok(S3Response::new(GetObjectTaggingOutput::default()))
}

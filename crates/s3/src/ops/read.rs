//! Reading objects.

use std::ops;

use futures::{StreamExt, TryStreamExt};
use http_body_util::StreamBody;
use hyper::{
    HeaderMap, StatusCode,
    body::Frame,
    header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, ETAG, HeaderValue, LAST_MODIFIED},
};
use keelbox_enclave::files::{FileTxn, Scope};

use super::buckets::if_exists;
use crate::{
    call::{Call, Reply},
    code::{S3Error, s3_error},
    conditions::{self, Conditions},
    error::{Result, header_value, refuse, set_header},
    isolation::isolate,
    names,
    object::{KEPT_HEADERS, Object, date_header},
    range::Range,
    reply::{self, Body, Response},
    request::Request,
};

/// What `GET` and `HEAD` ask for.
struct Query {
    conditions: Conditions,
    range: Option<Range>,
    part: Option<u32>,
    if_range: Option<String>,
    wants_checksum: bool,
}

impl Query {
    fn of(request: &Request) -> Result<Self> {
        let (range, part) = (request.header("range")?, request.number("partNumber")?);
        if range.is_some() && part.is_some() {
            refuse!(InvalidRequest, "a read can have a Range or a partNumber, but not both");
        }
        Ok(Self {
            conditions: Conditions::of(&request.headers)?,
            // As in S3, several ranges or a bad one get the whole object, with a status that says so.
            range: range.and_then(Range::parse),
            part,
            if_range: request.header("if-range")?.map(String::from),
            wants_checksum: request.headers.contains_key("x-amz-checksum-mode"),
        })
    }

    /// The part of the object to send, or `None` for all of it.
    fn select(&self, object: &Object) -> Result<Option<ops::Range<u64>>> {
        if !self.conditions.wants(object)? {
            let headers = Some(validators(object).into());
            return Err(S3Error { headers, ..s3_error!(NotModified, "the object has not changed") }.into());
        }
        if let Some(number) = self.part {
            return part(object, number);
        }
        // A date is too coarse to prove that nothing has changed, so it gets the whole object.
        let is_unchanged = self.if_range.as_ref().is_none_or(|tag| conditions::names(tag, object));
        let len = object.file.len;
        match self.range.filter(|_| is_unchanged).map(|range| range.within(len)) {
            None => Ok(None),
            Some(range) if !range.is_empty() => Ok(Some(range)),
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
        if let Some(upload) =
            object.summary.as_ref().and_then(|it| it.multipart.as_ref()).filter(|_| self.part.is_some())
        {
            headers.insert("x-amz-mp-parts-count", upload.parts.into());
        }
        if let Some(part) = part {
            let range = format!("bytes {}-{}/{}", part.start, part.end - 1, object.file.len);
            headers.insert(CONTENT_RANGE, header_value(&range));
        } else if let Some(checksum) = object.checksum().filter(|_| self.wants_checksum) {
            checksum.add_to(&mut headers);
        }
        headers
    }
}

/// Where a part lies. An object that was not uploaded in parts has one.
fn part(object: &Object, number: u32) -> Result<Option<ops::Range<u64>>> {
    let upload = object.summary.as_ref().and_then(|summary| summary.multipart.as_ref());
    let (parts, len) = (upload.map_or(1, |upload| upload.parts) as u64, object.file.len);
    if !(1..=parts).contains(&number.into()) {
        refuse!(InvalidPartNumber, "the object's parts are 1 to {parts}");
    }
    let Some(part_bytes) = object.part_bytes().or((parts == 1).then_some(len)) else {
        refuse!(NotImplemented, "the sizes of this object's parts were not kept; read it by Range")
    };
    let start = u64::from(number - 1) * part_bytes;
    match start..if u64::from(number) == parts { len } else { start + part_bytes } {
        _ if len == 0 => Ok(None),
        range if range.is_empty() => refuse!(InvalidRange, "the part is empty"),
        range => Ok(Some(range)),
    }
}

fn validators(object: &Object) -> HeaderMap {
    HeaderMap::from_iter([(ETAG, object.etag_header()), (LAST_MODIFIED, date_header(object.shown_date))])
}

/// The `response-*` parameters of a request, which replace the object's own headers.
fn overrides(request: &Request) -> Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    for name in
        KEPT_HEADERS.into_iter().filter(|name| !name.starts_with("x-amz-") && !request.parameters.is_empty())
    {
        let Some(value) = request.option(&["response-", name].concat()) else { continue };
        let Ok(value) = HeaderValue::from_bytes(value.as_bytes()) else {
            refuse!(InvalidArgument, "response-{name} cannot have a control character")
        };
        headers.insert(name, value);
    }
    Ok(headers)
}

fn scope(request: &Request) -> Scope {
    Scope::name(&names::object(&request.bucket, &request.key))
}

fn response(mut headers: HeaderMap, overrides: HeaderMap, body: Body) -> Response {
    let mut response = Response::new(body);
    if headers.contains_key(CONTENT_RANGE) {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    headers.extend(overrides);
    isolate(&mut headers);
    *response.headers_mut() = headers;
    response
}

pub async fn get_object(call: &Call, request: &Request) -> Result<Reply> {
    let (query, overrides) = (Query::of(request)?, overrides(request)?);
    let (bucket, key) = (request.bucket.clone(), request.key.clone());
    let look = move |txn: &mut FileTxn| {
        let object = Object::existing(txn, &bucket, &key)?;
        let part = query.select(&object)?;
        let headers = query.headers(&object, part.as_ref());
        Ok((headers, txn.view(&names::object(&bucket, &key), part.unwrap_or(0..object.file.len))?))
    };
    // A failure in the first piece, and so in any small object, can still be told as a status. A later one
    // breaks the connection off short of its `Content-Length`.
    let begin = |(headers, view)| async {
        let mut reader = call.session.files().reader(view);
        Ok((headers, reader.next().await.transpose()?, reader))
    };
    let ((headers, first, reader), passed) = call.show_after(scope(request), look, begin).await?;
    let frames = futures::stream::iter(first.map(Ok)).chain(reader).map_ok(Frame::data);
    Ok(passed.reply(response(headers, overrides, Body::http_body(StreamBody::new(frames)))))
}

pub async fn head_object(call: &Call, request: &Request) -> Result<Reply> {
    let (query, overrides) = (Query::of(request)?, overrides(request)?);
    let (bucket, key) = (request.bucket.clone(), request.key.clone());
    let look = move |txn: &mut FileTxn| {
        let object = Object::existing(txn, &bucket, &key)?;
        Ok(query.headers(&object, query.select(&object)?.as_ref()))
    };
    let (headers, passed) = call.show(scope(request), look).await?;
    Ok(passed.reply(response(headers, overrides, Body::empty())))
}

/// No object has tags, since setting them is refused. The aws CLI asks before a large copy.
pub async fn get_object_tagging(call: &Call, request: &Request) -> Result<Reply> {
    let tags = reply::xml("Tagging", |xml| {
        xml.field("TagSet", "");
    });
    if_exists(call, request, tags).await
}

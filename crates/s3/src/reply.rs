//! The bodies of answers.

use bytes::Bytes;
use hyper::{
    StatusCode,
    header::{CONTENT_TYPE, HeaderValue},
};
use s3s::{
    Body, S3Error,
    xml::{Serialize, Serializer},
};

use crate::{call::Call, error::Result};

pub type Response = hyper::Response<Body>;

pub fn empty() -> Response {
    Response::new(Body::empty())
}

pub fn no_content() -> Response {
    let mut response = empty();
    *response.status_mut() = StatusCode::NO_CONTENT;
    response
}

pub fn xml(document: &impl Serialize) -> Response {
    let mut text = Vec::new();
    let mut serializer = Serializer::new(&mut text);
    serializer.decl().and_then(|()| document.serialize(&mut serializer)).expect("every time is in range");
    // `s3s` leaves control characters bare, and a parser would read a carriage return as a line feed.
    let is_control = |byte: &u8| *byte < b' ' && !matches!(byte, b'\t' | b'\n');
    if text.iter().fold(false, |found, byte| found | is_control(byte)) {
        for byte in std::mem::take(&mut text) {
            if is_control(&byte) { text.extend(format!("&#{byte};").bytes()) } else { text.push(byte) }
        }
    }
    text.shrink_to_fit();
    let mut response = Response::new(Bytes::from(text).into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    response
}

/// [`xml`] for a document with about `text_bytes` of names in it. A large one is written off the workers.
pub async fn long_xml(
    call: &Call,
    text_bytes: usize,
    document: impl Serialize + Send + 'static,
) -> Result<Response> {
    const SLICE_BYTES: usize = 256 << 10;
    if text_bytes <= SLICE_BYTES {
        return Ok(xml(&document));
    }
    Ok(call.session.share().compute(move || xml(&document)).await?)
}

pub fn of_error(mut error: S3Error, request_id: &str) -> Response {
    error.set_request_id(request_id);
    if let Some(message) = error.message().map(legible) {
        error.set_message(message);
    }
    let status = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    let mut response = if status == StatusCode::NOT_MODIFIED { empty() } else { xml(&error) };
    *response.status_mut() = status;
    response.headers_mut().extend(error.headers().cloned().unwrap_or_default());
    response
}

/// Text with U+FFFD in place of each character that XML cannot carry, even as a reference.
pub fn legible(text: &str) -> String {
    let is_illegal = |character| matches!(character, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}');
    text.replace(is_illegal, "\u{fffd}")
}

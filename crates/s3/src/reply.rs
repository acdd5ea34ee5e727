//! The bodies of answers.

use std::{
    error::Error,
    mem,
    pin::Pin,
    task::{Context, Poll},
};

use bytes::Bytes;
use http_body_util::{BodyExt, combinators::BoxBody};
use hyper::{
    StatusCode,
    body::{Frame, SizeHint},
    header::{CONTENT_TYPE, HeaderValue},
};

use crate::{
    call::Call,
    code::{Code, S3Error},
    error::Result,
    xml::{NAMESPACE, Xml},
};

pub type Response = hyper::Response<Body>;
type AnyError = Box<dyn Error + Send + Sync>;

#[derive(Debug)]
pub enum Body {
    Whole(Bytes),
    Streamed(BoxBody<Bytes, AnyError>),
}

impl Body {
    /// All of it, unless it is streamed.
    pub fn bytes(&self) -> Option<Bytes> {
        if let Self::Whole(bytes) = self { Some(bytes.clone()) } else { None }
    }

    pub fn empty() -> Self {
        Self::Whole(Bytes::new())
    }

    pub fn http_body(
        body: impl hyper::body::Body<Data = Bytes, Error: Into<AnyError>> + Send + Sync + 'static,
    ) -> Self {
        Self::Streamed(body.map_err(Into::into).boxed())
    }
}

impl From<Bytes> for Body {
    fn from(bytes: Bytes) -> Self {
        Self::Whole(bytes)
    }
}

impl Default for Body {
    fn default() -> Self {
        Self::empty()
    }
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = AnyError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<std::result::Result<Frame<Bytes>, AnyError>>> {
        match self.get_mut() {
            Self::Whole(bytes) => Poll::Ready((!bytes.is_empty()).then(|| Ok(Frame::data(mem::take(bytes))))),
            Self::Streamed(body) => Pin::new(body).poll_frame(context),
        }
    }

    fn is_end_stream(&self) -> bool {
        match self {
            Self::Whole(bytes) => bytes.is_empty(),
            Self::Streamed(body) => body.is_end_stream(),
        }
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Self::Whole(bytes) => SizeHint::with_exact(bytes.len() as u64),
            Self::Streamed(body) => body.size_hint(),
        }
    }
}

pub fn empty() -> Response {
    Response::new(Body::empty())
}

pub fn no_content() -> Response {
    let mut response = empty();
    *response.status_mut() = StatusCode::NO_CONTENT;
    response
}

/// A document in S3's namespace.
pub fn xml(root: &str, children: impl FnOnce(&mut Xml)) -> Response {
    of_document(Xml::document(root, NAMESPACE, children))
}

/// A document in no namespace.
pub fn bare_xml(root: &str, children: impl FnOnce(&mut Xml)) -> Response {
    of_document(Xml::document(root, "", children))
}

fn of_document(text: Vec<u8>) -> Response {
    let mut response = Response::new(Body::Whole(text.into()));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    response
}

/// [`xml`] for a document with about `text_bytes` of names in it. A large one is written off the workers.
pub async fn long_xml(
    call: &Call,
    text_bytes: usize,
    root: &'static str,
    children: impl FnOnce(&mut Xml) + Send + 'static,
) -> Result<Response> {
    const SLICE_BYTES: usize = 256 << 10;
    if text_bytes <= SLICE_BYTES {
        return Ok(xml(root, children));
    }
    Ok(call.session.share().compute(move || xml(root, children)).await?)
}

pub fn of_error(S3Error { code, message, headers }: S3Error, request_id: &str) -> Response {
    let mut response = match code {
        Code::NotModified => empty(),
        _ => bare_xml("Error", |xml| {
            xml.field("Code", code.name()).field("Message", legible(&message)).field("RequestId", request_id);
        }),
    };
    *response.status_mut() = code.status();
    response.headers_mut().extend(*headers.unwrap_or_default());
    response
}

/// Text with U+FFFD in place of each character that XML cannot carry, even as a reference.
pub fn legible(text: &str) -> String {
    let is_illegal = |character| matches!(character, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}');
    text.replace(is_illegal, "\u{fffd}")
}

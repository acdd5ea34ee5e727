//! Reading a request. All of it is checked before the fleet is asked anything, and no part is ignored.

use std::{fmt::Display, time::Duration};

use axum::{
    body::{Body, Bytes},
    extract::{FromRequestParts, Query, RawPathParams},
    http::{HeaderMap, Method, StatusCode, request::Parts},
};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use keelbox_admin::IdempotencyKey;
use serde::{
    Deserializer,
    de::{DeserializeOwned, IgnoredAny, value::MapDeserializer},
};
use serde_json::Value;
use tokio::time::timeout;

use crate::BadRequest;

const MAX_BODY_BYTES: usize = 16 << 10;
const BODY_DEADLINE: Duration = Duration::from_secs(10);
const KEY_HEADER: &str = "Idempotency-Key";

pub async fn path<T: DeserializeOwned>(parts: &mut Parts) -> Result<T, BadRequest> {
    let found = RawPathParams::from_request_parts(parts, &()).await;
    from_pairs(&found.map_err(|cause| BadRequest::about("path", cause))?)
}

/// A `GET` has them in its query, and any other request in its body.
pub async fn fields<T: DeserializeOwned>(parts: &Parts, body: Body) -> Result<T, BadRequest> {
    let query = Query::<Vec<(String, String)>>::try_from_uri(&parts.uri);
    let (Query(query), body) = (query.map_err(|cause| BadRequest::about("query", cause))?, read(body).await?);
    match (parts.method == Method::GET || parts.method == Method::HEAD, query.first()) {
        (true, _) if !body.is_empty() => Err(bad_body("a GET has none")),
        (true, _) => from_pairs(query.iter().map(|(name, value)| (name.as_str(), value.as_str()))),
        (false, Some((name, _))) => Err(BadRequest::about(name, "only a GET has a query")),
        (false, None) => from_json(&body),
    }
}

pub fn idempotency_key(headers: &HeaderMap, is_taken: bool) -> Result<Option<IdempotencyKey>, BadRequest> {
    let refuse = |cause: &dyn Display| BadRequest::about(KEY_HEADER, cause);
    match Vec::from_iter(headers.get_all(KEY_HEADER))[..] {
        [] => Ok(None),
        _ if !is_taken => Err(refuse(&"only an operation that makes a tenant takes one")),
        [key] => String::from_utf8_lossy(key.as_bytes()).parse().map(Some).map_err(|cause| refuse(&cause)),
        _ => Err(refuse(&"it is given twice")),
    }
}

fn bad_body(cause: impl Display) -> BadRequest {
    BadRequest::about("body", cause)
}

async fn read(body: Body) -> Result<Bytes, BadRequest> {
    match timeout(BODY_DEADLINE, Limited::new(body, MAX_BODY_BYTES).collect()).await {
        Ok(Ok(whole)) => Ok(whole.to_bytes()),
        Ok(Err(cause)) if cause.is::<LengthLimitError>() => {
            Err(bad_body(format!("it is over {MAX_BODY_BYTES} bytes")).with(StatusCode::PAYLOAD_TOO_LARGE))
        }
        Ok(Err(cause)) => Err(bad_body(cause)),
        Err(_) => Err(bad_body(format!("it took over {BODY_DEADLINE:?}")).with(StatusCode::REQUEST_TIMEOUT)),
    }
}

/// The `Content-Type` is not looked at, since `curl -d` and Python's `urllib` call any body a form.
fn from_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, BadRequest> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii();
    if body.is_empty() {
        return from_pairs([]);
    } else if !body.starts_with(b"{") {
        return Err(bad_body("expected a JSON object, in UTF-8"));
    }
    serde_json::from_slice::<IgnoredAny>(body).map_err(|it| bad_body(format!("it is not JSON: {it}")))?;
    named(&mut serde_json::Deserializer::from_slice(body))
}

fn from_pairs<'a, T: DeserializeOwned>(
    pairs: impl IntoIterator<Item = (&'a str, &'a str)>,
) -> Result<T, BadRequest> {
    named(MapDeserializer::new(pairs.into_iter().map(|(name, value)| (name, Value::from(value)))))
}

/// Reads a struct, and names the field that is at fault.
fn named<'de, T: DeserializeOwned>(from: impl Deserializer<'de>) -> Result<T, BadRequest> {
    serde_path_to_error::deserialize(from).map_err(|error| {
        let cause = error.inner().to_string();
        match error.path().iter().next() {
            Some(field) => BadRequest::about(&field.to_string(), cause),
            // A field that is missing or repeated has no path, and serde quotes its name.
            None => BadRequest::about(cause.split('`').nth(1).unwrap_or("body"), &cause),
        }
    })
}

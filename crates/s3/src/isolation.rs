//! Keeps tenants' pages apart in a browser, though all come from one name.

use hyper::{
    HeaderMap,
    header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, HeaderValue},
};

/// The page gets an origin that no other has, and so no cookies or storage. It can do all else.
const OWN_ORIGIN: &str = "sandbox allow-scripts allow-forms allow-modals allow-downloads allow-popups \
    allow-popups-to-escape-sandbox allow-top-navigation allow-pointer-lock";

/// For the headers of an answer that carries an object.
pub fn isolate(headers: &mut HeaderMap) {
    if !headers.get(CONTENT_TYPE).is_some_and(|kind| is_played(kind.as_bytes())) {
        headers.insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(OWN_ORIGIN));
    }
}

/// Browsers show these in players of their own, which run no script in the origin, and do not work in a sandbox.
fn is_played(kind: &[u8]) -> bool {
    // `+xml` would make it a page, and so could a second type after a comma.
    let is_plain = |rest: &[u8]| !rest.contains(&b'+') && !rest.contains(&b',');
    let has_subtype = |rest: &[u8]| {
        let subtype = rest.split(|byte| *byte == b';').next().unwrap_or_default();
        !subtype.is_empty() && subtype.iter().all(|byte| byte.is_ascii_alphanumeric() || b"-.".contains(byte))
    };
    let media = kind.strip_prefix(b"video/").or(kind.strip_prefix(b"audio/"));
    kind == b"application/pdf" || media.is_some_and(|rest| is_plain(rest) && has_subtype(rest))
}

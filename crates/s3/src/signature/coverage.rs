//! What the signature of a presigned URL must cover.
//!
//! The URL's holder is not its signer. If a restriction worked without being signed, the signer would come to rely
//! on it, and the holder could change it or leave it out. So such a request fails, from the first time it is tried.

use crate::{
    error::{Result, refuse},
    request::Request,
};

/// A signed header, and another that HTTP lets overrule it.
const OVERRULING_HEADERS: [(&str, &str); 3] =
    [("range", "if-range"), ("if-unmodified-since", "if-match"), ("if-modified-since", "if-none-match")];
/// They change a write. `Content-Type` and `Cache-Control` are left out, since browsers add them and the JavaScript
/// SDK does not sign them. So are a read's `Range` and conditions, which players and caches add.
const WRITE_HEADERS: [&str; 6] =
    ["content-disposition", "content-encoding", "content-language", "expires", "if-match", "if-none-match"];

/// `signed` names the headers that the signature covers.
pub fn require_headers_covered(request: &Request, signed: &[String]) -> Result<()> {
    let is_signed = |name: &str| signed.iter().any(|it| it == name);
    let is_unsigned = |name: &&str| request.headers.contains_key(*name) && !is_signed(name);
    if let Some((_, name)) =
        OVERRULING_HEADERS.iter().find(|(limit, name)| is_signed(limit) && is_unsigned(name))
    {
        return uncovered(name);
    }
    if request.method.is_safe() {
        return Ok(());
    }
    let covers_body = request.headers.contains_key("content-md5") && is_signed("content-md5");
    if request.parameter("delete").is_some() && !covers_body {
        refuse!(
            AccessDenied,
            "the URL's signature does not cover the list of keys, so anyone who has the URL could delete any object. \
             Presign it with the list's Content-MD5, or presign a deletion for each key"
        );
    }
    match WRITE_HEADERS.into_iter().find(is_unsigned) {
        Some(name) => uncovered(name),
        None => Ok(()),
    }
}

fn uncovered(name: &str) -> Result<()> {
    refuse!(
        AccessDenied,
        "the URL's signature does not cover the header {name}, so anyone who has the URL could change it. Presign \
         the URL with that header"
    )
}

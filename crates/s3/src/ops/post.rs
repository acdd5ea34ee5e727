//! Storing a form's file, and answering as the form asks.

use hyper::{
    StatusCode, Uri,
    header::{HeaderValue, LOCATION},
};
use percent_encoding::utf8_percent_encode;

use super::write::{store_object, stored};
use crate::{
    call::{Call, Reply},
    error::{Result, header_value},
    receive::Payload,
    reply::{self, legible},
    request::Request,
    signature::ESCAPED,
};

pub async fn post_object(call: &Call, request: &Request, body: Payload) -> Result<Reply> {
    let form = request.form.as_ref().expect("only a form is this operation");
    let site = request.header("host")?.map(|host| format!("https://{host}")).unwrap_or_default();
    let (object, passed) = store_object(call, request, body).await?;
    let (bucket, key) = (&request.bucket, utf8_percent_encode(&request.key, ESCAPED));
    let (mut location, etag) = (format!("{site}/{bucket}/{key}"), format!("\"{}\"", object.tag.etag()));
    let mut response = stored(&object);
    let query = format!("bucket={bucket}&key={key}&etag={}", utf8_percent_encode(&etag, ESCAPED));
    let redirect = form.field("success_action_redirect").or(form.field("redirect"));
    let redirect = redirect.and_then(|url| with_query(&header_value(url.trim()), &query));
    *response.status_mut() = match (redirect, form.field("success_action_status")) {
        (Some(url), _) => {
            location = url;
            StatusCode::SEE_OTHER
        }
        (None, Some("200")) => StatusCode::OK,
        (None, Some("201")) => {
            let said = [("Location", &*location), ("Bucket", bucket), ("Key", &request.key), ("ETag", &etag)];
            let (head, document) = reply::bare_xml("PostResponse", |xml| {
                for (name, text) in said {
                    xml.field(name, legible(text));
                }
            })
            .into_parts();
            response.headers_mut().extend(head.headers);
            *response.body_mut() = document;
            StatusCode::CREATED
        }
        (None, _) => StatusCode::NO_CONTENT,
    };
    response.headers_mut().insert(LOCATION, header_value(&location));
    Ok(passed.reply(response))
}

/// `None` if it is no web address. S3 ignores such a redirect.
fn with_query(url: &HeaderValue, query: &str) -> Option<String> {
    let url = url.to_str().ok()?.replace(' ', "%20");
    url.parse::<Uri>().ok().filter(|url| matches!(url.scheme_str(), Some("http" | "https")))?;
    let (page, fragment) = url.split_at(url.find('#').unwrap_or(url.len()));
    Some(format!("{page}{}{query}{fragment}", if page.contains('?') { '&' } else { '?' }))
}

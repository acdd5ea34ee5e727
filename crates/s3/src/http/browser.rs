//! Preflights, and the headers that let a page read an answer.
//!
//! A preflight has no signature, and buckets belong to tenants. A presigned URL still names its tenant, so its preflight
//! is judged by the bucket's rules. Any other is passed, and the rules are applied to the request that follows it.
//! That gives a page no power, since a browser adds nothing to a request that Keelbox takes for a credential.

use hyper::{
    HeaderMap, StatusCode,
    header::{
        ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_REQUEST_HEADERS,
        AUTHORIZATION, HeaderValue, VARY,
    },
};
use keelbox_enclave::{Session, files::FileTxn};

use crate::{
    code::s3_error,
    cors::{self, CorsRule, Wish},
    error::{Failure, Result, refuse},
    reply::{self, Response},
    request::Request,
};

/// Each is compared with all that the rules allow, for a stranger.
const MAX_WISHED_HEADERS: usize = 100;
/// A preflight that names no tenant always gets the same answer. Chromium keeps none for longer.
const PASSED_SECONDS: i32 = 7200;

/// A request that names the site whose page has sent it.
pub struct Visit {
    bucket: String,
    wish: Wish,
    /// It had a preflight, which was passed without the rules.
    is_unjudged: bool,
}

impl Visit {
    pub fn of(request: &Request) -> Result<Option<Self>> {
        // All tenants share one origin, so one's worker would see the URLs and files of another's visitors.
        if request.headers.contains_key("service-worker") {
            refuse!(AccessDenied, "an object cannot be a service worker");
        }
        let Some(origin) = request.header("origin")? else { return Ok(None) };
        let is_unjudged = request.headers.contains_key(AUTHORIZATION)
            && origin.strip_prefix("https://") != request.header("host")?;
        // Of the others, nobody can tell which the page has set, and which the browser.
        let is_pages = |name: &&str| is_unjudged && (*name == AUTHORIZATION || name.starts_with("x-amz-"));
        let headers =
            request.headers.keys().map(|name| name.as_str()).filter(is_pages).map(String::from).collect();
        let wish = Wish { origin: origin.into(), method: request.method.to_string(), headers };
        Ok(Some(Self { bucket: request.bucket.clone(), wish, is_unjudged }))
    }

    pub fn of_preflight(request: &Request) -> Result<Self> {
        let (Some(origin), Some(method)) =
            (request.header("origin")?, request.header("access-control-request-method")?)
        else {
            refuse!(InvalidRequest, "a preflight needs the headers Origin and Access-Control-Request-Method")
        };
        let lists = request.headers.get_all(ACCESS_CONTROL_REQUEST_HEADERS).iter();
        let names =
            lists.flat_map(|list| list.as_bytes().split(|byte| *byte == b',')).map(<[u8]>::trim_ascii);
        let names = names.filter(|name| !name.is_empty()).take(MAX_WISHED_HEADERS + 1);
        let headers: Vec<_> = names.map(|name| String::from_utf8_lossy(name).to_ascii_lowercase()).collect();
        if headers.len() > MAX_WISHED_HEADERS {
            refuse!(InvalidRequest, "a preflight can ask for at most {MAX_WISHED_HEADERS} headers");
        }
        let wish = Wish { origin: origin.into(), method: method.into(), headers };
        Ok(Self { bucket: request.bucket.clone(), wish, is_unjudged: true })
    }

    /// Answers a preflight that names no tenant.
    pub fn pass(&self, id: &str) -> Response {
        match cors::grant(&[CorsRule::widest(PASSED_SECONDS)], &self.wish) {
            Some(granted) => with_grant(reply::empty(), Some(granted)),
            None => forbidden(id),
        }
    }

    /// Gives `answer` the headers that the bucket's rules call for. The rules are read beside it, unless they decide whether it runs.
    pub async fn around(
        self,
        session: &Session,
        id: &str,
        answer: impl Future<Output = Response>,
    ) -> Response {
        let Self { bucket, wish, is_unjudged } = self;
        let look = move |txn: &mut FileTxn| Ok(cors::grant(&cors::rules_of(txn, &bucket)?, &wish));
        let files = session.files();
        if !is_unjudged {
            let (mut granted, response) = futures::join!(files.transact(look.clone()), answer);
            if granted.is_err() && response.status() != StatusCode::SERVICE_UNAVAILABLE {
                granted = files.transact(look).await;
            }
            return with_grant(response, granted.unwrap_or_default());
        }
        match files.transact(look).await {
            Ok(None) => forbidden(id),
            Ok(granted) => with_grant(answer.await, granted),
            Err(error) => with_grant(reply::of_error(Failure::from(error).into(), id), None),
        }
    }
}

fn forbidden(id: &str) -> Response {
    let error =
        s3_error!(AccessForbidden, "no CORS rule of the bucket allows this origin, method and headers");
    with_grant(reply::of_error(error, id), None)
}

fn with_grant(mut response: Response, granted: Option<HeaderMap>) -> Response {
    const VARIES: &str = "Origin, Access-Control-Request-Headers, Access-Control-Request-Method";
    match granted {
        Some(granted) => response.headers_mut().extend(granted),
        None if response.status() == StatusCode::SERVICE_UNAVAILABLE => show_to_any_page(&mut response),
        None => {}
    }
    response.headers_mut().insert(VARY, HeaderValue::from_static(VARIES));
    response
}

/// For an error that says nothing of a tenant's data, and comes when no rules can be read. A page must be able to tell
/// `TRYAGAIN` from `UNKNOWN`.
pub fn show_to_any_page(response: &mut Response) {
    let headers = response.headers_mut();
    headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    headers.insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
}

//! Refuses a request that has its bucket in the host's name. Its path would be taken for another bucket's.

use std::sync::Arc;

use hyper::{
    header::{HOST, HeaderValue},
    http::{request::Parts, uri::Authority},
};
use keelbox_seal::Certificates;
use s3s::path::check_bucket_name;

use crate::error::{Result, refuse};

pub struct Address {
    /// `None` behind a relay, whose own names the client has used.
    certificates: Option<Arc<Certificates>>,
    /// The last `Host` that passed.
    passed: Option<HeaderValue>,
}

impl Address {
    pub fn new(certificates: Option<Arc<Certificates>>) -> Self {
        Self { certificates, passed: None }
    }

    pub fn require_path_style(&mut self, head: &Parts) -> Result<()> {
        let host = head.headers.get(HOST).filter(|host| self.passed.as_ref() != Some(host));
        let (Some(host), Some(certificates)) = (host, &self.certificates) else { return Ok(()) };
        if let Ok(authority) = Authority::try_from(host.as_bytes())
            && let splits = certificates.prefixes(authority.host().trim_end_matches('.'))
            && let Some((bucket, own)) =
                splits.iter().find(|it| check_bucket_name(&it.0.to_ascii_lowercase()))
        {
            refuse!(
                InvalidRequest,
                "a bucket cannot be part of the host's name. Use path-style requests, as in {own}/{bucket}/KEY"
            );
        }
        // A clone would keep the whole buffer that the request was read into.
        self.passed = HeaderValue::from_bytes(host.as_bytes()).ok();
        Ok(())
    }
}

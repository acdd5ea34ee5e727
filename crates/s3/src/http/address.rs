//! Refuses a request that has its bucket in the host's name. Its path would be taken for another bucket's.

use std::sync::Arc;

use hyper::{
    header::{HOST, HeaderValue},
    http::{request::Parts, uri::Authority},
};
use keelbox_seal::Certificates;

use crate::error::{Result, refuse};

use crate::names::is_bucket_name;

const MAX_BUCKET_BYTES: usize = 63;

pub struct Address {
    certificates: Option<Arc<Certificates>>,
    /// Its client has then used the relay's own names, which the relay has checked.
    is_relayed: bool,
    /// The last `Host` that passed.
    passed: Option<HeaderValue>,
    /// The first label of that, if only a wildcard covers it. It may be a bucket, or part of the fleet's name.
    pub wild_label: Option<Arc<str>>,
}

impl Address {
    pub fn new(certificates: Option<Arc<Certificates>>, is_relayed: bool) -> Self {
        Self { certificates, is_relayed, passed: None, wild_label: None }
    }

    pub fn require_path_style(&mut self, head: &Parts) -> Result<()> {
        let host = head.headers.get(HOST).filter(|host| self.passed.as_ref() != Some(host));
        let (Some(host), Some(certificates)) = (host, &self.certificates) else { return Ok(()) };
        let name = Authority::try_from(host.as_bytes())
            .map(|it| it.host().trim_end_matches('.').to_ascii_lowercase());
        let name = name.unwrap_or_default();
        let dots = name.match_indices('.').take_while(|(dot, _)| *dot <= MAX_BUCKET_BYTES);
        let mut splits = dots.map(|(dot, _)| (&name[..dot], &name[dot + 1..]));
        let is_covered = certificates.cover(&name);
        if !is_covered
            && !self.is_relayed
            && let Some((bucket, own)) =
                splits.find(|(bucket, own)| is_bucket_name(bucket) && certificates.cover(own))
        {
            refuse!(
                InvalidRequest,
                "a bucket cannot be part of the host's name. Use path-style requests, as in {own}/{bucket}/KEY"
            );
        }
        self.wild_label =
            splits.next().filter(|_| is_covered && !certificates.spell_out(&name)).map(|it| it.0.into());
        // A clone would keep the whole buffer that the request was read into.
        self.passed = HeaderValue::from_bytes(host.as_bytes()).ok();
        Ok(())
    }
}

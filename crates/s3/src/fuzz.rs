//! The parsers of requests, with no server around them. Public only so that they can be fuzzed.

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;

use crate::{
    cors::{self, CorsRule, SentRules, Wish},
    document,
    error::Result,
    form::{Lift, Policy},
    http::Visit,
    object::{decode_label, encode_label},
    operation::Operation,
    ops::{Batch, SentParts, Settings},
    payload::Decoder,
    request::Request,
    signature::{Claim, access_key_in_url},
};

/// What a request is understood as.
#[derive(Debug, PartialEq, Eq)]
pub struct Understood {
    /// The operation, bucket and key.
    pub target: String,
    /// Their names, with those that came in the URL. Anybody may add the hash of a body, so that is left out.
    pub amz_headers: Vec<String>,
    /// What limits a listing.
    pub limits: Vec<Option<String>>,
    pub data: Vec<u8>,
}

/// Takes a request as a connection would, with its body in pieces. `None` is any refusal.
pub fn understand(request: hyper::Request<&[u8]>, secret: &str, piece_bytes: usize) -> Option<Understood> {
    let (mut head, body) = request.into_parts();
    let mut understand = || -> Result<Understood> {
        let mut request = Request::parse(&head)?;
        let (mut pieces, mut ahead) = (body.chunks(piece_bytes), Bytes::new());
        if let Some(mut lift) = Lift::of(&request)? {
            (head.headers, ahead) = loop {
                if let Some(lifted) = lift.push(pieces.next())? {
                    break lifted;
                }
            };
            request = Request::parse(&head)?;
        }
        let _ = (Visit::of(&request), Visit::of_preflight(&request), access_key_in_url(&request));
        let verified = Claim::take_from(&mut request)?.verify(&request, secret)?;
        let _ = verified.validity.check(keelbox_enclave::LedgerTime::MAX);
        let target = format!("{:?} {} {}", Operation::of(&request)?, request.bucket, request.key);
        let (mut decoder, mut data) = (Decoder::new(&request, verified.chunks)?, Vec::new());
        for mut piece in [ahead].into_iter().chain(pieces.map(Bytes::copy_from_slice)) {
            while let Some(next) = decoder.next(&mut piece)? {
                data.extend_from_slice(&next);
            }
        }
        decoder.finish()?;
        let amz = request
            .headers
            .iter()
            .filter(|(name, _)| name.as_str().starts_with("x-amz-") && *name != "x-amz-content-sha256");
        let mut amz_headers: Vec<_> = amz.map(|(name, _)| name.to_string()).collect();
        amz_headers.sort();
        amz_headers.dedup();
        let limits =
            ["prefix", "delimiter", "marker", "max-keys"].map(|name| request.option(name).map(String::from));
        Ok(Understood { target, amz_headers, limits: limits.into(), data })
    };
    understand().ok()
}

/// Whether these CORS rules let a page of `origin` send a `PUT`, if they are valid. They must outlast being stored.
pub fn allows_put(text: &[u8], origin: &str) -> Option<bool> {
    let sent = document::parse::<SentRules>(text, cors::MAX_RULES).ok()?.0;
    let rules = sent.into_iter().map(CorsRule::checked).collect::<Result<Vec<_>>>().ok()?;
    let stored = encode_label(&rules);
    assert!(stored.len() <= text.len() && decode_label::<Vec<CorsRule>>(&stored).as_ref() == Some(&rules));
    Some(
        cors::grant(
            &rules,
            &Wish { origin: origin.into(), method: "PUT".into(), headers: vec!["x-a".into()] },
        )
        .is_some(),
    )
}

pub fn is_policy(json: &[u8]) -> bool {
    Policy::parse(&BASE64_STANDARD.encode(json)).map(|policy| policy.check(&Default::default())).is_ok()
}

/// How many items each kind of document has, if the text is one.
pub fn count_items(text: &[u8], max_items: usize) -> [Option<usize>; 3] {
    [
        document::parse::<Batch>(text, max_items).ok().map(|root| root.objects.len()),
        document::parse::<SentParts>(text, max_items).ok().map(|root| root.0.len()),
        document::parse::<Settings>(text, max_items).ok().map(|_| 0),
    ]
}

//! AWS Signature Version 4: in headers, in presigned URLs, and on the chunks of a body.

use std::time::Duration;

use aws_lc_rs::{digest, hmac};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use time::{PrimitiveDateTime, macros::format_description};

use super::{Scheme, Validity, coverage, is_standard_header, mismatch};
use crate::{
    conditions::http_date,
    error::{Result, refuse},
    request::Request,
};

pub const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const MAX_PRESIGNED_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);
const PAYLOAD_HEADER: &str = "x-amz-content-sha256";
/// The parameters that make up a signature, in small letters.
const OWN_PARAMETERS: [&str; 6] = [
    "x-amz-algorithm",
    "x-amz-credential",
    "x-amz-date",
    "x-amz-expires",
    "x-amz-signature",
    "x-amz-signedheaders",
];
pub const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const ESCAPED_IN_PATHS: &AsciiSet = &ESCAPED.remove(b'/');

pub struct Claim {
    date: String,
    scope: String,
    signed_headers: Vec<String>,
    payload: String,
    signature: String,
}

/// The texts that make up a signature, in a header or in a URL.
struct Fields<'a> {
    credential: &'a str,
    signed_headers: &'a str,
    signature: &'a str,
    payload: &'a str,
}

impl Claim {
    pub fn in_header(request: &mut Request) -> Result<super::Claim> {
        // A URL's signature would match here too, and be free of its expiry and its other limits.
        if let Some((name, _)) =
            request.parameters.iter().find(|(name, _)| OWN_PARAMETERS.contains(&&*name.to_ascii_lowercase()))
        {
            refuse!(
                InvalidArgument,
                "{name} belongs to a presigned URL, which takes no Authorization header"
            );
        }
        let authorization = request.header("authorization")?.unwrap_or_default();
        let Some(fields) = authorization.strip_prefix(ALGORITHM) else {
            refuse!(NotImplemented, "sign requests with AWS Signature Version 4")
        };
        let fields: Vec<_> = fields.split(',').map(str::trim).collect();
        let field = |label| fields.iter().find_map(|field| field.strip_prefix(label));
        let (3, Some(credential), Some(signed_headers), Some(signature)) =
            (fields.len(), field("Credential="), field("SignedHeaders="), field("Signature="))
        else {
            refuse!(AuthorizationHeaderMalformed, "it must have one Credential, SignedHeaders and Signature")
        };
        let Some(payload) = request.header(PAYLOAD_HEADER)? else {
            refuse!(InvalidRequest, "a signed request needs the header {PAYLOAD_HEADER}")
        };
        let sent = date(request.header("x-amz-date")?.or(request.header("date")?).unwrap_or_default())?;
        let fields = Fields { credential, signed_headers, signature, payload };
        let claim = fields.claim(request, sent, Validity::SentAt(sent))?;
        request.adopt_headers(is_header).map(|()| claim)
    }

    pub fn in_url(request: &mut Request) -> Result<super::Claim> {
        if required(request, "X-Amz-Algorithm")? != ALGORITHM {
            refuse!(NotImplemented, "X-Amz-Algorithm must be {ALGORITHM}");
        }
        let life = required(request, "X-Amz-Expires")?.parse().map(Duration::from_secs);
        let Some(life) = life.ok().filter(|life| *life <= MAX_PRESIGNED_LIFE) else {
            refuse!(AuthorizationQueryParametersError, "a presigned URL can last at most 7 days")
        };
        let made = date(required(request, "X-Amz-Date")?)?;
        let fields = Fields {
            credential: required(request, "X-Amz-Credential")?,
            signed_headers: required(request, "X-Amz-SignedHeaders")?,
            signature: required(request, "X-Amz-Signature")?,
            payload: request.option("X-Amz-Content-Sha256").unwrap_or("UNSIGNED-PAYLOAD"),
        };
        let claim = fields.claim(request, made, Validity::Until { expires: made + life, made })?;
        // The holder may send the body's real hash beside it.
        let is_unsigned = request.option("X-Amz-Content-Sha256") == Some("UNSIGNED-PAYLOAD");
        request.adopt_headers(|name| is_header(name) && !(is_unsigned && name == PAYLOAD_HEADER))?;
        Ok(claim)
    }

    pub fn verify(&self, request: &Request, secret: &str) -> Result<ChunkVerifier> {
        let key = signing_key(secret, &self.scope);
        let rest = self.canonical_rest(request);
        let Self { date, scope, signature, .. } = self;
        let verifier =
            ChunkVerifier { key, dated_scope: format!("{date}\n{scope}"), previous: signature.clone() };
        let is_signed = |path: &str| {
            let hash = sha256(format!("{}\n{path}\n{rest}", request.method).as_bytes());
            verifier.is_signed(ALGORITHM, &hash, &verifier.previous)
        };
        // Some clients sign the path as they send it, which decodes to the same.
        let path = utf8_percent_encode(&request.path, ESCAPED_IN_PATHS).to_string();
        if is_signed(&path) || (path != request.raw_path && is_signed(&request.raw_path)) {
            return Ok(verifier);
        }
        mismatch()
    }

    /// The canonical request, from after its path.
    fn canonical_rest(&self, request: &Request) -> String {
        let escape = |text| utf8_percent_encode(text, ESCAPED).to_string();
        let parameters = request.parameters.iter().filter(|(name, _)| name != "X-Amz-Signature");
        let mut parameters: Vec<_> = parameters.map(|(name, value)| (escape(name), escape(value))).collect();
        parameters.sort_unstable();
        let query: Vec<_> = parameters.iter().map(|(name, value)| format!("{name}={value}")).collect();
        let line = |name: &String| format!("{name}:{}\n", canonical_value(request, name));
        let headers: String = self.signed_headers.iter().map(line).collect();
        format!("{}\n{headers}\n{}\n{}", query.join("&"), self.signed_headers.join(";"), self.payload)
    }
}

impl Fields<'_> {
    fn claim(self, request: &Request, signed_at: Duration, validity: Validity) -> Result<super::Claim> {
        let date = (time::OffsetDateTime::UNIX_EPOCH + signed_at).format(BASIC_DATE).unwrap_or_default();
        let (access_key, scope) = split_credential(self.credential)?;
        if date.get(..8) != scope.split('/').next() {
            refuse!(SignatureDoesNotMatch, "the credential's day is not that of the request's date");
        }
        let mut signed_headers: Vec<_> =
            self.signed_headers.split(';').map(str::to_ascii_lowercase).collect();
        signed_headers.sort_unstable();
        signed_headers.dedup();
        // The payload's hash is signed in any case, or else can only refuse a body.
        let must_be_signed = |name: &&str| name.starts_with("x-amz-") && *name != PAYLOAD_HEADER;
        for name in request.headers.keys().map(|name| name.as_str()).filter(must_be_signed).chain(["host"]) {
            if signed_headers.binary_search_by(|signed| signed.as_str().cmp(name)).is_err() {
                refuse!(AccessDenied, "the header {name} must be signed");
            }
        }
        if matches!(validity, Validity::Until { .. }) {
            coverage::require_headers_covered(request, &signed_headers)?;
        }
        let scope = scope.to_owned();
        let (payload, signature) = (self.payload.to_owned(), self.signature.to_owned());
        let scheme = Scheme::Version4(Claim { date, scope, signed_headers, payload, signature });
        Ok(super::Claim { access_key: access_key.to_owned(), validity, scheme })
    }
}

fn required<'a>(request: &'a Request, name: &str) -> Result<&'a str> {
    match request.option(name) {
        Some(value) => Ok(value),
        None => refuse!(AuthorizationQueryParametersError, "a presigned URL needs the parameter {name}"),
    }
}

/// All the values of a header, as one.
fn canonical_value(request: &Request, name: &str) -> String {
    let tidy = |value: &str| value.split_ascii_whitespace().collect::<Vec<_>>().join(" ");
    let values = request.headers.get_all(name).iter();
    values.map(|value| tidy(&String::from_utf8_lossy(value.as_bytes()))).collect::<Vec<_>>().join(",")
}

/// Into its access key and its scope, which starts with the day.
pub fn split_credential(credential: &str) -> Result<(&str, &str)> {
    let parts: Vec<_> = credential.rsplitn(5, '/').collect();
    let ["aws4_request", "s3", _region, _day, access_key] = parts[..] else {
        refuse!(AuthorizationHeaderMalformed, "the credential must be KEY/DAY/REGION/s3/aws4_request")
    };
    Ok((access_key, &credential[access_key.len() + 1..]))
}

pub fn signing_key(secret: &str, scope: &str) -> hmac::Key {
    let key_of = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
    let derive = |key, part: &str| key_of(hmac::sign(&key, part.as_bytes()).as_ref());
    scope.split('/').fold(key_of(format!("AWS4{secret}").as_bytes()), derive)
}

/// Checks the signatures of a body's chunks, each of which covers the one before.
pub struct ChunkVerifier {
    key: hmac::Key,
    dated_scope: String,
    previous: String,
}

impl ChunkVerifier {
    pub fn chunk(&mut self, hash: &[u8], signature: &str) -> Result<()> {
        self.next("AWS4-HMAC-SHA256-PAYLOAD", &format!("{}\n{}", sha256(b""), hex::encode(hash)), signature)
    }

    pub fn trailers(&mut self, lines: &str, signature: &str) -> Result<()> {
        self.next("AWS4-HMAC-SHA256-TRAILER", &sha256(lines.as_bytes()), signature)
    }

    fn next(&mut self, kind: &str, hashes: &str, signature: &str) -> Result<()> {
        if !self.is_signed(kind, &format!("{}\n{hashes}", self.previous), signature) {
            refuse!(SignatureDoesNotMatch, "a chunk of the body does not match its signature");
        }
        signature.clone_into(&mut self.previous);
        Ok(())
    }

    /// The comparison takes constant time.
    fn is_signed(&self, kind: &str, rest: &str, signature: &str) -> bool {
        let text = format!("{kind}\n{}\n{rest}", self.dated_scope);
        hex::decode(signature).is_ok_and(|tag| hmac::verify(&self.key, text.as_bytes(), &tag).is_ok())
    }
}

const BASIC_DATE: &[time::format_description::BorrowedFormatItem] =
    format_description!("[year][month][day]T[hour][minute][second]Z");

pub fn date(text: &str) -> Result<Duration> {
    let basic = PrimitiveDateTime::parse(text, BASIC_DATE).ok().map(PrimitiveDateTime::assume_utc);
    let seconds = basic.or_else(|| http_date(text)).map(|date| date.unix_timestamp());
    // A zone's offset can carry a date past the last that can be written.
    match seconds.and_then(|seconds| {
        time::OffsetDateTime::from_unix_timestamp(seconds).ok().and(seconds.try_into().ok())
    }) {
        Some(seconds) => Ok(Duration::from_secs(seconds)),
        None => refuse!(AccessDenied, "a signed request needs a valid x-amz-date or Date"),
    }
}

/// The signature covers every parameter, so nobody can add a header that way.
fn is_header(parameter: &str) -> bool {
    parameter.starts_with("x-amz-") && !OWN_PARAMETERS.contains(&parameter) || is_standard_header(parameter)
}

fn sha256(bytes: &[u8]) -> String {
    hex::encode(digest::digest(&digest::SHA256, bytes))
}

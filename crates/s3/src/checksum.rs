//! The checksums that clients send with a body, and ask for with an object.

use aws_lc_rs::digest;
use base64::{Engine, prelude::BASE64_STANDARD};
use crc_fast::CrcAlgorithm;
use hyper::HeaderMap;
use md5::{Digest as _, Md5};
use serde::{Deserialize, Serialize};

use crate::{
    crc::Polynomial,
    error::{Result, header, header_value, refuse},
    payload::Trailers,
    request::Request,
    xml::Xml,
};

/// Stored with objects: add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

impl Algorithm {
    pub const ALL: [Self; 5] = [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];

    pub fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64Nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    /// The name of the XML element that holds such a checksum.
    pub fn element(self) -> &'static str {
        match self {
            Self::Crc32 => "ChecksumCRC32",
            Self::Crc32c => "ChecksumCRC32C",
            Self::Crc64Nvme => "ChecksumCRC64NVME",
            Self::Sha1 => "ChecksumSHA1",
            Self::Sha256 => "ChecksumSHA256",
        }
    }

    pub fn name(self) -> &'static str {
        &self.element()["Checksum".len()..]
    }

    /// The algorithm that the header `name` asks for, by its own name or by that of its header.
    pub fn asked_in(headers: &HeaderMap, name: &str) -> Result<Option<Self>> {
        let Some(asked) = header(headers, name)? else { return Ok(None) };
        let is_asked = |known: &Self| {
            asked.eq_ignore_ascii_case(known.header()) || asked.eq_ignore_ascii_case(known.name())
        };
        match Self::ALL.into_iter().find(is_asked) {
            Some(algorithm) => Ok(Some(algorithm)),
            None => refuse!(NotImplemented, "the checksum {asked} is not supported"),
        }
    }

    pub fn crc(self) -> Option<(CrcAlgorithm, Polynomial)> {
        match self {
            Self::Crc32 => Some((CrcAlgorithm::Crc32IsoHdlc, Polynomial::CRC32)),
            Self::Crc32c => Some((CrcAlgorithm::Crc32Iscsi, Polynomial::CRC32C)),
            Self::Crc64Nvme => Some((CrcAlgorithm::Crc64Nvme, Polynomial::CRC64NVME)),
            Self::Sha1 | Self::Sha256 => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub algorithm: Algorithm,
    pub value: Vec<u8>,
    /// Present if this is a checksum of that many parts' checksums, and not of the bytes.
    pub parts: Option<usize>,
}

impl Checksum {
    /// The checksum of `parts`' checksums.
    pub fn composite(algorithm: Algorithm, parts: &[(Checksum, u64)]) -> Self {
        let mut hasher = Hasher::new(algorithm);
        parts.iter().for_each(|(part, _)| hasher.update(&part.value));
        Self { parts: Some(parts.len()), ..hasher.finish() }
    }

    /// The checksum of all the bytes, from each part's checksum and length. Only a CRC allows it.
    pub fn combined(algorithm: Algorithm, parts: &[(Checksum, u64)]) -> Option<Self> {
        let ((_, polynomial), (first, _)) = (algorithm.crc()?, parts.first()?);
        let number =
            |part: &Checksum| part.value.iter().fold(0, |number, byte| number << 8 | u64::from(*byte));
        let whole = polynomial.join(parts.iter().map(|(part, len)| (number(part), *len)));
        Some(Self { algorithm, value: whole.to_be_bytes()[8 - first.value.len()..].to_vec(), parts: None })
    }

    pub fn text(&self) -> String {
        let value = BASE64_STANDARD.encode(&self.value);
        self.parts.map_or_else(|| value.clone(), |parts| format!("{value}-{parts}"))
    }

    pub fn kind(&self) -> &'static str {
        kind(self.parts.is_none())
    }

    pub fn verify(&self, claimed: &str) -> Result<()> {
        if claimed != self.text() && claimed != BASE64_STANDARD.encode(&self.value) {
            refuse!(BadDigest, "the data does not match its {}", self.algorithm.header());
        }
        Ok(())
    }

    pub fn add_to(&self, headers: &mut HeaderMap) {
        headers.insert(self.algorithm.header(), header_value(&self.text()));
        headers.insert("x-amz-checksum-type", header_value(self.kind()));
    }
}

pub const FULL_OBJECT: &str = "FULL_OBJECT";

pub fn kind(is_of_whole: bool) -> &'static str {
    if is_of_whole { FULL_OBJECT } else { "COMPOSITE" }
}

impl Xml {
    /// The field that is named after the checksum's algorithm.
    pub fn checksum(&mut self, checksum: Option<&Checksum>) -> &mut Self {
        match checksum {
            Some(checksum) => self.field(checksum.algorithm.element(), checksum.text()),
            None => self,
        }
    }
}

enum Hasher {
    Crc(Algorithm, Box<crc_fast::Digest>),
    Sha(Algorithm, Box<digest::Context>),
}

impl Hasher {
    fn new(algorithm: Algorithm) -> Self {
        match algorithm.crc() {
            Some((crc, _)) => Self::Crc(algorithm, Box::new(crc_fast::Digest::new(crc))),
            None if algorithm == Algorithm::Sha1 => {
                Self::Sha(algorithm, digest::Context::new(&digest::SHA1_FOR_LEGACY_USE_ONLY).into())
            }
            None => Self::Sha(algorithm, digest::Context::new(&digest::SHA256).into()),
        }
    }

    fn update(&mut self, data: &[u8]) {
        match self {
            Self::Crc(_, state) => state.update(data),
            Self::Sha(_, state) => state.update(data),
        }
    }

    fn finish(self) -> Checksum {
        let (algorithm, value) = match self {
            Self::Crc(algorithm, state) => {
                let unused_bytes = if algorithm == Algorithm::Crc64Nvme { 0 } else { 4 };
                (algorithm, state.finalize().to_be_bytes()[unused_bytes..].to_vec())
            }
            Self::Sha(algorithm, state) => (algorithm, state.finish().as_ref().to_vec()),
        };
        Checksum { algorithm, value, parts: None }
    }
}

/// Computes a body's MD5, which is its ETag, and one more checksum if it is asked for.
pub struct Hashers(Md5, Option<Hasher>);

pub struct Digests {
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
}

impl Hashers {
    pub fn new(algorithm: Option<Algorithm>) -> Self {
        Self(Md5::new(), algorithm.map(Hasher::new))
    }

    pub fn update(&mut self, data: &[u8]) {
        self.0.update(data);
        self.1.iter_mut().for_each(|hasher| hasher.update(data));
    }

    /// [`Hashers::update`], with chances for other work to run.
    pub async fn update_in_steps(&mut self, data: &[u8]) {
        const STEP_BYTES: usize = 64 << 10;
        for step in data.chunks(STEP_BYTES) {
            self.update(step);
            keelbox_enclave::pause().await;
        }
    }

    pub fn finish(self) -> Digests {
        Digests { md5: self.0.finalize().into(), checksum: self.1.map(Hasher::finish) }
    }
}

/// What a request says about the checksums of its body.
#[derive(Default)]
pub struct Claims {
    pub algorithm: Option<Algorithm>,
    md5: Option<Vec<u8>>,
    value: Option<String>,
    is_in_trailer: bool,
}

impl Claims {
    pub fn md5_only(request: &Request) -> Result<Self> {
        let md5 = match request.header("content-md5")?.map(|text| BASE64_STANDARD.decode(text)) {
            None => None,
            Some(Ok(md5)) if md5.len() == 16 => Some(md5),
            Some(_) => refuse!(InvalidDigest, "Content-MD5 must be 16 bytes in base64"),
        };
        Ok(Self { md5, ..Self::default() })
    }

    pub fn of(request: &Request) -> Result<Self> {
        let (mut claims, headers) = (Self::md5_only(request)?, &request.headers);
        claims.is_in_trailer = headers.contains_key("x-amz-trailer");
        for name in ["x-amz-trailer", "x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm"] {
            claims.require(Algorithm::asked_in(headers, name)?)?;
        }
        for algorithm in Algorithm::ALL {
            if let Some(value) = header(headers, algorithm.header())? {
                claims.require(Some(algorithm))?;
                // The JavaScript SDK presigns the checksum of a body that it has not seen, and S3 ignores it.
                let is_of_nothing = || Hasher::new(algorithm).finish().text() == value;
                let is_placeholder = request.parameter(algorithm.header()).is_some() && is_of_nothing();
                claims.value = (!is_placeholder).then(|| value.into());
            }
        }
        Ok(claims)
    }

    pub fn into_claimed(self) -> Option<(Algorithm, String)> {
        self.algorithm.zip(self.value)
    }

    /// Has `algorithm` computed, unless the request has already named another.
    fn require(&mut self, algorithm: Option<Algorithm>) -> Result<()> {
        if let (Some(one), Some(other)) = (self.algorithm, algorithm)
            && one != other
        {
            refuse!(InvalidRequest, "{} and {} cannot be used together", one.header(), other.header());
        }
        self.algorithm = self.algorithm.or(algorithm);
        Ok(())
    }

    pub fn verify(&self, digests: &Digests, trailers: &Trailers) -> Result<()> {
        if self.md5.as_ref().is_some_and(|md5| *md5 != digests.md5) {
            refuse!(BadDigest, "the data does not match its Content-MD5");
        }
        if trailers.len() != usize::from(self.is_in_trailer) {
            refuse!(
                InvalidRequest,
                "the body must end with the trailer that x-amz-trailer names, and no other"
            );
        }
        let Some(checksum) = &digests.checksum else { return Ok(()) };
        for (name, value) in trailers {
            checksum.verify(if name == checksum.algorithm.header() { value } else { "" })?;
        }
        self.value.as_deref().map_or(Ok(()), |value| checksum.verify(value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn combined_parts_have_the_crc_of_their_bytes() {
        let bytes: Vec<u8> = (0..6_000_000u32).map(|at| (at % 251) as u8).collect();
        for algorithm in [Algorithm::Crc32, Algorithm::Crc32c, Algorithm::Crc64Nvme] {
            let of = |bytes: &[u8]| {
                let mut hasher = Hasher::new(algorithm);
                hasher.update(bytes);
                hasher.finish()
            };
            for cuts in [&[0, 0][..], &[0, 9], &[0, 1, 1, 300, 300], &[0, 77, 5 << 20, bytes.len()]] {
                let parts = cuts.windows(2).map(|cut| &bytes[cut[0]..cut[1]]);
                let parts: Vec<_> = parts.map(|part| (of(part), part.len() as u64)).collect();
                assert_eq!(Checksum::combined(algorithm, &parts), Some(of(&bytes[..cuts[cuts.len() - 1]])));
            }
            // The largest object, against the library's slower method.
            let (crc, polynomial) = algorithm.crc().unwrap();
            let len = keelbox_enclave::files::MAX_FILE_BYTES - 1;
            assert_eq!(
                polynomial.join([(5, 1), (7, len)].into_iter()),
                crc_fast::checksum_combine(crc, 5, 7, len)
            );
        }
    }
}

//! Where S3's things lie among a tenant's files.
//!
//! An object is the file `bucket/key`. All else is under `.s3/`, which no bucket can be called.

pub const BUCKETS: &str = ".s3/buckets/";
pub const UPLOADS: &str = ".s3/uploads/";
pub const MAX_KEY_BYTES: usize = 1024;
/// The length of an upload's id.
pub const UPLOAD_ID_BYTES: usize = 32;

pub fn object(bucket: &str, key: &str) -> Vec<u8> {
    format!("{bucket}/{key}").into()
}

/// An empty file that says the bucket exists.
pub fn bucket(bucket: &str) -> Vec<u8> {
    format!("{BUCKETS}{bucket}").into()
}

/// A bucket's CORS rules, if it has any.
pub fn cors(bucket: &str) -> Vec<u8> {
    format!(".s3/cors/{bucket}").into()
}

/// The prefix of a bucket's unfinished multipart uploads.
pub fn uploads(bucket: &str) -> Vec<u8> {
    format!("{UPLOADS}{bucket}/").into()
}

/// An empty file for an unfinished multipart upload. The zero byte sorts uploads by key, then by id.
pub fn upload(bucket: &str, key: &str, id: &str) -> Vec<u8> {
    format!("{UPLOADS}{bucket}/{key}\0{id}").into()
}

/// The id at the end of an upload's name.
pub fn id_of_upload(name: &[u8]) -> String {
    String::from_utf8_lossy(&name[name.len().saturating_sub(UPLOAD_ID_BYTES)..]).into()
}

/// From an upload's name: the object that it will make, and the prefix of all the uploads of that object.
pub fn target_of_upload(name: &[u8]) -> Option<(&[u8], &[u8])> {
    let siblings = &name[..name.len().checked_sub(UPLOAD_ID_BYTES)?];
    Some((siblings.strip_prefix(UPLOADS.as_bytes())?.strip_suffix(b"\0")?, siblings))
}

/// The bucket at the start of an upload's name.
pub fn bucket_of_upload(name: &[u8]) -> String {
    let bucket = name[UPLOADS.len()..].split(|byte| *byte == b'/').next();
    String::from_utf8_lossy(bucket.unwrap_or_default()).into()
}

/// The prefix of an upload's parts.
pub fn parts(id: &str) -> Vec<u8> {
    format!(".s3/parts/{id}/").into()
}

pub fn part(id: &str, number: i32) -> Vec<u8> {
    [parts(id), format!("{number:05}").into()].concat()
}

/// By Amazon's rules, which let it begin a DNS name.
pub fn is_bucket_name(name: &str) -> bool {
    (3..=63).contains(&name.len())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-'))
        && name.trim_matches(['.', '-']) == name
        && !name.contains("..")
        && !name.starts_with("xn--")
        && name.parse::<std::net::Ipv4Addr>().is_err()
}

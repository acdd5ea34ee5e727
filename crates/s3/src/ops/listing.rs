//! Listings. A page costs a seek for each prefix that it rolls up, however many files lie beneath.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use keelbox_enclave::files::{FileTxn, Metadata};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::{S3Request, S3Response, dto, dto::*};

use super::{
    Answer,
    multipart::{Plan, initiated},
    owner,
};
use crate::{
    call::Call,
    checksum::{Algorithm, Checksum},
    error::{Result, refuse},
    names::{self, MAX_KEY_BYTES},
    object::{self, Object, decode_label, require_bucket},
};

const MAX_PAGE_ENTRIES: usize = 1000;
const MAX_PAGE_BUCKETS: i32 = 10_000;
const ESCAPED_IN_URLS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'/');

pub fn page_size(asked: Option<i32>) -> Result<usize> {
    match asked.map_or(Ok(MAX_PAGE_ENTRIES), usize::try_from) {
        Ok(size) => Ok(size.min(MAX_PAGE_ENTRIES)),
        Err(_) => refuse!(InvalidArgument, "the size of a page cannot be negative"),
    }
}

/// Which page to list. Keys are what follows `root` in files' names, less their last `suffix_bytes`.
#[derive(Default)]
struct Query {
    root: Vec<u8>,
    suffix_bytes: usize,
    prefix: String,
    delimiter: Option<String>,
    /// The page starts after this key, or after this common prefix.
    after: String,
    /// Among files with the key `after`, the page starts after the one with this suffix.
    after_suffix: Vec<u8>,
    limit: usize,
}

#[derive(Default)]
struct Page {
    /// Each with its key and suffix.
    files: Vec<(String, String, Metadata)>,
    prefixes: Vec<String>,
    /// The last key or prefix on the page, if more follow.
    next: Option<String>,
}

impl Query {
    fn new(
        root: Vec<u8>,
        prefix: &Option<String>,
        delimiter: &Option<String>,
        after: Option<&str>,
    ) -> Result<Self> {
        let (prefix, after) = (prefix.clone().unwrap_or_default(), after.unwrap_or_default().to_owned());
        if prefix.len().max(after.len()) > MAX_KEY_BYTES {
            refuse!(InvalidArgument, "a prefix or a marker is limited to {MAX_KEY_BYTES} bytes");
        }
        let delimiter = delimiter.clone().filter(|delimiter| !delimiter.is_empty());
        Ok(Self { root, prefix, delimiter, after, ..Self::default() })
    }

    async fn run_in(self, call: &Call, bucket: &str) -> Result<Page> {
        let bucket = bucket.to_owned();
        call.transact(move |txn| require_bucket(txn, &bucket).and_then(|()| self.run(txn))).await
    }

    fn run(&self, txn: &mut FileTxn) -> Result<Page> {
        let prefix = [&self.root, self.prefix.as_bytes()].concat();
        let mut from = [&self.root, self.after.as_bytes(), &self.after_suffix, &[0]].concat();
        let (mut page, mut last) = (Page::default(), None);
        // Reading far ahead is wasted if the next name starts a common prefix, so batches start small.
        let mut batch = if self.delimiter.is_some() { 1 } else { usize::MAX };
        loop {
            let room = self.limit - page.files.len() - page.prefixes.len();
            let entries = txn.list(&prefix, &from, batch.min(room + 1))?;
            if entries.is_empty() {
                return Ok(page);
            }
            batch = batch.saturating_mul(2);
            for entry in entries {
                if entry.name[..] < from[..] {
                    continue;
                }
                from = [&entry.name[..], &[0]].concat();
                // Code inside the enclave can give a file a name that no S3 request could.
                let Some((key, suffix)) = self.split(&entry.name) else { continue };
                let common = self.common_prefix(key);
                if let Some(common) = common {
                    // No UTF-8 has this byte, so it sorts after every key under the prefix.
                    (from, batch) = ([&self.root, common.as_bytes(), &[0xff]].concat(), 1);
                    if common <= self.after.as_str() {
                        continue;
                    }
                }
                if page.files.len() + page.prefixes.len() == self.limit {
                    return Ok(Page { next: last, ..page });
                }
                last = Some(common.unwrap_or(key).to_owned());
                match common {
                    Some(common) => page.prefixes.push(common.into()),
                    None => page.files.push((key.into(), suffix.into(), entry.metadata)),
                }
            }
        }
    }

    fn split<'a>(&self, name: &'a [u8]) -> Option<(&'a str, &'a str)> {
        let rest = str::from_utf8(&name[self.root.len()..]).ok()?;
        let (key, suffix) = rest.split_at_checked(rest.len().checked_sub(self.suffix_bytes)?)?;
        (key.len() <= MAX_KEY_BYTES && key.starts_with(&self.prefix)).then_some((key, suffix))
    }

    fn common_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_deref()?;
        let at = self.prefix.len() + key[self.prefix.len()..].find(delimiter)?;
        Some(&key[..at + delimiter.len()])
    }
}

/// Writes keys as the client asked: as they are, or escaped as in a URL, since XML cannot carry every key.
#[derive(Clone, Copy)]
struct Spelling(bool);

impl Spelling {
    fn of(self, text: String) -> String {
        if self.0 { utf8_percent_encode(&text, ESCAPED_IN_URLS).to_string() } else { text }
    }

    fn of_optional(self, text: Option<String>) -> Option<String> {
        text.map(|text| self.of(text))
    }

    fn prefixes(self, prefixes: Vec<String>) -> Option<Vec<CommonPrefix>> {
        Some(prefixes.into_iter().map(|prefix| CommonPrefix { prefix: Some(self.of(prefix)) }).collect())
    }

    fn objects(
        self,
        files: Vec<(String, String, Metadata)>,
        owner: Option<Owner>,
    ) -> Option<Vec<dto::Object>> {
        let describe = |(key, _, file)| {
            let object = Object::from(file);
            dto::Object {
                key: Some(self.of(key)),
                size: Some(object.file.len as i64),
                e_tag: Some(object.etag()),
                last_modified: Some(object.modified()),
                checksum_algorithm: object.checksum().map(|checksum| vec![checksum.algorithm.name()]),
                checksum_type: object.checksum().map(Checksum::kind),
                storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
                owner: owner.clone(),
                ..Default::default()
            }
        };
        Some(files.into_iter().map(describe).collect())
    }
}

pub async fn list_objects(call: &Call, request: S3Request<ListObjectsInput>) -> Answer<ListObjectsOutput> {
    let ListObjectsInput { bucket, prefix, delimiter, marker, max_keys, encoding_type, .. } = request.input;
    let (limit, spelling) = (page_size(max_keys)?, Spelling(encoding_type.is_some()));
    let query = Query::new(names::object(&bucket, ""), &prefix, &delimiter, marker.as_deref())?;
    let page = Query { limit, ..query }.run_in(call, &bucket).await?;
    Ok(S3Response::new(ListObjectsOutput {
        name: Some(bucket),
        prefix: Some(spelling.of(prefix.unwrap_or_default())),
        marker: Some(spelling.of(marker.unwrap_or_default())),
        delimiter: spelling.of_optional(delimiter),
        max_keys: Some(limit as i32),
        is_truncated: Some(page.next.is_some()),
        next_marker: spelling.of_optional(page.next),
        contents: spelling.objects(page.files, Some(owner(call))),
        common_prefixes: spelling.prefixes(page.prefixes),
        encoding_type,
        ..Default::default()
    }))
}

pub async fn list_objects_v2(
    call: &Call,
    request: S3Request<ListObjectsV2Input>,
) -> Answer<ListObjectsV2Output> {
    let input = request.input;
    let (limit, spelling) = (page_size(input.max_keys)?, Spelling(input.encoding_type.is_some()));
    let after = decode_token(&input.continuation_token)?.or(input.start_after.clone());
    let query =
        Query::new(names::object(&input.bucket, ""), &input.prefix, &input.delimiter, after.as_deref())?;
    let page = Query { limit, ..query }.run_in(call, &input.bucket).await?;
    Ok(S3Response::new(ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: Some(spelling.of(input.prefix.unwrap_or_default())),
        start_after: spelling.of_optional(input.start_after),
        delimiter: spelling.of_optional(input.delimiter),
        max_keys: Some(limit as i32),
        key_count: Some((page.files.len() + page.prefixes.len()) as i32),
        is_truncated: Some(page.next.is_some()),
        continuation_token: input.continuation_token,
        next_continuation_token: encode_token(page.next),
        contents: spelling.objects(page.files, (input.fetch_owner == Some(true)).then(|| owner(call))),
        common_prefixes: spelling.prefixes(page.prefixes),
        encoding_type: input.encoding_type,
        ..Default::default()
    }))
}

pub async fn list_buckets(call: &Call, request: S3Request<ListBucketsInput>) -> Answer<ListBucketsOutput> {
    let ListBucketsInput { prefix, continuation_token, max_buckets, .. } = request.input;
    let after = decode_token(&continuation_token)?;
    let limit = max_buckets.unwrap_or(MAX_PAGE_BUCKETS).clamp(1, MAX_PAGE_BUCKETS) as usize;
    let query = Query { limit, ..Query::new(names::BUCKETS.into(), &prefix, &None, after.as_deref())? };
    let page = call.transact(move |txn| query.run(txn)).await?;
    // A client that knows nothing of pages would take the first for the whole list.
    if page.next.is_some() && max_buckets.is_none() && prefix.is_none() && continuation_token.is_none() {
        refuse!(InvalidRequest, "the tenant has over {MAX_PAGE_BUCKETS} buckets; list them with max-buckets");
    }
    let describe = |(name, _, file)| Bucket {
        name: Some(name),
        creation_date: Some(object::modified(&file)),
        bucket_region: None,
    };
    Ok(S3Response::new(ListBucketsOutput {
        buckets: Some(page.files.into_iter().map(describe).collect()),
        continuation_token: encode_token(page.next),
        owner: Some(owner(call)),
        prefix,
    }))
}

pub async fn list_multipart_uploads(
    call: &Call,
    request: S3Request<ListMultipartUploadsInput>,
) -> Answer<ListMultipartUploadsOutput> {
    let input = request.input;
    let (limit, spelling) = (page_size(input.max_uploads)?, Spelling(input.encoding_type.is_some()));
    let query = Query::new(
        names::uploads(&input.bucket),
        &input.prefix,
        &input.delimiter,
        input.key_marker.as_deref(),
    )?;
    let after_id = input.upload_id_marker.as_deref().filter(|id| id.len() == names::UPLOAD_ID_BYTES);
    let after_suffix = [&[0][..], after_id.map_or(&[0xff][..], str::as_bytes)].concat();
    let query = Query { limit, suffix_bytes: 1 + names::UPLOAD_ID_BYTES, after_suffix, ..query };
    let page = query.run_in(call, &input.bucket).await?;
    let last_upload = page.files.last().filter(|(key, ..)| Some(key) == page.next.as_ref());
    let next_upload_id_marker = last_upload.map(|(_, suffix, _)| names::id_of_upload(suffix.as_bytes()));
    let describe = |(key, suffix, file): (String, String, Metadata)| {
        let (id, plan) =
            (names::id_of_upload(suffix.as_bytes()), decode_label::<Plan>(&file.labels.attributes));
        MultipartUpload {
            key: Some(spelling.of(key)),
            initiated: initiated(&id),
            upload_id: Some(id),
            owner: Some(owner(call)),
            checksum_algorithm: plan.as_ref().and_then(|plan| plan.algorithm).map(Algorithm::name),
            checksum_type: plan.as_ref().and_then(Plan::kind),
            ..Default::default()
        }
    };
    Ok(S3Response::new(ListMultipartUploadsOutput {
        bucket: Some(input.bucket),
        prefix: spelling.of_optional(input.prefix),
        delimiter: spelling.of_optional(input.delimiter),
        key_marker: spelling.of_optional(input.key_marker),
        upload_id_marker: input.upload_id_marker,
        max_uploads: Some(limit as i32),
        is_truncated: Some(page.next.is_some()),
        next_key_marker: spelling.of_optional(page.next),
        next_upload_id_marker,
        uploads: Some(page.files.into_iter().map(describe).collect()),
        common_prefixes: spelling.prefixes(page.prefixes),
        encoding_type: input.encoding_type,
        ..Default::default()
    }))
}

fn encode_token(after: Option<String>) -> Option<String> {
    after.map(|after| BASE64_URL_SAFE_NO_PAD.encode(after))
}

fn decode_token(token: &Option<String>) -> Result<Option<String>> {
    let Some(token) = token.as_ref().filter(|token| !token.is_empty()) else { return Ok(None) };
    match BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|bytes| String::from_utf8(bytes).ok()) {
        Some(after) => Ok(Some(after)),
        None => refuse!(InvalidArgument, "the continuation token is not one that a listing gave"),
    }
}

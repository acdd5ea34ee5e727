//! Listings of objects, buckets and uploads.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use keelbox_enclave::files::FileTxn;
use keelbox_enclave::files::Scope;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::{dto, dto::*};

use super::{
    multipart::{Plan, initiated, key_shown_as},
    owner,
    page::{Page, Query, page_size},
};
use crate::{
    call::{Call, Passed, Reply},
    checksum::{Algorithm, Checksum},
    error::{Result, refuse},
    names,
    object::{Object, decode_label, require_bucket},
    reply::{self, legible},
    request::Request,
};

const MAX_PAGE_BUCKETS: usize = 10_000;
const ESCAPED_IN_URLS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'/');

/// Writes keys as the client asked: as they are, or escaped as in a URL, since XML cannot carry every key.
#[derive(Clone, Copy)]
struct Spelling {
    is_escaped: bool,
}

impl Spelling {
    fn asked_by(request: &Request) -> Result<Self> {
        match request.option("encoding-type") {
            None => Ok(Self { is_escaped: false }),
            Some("url") => Ok(Self { is_escaped: true }),
            Some(_) => refuse!(InvalidArgument, "encoding-type must be url"),
        }
    }

    fn name(self) -> Option<EncodingType> {
        self.is_escaped.then(|| EncodingType::from_static(EncodingType::URL))
    }

    fn of(self, text: String) -> String {
        if self.is_escaped { utf8_percent_encode(&text, ESCAPED_IN_URLS).to_string() } else { text }
    }

    fn of_optional(self, text: Option<impl Into<String>>) -> Option<String> {
        text.map(|text| self.of(text.into()))
    }

    fn of_parameter(self, request: &Request, name: &str) -> Option<String> {
        self.of_optional(request.option(name))
    }

    fn prefixes(self, prefixes: Vec<String>) -> Vec<CommonPrefix> {
        prefixes.into_iter().map(|prefix| CommonPrefix { prefix: Some(self.of(prefix)) }).collect()
    }

    fn objects(self, files: Vec<(String, String, Object)>, owner: Option<Owner>) -> Vec<dto::Object> {
        let describe = |(key, _, object): (String, String, Object)| dto::Object {
            key: Some(self.of(key)),
            size: Some(object.file.len as i64),
            e_tag: Some(object.etag()),
            last_modified: Some(object.listed_date()),
            checksum_algorithm: object.checksum().map(|checksum| vec![checksum.algorithm.name()]),
            checksum_type: object.checksum().map(Checksum::kind),
            storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
            owner: owner.clone(),
            ..Default::default()
        };
        files.into_iter().map(describe).collect()
    }
}

async fn objects_after(
    call: &Call,
    request: &Request,
    after: Option<&str>,
    limit: usize,
) -> Result<(Page, Passed)> {
    let bucket = request.bucket.clone();
    let query = Query::of(request, names::object(&bucket, ""), after, limit)?;
    let scope = Scope::prefix(&names::object(&bucket, request.option("prefix").unwrap_or_default()));
    call.show(scope, move |txn| require_bucket(txn, &bucket).and_then(|()| query.run(txn))).await
}

pub async fn list_objects(call: &Call, request: &Request) -> Result<Reply> {
    let (limit, spelling) = (page_size(request, "max-keys")?, Spelling::asked_by(request)?);
    let (page, passed) = objects_after(call, request, request.option("marker"), limit).await?;
    let text_bytes = page.text_bytes();
    let document = ListObjectsOutput {
        name: Some(request.bucket.clone()),
        prefix: Some(spelling.of_parameter(request, "prefix").unwrap_or_default()),
        marker: Some(spelling.of_parameter(request, "marker").unwrap_or_default()),
        delimiter: spelling.of_parameter(request, "delimiter"),
        max_keys: Some(limit as i32),
        is_truncated: Some(page.next.is_some()),
        next_marker: spelling.of_optional(page.next),
        contents: Some(spelling.objects(page.files, Some(owner(call)))),
        common_prefixes: Some(spelling.prefixes(page.prefixes)),
        encoding_type: spelling.name(),
        ..Default::default()
    };
    Ok(passed.reply(reply::long_xml(call, text_bytes, document).await?))
}

pub async fn list_objects_v2(call: &Call, request: &Request) -> Result<Reply> {
    let (limit, spelling) = (page_size(request, "max-keys")?, Spelling::asked_by(request)?);
    let after = decode_token(request)?;
    let (page, passed) =
        objects_after(call, request, after.as_deref().or(request.option("start-after")), limit).await?;
    let wants_owner = request.option("fetch-owner").is_some_and(|wanted| wanted.eq_ignore_ascii_case("true"));
    let text_bytes = page.text_bytes();
    let document = ListObjectsV2Output {
        name: Some(request.bucket.clone()),
        prefix: Some(spelling.of_parameter(request, "prefix").unwrap_or_default()),
        start_after: spelling.of_parameter(request, "start-after"),
        delimiter: spelling.of_parameter(request, "delimiter"),
        max_keys: Some(limit as i32),
        key_count: Some((page.files.len() + page.prefixes.len()) as i32),
        is_truncated: Some(page.next.is_some()),
        continuation_token: request.parameter("continuation-token").map(String::from),
        next_continuation_token: encode_token(page.next),
        contents: Some(spelling.objects(page.files, wants_owner.then(|| owner(call)))),
        common_prefixes: Some(spelling.prefixes(page.prefixes)),
        encoding_type: spelling.name(),
        ..Default::default()
    };
    Ok(passed.reply(reply::long_xml(call, text_bytes, document).await?))
}

pub async fn list_buckets(call: &Call, request: &Request) -> Result<Reply> {
    let (after, max_buckets) = (decode_token(request)?, request.number::<usize>("max-buckets")?);
    let limit = max_buckets.unwrap_or(MAX_PAGE_BUCKETS).clamp(1, MAX_PAGE_BUCKETS);
    let query =
        Query { delimiter: None, ..Query::of(request, names::BUCKETS.into(), after.as_deref(), limit)? };
    let (page, passed) = call.read(move |txn| query.run(txn)).await?;
    // A client that knows nothing of pages would take the first for the whole list.
    let prefix = request.option("prefix").map(legible);
    if page.next.is_some() && max_buckets.is_none() && prefix.is_none() && after.is_none() {
        refuse!(InvalidRequest, "the tenant has over {MAX_PAGE_BUCKETS} buckets; list them with max-buckets");
    }
    // Every bucket is in whichever region is asked for.
    let describe = |(name, _, bucket): (String, String, Object)| Bucket {
        name: Some(name),
        creation_date: Some(bucket.listed_date()),
        bucket_region: None,
    };
    let text_bytes = page.text_bytes();
    let document = ListBucketsOutput {
        buckets: Some(page.files.into_iter().map(describe).collect()),
        continuation_token: encode_token(page.next),
        owner: Some(owner(call)),
        prefix,
    };
    Ok(passed.reply(reply::long_xml(call, text_bytes, document).await?))
}

/// Clients do not ask for this listing to be escaped, so it shows a key that XML cannot carry by a lookalike. With
/// the upload's id, that serves as a marker and to abort the upload.
pub async fn list_multipart_uploads(call: &Call, request: &Request) -> Result<Reply> {
    let (limit, spelling) = (page_size(request, "max-uploads")?, Spelling::asked_by(request)?);
    let after_id = request.option("upload-id-marker").filter(|id| id.len() == names::UPLOAD_ID_BYTES);
    let query = Query {
        suffix_bytes: 1 + names::UPLOAD_ID_BYTES,
        after_suffix: [&[0][..], after_id.map_or(&[0xff][..], str::as_bytes)].concat(),
        ..Query::of(request, names::uploads(&request.bucket), request.option("key-marker"), limit)?
    };
    let (bucket, id) = (request.bucket.clone(), after_id.unwrap_or_default().to_owned());
    let look = move |txn: &mut FileTxn| {
        require_bucket(txn, &bucket)?;
        let mut after = key_shown_as(txn, &bucket, &query.after, &id)?;
        // The upload has gone since. Listing some again is better than leaving any out.
        if let Some(at) =
            after.find(char::REPLACEMENT_CHARACTER).filter(|_| !spelling.is_escaped && !id.is_empty())
            && txn.metadata(&names::upload(&bucket, &after, &id))?.is_none()
        {
            after.truncate(at);
        }
        Query { after, ..query.clone() }.run(txn)
    };
    let (page, passed) = call.read(look).await?;
    let show = |text: &str| legible(&spelling.of(text.into()));
    let last_upload = page.files.last().filter(|(key, ..)| Some(key) == page.next.as_ref());
    let describe = |(key, suffix, upload): &(String, String, Object)| {
        let id = names::id_of_upload(suffix.as_bytes());
        let plan = decode_label::<Plan>(&upload.file.labels.attributes);
        MultipartUpload {
            key: Some(show(key)),
            initiated: initiated(&id, call.session.time().since_epoch()),
            upload_id: Some(id),
            owner: Some(owner(call)),
            initiator: Some(Initiator { display_name: owner(call).display_name, id: owner(call).id }),
            storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
            checksum_algorithm: plan.as_ref().and_then(|plan| plan.algorithm).map(Algorithm::name),
            checksum_type: plan.as_ref().and_then(Plan::kind),
        }
    };
    let text_bytes = page.text_bytes();
    let document = ListMultipartUploadsOutput {
        bucket: Some(request.bucket.clone()),
        prefix: request.option("prefix").map(show),
        delimiter: request.option("delimiter").map(show),
        key_marker: Some(show(request.option("key-marker").unwrap_or_default())),
        upload_id_marker: Some(legible(request.option("upload-id-marker").unwrap_or_default())),
        max_uploads: Some(limit as i32),
        is_truncated: Some(page.next.is_some()),
        next_key_marker: last_upload.map(|(key, ..)| show(key)).or(spelling.of_optional(page.next.as_ref())),
        next_upload_id_marker: last_upload.map(|(_, suffix, _)| names::id_of_upload(suffix.as_bytes())),
        uploads: Some(page.files.iter().map(describe).collect()),
        common_prefixes: Some(
            page.prefixes.iter().map(|it| CommonPrefix { prefix: Some(show(it)) }).collect(),
        ),
        encoding_type: spelling.name(),
        ..Default::default()
    };
    Ok(passed.reply(reply::long_xml(call, text_bytes, document).await?))
}

fn encode_token(after: Option<String>) -> Option<String> {
    after.map(|after| BASE64_URL_SAFE_NO_PAD.encode(after))
}

fn decode_token(request: &Request) -> Result<Option<String>> {
    let Some(token) = request.option("continuation-token") else { return Ok(None) };
    match BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|bytes| String::from_utf8(bytes).ok()) {
        Some(after) => Ok(Some(after)),
        None => refuse!(InvalidArgument, "the continuation token is not one that a listing gave"),
    }
}

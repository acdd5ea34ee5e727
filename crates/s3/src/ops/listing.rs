//! Listings of objects, buckets and uploads.

use std::borrow::Cow;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use keelbox_enclave::files::FileTxn;
use keelbox_enclave::files::Scope;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::{
    Owner, STANDARD,
    multipart::{Plan, initiated, key_shown_as},
    owner,
    page::{Page, Query, page_size},
};
use crate::{
    call::{Call, Passed, Reply},
    checksum::{Algorithm, Checksum},
    error::{Result, refuse},
    names,
    object::{decode_label, require_bucket},
    reply::{self, legible},
    request::Request,
    xml::Xml,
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

    fn name(self) -> Option<&'static str> {
        self.is_escaped.then_some("url")
    }

    fn of(self, text: &str) -> Cow<'_, str> {
        if self.is_escaped { utf8_percent_encode(text, ESCAPED_IN_URLS).into() } else { text.into() }
    }

    fn of_parameters<const N: usize>(self, request: &Request, names: [&str; N]) -> [Option<String>; N] {
        names.map(|name| request.option(name).map(|text| self.of(text).into()))
    }

    fn write_page(self, xml: &mut Xml, page: &Page, owner: Option<Owner>) {
        xml.each("Contents", &page.files, |xml, (key, _, object)| {
            xml.fields("ChecksumAlgorithm", object.checksum().map(|checksum| checksum.algorithm.name()))
                .fields("ChecksumType", object.checksum().map(Checksum::kind))
                .field("ETag", object.tag())
                .field("Key", &*self.of(key))
                .field("LastModified", object.listed_date())
                .fields("Owner", &owner)
                .field("Size", object.file.len)
                .field("StorageClass", STANDARD);
        });
        write_prefixes(xml, page.prefixes.iter().map(|prefix| self.of(prefix)));
    }
}

fn write_prefixes(xml: &mut Xml, prefixes: impl Iterator<Item: AsRef<str>>) {
    xml.each("CommonPrefixes", prefixes, |xml, prefix| {
        xml.field("Prefix", prefix.as_ref());
    });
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
    let [prefix, marker, delimiter] = spelling.of_parameters(request, ["prefix", "marker", "delimiter"]);
    let (bucket, owner) = (request.bucket.clone(), owner(call));
    let document = reply::long_xml(call, page.text_bytes(), "ListBucketResult", move |xml| {
        xml.field("Name", bucket)
            .field("Prefix", prefix.unwrap_or_default())
            .field("Marker", marker.unwrap_or_default())
            .field("MaxKeys", limit)
            .field("IsTruncated", page.next.is_some());
        spelling.write_page(xml, &page, Some(owner));
        xml.fields("Delimiter", delimiter)
            .fields("NextMarker", page.next.map(|next| spelling.of(&next).into_owned()))
            .fields("EncodingType", spelling.name());
    });
    Ok(passed.reply(document.await?))
}

pub async fn list_objects_v2(call: &Call, request: &Request) -> Result<Reply> {
    let (limit, spelling) = (page_size(request, "max-keys")?, Spelling::asked_by(request)?);
    let after = decode_token(request)?;
    let (page, passed) =
        objects_after(call, request, after.as_deref().or(request.option("start-after")), limit).await?;
    let wants_owner = request.option("fetch-owner").is_some_and(|wanted| wanted.eq_ignore_ascii_case("true"));
    let [prefix, start, delimiter] = spelling.of_parameters(request, ["prefix", "start-after", "delimiter"]);
    let (bucket, owner) = (request.bucket.clone(), wants_owner.then(|| owner(call)));
    let token = request.parameter("continuation-token").map(String::from);
    let document = reply::long_xml(call, page.text_bytes(), "ListBucketResult", move |xml| {
        xml.field("Name", bucket)
            .field("Prefix", prefix.unwrap_or_default())
            .field("MaxKeys", limit)
            .field("KeyCount", page.files.len() + page.prefixes.len())
            .fields("ContinuationToken", token)
            .field("IsTruncated", page.next.is_some())
            .fields("NextContinuationToken", encode_token(&page));
        spelling.write_page(xml, &page, owner);
        xml.fields("Delimiter", delimiter)
            .fields("EncodingType", spelling.name())
            .fields("StartAfter", start);
    });
    Ok(passed.reply(document.await?))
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
    let owner = owner(call);
    let document = reply::long_xml(call, page.text_bytes(), "ListAllMyBucketsResult", move |xml| {
        // Every bucket is in whichever region is asked for.
        xml.element("Buckets", |xml| {
            xml.each("Bucket", &page.files, |xml, (name, _, bucket)| {
                xml.field("CreationDate", bucket.listed_date()).field("Name", name);
            });
        });
        xml.fields("ContinuationToken", encode_token(&page)).field("Owner", owner).fields("Prefix", prefix);
    });
    Ok(passed.reply(document.await?))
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
    let show = move |text: &str| legible(&spelling.of(text));
    let [prefix, delimiter, marker] =
        ["prefix", "delimiter", "key-marker"].map(|name| request.option(name).map(show));
    let id_marker = legible(request.option("upload-id-marker").unwrap_or_default());
    let (bucket, owner, now) = (request.bucket.clone(), owner(call), call.session.time().since_epoch());
    let document = reply::long_xml(call, page.text_bytes(), "ListMultipartUploadsResult", move |xml| {
        let last = page.files.last().filter(|(key, ..)| Some(key) == page.next.as_ref());
        let next =
            page.next.as_ref().map(|next| if last.is_some() { show(next) } else { spelling.of(next).into() });
        write_prefixes(xml.field("Bucket", bucket), page.prefixes.iter().map(|prefix| show(prefix)));
        xml.fields("Delimiter", delimiter)
            .fields("EncodingType", spelling.name())
            .field("IsTruncated", page.next.is_some())
            .field("KeyMarker", marker.unwrap_or_default())
            .field("MaxUploads", limit)
            .fields("NextKeyMarker", next)
            .fields("NextUploadIdMarker", last.map(|(_, suffix, _)| names::id_of_upload(suffix.as_bytes())))
            .fields("Prefix", prefix)
            .field("UploadIdMarker", id_marker)
            .each("Upload", &page.files, |xml, (key, suffix, upload)| {
                let id = names::id_of_upload(suffix.as_bytes());
                let plan = decode_label::<Plan>(&upload.file.labels.attributes);
                xml.fields(
                    "ChecksumAlgorithm",
                    plan.as_ref().and_then(|plan| plan.algorithm).map(Algorithm::name),
                )
                .fields("ChecksumType", plan.as_ref().and_then(Plan::kind))
                .fields("Initiated", initiated(&id, now))
                .field("Initiator", &owner)
                .field("Key", show(key))
                .field("Owner", &owner)
                .field("StorageClass", STANDARD)
                .field("UploadId", id);
            });
    });
    Ok(passed.reply(document.await?))
}

fn encode_token(page: &Page) -> Option<String> {
    page.next.as_ref().map(|after| BASE64_URL_SAFE_NO_PAD.encode(after))
}

fn decode_token(request: &Request) -> Result<Option<String>> {
    let Some(token) = request.option("continuation-token") else { return Ok(None) };
    match BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|bytes| String::from_utf8(bytes).ok()) {
        Some(after) => Ok(Some(after)),
        None => refuse!(InvalidArgument, "the continuation token is not one that a listing gave"),
    }
}

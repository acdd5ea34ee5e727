//! Creating, checking and deleting buckets.

use hyper::header::{HeaderValue, LOCATION};
use keelbox_enclave::files::{Content, FileError, FileTxn, Labels};

use super::{multipart::remove_upload, owner};
use crate::{
    call::{Call, Reply},
    checksum::Claims,
    document,
    elements::{Element, Root, Unfit},
    error::{Result, header_value, refuse},
    names,
    object::{Object, require_bucket},
    receive::Payload,
    reply::{self, Response},
    request::Request,
    xml::Value,
};

/// A transaction stops aborting a deleted bucket's uploads once it has removed this many files.
const STEP_FILES: usize = 1000;
/// A bucket's configuration has a few children.
const MAX_SETTINGS: usize = 8;

/// What a bucket's configuration asks for beside a region, which changes nothing.
pub struct Settings(Vec<String>);

impl Root for Settings {
    const NAME: &str = "CreateBucketConfiguration";

    fn read(root: &mut Element) -> std::result::Result<Self, Unfit> {
        let mut names = Vec::new();
        root.children(|child, name| {
            names.extend((name != b"LocationConstraint").then(|| String::from_utf8_lossy(name).into()));
            child.skip()
        })?;
        Ok(Self(names))
    }
}

pub async fn create_bucket(call: &Call, request: &Request, body: Payload) -> Result<Reply> {
    let document = document::read::<Settings>(call, body, Claims::of(request)?, MAX_SETTINGS).await?;
    if let Some(name) = document.root.and_then(|settings| settings.0.into_iter().next()) {
        refuse!(
            NotImplemented,
            "a bucket's configuration can have only a LocationConstraint, and no {name:.64}"
        );
    }
    loop {
        let bucket = request.bucket.clone();
        let create = move |txn: &mut FileTxn| {
            if txn.metadata(&names::bucket(&bucket))?.is_some() {
                refuse!(BucketAlreadyOwnedByYou, "the tenant already has this bucket");
            }
            // The deletion of an earlier bucket of this name may have been cut short.
            if !abort_some_uploads(txn, &bucket)? {
                return Ok(Err("uploads are left"));
            }
            txn.put(&names::bucket(&bucket), &Content::default(), Labels::default())?;
            Ok(Ok(()))
        };
        if let (Ok(()), passed) = call.try_once(create).await? {
            let mut response = reply::empty();
            response.headers_mut().insert(LOCATION, header_value(&format!("/{}", request.bucket)));
            return Ok(passed.reply(response));
        }
    }
}

/// The bucket goes in one transaction, and its uploads are out of reach from then on. Freeing them may take more.
pub async fn delete_bucket(call: &Call, request: &Request) -> Result<Reply> {
    let bucket = request.bucket.clone();
    let delete = move |txn: &mut FileTxn| {
        require_bucket(txn, &bucket)?;
        if !txn.list(&names::object(&bucket, ""), b"", 1)?.is_empty() {
            refuse!(BucketNotEmpty, "the bucket still has objects");
        }
        txn.remove(&names::bucket(&bucket))?;
        txn.remove(&names::cors(&bucket))?;
        Ok(abort_some_uploads(txn, &bucket)?)
    };
    let (mut is_clear, passed) = call.once(delete).await?;
    while !is_clear {
        let bucket = request.bucket.clone();
        let step = move |txn: &mut FileTxn| {
            Ok(txn.metadata(&names::bucket(&bucket))?.is_some() || abort_some_uploads(txn, &bucket)?)
        };
        // The deletion has taken effect, and the sweep frees what is left.
        is_clear = call.change(step).await.map_or(true, |(is_clear, _)| is_clear);
    }
    Ok(passed.reply(reply::no_content()))
}

/// Whether the bucket has no uploads left.
fn abort_some_uploads(txn: &mut FileTxn, bucket: &str) -> std::result::Result<bool, FileError> {
    let mut removed = 0;
    for upload in txn.list(&names::uploads(bucket), b"", STEP_FILES)? {
        removed += remove_upload(txn, &upload.name)?;
        if removed >= STEP_FILES {
            return Ok(false);
        }
    }
    Ok(true)
}

pub async fn head_bucket(call: &Call, request: &Request) -> Result<Reply> {
    let mut response = reply::empty();
    // It is what an empty location stands for. Any region's signature works.
    response.headers_mut().insert("x-amz-bucket-region", HeaderValue::from_static("us-east-1"));
    if_exists(call, request, response).await
}

pub async fn get_bucket_location(call: &Call, request: &Request) -> Result<Reply> {
    if_exists(call, request, reply::xml("LocationConstraint", |_| ())).await
}

/// The empty answer says that versioning has never been on.
pub async fn get_bucket_versioning(call: &Call, request: &Request) -> Result<Reply> {
    if_exists(call, request, reply::xml("VersioningConfiguration", |_| ())).await
}

/// Every bucket and object is private.
pub async fn get_acl(call: &Call, request: &Request) -> Result<Reply> {
    const USER: &str = r#" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser""#;
    let policy = reply::bare_xml("AccessControlPolicy", |xml| {
        xml.element("AccessControlList", |xml| {
            xml.element("Grant", |xml| {
                xml.element_with("Grantee", USER, |xml| owner(call).write(xml))
                    .field("Permission", "FULL_CONTROL");
            });
        });
        xml.field("Owner", owner(call));
    });
    if_exists(call, request, policy).await
}

/// Answers with `response` if the bucket or the object that the request names exists.
pub async fn if_exists(call: &Call, request: &Request, response: Response) -> Result<Reply> {
    let (bucket, key) = (request.bucket.clone(), request.key.clone());
    let look = move |txn: &mut FileTxn| {
        if key.is_empty() {
            require_bucket(txn, &bucket)
        } else {
            Object::existing(txn, &bucket, &key).map(drop)
        }
    };
    Ok(call.read(look).await?.1.reply(response))
}

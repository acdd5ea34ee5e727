//! Setting, reading and removing a bucket's CORS rules.

use keelbox_enclave::files::{Content, FileTxn, Labels};

use crate::{
    call::{Call, Reply},
    checksum::Claims,
    cors::{CorsRule, MAX_RULES, MAX_RULES_BYTES, SentRules, rules_of},
    document,
    error::{Result, refuse},
    names,
    object::{encode_label, require_bucket},
    receive::Payload,
    reply,
    request::Request,
};

pub async fn put_bucket_cors(call: &Call, request: &Request, body: Payload) -> Result<Reply> {
    let too_long = || refuse!(MaxMessageLengthExceeded, "CORS rules are limited to {MAX_RULES_BYTES} bytes");
    match body.len() {
        None => refuse!(MissingContentLength, "the rules must declare their length"),
        Some(len) if len > MAX_RULES_BYTES as u64 => return too_long(),
        Some(_) => {}
    }
    let document = document::read::<SentRules>(call, body, Claims::of(request)?, MAX_RULES).await?;
    let Some(SentRules(cors_rules)) = document.root else {
        refuse!(MalformedXML, "the body must have 1 to {MAX_RULES} rules")
    };
    // They are shorter than their XML.
    let stored = encode_label(&cors_rules.into_iter().map(CorsRule::checked).collect::<Result<Vec<_>>>()?);
    let (bucket, content) = (request.bucket.clone(), Content::from(stored));
    let put = move |txn: &mut FileTxn| {
        require_bucket(txn, &bucket)?;
        Ok(txn.put(&names::cors(&bucket), &content, Labels::default()).map(drop)?)
    };
    Ok(call.once(put).await?.1.reply(reply::empty()))
}

pub async fn get_bucket_cors(call: &Call, request: &Request) -> Result<Reply> {
    let bucket = request.bucket.clone();
    let get = move |txn: &mut FileTxn| {
        require_bucket(txn, &bucket)?;
        let rules = rules_of(txn, &bucket)?;
        if rules.is_empty() {
            refuse!(NoSuchCORSConfiguration, "the bucket has no CORS rules");
        }
        Ok(rules)
    };
    let (rules, passed) = call.read(get).await?;
    Ok(passed.reply(reply::xml("CORSConfiguration", |xml| {
        xml.each("CORSRule", rules, |xml, rule| rule.write(xml));
    })))
}

pub async fn delete_bucket_cors(call: &Call, request: &Request) -> Result<Reply> {
    let bucket = request.bucket.clone();
    let delete = move |txn: &mut FileTxn| {
        require_bucket(txn, &bucket)?;
        Ok(txn.remove(&names::cors(&bucket)).map(drop)?)
    };
    Ok(call.once(delete).await?.1.reply(reply::no_content()))
}

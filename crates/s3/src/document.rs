//! The XML documents in requests' bodies.

use quick_xml::{Reader, events::Event};

use crate::{
    call::Call,
    checksum::{Claims, Hashers},
    elements::{self, Root},
    error::{Result, refuse},
    receive::Payload,
};

/// Enough for 1,000 keys to delete, each escaped throughout.
const MAX_DOCUMENT_BYTES: u64 = 8 << 20;
/// Up to this size a document is parsed where it arrives.
const SHORT_BYTES: usize = 16 << 10;
/// What the parsed form of one child of the root takes, beside its text.
const ITEM_BYTES: usize = 512;

/// A parsed document. It holds the tenant's memory for what is made of it, until the request ends.
pub struct Document<T> {
    /// `None` for an empty body.
    pub root: Option<T>,
    pub _charge: keelbox_enclave::Charge,
}

/// Reads a document whose root has at most `max_items` children.
pub async fn read<T>(
    call: &Call,
    mut payload: Payload,
    claims: Claims,
    max_items: usize,
) -> Result<Document<T>>
where
    T: Root + Send + 'static,
{
    let too_long =
        || refuse!(MaxMessageLengthExceeded, "an XML body is limited to {MAX_DOCUMENT_BYTES} bytes");
    if payload.len().is_some_and(|len| len > MAX_DOCUMENT_BYTES) {
        return too_long();
    }
    // The text, the parsed strings with their room to grow, and the items, of which none is shorter than a tag.
    let cost = |len: usize| 3 * len + ITEM_BYTES * max_items.min(len / 4);
    let share = call.session.share();
    let declared = payload.len().unwrap_or(0) as usize;
    let (mut charge, mut text) = (share.charge(cost(declared)).await?, Vec::with_capacity(declared));
    while let Some(data) = payload.next(call).await? {
        let len = text.len() + data.len();
        if len as u64 > MAX_DOCUMENT_BYTES {
            return too_long();
        } else if len > declared {
            charge.resize(cost(len) + len).await?;
        }
        text.extend_from_slice(&data);
    }
    let (trailers, is_short) = (payload.finish()?, text.len() <= SHORT_BYTES);
    let job = move || {
        let mut hashers = Hashers::new(claims.algorithm);
        hashers.update(&text);
        let digests = hashers.finish();
        claims.verify(&digests, &trailers)?;
        let root = (!text.is_empty()).then(|| parse(&text, max_items)).transpose()?;
        Result::Ok((Document { root, _charge: charge }, digests.md5))
    };
    let (document, md5) = if is_short { job() } else { share.compute(job).await? }?;
    call.note_body(md5);
    Ok(document)
}

pub fn parse<T: Root>(text: &[u8], max_items: usize) -> Result<T> {
    check_shape(text, max_items)?;
    elements::read(text)
        .or_else(|error| refuse!(MalformedXML, "the body is not the XML that this operation takes: {error}"))
}

fn check_shape(text: &[u8], max_items: usize) -> Result<()> {
    const MAX_DEPTH: usize = 8;
    let (mut reader, mut depth, mut items) = (Reader::from_reader(text), 0, 0);
    loop {
        let Ok(event) = reader.read_event() else { refuse!(MalformedXML, "the body is not well-formed XML") };
        items += usize::from(depth == 1 && matches!(event, Event::Start(_) | Event::Empty(_)));
        depth = depth + usize::from(matches!(event, Event::Start(_)))
            - usize::from(matches!(event, Event::End(_)));
        match event {
            _ if items > max_items => refuse!(MalformedXML, "the body lists more items than one request can"),
            _ if depth > MAX_DEPTH => refuse!(MalformedXML, "the body is nested too deeply"),
            Event::Eof => return Ok(()),
            Event::CData(data) if str::from_utf8(&data).is_err() => {
                refuse!(MalformedXML, "the body must be UTF-8")
            }
            _ => {}
        }
    }
}

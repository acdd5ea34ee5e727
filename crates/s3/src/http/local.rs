//! Answers a request for a tenant that this host owns.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    time::Duration,
};

use hyper::{
    body::Body as _,
    header::{DATE, HeaderMap, HeaderValue, LAST_MODIFIED},
};
use keelbox_enclave::{Error, FREE_BYTES, HOLD, LedgerTime, Relayer, Session, Traffic};

use super::{
    BUFFER_BYTES, Connection, Kept, RequestBody, Seat,
    billing::name_payer,
    paced::Paced,
    relay::{AUTHENTIC, ENDED},
};
use crate::{
    call::{Call, Reply},
    conditions::http_date,
    error::{Failure, Result, refuse},
    object::date_header,
    operation::Operation,
    ops,
    payload::Decoder,
    receive::Payload,
    reply::{self, Body, Response},
    request::Request,
    signature::{Claim, Verified},
};

pub(super) async fn answer(
    connection: &Connection,
    stranger: Session,
    request: Request,
    claim: Claim,
    body: RequestBody,
    id: &str,
    kept: &mut Kept,
) -> Response {
    let progress = body.progress();
    let admitted = async {
        let (session, verified) = claim.admit(&request, &stranger)?;
        // Whoever finds an expired URL must not take the tenant's connections with it.
        verified.validity.check_not_over(session.time())?;
        session.take_place()?;
        if kept.seat.is_none() {
            kept.payer.admit_soon(session.share(), BUFFER_BYTES).await?;
        }
        if kept.seat.as_ref().is_none_or(|seat| seat.session.secret() != session.secret()) {
            kept.seat = Some(Seat::new(session.clone(), connection.ending.clone()));
        }
        Ok((session, verified))
    };
    let (session, verified) = match admitted.await {
        Ok(admitted) => admitted,
        Err(failure) => {
            // Clients whose signature is too old set their clocks by the date.
            let date = date_header(stranger.time().since_epoch());
            drop((request, body, kept.seat.take()));
            let mut response = Reply::of_failure(stranger, failure).await.into_response(id);
            response.headers_mut().insert(DATE, date);
            return response;
        }
    };
    let rival_bucket = kept.address.wild_label.clone().filter(|label| **label != request.bucket);
    let call = Call::new(session.clone(), verified.validity)
        .being(&request)
        .until(kept.cutoff.clone())
        .unless_there_is(rival_bucket);
    let thaw = connection.enclave.env().ledger.thaw();
    let mut thawed = thaw.last();
    let doubt = || match () {
        () if request.method.is_safe() => None,
        // Until its end, a body checks its own age.
        () if !progress.has_ended() => {
            thawed = thaw.last();
            None
        }
        () if thaw.last() != thawed => Some("the write ran just as this host woke from a pause"),
        () if connection.relayer.as_ref().is_none_or(Relayer::has_stayed) => None,
        () => Some("the host that relays the request has gone silent"),
    };
    let outcome = unless(doubt, pin!(run(&call, &request, verified, body))).await;
    let (reply, operation) = match outcome {
        Ok((reply, operation)) => (reply, Some(operation)),
        Err(failure) => (Reply::of_failure(session.clone(), failure).await, None),
    };
    let mut response = reply.into_response(id);
    if let Err(crowded) = charge(&session, &mut response, request.method.is_safe()) {
        response = reply::of_error(crowded.into(), id);
    }
    // An error does not wait, since it may be that of a limit.
    if session.pace().has_rates() && response.status().is_success() && !response.body().is_end_stream() {
        response = response.map(|body| Body::http_body(Paced::new(body, session.pace().clone())));
    }
    if request.method != hyper::Method::HEAD {
        name_payer(&mut response, session.billed_to());
    }
    let headers = response.headers_mut();
    let date = if request.method.is_safe() {
        date_of_read(call.began, headers)
    } else {
        session.time().since_epoch()
    };
    headers.insert(DATE, date_header(date));
    if operation.is_some_and(Operation::reports_encryption) {
        headers.insert("x-amz-server-side-encryption", HeaderValue::from_static("AES256"));
    }
    if kept.payer.client.is_relayed() {
        headers.insert(AUTHENTIC, HeaderValue::from_static(if session.is_closed() { ENDED } else { "1" }));
    }
    session.count(Traffic { requests: 1, received_bytes: progress.received_bytes(), sent_bytes: 0 });
    response
}

/// A client may ask whether an object is unmodified since this, so it is before any write that the read has missed.
fn date_of_read(began: LedgerTime, headers: &HeaderMap) -> Duration {
    let modified = headers.get(LAST_MODIFIED).and_then(|it| http_date(it.to_str().ok()?));
    let seconds = modified.and_then(|it| it.unix_timestamp().try_into().ok());
    began.since_epoch().max(Duration::from_secs(seconds.unwrap_or(0)))
}

/// A write must not go on once its client may have tried again, or it could land over a later one. Nor may it be
/// acknowledged if this host has just woken, since an older one may have run after it.
async fn unless<T>(
    mut doubt: impl FnMut() -> Option<&'static str>,
    mut work: Pin<&mut impl Future<Output = Result<T>>>,
) -> Result<T> {
    let mut check = || doubt().map_or(Ok(()), |why| Err(Error::Unknown(why.into())));
    let done = poll_fn(|context| {
        check()?;
        work.as_mut().poll(context)
    })
    .await?;
    check()?;
    Ok(done)
}

async fn run(
    call: &Call,
    request: &Request,
    verified: Verified,
    mut body: RequestBody,
) -> Result<(Reply, Operation)> {
    body.drain_however_slow();
    call.session.pace().admit(HOLD).await.map_err(Error::from)?;
    body.require_awaited()?;
    let (session, operation) = (&call.session, Operation::of(request)?);
    if session.is_read_only() && !request.method.is_safe() {
        return Err(Error::ReadOnly.into());
    }
    for name in ["x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner"] {
        if request.header(name)?.is_some_and(|owner| owner != session.name().as_str()) {
            refuse!(AccessDenied, "the owner of a bucket is its tenant, which {name} does not name");
        }
    }
    let payload = Payload::new(body, Decoder::new(request, verified.chunks)?);
    Ok((ops::run(operation, call, request, payload).await?, operation))
}

/// Counts a document against the tenant's memory until the client has read it.
fn charge(session: &Session, response: &mut Response, is_read: bool) -> std::result::Result<(), Failure> {
    let Some(document) = response.body().bytes().filter(|document| document.len() > FREE_BYTES) else {
        return Ok(());
    };
    let mut charge = session.share().empty_charge();
    // A write has taken effect, and must be told so.
    if is_read {
        charge.resize_or_claim(document.len())?
    } else {
        charge.force(document.len())
    }
    *response.body_mut() = charge.attach(document).into();
    Ok(())
}

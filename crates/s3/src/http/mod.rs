//! Connections: finds each request's tenant, and answers here or through the host that owns it.

mod address;
mod arrival;
mod awaited;
mod backlog;
mod billing;
mod body;
mod browser;
mod counting;
mod ending;
mod link;
mod local;
mod paced;
mod parting;
mod relay;
mod signs;
#[cfg(test)]
mod tests;

use std::{
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use hyper::{
    body::{Body as _, Incoming},
    header::{CONNECTION, EXPECT, HeaderValue, ORIGIN, VARY},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use keelbox_chain::{Owner, TenantName};
use keelbox_enclave::{Charge, Client, Enclave, Error, Front, Protocol, Relayer, Route, Share};
use keelbox_machine::Stream;
use keelbox_seal::Certificates;
use tokio::{sync::Mutex, time::Instant};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::{io::InspectWriter, task::task_tracker::TaskTrackerToken};

use self::{
    address::Address,
    arrival::{Age, Arrival, Dated},
    billing::{Bill, Billed},
    ending::{Ending, Seat},
    parting::Parting,
    relay::{Forwarded, MOVED, Relay},
    signs::{Signed, Signs},
};
pub use self::{body::RequestBody, browser::Visit};
use crate::{
    SILENCE,
    cutoff::{Cutoff, has_left},
    error::{Result, header_value, is_fenced, unavailable},
    form::Lift,
    operation::Operation,
    reply::{self, Response},
    request::Request,
    signature::{Claim, access_key_in_url},
};

/// How long a connection stays after its last answer: to drop what a relay still sends, or if its secret has ended.
const LINGER: Duration = Duration::from_secs(2);
const LAST_CALL_POLL: Duration = Duration::from_millis(20);
/// The most that a connection buffers, and so the limit on a request's line and headers.
const BUFFER_BYTES: usize = 32 << 10;
const MAX_HEADERS: usize = 256;
/// What a relay can add to a request: one header, and a space in each of the others.
const RELAYED_BYTES: usize = 1 << 10;
/// How many former owners a request may meet.
const MAX_MOVES: usize = 4;
const REQUEST_ID: &str = "x-amz-request-id";

struct Connection {
    enclave: Enclave,
    kept: Mutex<Kept>,
    ending: Ending,
    /// Held from a read until the next request, so that a host that is stopping waits for all of its answer.
    download: parking_lot::Mutex<Option<TaskTrackerToken>>,
    relayer: Option<Relayer>,
    arrival: Arrival,
    parting: Parting,
    bill: Bill,
    signs: Signs,
    /// Its last request was answered with no word to continue. A client that tires of waiting for that sends its body anyway.
    may_get_body: AtomicBool,
}

/// What the last request left for the next, which is most likely for the same tenant.
struct Kept {
    address: Address,
    payer: Payer,
    relay: Option<Relay>,
    /// Where the newest relay led.
    owner: Option<Owner>,
    /// The tenant whose owner may be about to run the present request, if that is a write.
    in_doubt: Option<TenantName>,
    /// The tenant that the present request names.
    named: Option<TenantName>,
    /// Of the present request.
    cutoff: Cutoff,
    /// Kept only after an authentic request. So idle connections count toward their tenant's limit, and strangers'
    /// do not.
    seat: Option<Seat>,
}

/// Who pays for a connection: the tenant whose signature its last request had, or else the strangers' budget.
#[derive(Clone)]
struct Payer {
    client: Client,
    buffers: Arc<parking_lot::Mutex<Option<Charge>>>,
}

impl Payer {
    fn admit(&self, share: &Share, buffer_bytes: usize) -> Result<()> {
        let mut buffers = self.buffers.lock();
        *buffers = None;
        *buffers = Some(share.connection_charge(buffer_bytes)?);
        Ok(self.client.admit(share)?)
    }

    /// [`Payer::admit`], after a short wait for room if need be.
    async fn admit_soon(&self, share: &Share, buffer_bytes: usize) -> Result<()> {
        if self.admit(share, buffer_bytes).is_err() {
            // The connection itself takes about as much again.
            drop(share.charge(2 * buffer_bytes).await?);
            self.admit(share, buffer_bytes)?;
        }
        // The request takes the tenant's time.
        tokio::task::yield_now().await;
        Ok(())
    }

    fn lapse(&self) {
        self.client.lapse();
        *self.buffers.lock() = None;
    }
}

pub async fn serve(
    enclave: Enclave,
    stream: Stream,
    client: Client,
    relayer: Option<Relayer>,
    certificates: Option<Arc<Certificates>>,
) {
    let (is_relayed, began) = (client.is_relayed(), client.began());
    let _connected = (!is_relayed).then(|| enclave.env().fronts.connect(Front::Files));
    let (stream, arrival) = Dated::new(stream, enclave.env().pulse().vigil(began), began);
    let (input, output) = tokio::io::split(stream);
    let parting = Parting::new(input, arrival.clone(), is_relayed);
    let (bill, signs) = (Bill::default(), Signs::default());
    let output = InspectWriter::new(Signed::new(output, signs.clone()), {
        let parting = parting.clone();
        move |_: &[u8]| parting.note_output()
    });
    let stream = tokio::io::join(parting.clone(), Billed(output, bill.clone()));
    let kept = Kept {
        address: Address::new(certificates, is_relayed),
        payer: Payer { client, buffers: Arc::default() },
        relay: None,
        owner: None,
        in_doubt: None,
        named: None,
        cutoff: Cutoff::default(),
        seat: None,
    };
    let connection = Arc::new(Connection {
        enclave,
        kept: Mutex::new(kept),
        ending: Ending::default(),
        download: Default::default(),
        relayer,
        arrival,
        parting,
        bill,
        signs,
        may_get_body: AtomicBool::new(false),
    });
    // Boxed, so that an idle connection holds none of a request's state.
    let service = service_fn(|request| Box::pin(connection.clone().respond(request)));
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(SILENCE));
    // The relaying host closes an idle link first, so it never sends a request into one that is closing.
    let idle = if is_relayed { 2 * SILENCE } else { SILENCE };
    let mut stream = Box::pin(stream);
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(idle)
        .max_buf_size(BUFFER_BYTES + usize::from(is_relayed) * RELAYED_BYTES)
        .max_headers(MAX_HEADERS + usize::from(is_relayed))
        .half_close(true)
        // Otherwise a body is copied into a buffer that nobody is charged for.
        .writev(true)
        // It would be the host's, and clients set their clocks by it.
        .auto_date_header(false)
        .serve_connection(TokioIo::new(&mut stream), service);
    // Clients break connections off as they please, and there is nobody left to tell.
    {
        let mut served = pin!(served);
        let is_served = tokio::select! {
            _ = &mut served => true,
            _ = connection.ending.wait() => false,
            () = last_call(&connection.enclave) => false,
        };
        if !is_served {
            served.as_mut().graceful_shutdown();
            let given_up = async {
                let grace = connection.ending.wait().await;
                // A write that is under way is still told its fate.
                drop(connection.kept.lock().await);
                tokio::time::sleep(*grace).await;
            };
            tokio::select! {
                _ = served => {}
                () = given_up => {}
            }
        }
    }
    let _download = connection.download.lock().take();
    let may_get_body = connection.may_get_body.load(Relaxed);
    drop(connection);
    // Closing on a body that is still coming would reset the link, which can drop the answer on its way.
    if is_relayed || may_get_body {
        let linger = if is_relayed { LINGER } else { body::DRAIN };
        let _ = tokio::time::timeout(linger, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
    }
}

/// Resolves when a host that is stopping waits only for the clients that have a claim on it.
async fn last_call(enclave: &Enclave) {
    enclave.env().stopping.cancelled().await;
    while !enclave.env().relayed_clients.is_closed() {
        tokio::time::sleep(LAST_CALL_POLL).await;
    }
}

impl Connection {
    async fn respond(
        self: Arc<Self>,
        request: hyper::Request<Incoming>,
    ) -> std::result::Result<Response, Infallible> {
        let (began, is_get) = (Instant::now(), request.method() == hyper::Method::GET);
        let is_read = request.method().is_safe();
        let awaited = is_read.then(|| self.enclave.env().relayed_clients.token());
        *self.download.lock() = awaited;
        self.parting.note_request(request.body().is_end_stream());
        let expects_continue = request.headers().contains_key(EXPECT);
        let is_from_page = request.headers().contains_key(ORIGIN);
        let age = (!is_read).then(|| {
            self.relayer
                .clone()
                .map_or_else(|| self.arrival.of_write(&self.enclave, &self.parting), Age::Relayed)
        });
        let request = request.map(|body| RequestBody::new(body, expects_continue, age));
        let (progress, len) = (request.body().progress(), request.body().size_hint().exact().unwrap_or(0));
        let needs_signs =
            self.relayer.is_none() && signs::are_understood(&request) && !request.body().is_end_stream();
        let id = hex::encode_upper(self.enclave.machine().random::<8>());
        let kept = &mut *self.kept.lock().await;
        kept.payer.client.allow_shedding(is_read);
        let cutoff = Cutoff::default();
        kept.cutoff = cutoff.clone();
        let given_up = async {
            let may_listen = self.parting.wait(is_read).await;
            if cutoff.pass() && may_listen {
                std::future::pending().await
            }
        };
        let outcome = tokio::select! {
            biased;
            () = given_up => Err(has_left()),
            outcome = self.follow(request, &id, kept) => outcome,
            never = self.signs.give(&progress, len), if needs_signs => match never {},
        };
        if let Some(name) = kept.in_doubt.take() {
            self.enclave.outlast(&name, kept.owner.as_ref().expect("a relay has an owner")).await;
        }
        let mut response = outcome.unwrap_or_else(|failure| {
            (kept.relay, kept.seat) = (None, None);
            let mut response = reply::of_error(failure.into(), &id);
            if is_from_page {
                browser::show_to_any_page(&mut response);
            }
            response
        });
        let (named, is_signed) = (kept.named.take(), kept.seat.is_some() || kept.relay.is_some());
        if self.relayer.is_none() {
            counting::count(
                &self.enclave.env().fronts,
                &response,
                began.elapsed(),
                named.as_ref(),
                is_signed,
            );
        }
        if !is_signed {
            kept.payer.lapse();
            if response.status() != hyper::StatusCode::SERVICE_UNAVAILABLE && !response.status().is_success()
            {
                kept.payer.client.delay_refusal().await;
            }
        }
        if is_get && response.status().is_success() {
            // Otherwise what an `img` has put in the browser's cache would fail a script's request for it.
            response.headers_mut().entry(VARY).or_insert(HeaderValue::from_static("Origin"));
        }
        response.headers_mut().entry(REQUEST_ID).or_insert_with(|| header_value(&id));
        // A client that was never told to continue may or may not send its body, and botocore misreads the
        // next response on such a connection.
        if expects_continue && !progress.was_asked_for() {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            self.may_get_body.store(!progress.has_ended(), Relaxed);
        }
        self.bill.add(&self.enclave, &mut response, kept.payer.client.is_relayed());
        self.parting.note_answer();
        Ok(response)
    }

    async fn follow(
        &self,
        mut request: hyper::Request<RequestBody>,
        id: &str,
        kept: &mut Kept,
    ) -> Result<Response> {
        let mut former = None;
        for _ in 0..=MAX_MOVES {
            match self.dispatch(request, former.as_ref(), id, kept).await? {
                Forwarded::Answered(response) => return Ok(response),
                Forwarded::Moved(unsent) => (request, former) = (*unsent, kept.owner.take()),
                Forwarded::InDoubt(failure) => return Err(failure.into()),
            }
        }
        Err(has_moved().into())
    }

    /// A failure here says nothing of any tenant's data or secret: no session has been reached.
    async fn dispatch(
        &self,
        sent: hyper::Request<RequestBody>,
        former: Option<&Owner>,
        id: &str,
        kept: &mut Kept,
    ) -> Result<Forwarded> {
        // Only a relay that has been away knows how old its write is.
        if !sent.method().is_safe() && !self.relayer.as_ref().is_none_or(Relayer::has_stayed) {
            return Ok(send_back(id));
        }
        let (mut head, mut body) = sent.into_parts();
        kept.address.require_path_style(&head)?;
        let mut request = Request::parse(&head)?;
        if let Some(lift) = Lift::of(&request)? {
            head.headers = body.lift(lift).await?;
            request = Request::parse(&head)?;
        }
        // Only a preflight has no claim.
        let (visit, claim) = match request.method {
            hyper::Method::OPTIONS => (Some(Visit::of_preflight(&request)?), None),
            _ => (Visit::of(&request)?, Some(Claim::take_from(&mut request)?)),
        };
        let Some(access_key) =
            claim.as_ref().map(|it| &*it.access_key).or_else(|| access_key_in_url(&request))
        else {
            return Ok(Forwarded::Answered(visit.expect("it is a preflight").pass(id)));
        };
        let name: TenantName = access_key.parse().map_err(|_| Error::NoSuchTenant)?;
        kept.named = Some(name.clone());
        let seat = kept
            .seat
            .take()
            .filter(|seat| *seat.session.name() == name && !seat.session.as_stranger().is_closed());
        let relay = match Relay::reuse(kept.relay.take(), &name).await {
            Some(relay) => relay,
            None => match self.enclave.route_past(&name, Protocol::Files, former, None).await {
                Ok(Route::Local(tenant)) => {
                    let _upload =
                        if head.method.is_safe() { None } else { Some(tenant.begin_upload().await) };
                    let seat = seat.filter(|_| head.method.is_safe() || tenant.generation().is_some());
                    let session = match &seat {
                        Some(seat) => Ok(seat.session.as_stranger()),
                        None => tenant.stranger().await,
                    };
                    let session = match session {
                        Err(Error::Fenced(_)) => {
                            return Ok(Forwarded::Moved(hyper::Request::from_parts(head, body).into()));
                        }
                        session => session?,
                    };
                    body.require_awaited()?;
                    kept.seat = seat;
                    let spare = body.copy_if_empty().map(|body| hyper::Request::from_parts(head, body));
                    let answer = pin!(async {
                        let Some(claim) = claim else { return reply::empty() };
                        local::answer(self, session.clone(), request, claim, body, id, kept).await
                    });
                    let response = match visit {
                        Some(visit) => Box::pin(visit.around(&session, id, answer)).await,
                        None => answer.await,
                    };
                    return Ok(match spare {
                        Some(spare) if session.has_left() && is_fenced(response.headers()) => {
                            Forwarded::Moved(spare.into())
                        }
                        _ => Forwarded::Answered(response),
                    });
                }
                // A host that is stopping or cut off has lost the tenant too, and only says so in other words.
                Ok(Route::Relay(..)) | Err(Error::Fenced(_)) if kept.payer.client.is_relayed() => {
                    return Ok(send_back(id));
                }
                Err(error) => return Err(error.into()),
                // The stop could cut it off, and leave its fate unknown. Stock clients send it again.
                Ok(Route::Relay(..))
                    if !head.method.is_safe() && self.enclave.env().stopping.is_cancelled() =>
                {
                    return Err(keelbox_enclave::stopping().into());
                }
                Ok(Route::Relay(stream, owner, ..)) => {
                    kept.owner = Some(owner);
                    Relay::over(stream, self.enclave.share(&name), name.clone(), self.ending.clone()).await?
                }
            },
        };
        let is_upload = matches!(Operation::of(&request), Ok(Operation::PutObject | Operation::UploadPart));
        drop((request, claim));
        body.require_awaited()?;
        if !head.method.is_safe() {
            kept.cutoff.begin()?;
        }
        kept.in_doubt = (!head.method.is_safe()).then_some(name);
        let forwarded = relay
            .forward(
                hyper::Request::from_parts(head, body),
                is_upload,
                &kept.payer,
                &kept.cutoff,
                &mut kept.relay,
            )
            .await;
        kept.in_doubt.take_if(|_| !matches!(forwarded, Ok(Forwarded::InDoubt(_))));
        let is_unavailable = match &forwarded {
            Ok(Forwarded::Answered(response)) => response.status() == hyper::StatusCode::SERVICE_UNAVAILABLE,
            other => other.is_err(),
        };
        // The cutoff may have shut the link in mid-body, which the owner takes for a fault.
        if is_unavailable && kept.cutoff.has_passed() { Err(has_left()) } else { forwarded }
    }
}

/// Tells a relay that its request has not been looked at, so that it finds the owner afresh.
fn send_back(id: &str) -> Forwarded {
    let mut response = reply::of_error(has_moved(), id);
    response.headers_mut().insert(MOVED, HeaderValue::from_static("1"));
    Forwarded::Answered(response)
}

fn has_moved() -> crate::code::S3Error {
    unavailable("TRYAGAIN", "the tenant has just moved to another host")
}

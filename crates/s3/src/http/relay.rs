//! Passes requests to the host that owns their tenant. One is sent again only if a former owner says that it has not looked at it.

use std::{pin::pin, sync::Arc, time::Duration};

use http_body_util::BodyExt;
use hyper::{
    Request, StatusCode, Version,
    body::Body as _,
    client::conn::http1::{self, SendRequest},
    header::{EXPECT, HeaderValue},
};
use hyper_util::rt::TokioIo;
use keelbox_chain::TenantName;
use keelbox_enclave::Share;
use keelbox_machine::Stream;
use tokio::sync::oneshot;

use super::{
    BUFFER_BYTES, Ending, Payer, RequestBody,
    awaited::{self, Awaited},
    link::{Bodies, Link},
};
use crate::{
    cutoff::Cutoff,
    error::{Result, unavailable},
    reply::{Body, Response},
};

/// The owner's word to the relay that the request had the tenant's signature. The client never sees it.
pub const AUTHENTIC: &str = "x-keelbox-authentic";
/// Its value if that session has since ended.
pub const ENDED: &str = "ended";
/// A former owner's word to the relay that the tenant is elsewhere.
pub const MOVED: &str = "x-keelbox-moved";
const CONTINUE: &str = "100-continue";
/// The buffers of the client's connection, and of the one to the owner. The tunnel is charged for what it holds.
const RELAY_BYTES: usize = 2 * BUFFER_BYTES;
/// An object's metadata can have come in both its request's headers and its URL.
const MAX_ANSWER_HEADERS: usize = 1 << 10;

pub struct Relay {
    tenant: TenantName,
    share: Share,
    /// The link can end the client's connection only while this lives. It must be dropped before `sender`, which ends the link.
    _ending: Arc<Ending>,
    sender: SendRequest<Awaited>,
    /// Tells the owner to begin no write. It still answers for one that has begun.
    shutter: Option<oneshot::Sender<()>>,
    bodies: Bodies,
}

pub enum Forwarded {
    Answered(Response),
    /// The request as it came. It has had no effect.
    Moved(Box<Request<RequestBody>>),
    /// The link broke under a write, which the tenant's owner may still be about to run.
    InDoubt(crate::code::S3Error),
}

impl Relay {
    pub async fn over(stream: Stream, share: Share, tenant: TenantName, ending: Ending) -> Result<Self> {
        let bodies = Bodies::default();
        let (link, shutter) = Link::new(stream, bodies.clone());
        let (sender, connection) = http1::Builder::new()
            .max_buf_size(BUFFER_BYTES)
            .max_headers(MAX_ANSWER_HEADERS)
            .handshake(TokioIo::new(link))
            .await
            .map_err(|error| unavailable("TRYAGAIN", &format!("cannot reach the tenant's host: {error}")))?;
        let ending = Arc::new(ending);
        let while_in_use = Arc::downgrade(&ending);
        share.spawn(async move {
            // An owner closes in order when the secret has ended, or the client has asked it to.
            if let (Ok(()), Some(ending)) = (connection.await, while_in_use.upgrade()) {
                let _ = ending.set(Duration::MAX);
            }
        });
        Ok(Self { tenant, share, sender, _ending: ending, shutter: Some(shutter), bodies })
    }

    /// The relay of the last request, if it leads to `tenant` and is still open.
    pub async fn reuse(kept: Option<Self>, tenant: &TenantName) -> Option<Self> {
        let mut relay = kept.filter(|relay| relay.tenant == *tenant)?;
        relay.sender.ready().await.ok().map(|()| relay)
    }

    /// Sends the request. Leaves this relay in `kept` if the tenant pays for it, and is likely still there.
    pub(super) async fn forward(
        mut self,
        request: Request<RequestBody>,
        is_upload: bool,
        payer: &Payer,
        cutoff: &Cutoff,
        kept: &mut Option<Self>,
    ) -> Result<Forwarded> {
        let (is_read, progress) = (request.method().is_safe(), request.body().progress());
        let (mut request, hold) = awaited::hold(request);
        // The owner asks for a body only if the signature is good, so a long upload is no stranger for long.
        *request.version_mut() = Version::HTTP_11;
        let mut awaits_owner = false;
        if !request.body().is_end_stream() {
            // The client's own value may be signed, so it stays. The owner never asks for a body that expects anything else.
            let expected = request.headers_mut().entry(EXPECT).or_insert(HeaderValue::from_static(CONTINUE));
            awaits_owner = expected.as_bytes().eq_ignore_ascii_case(CONTINUE.as_bytes());
            if !awaits_owner {
                hold.release();
            }
        }
        // A tenant with no room goes on as a stranger: the request is under way.
        let admit = {
            let (payer, share) = (payer.clone(), self.share.clone());
            move || payer.admit(&share, RELAY_BYTES).is_ok()
        };
        let (continued, held) = (admit.clone(), hold.clone());
        hyper::ext::on_informational(&mut request, move |_| {
            continued();
            held.release();
        });
        let mut answer = pin!(self.sender.try_send_request(request));
        let response = tokio::select! {
            biased;
            () = cutoff.passed() => {
                self.shutter.take().map(|shutter| shutter.send(()));
                answer.await
            }
            response = &mut answer => response,
        };
        if response.as_ref().is_ok_and(|it| it.headers().get(AUTHENTIC).is_some_and(|it| it != ENDED)) {
            hold.trust();
        }
        // A body that was not asked for is dropped, and so drained, whatever becomes of the link.
        let unsent = hold.take_back();
        // An owner that has asked for a body does nothing before it has all of it. An upload always needs its body.
        let has_no_effect =
            is_read || awaits_owner && (progress.was_refused() || is_upload && unsent.is_some());
        let lost = |word, error| unavailable(word, &format!("lost the tenant's host: {error}"));
        let mut response = match response {
            Ok(response) => response,
            // A request comes back only if none of it was written.
            Err(error) if has_no_effect || error.message().is_some() => {
                return Err(lost("TRYAGAIN", error.into_error()).into());
            }
            Err(error) => return Ok(Forwarded::InDoubt(lost("UNKNOWN", error.into_error()))),
        };
        if response.headers_mut().remove(MOVED).is_some()
            && let Some(request) = unsent
        {
            return Ok(Forwarded::Moved(request.into()));
        }
        let under_way = self.bodies.token();
        let is_paid_for = response.headers_mut().remove(AUTHENTIC).is_some() && admit();
        if is_paid_for && self.shutter.is_some() && response.status() != StatusCode::SERVICE_UNAVAILABLE {
            *kept = Some(self);
        }
        // The body owns the token through this, and unlike `map_frame` it keeps the body's length.
        let holding = move |error| {
            let _held = &under_way;
            error
        };
        Ok(Forwarded::Answered(response.map(|body| Body::http_body(body.map_err(holding)))))
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        sync::{OnceLock, Weak},
        task::{Context, Wake},
    };

    use keelbox_machine::Machine;
    use keelbox_shares::Shares;

    use super::*;

    /// Stands for a link's task that another thread runs the moment it is woken.
    struct Eager {
        while_in_use: Weak<Ending>,
        could_end_the_client: OnceLock<bool>,
    }

    impl Wake for Eager {
        fn wake(self: Arc<Self>) {
            let _ = self.could_end_the_client.set(self.while_in_use.upgrade().is_some());
        }
    }

    #[tokio::test]
    async fn dropping_a_relay_does_not_end_its_client() {
        let (link, _owner) = tokio::io::duplex(BUFFER_BYTES);
        let (sender, connection) = http1::handshake(TokioIo::new(link)).await.unwrap();
        let share = Shares::new(Machine::os(), 256 << 20).of("demo");
        let relay = Relay {
            tenant: "demo".parse().unwrap(),
            share,
            sender,
            _ending: Arc::default(),
            shutter: None,
            bodies: Bodies::default(),
        };
        let while_in_use = Arc::downgrade(&relay._ending);
        let task = Arc::new(Eager { while_in_use, could_end_the_client: OnceLock::new() });
        let mut connection = pin!(connection);
        assert!(connection.as_mut().poll(&mut Context::from_waker(&task.clone().into())).is_pending());
        drop(relay);
        assert_eq!(task.could_end_the_client.get(), Some(&false));
    }
}

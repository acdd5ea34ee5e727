//! Passes requests, unchanged, to the host that owns their tenant. None is ever sent twice.

use hyper::{
    Request, Response, StatusCode,
    client::conn::http1::{self, SendRequest},
};
use hyper_util::rt::TokioIo;
use keelbox_chain::TenantName;
use keelbox_machine::Stream;
use keelbox_wire::Admission;
use s3s::{Body, S3Error};

use super::{BUFFER_BYTES, body::RequestBody, link::Link};
use crate::error::unavailable;

pub struct Relay {
    tenant: TenantName,
    sender: SendRequest<RequestBody>,
    was_authentic: bool,
}

impl Relay {
    pub async fn over(stream: Stream, tenant: TenantName) -> Result<Self, S3Error> {
        let (sender, connection) = http1::Builder::new()
            .max_buf_size(BUFFER_BYTES)
            .max_headers(256)
            .handshake(TokioIo::new(Link::new(stream)))
            .await
            .map_err(|error| unavailable("TRYAGAIN", &format!("cannot reach the tenant's host: {error}")))?;
        tokio::spawn(connection);
        Ok(Self { tenant, sender, was_authentic: false })
    }

    /// Whether the owner counts this connection toward the tenant's limit, as it does after an authentic request.
    pub fn is_counted(&self) -> bool {
        self.was_authentic && !self.sender.is_closed()
    }

    /// The relay of the last request, if it leads to `tenant` and is still open.
    pub async fn reuse(kept: Option<Self>, tenant: &TenantName) -> Option<Self> {
        let mut relay = kept.filter(|relay| relay.tenant == *tenant)?;
        relay.sender.ready().await.ok().map(|()| relay)
    }

    /// Sends the request, and leaves this relay in `kept` unless the tenant may be elsewhere by now.
    pub async fn forward(
        mut self,
        mut request: Request<RequestBody>,
        admission: &Admission,
        kept: &mut Option<Self>,
    ) -> Result<Response<Body>, S3Error> {
        let word = if request.method().is_safe() { "TRYAGAIN" } else { "UNKNOWN" };
        // The owner asks for a body, or answers with these statuses, only if the signature is good.
        let continued = admission.clone();
        hyper::ext::on_informational(&mut request, move |_| continued.authenticated());
        let response = self.sender.send_request(request).await;
        let response =
            response.map_err(|error| unavailable(word, &format!("lost the tenant's host: {error}")))?;
        let status = response.status();
        self.was_authentic = status.is_success() || matches!(status.as_u16(), 304 | 404 | 409 | 412 | 416);
        if self.was_authentic {
            admission.authenticated();
        }
        if status != StatusCode::SERVICE_UNAVAILABLE {
            *kept = Some(self);
        }
        Ok(response.map(Body::from))
    }
}

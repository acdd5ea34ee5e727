//! Counts an answer in the metrics of the host that holds its client's connection.

use std::time::Duration;

use hyper::StatusCode;
use keelbox_chain::TenantName;
use keelbox_enclave::{Front, Fronts, Seen};

use crate::{error::cause_of, reply::Response};

/// The request has `named` a tenant, and `is_signed` if it has proved that.
pub fn count(
    fronts: &Fronts,
    response: &Response,
    wait: Duration,
    named: Option<&TenantName>,
    is_signed: bool,
) {
    let (mut seen, cause) = (Seen::default(), cause_of(response.headers()));
    seen.requests = 1;
    seen.note_wait(1, wait);
    let error = match response.status() {
        StatusCode::FORBIDDEN => Some("NOPERM"),
        // They say what is stored, and clients ask in order to hear that.
        StatusCode::NOT_FOUND | StatusCode::CONFLICT | StatusCode::PRECONDITION_FAILED => None,
        status if status.is_client_error() || status.is_server_error() => cause.or(Some("ERR")),
        _ => None,
    };
    error.into_iter().for_each(|text| seen.note_error(text, 1));
    fronts.note(Front::Files, named.filter(|_| is_signed || cause.is_some()), &mut seen);
}

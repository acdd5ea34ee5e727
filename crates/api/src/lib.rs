//! Reads the requests that `keelbox api serve` takes. It needs no fleet, so that it can be fuzzed.

pub mod fields;
pub mod input;
pub mod token;

use std::fmt::Display;

use axum::http::StatusCode;

/// A request that was turned away before the fleet was asked anything.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct BadRequest {
    pub status: StatusCode,
    pub field: String,
    message: String,
}

impl BadRequest {
    pub fn about(field: &str, cause: impl Display) -> Self {
        Self { status: StatusCode::BAD_REQUEST, field: field.into(), message: format!("{field}: {cause}") }
    }

    pub fn with(self, status: StatusCode) -> Self {
        Self { status, ..self }
    }
}

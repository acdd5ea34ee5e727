//! Results and failures as HTTP responses.

use anyhow::Result;
use axum::{
    Json,
    http::{
        HeaderValue, StatusCode,
        header::{RETRY_AFTER, WWW_AUTHENTICATE},
    },
    response::{IntoResponse, Response},
};
use keelbox_admin::Code;
use keelbox_api::BadRequest;
use keelbox_archive::Fault;
use serde::Serialize;

use crate::failure;

pub fn ok(value: impl Serialize) -> Result<Response> {
    Ok(Json(value).into_response())
}

pub fn created(value: impl Serialize) -> Result<Response> {
    Ok((StatusCode::CREATED, Json(value)).into_response())
}

pub fn done((): ()) -> Response {
    StatusCode::NO_CONTENT.into_response()
}

pub fn failed(error: &anyhow::Error) -> Response {
    let bad = error.downcast_ref::<BadRequest>();
    let code = match bad {
        Some(bad) if bad.status == StatusCode::UNAUTHORIZED => Code::Forbidden,
        Some(_) => Code::Usage,
        None => match (Code::of(error), error.downcast_ref()) {
            (Code::Failed, Some(Fault::Store(_))) => Code::Unavailable,
            (Code::Failed, Some(Fault::Damage(..))) => Code::Damaged,
            (code, _) => code,
        },
    };
    let mut object = failure::object(code, format_args!("{error:#}"));
    bad.inspect(|bad| object["error"]["field"] = bad.field.clone().into());
    let status = bad.map_or(status_of(code), |bad| bad.status);
    let mut response = (status, Json(object)).into_response();
    response.headers_mut().extend(match status {
        StatusCode::UNAUTHORIZED => Some((WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))),
        StatusCode::SERVICE_UNAVAILABLE => Some((RETRY_AFTER, HeaderValue::from(1))),
        _ => None,
    });
    response
}

fn status_of(code: Code) -> StatusCode {
    match code {
        Code::Usage => StatusCode::BAD_REQUEST,
        Code::Forbidden => StatusCode::FORBIDDEN,
        Code::NoSuchTenant | Code::NoSuchHost | Code::NoSuchPoint | Code::NoSuchCredential => {
            StatusCode::NOT_FOUND
        }
        Code::AlreadyExists | Code::Refused => StatusCode::CONFLICT,
        Code::Damaged | Code::Failed => StatusCode::INTERNAL_SERVER_ERROR,
        Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
    }
}

//! Requests to the HTTPS API: each is refused with a 4xx status, or means what it says, however its body is split. A token
//! has the role, name and key of its certificate.

use std::{convert::Infallible, fmt::Debug, sync::LazyLock};

use axum::{
    Router,
    body::{Body, Bytes},
    extract::Request,
    http::request::Parts,
    routing::any,
};
use keelbox_api::{BadRequest, fields::*, input, token};
use keelbox_seal::{Bundle, Identity, Peer, PlatformKey};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use serde_json::{Map, Value, json};
use tokio::runtime::{Builder, Runtime};
use tower_service::Service;

use crate::{http, records::HEADS};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_time().build().unwrap());
static PROVIDER: LazyLock<CryptoProvider> = LazyLock::new(aws_lc_rs::default_provider);
static PATHS: LazyLock<Router> =
    LazyLock::new(|| Router::new().route("/v1/tenants/{tenant}/credentials/{label}", any(check_path)));

fn credential() -> Identity {
    let platform: PlatformKey =
        include_str!("../../../crates/seal/tests/golden/platform-1.key").parse().unwrap();
    Bundle::unseal(include_bytes!("../../../crates/seal/tests/golden/bundle-1"), &platform).unwrap().identity
}

pub fn examples() -> Vec<Vec<u8>> {
    let (token, receipt) = (token::of(&credential()), json!(HEADS[1].last));
    assert!(check_token(&token));
    let bodies = [
        r#"{"name": "acm\u0065", "quota_bytes": 9223372036854775807, "host": null}"#,
        "\u{feff}{\"quota_bytes\": 0}\r\n",
        r#"{"label": "app", "read_only": true}"#,
        r#"{"label": "ann", "role": "viewer"}"#,
        r#"{"with_issued": false}"#,
    ];
    let posts = bodies.map(|it| format!("POST / HTTP/1.1\r\nIdempotency-Key: \"k\"\r\n\r\n{it}"));
    let others = [
        format!("GET / HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n"),
        format!("GET /?receipt={} HTTP/1.1\r\n\r\n", receipt.as_str().unwrap()),
        "GET /?host=host%2D0 HTTP/1.1\r\n\r\n".into(),
        "DELETE /v1/tenants/acm%65/credentials/app HTTP/1.1\r\n\r\n".into(),
    ];
    let requests = posts.into_iter().chain(others).map(Vec::from);
    let taken = requests.inspect(|it| assert!(RUNTIME.block_on(check_request(it)), "{}", it.escape_ascii()));
    taken.chain([hex::decode(token).unwrap()]).collect()
}

/// The input is tried as a request, and as a token's bytes.
pub fn check(input: &[u8]) {
    check_token(&hex::encode(input));
    RUNTIME.block_on(check_request(input));
}

/// Says whether it was taken, as do the checks below.
fn check_token(token: &str) -> bool {
    let Some(given) = token::parse(token, &PROVIDER) else { return false };
    assert_eq!(Peer::from_certificate(&given.chain()[0]).unwrap(), given.peer);
    let key = PROVIDER.key_provider.load_private_key(given.private_key()).unwrap();
    let public = key.public_key().unwrap();
    assert!(given.certificate.windows(public.len()).any(|it| it == &*public), "the key is another's");
    true
}

async fn check_request(input: &[u8]) -> bool {
    let Some(request) = http::request(input) else { return false };
    PATHS.clone().call(request.clone().map(|_| Body::empty())).await.unwrap();
    let it = &request.into_parts();
    token::in_headers(&it.0.headers).map(check_token);
    for is_taken in [false, true] {
        let key = taken(input::idempotency_key(&it.0.headers, is_taken));
        let given = it.0.headers.get_all("idempotency-key").iter().count();
        assert!(key.is_none_or(|key| key.iter().count() == given), "a key was ignored");
    }
    let role = |role: LesserRole| format!("{role:?}").to_lowercase();
    let new = |it: Cloning| json!({"name": it.name, "quota_bytes": it.quota_bytes.map(|it| it.0), "host": it.host, "id": it.id});
    let filter = |it: Filter| json!({"host": it.host, "after": it.after, "limit": it.limit.map(|it| it.0.to_string())});
    let recovery = |Recovery { name, quota_bytes, host, at, id }| json!({"name": name, "quota_bytes": quota_bytes.map(|it| it.0), "host": host, "at": at, "id": id});
    check_fields(it, |Nothing {}| json!({})).await
        | check_fields(it, new).await
        | check_fields(it, |Host { host }| json!({"host": host})).await
        | check_fields(it, filter).await
        | check_fields(it, recovery).await
        | check_fields(it, |Quota { quota_bytes, id }| json!({"quota_bytes": quota_bytes.0, "id": id})).await
        | check_fields(it, |Audit { receipt, id }| json!({"receipt": receipt, "id": id})).await
        | check_fields(
            it,
            |it: NewCredential| json!({"label": it.label, "read_only": it.read_only, "id": it.id}),
        )
        .await
        | check_fields(it, |it: NewAdmin| json!({"label": it.label, "role": role(it.role)})).await
        | check_fields(it, |Revocation { with_issued }| json!({"with_issued": with_issued})).await
}

async fn check_path(request: Request) {
    let Some(Credential { tenant, label }) = taken(input::path(&mut request.into_parts().0).await) else {
        return;
    };
    for name in [tenant.as_str(), label.as_str()] {
        assert!(
            !name.starts_with('.') && name.bytes().all(|it| it.is_ascii_graphic() && it != b'/'),
            "{name:?}"
        );
    }
}

async fn check_fields<F: Fields + Debug>(
    (parts, body): &(Parts, &[u8]),
    as_json: impl Fn(F) -> Value,
) -> bool {
    let read = async |piece_bytes| {
        let pieces = body.chunks(piece_bytes).map(|it| Ok::<_, Infallible>(Bytes::copy_from_slice(it)));
        input::fields::<F>(parts, Body::from_stream(futures::stream::iter(Vec::from_iter(pieces)))).await
    };
    let (whole, split) = (read(usize::MAX).await, read(1 + body.len() % 7).await);
    assert_eq!(format!("{whole:?}"), format!("{split:?}"));
    let Some(Value::Object(understood)) = taken(whole).map(as_json) else { return false };
    let text = str::from_utf8(body).unwrap().trim_start_matches('\u{feff}').trim_ascii();
    if !text.is_empty() {
        assert_eq!(meaning(understood), meaning(serde_json::from_str(text).unwrap()));
    }
    true
}

/// A null stands for a field that is left out, and a receipt, an id and a limit have several spellings.
fn meaning(mut fields: Map<String, Value>) -> Map<String, Value> {
    fields.retain(|_, value| !value.is_null());
    if let Some(Value::String(receipt)) = fields.get_mut("receipt") {
        *receipt =
            json!(serde_json::from_value::<keelbox_chain::Record>(json!(receipt)).unwrap()).to_string();
    }
    if let Some(Value::String(id)) = fields.get_mut("id") {
        *id = serde_json::from_value::<keelbox_chain::TenantId>(json!(id)).unwrap().to_string();
    }
    if let Some(Value::String(limit)) = fields.get_mut("limit") {
        *limit = limit.parse::<usize>().unwrap().to_string();
    }
    fields
}

fn taken<T>(outcome: Result<T, BadRequest>) -> Option<T> {
    outcome.inspect_err(|refusal| assert!(refusal.status.is_client_error(), "{refusal:?}")).ok()
}

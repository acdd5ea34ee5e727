//! A small S3 client: HTTP/1.1 over TLS, signed with SigV4 and an unsigned payload.

use std::{
    convert::Infallible,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use aws_lc_rs::{digest, hmac};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, combinators::BoxBody};
use hyper::{
    Request, Response,
    body::Incoming,
    client::conn::http1::{self, SendRequest},
};
use hyper_util::rt::TokioIo;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio::{io::BufReader, net::TcpStream};
use tokio_rustls::TlsConnector;

pub static RETRIES: AtomicU64 = AtomicU64::new(0);

pub type Body = BoxBody<Bytes, Infallible>;

/// Where a bucket is, and the keys to it.
#[derive(Clone)]
pub struct Account {
    pub address: String,
    pub tls: TlsConnector,
    pub access_key: String,
    pub secret: String,
    pub bucket: String,
}

pub fn trusting(certificate: &Path) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(certificate)?)?;
    let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots);
    Ok(Arc::new(config.with_no_client_auth()).into())
}

pub struct Client {
    account: Account,
    sender: SendRequest<Body>,
    /// The `Range` of its requests.
    pub range: Option<String>,
}

impl Client {
    pub async fn connect(account: &Account) -> Result<Self> {
        let socket = TcpStream::connect(&account.address).await?;
        socket.set_nodelay(true)?;
        let stream =
            account.tls.connect("localhost".try_into()?, BufReader::with_capacity(64 << 10, socket)).await?;
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(Self { account: account.clone(), sender, range: None })
    }

    /// Sends a request that must succeed. `key` and `query` must already be in their canonical form.
    /// Like a stock client it tries again after a 5xx, and that counts in the wait and in [`RETRIES`].
    pub async fn send(
        &mut self,
        method: &str,
        key: &str,
        query: &str,
        len: u64,
        body: impl Fn() -> Body,
    ) -> Result<Response<Incoming>> {
        let mut tries = 0;
        loop {
            let response = self.send_once(method, key, query, len, body()).await?;
            let status = response.status();
            if status.is_success() {
                return Ok(response);
            }
            let answer = response.collect().await?.to_bytes();
            ensure!(status.is_server_error() && tries < 8, "{method} {key}: {status} {answer:?}");
            tries += 1;
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..10 << tries))).await;
            RETRIES.fetch_add(1, Ordering::Relaxed);
            self.sender = Self::connect(&self.account).await?.sender;
        }
    }

    async fn send_once(
        &mut self,
        method: &str,
        key: &str,
        query: &str,
        len: u64,
        body: Body,
    ) -> Result<Response<Incoming>> {
        let path = format!("/{}{}{key}", self.account.bucket, if key.is_empty() { "" } else { "/" });
        let date = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace(['-', ':'], "");
        let mut request = Request::builder()
            .method(method)
            .uri(if query.is_empty() { path.clone() } else { format!("{path}?{query}") })
            .header("host", &self.account.address)
            .header("content-length", len)
            .header("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
            .header("x-amz-date", &date)
            .header("authorization", self.authorization(method, &path, query, &date))
            .body(body)?;
        if let Some(range) = &self.range {
            request.headers_mut().insert("range", range.parse()?);
        }
        self.sender.ready().await?;
        Ok(self.sender.send_request(request).await?)
    }

    pub async fn call(&mut self, method: &str, key: &str, query: &str, body: Bytes) -> Result<Bytes> {
        let response =
            self.send(method, key, query, body.len() as u64, || Full::new(body.clone()).boxed()).await?;
        Ok(response.collect().await?.to_bytes())
    }

    fn authorization(&self, method: &str, path: &str, query: &str, date: &str) -> String {
        let Account { address, access_key, secret, .. } = &self.account;
        let signed = "host;x-amz-content-sha256;x-amz-date";
        let headers = format!("host:{address}\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:{date}\n");
        let request = format!("{method}\n{path}\n{query}\n{headers}\n{signed}\nUNSIGNED-PAYLOAD");
        let scope = format!("{}/us-east-1/s3/aws4_request", &date[..8]);
        let hash = hex::encode(digest::digest(&digest::SHA256, request.as_bytes()));
        let text = format!("AWS4-HMAC-SHA256\n{date}\n{scope}\n{hash}");
        let sign = |key: Vec<u8>, text: &str| {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
        };
        let signature =
            hex::encode(scope.split('/').chain([&*text]).fold(format!("AWS4{secret}").into(), sign));
        format!(
            "AWS4-HMAC-SHA256 Credential={access_key}/{scope}, SignedHeaders={signed}, Signature={signature}"
        )
    }
}

//! An HTTP connection, and the S3 requests that the workload makes over it.

use super::Dialler;
use anyhow::{Context, Result};
use bytes::Bytes;
use futures::StreamExt;
use http_body_util::{BodyExt, StreamBody, combinators::UnsyncBoxBody};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, Response, body::Frame, header};
use hyper_util::rt::TokioIo;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle, actions::CreateMultipartUpload};
use std::{convert::Infallible, time::Duration, time::SystemTime};
use tokio_util::task::AbortOnDropHandle;

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(15);
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(600);
const MIN_PART_BYTES: usize = 5 << 20;

/// Bodies go out in pieces with a pause between them, so that faults land in the middle of uploads.
const PIECE_BYTES: usize = 128 << 10;
const PIECE_PAUSE: Duration = Duration::from_millis(15);

pub type Answer = Response<Bytes>;

pub struct Http {
    sender: SendRequest<UnsyncBoxBody<Bytes, Infallible>>,
    address: String,
    _driver: AbortOnDropHandle<hyper::Result<()>>,
}

impl Http {
    pub async fn open(dialler: &Dialler, address: &str) -> Result<Self> {
        let (sender, driver) = handshake(TokioIo::new(dialler.dial(address).await?)).await?;
        Ok(Self { sender, address: address.into(), _driver: AbortOnDropHandle::new(tokio::spawn(driver)) })
    }

    /// Fails unless the whole answer arrives.
    pub async fn send(&mut self, method: &str, target: &str, body: Bytes) -> Result<Answer> {
        let request = Request::builder().method(method).uri(target);
        let request = request.header(header::HOST, &self.address).header(header::CONTENT_LENGTH, body.len());
        let pieces = futures::stream::iter((0..body.len()).step_by(PIECE_BYTES)).then(move |start| {
            let piece = body.slice(start..body.len().min(start + PIECE_BYTES));
            async move {
                if start > 0 {
                    tokio::time::sleep(PIECE_PAUSE).await;
                }
                Ok(Frame::data(piece))
            }
        });
        let request = request.body(StreamBody::new(pieces).boxed_unsync())?;
        let exchange = async {
            self.sender.ready().await?;
            let (head, body) = self.sender.send_request(request).await?.into_parts();
            Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
        };
        tokio::time::timeout(EXCHANGE_TIMEOUT, exchange).await.context("no answer in time")?
    }
}

/// One tenant's bucket, through one host.
pub struct S3 {
    http: Http,
    bucket: Bucket,
    credentials: Credentials,
}

/// Signs an action into its URL, and sends it.
macro_rules! send {
    ($s3:ident, $method:literal, $action:expr, $body:expr) => {{
        let url = $action.sign(SIGNATURE_LIFETIME);
        $s3.http.send($method, &format!("{}?{}", url.path(), url.query().unwrap_or("")), $body).await
    }};
}

impl S3 {
    pub async fn open(
        dialler: &Dialler,
        address: &str,
        bucket: &str,
        tenant: &str,
        secret: &str,
    ) -> Result<Self> {
        let bucket =
            Bucket::new(format!("https://{address}").parse()?, UrlStyle::Path, bucket.to_owned(), "any")?;
        Ok(Self {
            http: Http::open(dialler, address).await?,
            bucket,
            credentials: Credentials::new(tenant, secret),
        })
    }

    pub async fn create_bucket(&mut self) -> Result<Answer> {
        send!(self, "PUT", self.bucket.create_bucket(&self.credentials), Bytes::new())
    }

    pub async fn list(&mut self) -> Result<Answer> {
        send!(self, "GET", self.bucket.list_objects_v2(Some(&self.credentials)), Bytes::new())
    }

    pub async fn get(&mut self, name: &str) -> Result<Answer> {
        send!(self, "GET", self.bucket.get_object(Some(&self.credentials), name), Bytes::new())
    }

    /// The URL was signed 20 minutes ago, for a minute.
    pub async fn get_with_expired_url(&mut self, name: &str) -> Result<Answer> {
        let signed = (SystemTime::now() - Duration::from_mins(20)).try_into()?;
        let action = self.bucket.get_object(Some(&self.credentials), name);
        let url = action.sign_with_time(Duration::from_mins(1), &signed);
        self.http.send("GET", &format!("{}?{}", url.path(), url.query().unwrap_or("")), Bytes::new()).await
    }

    pub async fn delete(&mut self, name: &str) -> Result<Answer> {
        send!(self, "DELETE", self.bucket.delete_object(Some(&self.credentials), name), Bytes::new())
    }

    pub async fn put(&mut self, name: &str, body: Bytes) -> Result<Answer> {
        send!(self, "PUT", self.bucket.put_object(Some(&self.credentials), name), body)
    }

    /// Gives the first answer that is not a success, or the last.
    pub async fn put_in_parts(&mut self, name: &str, body: Bytes) -> Result<Answer> {
        let credentials = Some(&self.credentials);
        let created =
            send!(self, "POST", self.bucket.create_multipart_upload(credentials, name), Bytes::new())?;
        if !created.status().is_success() {
            return Ok(created);
        }
        let upload = CreateMultipartUpload::parse_response(str::from_utf8(created.body())?)?;
        let mut tags = Vec::new();
        for (number, part) in (1..).zip(body.chunks(MIN_PART_BYTES)) {
            let action = self.bucket.upload_part(credentials, name, number, upload.upload_id());
            let stored = send!(self, "PUT", action, body.slice_ref(part))?;
            if !stored.status().is_success() {
                return Ok(stored);
            }
            tags.push(stored.headers().get(header::ETAG).context("a part has no ETag")?.to_str()?.to_owned());
        }
        let tags = tags.iter().map(String::as_str);
        let action = self.bucket.complete_multipart_upload(credentials, name, upload.upload_id(), tags);
        send!(self, "POST", action, action.clone().body().into())
    }
}

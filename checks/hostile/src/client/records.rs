//! A Redis-protocol connection.

use super::Dialler;
use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use redis_protocol::codec::Resp2;
pub use redis_protocol::resp2::types::BytesFrame as Frame;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_util::codec::Framed;

pub const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Connection(pub Framed<TlsStream<TcpStream>, Resp2>);

pub fn command(words: impl IntoIterator<Item = Bytes>) -> Frame {
    Frame::Array(words.into_iter().map(Frame::BulkString).collect())
}

/// The reply as a person would see it.
pub fn show(reply: &Frame) -> String {
    match reply {
        Frame::SimpleString(text) => String::from_utf8_lossy(text).into(),
        Frame::BulkString(text) => format!("\"{}\"", text[..text.len().min(80)].escape_ascii()),
        Frame::Error(error) => error.to_string(),
        Frame::Integer(number) => number.to_string(),
        Frame::Array(items) => format!("[{}]", items.iter().map(show).collect::<Vec<_>>().join(", ")),
        Frame::Null => "(nil)".into(),
    }
}

impl Connection {
    /// Connects, and gives the answer to `AUTH`, without any `LOADING` before it.
    pub async fn login(
        dialler: &Dialler,
        address: &str,
        tenant: &str,
        secret: &str,
    ) -> Result<(Self, Frame)> {
        let mut connection = Self(Framed::new(dialler.dial(address).await?, Resp2::default()));
        let answer = match connection.say(&["AUTH", tenant, secret]).await? {
            Frame::Error(why) => Frame::Error(why.trim_start_matches("LOADING ").to_owned().into()),
            answer => answer,
        };
        Ok((connection, answer))
    }

    /// Logs in and sends one command. Gives the login's error, or else the command's reply.
    pub async fn once(
        dialler: &Dialler,
        address: &str,
        (tenant, secret): (&str, &str),
        words: &[&str],
    ) -> Result<Frame> {
        match Self::login(dialler, address, tenant, secret).await? {
            (_, error @ Frame::Error(_)) => Ok(error),
            (mut connection, _) => connection.say(words).await,
        }
    }

    pub async fn say(&mut self, words: &[&str]) -> Result<Frame> {
        self.call(command(words.iter().map(|word| Bytes::copy_from_slice(word.as_bytes())))).await
    }

    pub async fn call(&mut self, command: Frame) -> Result<Frame> {
        let exchange = async {
            self.0.send(command).await?;
            Ok(self.0.next().await.context("the connection was closed")??)
        };
        tokio::time::timeout(REPLY_TIMEOUT, exchange).await.context("no answer in time")?
    }
}

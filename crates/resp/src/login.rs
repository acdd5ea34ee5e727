//! `AUTH` and `HELLO`, and the tunnel that follows when another host owns the tenant.

use std::{io, pin::pin, time::Duration};

use bytes::{Bytes, BytesMut};
use keelbox_chain::TenantName;
use keelbox_enclave::{Enclave, Error, Protocol, Route, Session};
use keelbox_machine::Stream;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};
use tokio_io_timeout::TimeoutWriter;

use crate::{
    channel::STALL_LIMIT,
    commands::{
        about::client_name,
        table::{is, syntax_error},
    },
    parser::integer,
    reply::{Dialect, Output, Reply, quote},
};

/// Longer than the owner takes to give up on the ledger, so that its own answer comes first.
const OWNER_ANSWER_LIMIT: Duration = Duration::from_secs(20);
const MAX_OWNER_ERROR_BYTES: usize = 64 << 10;
/// What a tunnel holds besides its client's connection: the link to the owner, and both directions' buffers.
pub const TUNNEL_BYTES: usize = 96 << 10;
/// One TLS record, in each direction.
const TUNNEL_BUFFER_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Login {
    /// A tenant's name and secret.
    pub credentials: Option<(Bytes, Bytes)>,
    pub dialect: Option<Dialect>,
    pub client_name: Option<Option<Bytes>>,
}

impl Login {
    pub fn auth(arguments: &[Bytes]) -> Result<Self, Reply> {
        match arguments {
            [name, secret] => {
                Ok(Self { credentials: Some((name.clone(), secret.clone())), ..Self::default() })
            }
            [_] => {
                Err(Reply::error("WRONGPASS give the tenant's name as the user name: AUTH <tenant> <secret>"))
            }
            _ => Err(syntax_error()),
        }
    }

    pub fn hello(arguments: &[Bytes]) -> Result<Self, Reply> {
        let Some((version, mut options)) = arguments.split_first() else { return Ok(Self::default()) };
        let dialect = match integer(version) {
            Some(2) => Dialect::Resp2,
            Some(3) => Dialect::Resp3,
            Some(_) => return Err(Reply::error("NOPROTO unsupported protocol version")),
            None => return Err(Reply::error("ERR Protocol version is not an integer or out of range")),
        };
        let mut login = Self { dialect: Some(dialect), ..Self::default() };
        loop {
            options = match options {
                [] => return Ok(login),
                [option, name, secret, rest @ ..] if is(option, "auth") => {
                    login.credentials = Some((name.clone(), secret.clone()));
                    rest
                }
                [option, name, rest @ ..] if is(option, "setname") => {
                    login.client_name = Some(client_name(name)?);
                    rest
                }
                [option, ..] => {
                    return Err(Reply::error(format_args!(
                        "ERR Syntax error in HELLO option '{}'",
                        quote(option)
                    )));
                }
            };
        }
    }
}

pub enum Admitted {
    Here(Session),
    Relayed(TenantName, Tunnel),
}

/// A connection to an owner that has accepted the client.
pub struct Tunnel {
    owner: Stream,
    /// What the owner has said so far.
    heard: Vec<u8>,
}

/// Checks the credentials, here or at the owner. `request` is the whole command that carried them, or `None` if
/// this connection must not be relayed.
pub async fn admit(
    enclave: &Enclave,
    name: &[u8],
    secret: &[u8],
    request: Option<&[Bytes]>,
) -> Result<Admitted, Reply> {
    let failure = |error| Reply::failure(&error, false);
    let name: Option<TenantName> = str::from_utf8(name).ok().and_then(|name| name.parse().ok());
    let name = name.ok_or(Error::NoSuchTenant).map_err(failure)?;
    let tenant = match request {
        None => enclave.tenant(&name).await.map_err(failure)?,
        Some(request) => match enclave.route(&name, Protocol::Records).await.map_err(failure)? {
            Route::Local(tenant) => tenant,
            Route::Relay(owner, _) => {
                let answer = timeout(OWNER_ANSWER_LIMIT, Tunnel::open(owner, request)).await;
                let lost = |error| {
                    Err(Reply::error(format_args!("TRYAGAIN the tenant's owner did not answer: {error}")))
                };
                return answer
                    .unwrap_or_else(|late| Err(late.into()))
                    .unwrap_or_else(lost)
                    .map(|tunnel| Admitted::Relayed(name, tunnel));
            }
        },
    };
    tenant.login(secret).await.map(Admitted::Here).map_err(failure)
}

impl Tunnel {
    /// If the owner turns the client away, the client stays with this host and may try another tenant.
    async fn open(mut owner: Stream, request: &[Bytes]) -> io::Result<Result<Self, Reply>> {
        let mut out = BytesMut::new();
        let mut output = Output { bytes: &mut out, dialect: Dialect::Resp2, cursors: None };
        output.number(b"*", request.len());
        request.iter().for_each(|word| output.string(word));
        owner.write_all(&out).await?;
        owner.flush().await?;
        let mut heard = Vec::new();
        while heard.len() < MAX_OWNER_ERROR_BYTES && owner.read_buf(&mut heard).await? > 0 {
            match &heard[..] {
                [b'-', error @ .., b'\r', b'\n'] => {
                    return Ok(Err(Reply::error(String::from_utf8_lossy(error))));
                }
                [b'-', ..] => {}
                _ => return Ok(Ok(Self { owner, heard })),
            }
        }
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    /// Passes bytes both ways, starting with those already read from each side, until the owner's end.
    pub async fn run(self, client: &mut Stream, unread: &[u8]) {
        let (from_client, to_client) = tokio::io::split(client);
        // Once the owner has dropped a client that takes no replies, no tenant's limit counts this connection.
        let mut to_client = pin!(TimeoutWriter::new(to_client));
        to_client.as_mut().set_timeout_pinned(Some(STALL_LIMIT));
        let (from_owner, mut to_owner) = tokio::io::split(self.owner);
        let requests = async {
            let _ = pass(unread.chain(from_client), &mut to_owner).await;
            // The owner still sends the replies that it owes, and then closes.
            let _ = to_owner.shutdown().await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = requests => {}
            _ = pass(self.heard.chain(from_owner), &mut to_client) => {}
        }
    }
}

async fn pass(mut from: impl AsyncReadExt + Unpin, to: &mut (impl AsyncWriteExt + Unpin)) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(TUNNEL_BUFFER_BYTES);
    while from.read_buf(&mut buffer).await? > 0 {
        to.write_all(&buffer).await?;
        to.flush().await?;
        buffer.clear();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_tunnel_ends_when_its_client_takes_no_replies() {
        let ((near, _client), (far, mut owner)) = (tokio::io::duplex(64), tokio::io::duplex(1024));
        owner.write_all(&[b'+'; 1024]).await.unwrap();
        drop(owner);
        let tunnel = Tunnel { owner: Box::new(far), heard: Vec::new() };
        assert!(timeout(2 * STALL_LIMIT, tunnel.run(&mut (Box::new(near) as Stream), &[])).await.is_ok());
    }
}

//! What a connection may say once it has left the Redis protocol, ahead of the protocol of volumes or in its place.
//!
//! It is for `keelbox run` and `keelbox connect`, from level 10. Each request begins with four bytes that no frame of volumes
//! can have for its length. A relay passes all of it on unread.

use std::{io, sync::Arc, time::Duration};

use keelbox_chain::RunId;
use keelbox_enclave::Session;
use keelbox_machine::Stream;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::{Server, tunnel::spurs};

/// It is answered with the length of the [`Bearings`] in two bytes, and then with those.
const WHERE: u32 = u32::MAX - 1;
/// A process's id and the spur's number follow, and then the spur.
const SPUR: u32 = u32::MAX;
/// No secret has it. It stands before and behind a process's id, which goes ahead of the secret.
const MARK: char = '\0';
/// A client that is silent for this long is gone.
const SILENCE_LIMIT: Duration = Duration::from_secs(60);

/// How clients reach one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doorway {
    /// It comes from the host's flags, so it proves nothing.
    pub address: String,
    /// The digest of the certificate that its enclave shows to a client which names no server.
    pub certificate: [u8; 32],
}

impl Doorway {
    pub fn new(address: String, certificate: &[u8]) -> Self {
        Self { address, certificate: blake3::hash(certificate).into() }
    }

    pub fn has_certificate(&self, certificate: &[u8]) -> bool {
        blake3::hash(certificate) == self.certificate
    }
}

/// What a tenant's owner says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bearings {
    pub process: RunId,
    pub doorway: Option<Doorway>,
    /// The connection that has asked goes through another host.
    pub is_relayed: bool,
}

impl Bearings {
    pub async fn ask(stream: &mut Stream) -> io::Result<Self> {
        stream.write_u32(WHERE).await?;
        stream.flush().await?;
        let mut bytes = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut bytes).await?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}

/// The first bytes of the spur with this `number`, of the process with this `id`.
pub fn spur(id: RunId, number: u64) -> Vec<u8> {
    [&SPUR.to_be_bytes()[..], &id.0, &number.to_be_bytes()].concat()
}

/// What the process with this `id` puts ahead of its secret, once it has had a spur.
pub fn name_tag(id: RunId) -> String {
    format!("{MARK}{}{MARK}", u128::from_be_bytes(id.0))
}

/// The id that a login has given, if any, and the secret itself.
pub fn split_secret(given: &[u8]) -> (Option<RunId>, &[u8]) {
    let parts = || {
        let (id, secret) = str::from_utf8(given).ok()?.strip_prefix(MARK)?.split_once(MARK)?;
        Some((Some(RunId(id.parse::<u128>().ok()?.to_be_bytes())), secret.as_bytes()))
    };
    parts().unwrap_or((None, given))
}

/// Answers the preface. Returns what it has read of the protocol of volumes, unless the connection has been a spur.
pub async fn serve(
    server: &Arc<Server>,
    session: &Session,
    stream: &mut Stream,
    is_relayed: bool,
) -> io::Result<Option<Vec<u8>>> {
    let mut has_asked = false;
    loop {
        let (mut first, mut unread) = (Vec::new(), (&mut *stream).take(4));
        session
            .ending()
            .run_until_cancelled(timeout(SILENCE_LIMIT, unread.read_to_end(&mut first)))
            .await
            .transpose()?
            .transpose()?;
        match first[..].try_into().map(u32::from_be_bytes) {
            Ok(WHERE) if !std::mem::replace(&mut has_asked, true) => {
                let (process, doorway) = (server.enclave.me().run, server.doorway.clone());
                let bytes = postcard::to_stdvec(&Bearings { process, doorway, is_relayed });
                let bytes = bytes.map_err(io::Error::other)?;
                let len = u16::try_from(bytes.len()).map_err(io::Error::other)?;
                stream.write_all(&[&len.to_be_bytes()[..], &bytes].concat()).await?;
                stream.flush().await?;
            }
            Ok(SPUR) => {
                let mut id = RunId::default();
                let ticket = async { stream.read_exact(&mut id.0).await.and(stream.read_u64().await) };
                let number = timeout(SILENCE_LIMIT, ticket).await??;
                return spurs::serve(server, session, stream, id, number).await.map(|()| None);
            }
            _ => return Ok(Some(first)),
        }
    }
}

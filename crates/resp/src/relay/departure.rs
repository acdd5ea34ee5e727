//! A client of this host's own tenant follows that tenant to its next owner.
//!
//! Only the host that holds the client's own connection ever sends its requests on. That host alone knows what the client
//! has been told, so it alone can keep a write that was answered `UNKNOWN` from passing a later one.

use std::sync::Arc;

use bytes::BytesMut;
use keelbox_chain::TenantName;
use keelbox_machine::Stream;
use tokio::time::{Instant, timeout_at};

use super::{PATIENCE, Relay, Script, Transcript, Unfinished, reconnect, turn_down};
use crate::Server;

const NO_SUCCESSOR: &[u8] = b"-FENCED the session has ended: connect again\r\n";

/// A connection whose requests have either been answered or have not run.
pub struct Departure {
    pub name: TenantName,
    /// The login, and what else shapes the connection.
    pub settings: Script,
    pub unfinished: Unfinished,
    /// The requests that have not run, of which the last may be a part.
    pub unrun: Vec<u8>,
    /// Since when the client may have been waiting.
    pub since: Instant,
}

impl Departure {
    pub async fn follow(self, server: &Arc<Server>, client: &mut Stream, unread: &[u8]) -> Option<()> {
        let Self { name, settings, unfinished, unrun, since } = self;
        let mut input = BytesMut::from(&unrun[..]);
        input.extend_from_slice(unread);
        drop(unrun);
        let mut transcript = Transcript::after(settings, unfinished);
        if transcript.is_idle() && input.is_empty() && server.enclave.env().stopping.is_cancelled() {
            return None;
        }
        let (claim, settings) = (server.enclave.env().relayed_clients.token(), transcript.settings());
        let found =
            timeout_at(since + PATIENCE, reconnect(server, &name, &settings, server.enclave.me())).await;
        let Ok(Some(mut upstream)) = found else {
            let (mut from_client, mut to_client) = tokio::io::split(client);
            return turn_down(NO_SUCCESSOR, &mut transcript, &mut input, &mut from_client, &mut to_client)
                .await;
        };
        drop((claim, settings));
        upstream.greeting.clear();
        Relay { name, upstream, transcript, since: Some(since) }.run(server, client, input).await
    }
}

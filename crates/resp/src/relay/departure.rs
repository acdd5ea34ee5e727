//! A client of this host's own tenant follows that tenant to its next owner.

use std::sync::Arc;

use bytes::BytesMut;
use keelbox_chain::TenantName;
use keelbox_machine::Stream;
use tokio::time::{Instant, timeout_at};

use super::{PATIENCE, Relay, Script, Transcript, reconnect, transcript::LEFT, turn_down, write};
use crate::Server;

const NO_SUCCESSOR: &[u8] = b"-FENCED the session has ended: connect again\r\n";

/// A connection whose requests have either been answered or have not run.
pub struct Departure {
    pub name: TenantName,
    /// The login, and what else shapes the connection.
    pub settings: Script,
    /// What has been answered of a `WATCH` or a transaction.
    pub unfinished: Script,
    /// The requests that have not run, of which the last may be a part.
    pub unrun: Vec<u8>,
    /// Since when the client may have been waiting.
    pub since: Instant,
    /// The client is another host's relay.
    pub is_relayed: bool,
}

impl Departure {
    /// `None` if it ends with no word to a relay on what has become of the requests that are unanswered.
    pub async fn follow(self, server: &Arc<Server>, client: &mut Stream, unread: &[u8]) -> Option<()> {
        let Self { name, settings, unfinished, unrun, since, is_relayed } = self;
        let mut input = BytesMut::from(&unrun[..]);
        input.extend_from_slice(unread);
        drop(unrun);
        // The other relay finds the next owner by itself, but it keeps no transaction, and perhaps no long request.
        if is_relayed && unfinished.count == 0 && Transcript::could_repeat(&input) {
            return write(client, LEFT).await.ok();
        }
        if unfinished.count == 0 && input.is_empty() && server.enclave.env().stopping.is_cancelled() {
            return None;
        }
        let claim = server.enclave.env().relayed_clients.token();
        let mut transcript = Transcript::after(settings.clone(), &unfinished);
        let script = settings.then(&unfinished);
        let found =
            timeout_at(since + PATIENCE, reconnect(server, &name, &script, server.enclave.me())).await;
        drop((script, unfinished));
        let Ok(Some(mut upstream)) = found else {
            let (mut from_client, mut to_client) = tokio::io::split(client);
            return turn_down(NO_SUCCESSOR, &mut transcript, &mut input, &mut from_client, &mut to_client)
                .await;
        };
        drop(claim);
        upstream.greeting.clear();
        transcript.is_parting = is_relayed;
        Relay { name, upstream, transcript, since: Some(since), is_relayed }.run(server, client, input).await
    }
}

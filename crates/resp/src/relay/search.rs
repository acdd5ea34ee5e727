//! Finding a tenant's owner, and logging a client in there.

use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::BytesMut;
use keelbox_chain::{Owner, TenantName};
use keelbox_enclave::{Client, OwnersClock, Protocol, Route, Tenant, Traffic};
use keelbox_machine::Stream;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, sleep, timeout},
};

use super::{
    Script,
    deadline::{self, Deadline},
    frames::Frames,
    tunnel::Preface,
};
use crate::{Server, reply::Reply};

/// Longer than the owner takes to give up on the ledger, so that its own answer comes first.
const OWNER_ANSWER_LIMIT: Duration = Duration::from_secs(20);
const MAX_GREETING_BYTES: usize = 64 << 10;
/// For how long one owner after another is tried, while they turn out to be gone.
pub const SEARCH_LIMIT: Duration = Duration::from_millis(2500);
pub const SEARCH_PAUSE: Duration = Duration::from_millis(5);

/// A connection on which an owner has accepted the client.
pub struct Upstream {
    pub stream: Stream,
    pub owner: Owner,
    pub deadline: Option<(OwnersClock, Deadline)>,
    /// Its replies to the login.
    pub greeting: BytesMut,
    /// What it has sent since. An owner that loses the tenant just after a login sends its last word in the same packet.
    pub input: BytesMut,
}

pub enum Found {
    Here(Tenant),
    Relayed(Box<Upstream>),
}

/// One client's search.
pub struct Search<'a> {
    pub server: &'a Server,
    pub client: &'a Client,
    pub name: &'a TenantName,
    pub login: &'a Script,
    /// What the client has been billed for of the requests that follow the login. `None` if the login is its own, and new.
    pub billed: Option<Traffic>,
}

impl Search<'_> {
    /// Finds the tenant, past an owner that is `stale`. If it is elsewhere, an error may be its owner's own.
    pub async fn run(mut self, mut stale: Option<Owner>) -> Result<Found, Reply> {
        let (began, enclave) = (Instant::now(), &self.server.enclave);
        loop {
            let route = enclave.route_past(self.name, Protocol::Records, stale.as_ref()).await;
            let (stream, owner, clock) = match route.map_err(|error| Reply::failure(&error, false))? {
                Route::Local(tenant) => return Ok(Found::Here(tenant)),
                Route::Relay(stream, owner, clock) => (stream, owner, clock),
            };
            stale = Some(owner.clone());
            let deadline = Deadline::default();
            let (stream, deadline) = (deadline::sending(stream, deadline.clone()), Some((clock, deadline)));
            let error = match greet(stream, owner, &self.preface(), self.login).await {
                Ok(Ok(upstream)) => return Ok(Found::Relayed(Box::new(Upstream { deadline, ..upstream }))),
                Ok(Err(error)) if !error.starts_with("FENCED") => return Err(Reply::error(error)),
                Ok(Err(error)) => error,
                Err(error) => format!("TRYAGAIN the tenant's owner did not answer: {error}"),
            };
            if began.elapsed() > SEARCH_LIMIT {
                return Err(Reply::error(error));
            }
            sleep(SEARCH_PAUSE + began.elapsed() / 8).await;
        }
    }

    /// Only the first owner that is tried may bill the client for its login.
    fn preface(&mut self) -> Preface {
        let mut unbilled = Traffic::default();
        if let Some(billed) = self.billed {
            let (requests, received_bytes) = (self.login.count as u64, self.login.bytes.len() as u64);
            unbilled = Traffic { requests, received_bytes, sent_bytes: 0 };
            unbilled += billed;
        }
        self.billed.get_or_insert_default();
        let number = self.server.tunnels_opened.fetch_add(1, Relaxed);
        Preface { client: (self.server.enclave.me().run, self.client.number()), number, unbilled }
    }
}

/// Sends the login and takes its replies. The inner error is the first of them that failed.
async fn greet(
    mut stream: Stream,
    owner: Owner,
    preface: &Preface,
    login: &Script,
) -> io::Result<Result<Upstream, String>> {
    let greeted = async {
        stream.write_all(&[&preface.encode()[..], &login.bytes].concat()).await?;
        stream.flush().await?;
        let (mut frames, mut input, mut followed, mut replies) = (Frames::default(), BytesMut::new(), 0, 0);
        while replies < login.count {
            match frames.next(&input[followed..]) {
                Some(piece) if piece.is_first && input[followed] == b'-' => {
                    let error = String::from_utf8_lossy(&input[followed + 1..followed + piece.len]);
                    return Ok(Err(error.trim_end().to_owned()));
                }
                Some(piece) => {
                    (followed, replies) = (followed + piece.len, replies + usize::from(piece.is_last))
                }
                None if input.len() < MAX_GREETING_BYTES && stream.read_buf(&mut input).await? > 0 => {}
                None => return Err(io::Error::from(io::ErrorKind::UnexpectedEof)),
            }
        }
        Ok(Ok(Upstream { stream, owner, deadline: None, greeting: input.split_to(followed), input }))
    };
    timeout(OWNER_ANSWER_LIMIT, greeted).await?
}

#[cfg(test)]
mod tests {
    use keelbox_chain::RunId;

    use super::*;
    use crate::relay::LEFT;

    #[tokio::test(start_paused = true)]
    async fn an_owners_last_word_right_after_a_login_is_no_part_of_the_greeting() {
        let (near, mut far) = tokio::io::duplex(1024);
        far.write_all(&[b"+OK\r\n", LEFT].concat()).await.unwrap();
        let run = RunId([0; 16]);
        let owner = Owner { host: "host-0".parse().unwrap(), address: String::new(), run };
        let preface = Preface { client: (run, 1), number: 0, unbilled: Traffic::default() };
        let login = Script::of(&["AUTH", "alice", "secret"]);
        let upstream = greet(Box::new(near), owner, &preface, &login).await.unwrap().unwrap();
        assert_eq!((&upstream.greeting[..], &upstream.input[..]), (&b"+OK\r\n"[..], LEFT));
    }
}

//! A Redis connection to the front end of the enclave that its client runs in.

use std::{sync::Arc, time::Duration};

use keelbox_history::{Outcome, Tenant};
use keelbox_resp::Server;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, DuplexStream},
    time::sleep,
};

use crate::{clients::Client, world::Millis};

pub(crate) struct Connection {
    pub client: Client,
    stream: BufReader<DuplexStream>,
    pub tenant: Tenant,
}

/// Makes random requests until its process dies: to queues, or else about keys that expire.
pub(crate) async fn load(
    client: Client,
    server: Arc<Server>,
    seed: u64,
    think: Millis,
    has_queues: bool,
    pops_block: bool,
) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    loop {
        if let Some(mut connection) = Connection::open(&client, &server).await {
            while !client.log.lock().is_quiet {
                let outcome = if has_queues {
                    connection.transfer(rng, pops_block).await
                } else {
                    connection.request(rng).await
                };
                if outcome != Outcome::Done {
                    break;
                }
                sleep(Duration::from_millis(rng.random_range(0..=think))).await;
            }
        }
        sleep(Duration::from_millis(rng.random_range(1..500))).await;
    }
}

impl Connection {
    pub async fn open(client: &Client, server: &Arc<Server>) -> Option<Self> {
        let known = client.connect().await.ok()?;
        let (ours, theirs) = tokio::io::duplex(4096);
        server.attach(Box::new(theirs));
        let mut connection =
            Self { client: client.clone(), stream: BufReader::new(ours), tenant: known.tenant };
        let login = format!("AUTH {} {}", client.name, known.session.secret().as_str());
        (connection.call(&login).await? == "+OK").then_some(connection)
    }

    /// The last line of the reply. No string may have a line end in it.
    pub async fn call(&mut self, request: &str) -> Option<String> {
        self.stream.write_all(format!("{request}\r\n").as_bytes()).await.ok()?;
        let (mut line, mut lines_left) = (String::new(), 1_usize);
        while lines_left > 0 {
            line.clear();
            self.stream.read_line(&mut line).await.ok().filter(|count| *count > 0)?;
            lines_left -= 1;
            match (&line[..1], line[1..].trim_end().parse::<usize>()) {
                ("*", Ok(items)) => lines_left += items,
                ("$", Ok(_)) => lines_left += 1,
                _ => {}
            }
        }
        Some(line.trim_end().to_owned())
    }

    /// The same, or what became of a request that a fault has failed.
    pub async fn try_call(&mut self, request: &str) -> Result<String, Outcome> {
        let reply = self.call(request).await.ok_or(Outcome::Unknown)?;
        match reply.split(' ').next().unwrap_or_default() {
            "-UNKNOWN" => Err(Outcome::Unknown),
            "-TRYAGAIN" | "-FENCED" | "-REFUSED" | "-OOM" | "-NOGROUP" => Err(Outcome::Rejected),
            error if error.starts_with('-') => panic!("{request} got {reply:?}"),
            _ => Ok(reply),
        }
    }
}

//! A tenant that makes small requests at a steady pace, and notes every wait and error.

use super::{abuse::Login, files::BUCKET};
use crate::client::records::{Connection, show};
use crate::client::{Dialler, Endpoint, files::S3};
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

const CLIENTS: usize = 8;
/// A new connection must get through too. Its wait is left out of the percentile.
const WRITES_PER_CONNECTION: usize = 15;
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Seen {
    /// By the kind of request, since they differ in what they must wait for.
    waits: BTreeMap<&'static str, Vec<Duration>>,
    pub errors: Vec<String>,
}

pub struct Watch {
    stop: CancellationToken,
    clients: JoinSet<Seen>,
}

pub fn watch(dialler: &Dialler, endpoint: Endpoint, login: Login) -> Watch {
    let (stop, mut clients) = (CancellationToken::new(), JoinSet::new());
    for index in 0..CLIENTS {
        let (dialler, endpoint, login, stop) =
            (dialler.clone(), endpoint.clone(), login.clone(), stop.clone());
        clients.spawn(async move {
            let mut client =
                Client { dialler, login, key: format!("quiet-{index}"), stop, seen: Seen::default() };
            while !client.stop.is_cancelled() {
                let ended = match index % 4 {
                    0 => client.files(&endpoint.files).await,
                    _ => client.records(&endpoint.records).await,
                };
                client.seen.errors.extend(ended.err().map(|error| format!("{error:#}")));
                tokio::time::sleep(PAUSE).await;
            }
            client.seen
        });
    }
    Watch { stop, clients }
}

impl Watch {
    pub async fn stop(self) -> Seen {
        self.stop.cancel();
        let mut all = Seen::default();
        for seen in self.clients.join_all().await {
            for (kind, waits) in seen.waits {
                all.waits.entry(kind).or_default().extend(waits);
            }
            all.errors.extend(seen.errors);
        }
        all
    }
}

struct Client {
    dialler: Dialler,
    login: Login,
    key: String,
    stop: CancellationToken,
    seen: Seen,
}

impl Client {
    async fn records(&mut self, address: &str) -> Result<()> {
        let Login { name, secret } = &self.login;
        let (mut connection, answer) =
            Connection::login(&self.dialler, address, name, secret).await.context("logging in")?;
        ensure!(show(&answer) == "OK", "AUTH got {}", show(&answer));
        for value in values(&self.stop) {
            let reply = show(
                &self.seen.time("SET", connection.say(&["SET", &self.key, &value])).await.context("SET")?,
            );
            ensure!(reply == "OK", "SET got {reply}");
            let reply =
                show(&self.seen.time("GET", connection.say(&["GET", &self.key])).await.context("GET")?);
            ensure!(reply.trim_matches('"') == value, "GET got {reply}");
        }
        Ok(())
    }

    async fn files(&mut self, address: &str) -> Result<()> {
        let mut s3 = S3::open(&self.dialler, address, BUCKET, &self.login.name, &self.login.secret)
            .await
            .context("connecting to S3")?;
        for value in values(&self.stop) {
            let put =
                self.seen.time("S3 PUT", s3.put(&self.key, value.clone().into())).await.context("S3 PUT")?;
            ensure!(put.status().is_success(), "PUT got {} {}", put.status(), put.body().escape_ascii());
            let got = self.seen.time("S3 GET", s3.get(&self.key)).await.context("S3 GET")?;
            ensure!(got.body() == &value, "GET got {} {}", got.status(), got.body().escape_ascii());
        }
        Ok(())
    }
}

fn values(stop: &CancellationToken) -> impl Iterator<Item = String> {
    (0..WRITES_PER_CONNECTION).take_while(|_| !stop.is_cancelled()).map(|index| index.to_string())
}

impl Seen {
    async fn time<T>(&mut self, kind: &'static str, request: impl Future<Output = T>) -> T {
        let start = Instant::now();
        let answer = request.await;
        self.waits.entry(kind).or_default().push(start.elapsed());
        tokio::time::sleep(PAUSE).await;
        answer
    }
}

impl fmt::Display for Seen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all: Vec<_> = self.waits.values().flatten().copied().collect();
        let (answers, errors) = (all.len(), self.errors.len());
        let kinds: Vec<_> =
            self.waits.iter().map(|(kind, waits)| format!("{kind} {}", percentiles(waits.clone()))).collect();
        write!(f, "{answers} answers, {}, {errors} errors ({})", percentiles(all), kinds.join("; "))
    }
}

fn percentiles(mut waits: Vec<Duration>) -> String {
    waits.sort_unstable();
    let percentile = |share: usize| waits.get(waits.len() * share / 100).copied().unwrap_or_default();
    format!("p50 {:.0?}, p99 {:.0?}", percentile(50), percentile(99))
}

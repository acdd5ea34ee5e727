//! One client of a tenant's files: uploads, whole and in parts, downloads and deletes of a few names.

use super::{Workload, millis, request::key_name};
use crate::client::files::{Answer, S3};
use crate::client::{outcome_of, value};
use crate::recorder::Recorder;
use hyper::StatusCode;
use keelbox_history::{Key, Operation, Outcome, Step, Tenant};
use rand::{Rng, rngs::StdRng};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::time::sleep;

pub(super) const FILES_PER_TENANT: u64 = 5;
const REQUESTS_PER_CONNECTION: usize = 8;

pub(super) struct Session<'a> {
    recorder: &'a Recorder,
    tenant: Tenant,
    secret: String,
    s3: S3,
}

pub(super) async fn client(workload: Arc<Workload>, tenant: Tenant, mut rng: StdRng) {
    while workload.goes_on(tenant).await {
        sleep(millis(&mut rng, 20..150)).await;
        let Some(mut session) = Session::open(&workload.recorder, tenant, &mut rng).await else { continue };
        for _ in 0..REQUESTS_PER_CONNECTION {
            let key = Key::File(rng.random_range(0..FILES_PER_TENANT));
            let outcome = match rng.random_range(0..20) {
                0..10 => session.get(key).await,
                10 => session.write(key, None, false).await,
                choice => session.write(key, Some(workload.recorder.unique()), choice < 14).await,
            };
            if outcome != Outcome::Done || workload.stop.is_cancelled() {
                break;
            }
            sleep(millis(&mut rng, 0..300)).await;
        }
    }
}

fn element<'a>(answer: &'a Answer, name: &str) -> Option<&'a str> {
    let (_, rest) = str::from_utf8(answer.body()).ok()?.split_once(&format!("<{name}>"))?;
    rest.split('<').next()
}

impl<'a> Session<'a> {
    /// Connects through any host, and creates the run's bucket if that is still to do.
    pub async fn open(recorder: &'a Recorder, tenant: Tenant, rng: &mut StdRng) -> Option<Self> {
        let (account, address) = (recorder.account(tenant), recorder.any_endpoint(rng).files);
        let secret = account.secret.lock().clone();
        let mut s3 =
            S3::open(&recorder.dialler, &address, &recorder.prefix, &account.name, &secret).await.ok()?;
        if !account.has_bucket.load(Relaxed) {
            let status = s3.create_bucket().await.ok()?.status();
            (status.is_success() || status == StatusCode::CONFLICT).then_some(())?;
            account.has_bucket.store(true, Relaxed);
        }
        Some(Self { recorder, tenant, secret, s3 })
    }

    pub async fn get(&mut self, key: Key) -> Outcome {
        let invoked = self.recorder.now();
        let (steps, outcome) = match self.s3.get(&key_name("file", key)).await {
            Ok(answer) if answer.status() == StatusCode::OK => {
                (vec![Step::Read(key, Some(value::decode(key, answer.body())))], Outcome::Done)
            }
            Ok(answer) if element(&answer, "Code") == Some("NoSuchKey") => {
                (vec![Step::Read(key, None)], Outcome::Done)
            }
            Ok(answer) => (Vec::new(), self.interpret(invoked, &answer)),
            Err(_) => (Vec::new(), Outcome::Unknown),
        };
        self.record(invoked, steps, outcome)
    }

    async fn write(&mut self, key: Key, stamp: Option<u64>, in_parts: bool) -> Outcome {
        let (name, body) = (key_name("file", key), stamp.map(|stamp| value::encode(key, stamp)));
        let invoked = self.recorder.now();
        let answer = match body {
            None => self.s3.delete(&name).await,
            Some(body) if in_parts => self.s3.put_in_parts(&name, body).await,
            Some(body) => self.s3.put(&name, body).await,
        };
        let outcome = match answer {
            // Completing an upload may fail after the status line has gone out.
            Ok(answer) if answer.status().is_success() && element(&answer, "Code").is_none() => Outcome::Done,
            Ok(answer) => self.interpret(invoked, &answer),
            Err(_) => Outcome::Unknown,
        };
        self.record(invoked, vec![Step::Write(key, stamp)], outcome)
    }

    /// A server error names its cause with the same first word as for records.
    fn interpret(&self, invoked: std::time::Duration, answer: &Answer) -> Outcome {
        let (code, message) =
            (element(answer, "Code").unwrap_or(""), element(answer, "Message").unwrap_or(""));
        let error = match answer.status() {
            StatusCode::FORBIDDEN if code == "QuotaExceeded" => format!("OOM {message}"),
            StatusCode::FORBIDDEN => format!("WRONGPASS {code}: {message}"),
            status if !status.is_client_error() && outcome_of(message).is_some() => message.into(),
            status => format!("{status} {code}: {message}"),
        };
        self.recorder.interpret(self.tenant, &self.secret, invoked, &error)
    }

    fn record(&self, invoked: std::time::Duration, steps: Vec<Step>, outcome: Outcome) -> Outcome {
        let (tenant, connection, returned) = (self.tenant, self.recorder.unique(), self.recorder.now());
        self.recorder.record(Operation { tenant, connection, invoked, returned, steps, outcome });
        outcome
    }
}

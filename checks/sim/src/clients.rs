//! Clients. They run inside each enclave, on the tenant API, and so ask clones and fenced owners too.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use keelbox_chain::TenantName;
use keelbox_enclave::{Enclave, Error, Session, Space, Txn, files::FileError};
use keelbox_history::{Key, Outcome, Promise, Receipt, Step, Tenant, Value};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;

use crate::{
    log::Log,
    values::{decode, encode, name},
    world::Millis,
};

pub(crate) const RECORDS_PER_FILE: u64 = 8;
/// The longest that a client waits after an error, and between the pieces of a slow transfer.
const BACKOFF_MILLIS: Millis = 500;
const DAWDLE_MILLIS: Millis = 80;
const UPLOAD_PIECE_BYTES: usize = 1500;
const EXTENT_BYTES: usize = 1024;

/// One request. Its writes get fresh values.
#[derive(Clone, Copy, Debug)]
pub enum Request {
    Put(u64),
    Get(u64),
    Delete(u64),
    /// Reads and writes a record and its partner in one transaction.
    SwapPair(u64),
    GetPair(u64),
    /// Reads a record, and checks in the same transaction that a scan and the count agree with it.
    Survey(u64),
    /// Writes the value ahead, and names it this much later.
    Stage(u64, Millis),
    /// Takes a handle on the value, and reads it this much later.
    GetSlowly(u64, Millis),
    /// Streams a file in, with this pause after each piece.
    Upload(u64, Millis),
    Download(u64, Millis),
    RemoveFile(u64),
}

impl Request {
    fn draw(rng: &mut SmallRng, records: u64) -> Self {
        // Half of the traffic goes to a few records, so that requests meet.
        let among = if rng.random() { records / 6 } else { records };
        let (record, file) = (rng.random_range(0..among), rng.random_range(0..records / RECORDS_PER_FILE));
        let pause = rng.random_range(0..DAWDLE_MILLIS);
        match rng.random_range(0..40) {
            0..12 => Self::Put(record),
            12..21 => Self::Get(record),
            21 => Self::Survey(record),
            22..24 => Self::Delete(record),
            24..28 => Self::SwapPair(record),
            28..31 => Self::GetPair(record),
            31..33 => Self::Stage(record, pause),
            33..35 => Self::GetSlowly(record, pause),
            35..37 => Self::Upload(file, pause),
            37..39 => Self::Download(file, pause),
            _ => Self::RemoveFile(file),
        }
    }

    /// The keys that it reads, and then what it writes.
    fn plan(self, value: Value) -> (Vec<Key>, Vec<(Key, Option<Value>)>) {
        let pair = |record| vec![Key::Record(record), Key::Record(record ^ 1)];
        match self {
            Self::Put(record) | Self::Stage(record, _) => (vec![], vec![(Key::Record(record), Some(value))]),
            Self::Get(record) | Self::Survey(record) | Self::GetSlowly(record, _) => {
                (vec![Key::Record(record)], vec![])
            }
            Self::Delete(record) => (vec![], vec![(Key::Record(record), None)]),
            Self::SwapPair(record) => {
                (pair(record), pair(record).into_iter().map(|key| (key, Some(value))).collect())
            }
            Self::GetPair(record) => (pair(record), vec![]),
            Self::Upload(file, _) => (vec![], vec![(Key::File(file), Some(value))]),
            Self::Download(file, _) => (vec![Key::File(file)], vec![]),
            Self::RemoveFile(file) => (vec![], vec![(Key::File(file), None)]),
        }
    }

    /// Returns what each key that it reads held.
    async fn send(self, session: &Session, value: Value) -> Result<Vec<Option<Bytes>>, FileError> {
        let pause = |millis| sleep(Duration::from_millis(millis));
        Ok(match self {
            Self::Stage(record, millis) => {
                let key = Key::Record(record);
                let blob = session.stage(encode(key, value)).await?;
                pause(millis).await;
                session.transact(move |txn| txn.put_blob(Space::Records, &name(key), blob.clone())).await?;
                vec![]
            }
            Self::Survey(record) => {
                let key = name(Key::Record(record));
                let body = move |txn: &mut Txn| {
                    let (found, rows) =
                        (txn.get(Space::Records, &key)?, txn.scan(Space::Records, b"", usize::MAX)?);
                    let agree = rows.is_sorted_by(|(a, _), (b, _)| a < b)
                        && rows.len() as u64 == txn.count(Space::Records)?
                        && rows.iter().find(|(row, _)| *row == key).map(|(_, blob)| blob.len())
                            == found.as_ref().map(Bytes::len);
                    // Empty bytes are no write's value, so the checker objects to them.
                    Ok(vec![if agree { found } else { Some(Bytes::new()) }])
                };
                session.transact(body).await?
            }
            Self::GetSlowly(record, millis) => {
                let blob =
                    session.transact(move |txn| txn.blob(Space::Records, &name(Key::Record(record)))).await?;
                pause(millis).await;
                let Some(blob) = blob else { return Ok(vec![None]) };
                vec![Some(session.read(&blob).await?)]
            }
            Self::Upload(file, millis) => {
                let mut writer = session.files().writer().with_extent_bytes(EXTENT_BYTES);
                for piece in encode(Key::File(file), value).chunks(UPLOAD_PIECE_BYTES) {
                    writer.write(Bytes::copy_from_slice(piece)).await?;
                    pause(millis).await;
                }
                session.files().put(&name(Key::File(file)), writer.finish().await?).await?;
                vec![]
            }
            Self::Download(file, millis) => {
                match session.files().open(&name(Key::File(file)), 0..u64::MAX).await {
                    Err(FileError::NotFound) => vec![None],
                    opened => {
                        pause(millis).await;
                        vec![Some(opened?.1.try_collect::<Vec<_>>().await?.concat().into())]
                    }
                }
            }
            Self::RemoveFile(file) => session.files().remove(&name(Key::File(file))).await.map(|_| vec![])?,
            _ => {
                let (reads, writes) = self.plan(value);
                let body = move |txn: &mut Txn| {
                    let found = reads
                        .iter()
                        .map(|key| txn.get(Space::Records, &name(*key)))
                        .collect::<Result<_, _>>()?;
                    for &(key, value) in &writes {
                        match value {
                            Some(value) => txn.put(Space::Records, &name(key), encode(key, value))?,
                            None => drop(txn.delete(Space::Records, &name(key))?),
                        }
                    }
                    Ok(found)
                };
                session.transact(body).await?
            }
        })
    }
}

/// A way into one tenant at one enclave.
#[derive(Clone)]
pub struct Client {
    pub(crate) enclave: Enclave,
    pub(crate) name: TenantName,
    pub(crate) log: Log,
    /// Its enclave runs on a copied disk with no mirror to heal from, and so is right to refuse.
    pub(crate) may_be_refused: bool,
}

pub(crate) struct Connection {
    pub session: Session,
    pub tenant: Tenant,
    number: u64,
}

/// Logs in, makes one request, and logs it.
pub async fn perform(client: Client, request: Request) -> Result<(), Error> {
    client.request(&client.connect().await?, request).await
}

impl Client {
    pub(crate) async fn connect(&self) -> Result<Connection, Error> {
        let session = async { self.enclave.tenant(&self.name).await?.session().await }.await;
        let mut log = self.log.lock();
        let number = log.fresh_number();
        let session = session.inspect_err(|error| {
            if let (Error::Refused(_), Some(tenant)) = (error, log.newest(&self.name)) {
                let login = log.begin(tenant, number, Vec::new());
                log.end(login, Vec::new(), self.outcome(error));
            }
        })?;
        let served = self.enclave.report_of(&self.name).and_then(|report| report.served);
        let id = served.expect("a tenant that has just given a session is served").head.tenant();
        log.secrets.entry(self.name.clone()).or_default().insert(session.secret().as_str().to_owned());
        Ok(Connection { session, tenant: log.number(&self.name, id), number })
    }

    fn outcome(&self, error: &Error) -> Outcome {
        tracing::debug!(tenant = %self.name, ?error);
        match error {
            Error::Refused(_) if !self.may_be_refused => Outcome::Refused,
            Error::Fenced(_) => Outcome::Fenced,
            Error::TryAgain(_) => Outcome::TryAgain,
            Error::Unknown(_) => Outcome::Unknown,
            _ => Outcome::Rejected,
        }
    }

    async fn request(&self, connection: &Connection, request: Request) -> Result<(), Error> {
        let Connection { session, tenant, number } = connection;
        let value = self.log.lock().fresh_number();
        let (reads, writes) = request.plan(value);
        let index = self.log.lock().begin(
            *tenant,
            *number,
            writes.iter().map(|&(key, value)| Step::Write(key, value)).collect(),
        );
        let is_retired = self.log.lock().retired.contains(session.secret().as_str());
        let answer = request.send(session, value).await.map_err(|error| match error {
            FileError::Tenant(error) => error,
            other => Error::TryAgain(other.to_string()),
        });
        let mut log = self.log.lock();
        let found = answer.inspect_err(|error| log.end(index, Vec::new(), self.outcome(error)))?;
        let read =
            |(key, bytes): (Key, Option<Bytes>)| Step::Read(key, bytes.map(|bytes| decode(key, &bytes)));
        log.end(index, reads.into_iter().zip(found).map(read).collect(), Outcome::Done);
        if is_retired {
            log.violate(
                Promise::Interface,
                format!("{} served a session whose secret had been ended", self.name),
            );
        }
        Ok(())
    }

    async fn receipt(&self, &Connection { ref session, tenant, number }: &Connection) -> Result<(), Error> {
        let invoked = self.log.lock().now();
        let record = keelbox_history::Published::of(&session.receipt().await?.last);
        let mut log = self.log.lock();
        let returned = log.now();
        log.receipts.push(Receipt { tenant, connection: number, invoked, returned, record });
        Ok(())
    }

    /// Makes random requests until its process dies.
    pub(crate) async fn load(self, seed: u64, think: Millis, records: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        loop {
            if !self.log.lock().is_quiet
                && let Ok(connection) = self.connect().await
            {
                while !self.log.lock().is_quiet
                    && self.request(&connection, Request::draw(rng, records)).await.is_ok()
                {
                    if rng.random_ratio(1, 12) && self.receipt(&connection).await.is_err() {
                        break;
                    }
                    // A third of the requests follow at once, which keeps several commits in flight.
                    let pause = if rng.random_ratio(1, 3) { 0 } else { rng.random_range(0..=think) };
                    sleep(Duration::from_millis(pause)).await;
                }
            }
            sleep(Duration::from_millis(rng.random_range(1..BACKOFF_MILLIS))).await;
        }
    }
}

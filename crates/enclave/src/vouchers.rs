//! The counts that hosts keep for each other, so that whoever reads a tenant's usage finds it no lower than the last reader did.
//!
//! A reader carries each host's counts to other hosts as a **voucher**, which only an enclave can make. A host keeps the highest
//! that it has been given of each counter, and shows them to every reader.

use std::{collections::BTreeMap, io, path::Path, sync::Arc};

use keelbox_chain::{HostName, RunId};
use keelbox_ledger_client::{Billed, MAX_COUNTERS};
use keelbox_machine::Machine;
use keelbox_seal::{Keyring, TaggedFile};
use serde::{Deserialize, Serialize};
use tokio::{sync::Mutex, time::timeout};

use crate::usage::{Counts, SAVE_DEADLINE, Totals, keep_highest, sum_of};

const FILE: &str = "usage-kept";
/// The file is this, a tag on the rest, and a [`Kept`] in postcard.
const KEPT_MAGIC: &[u8] = b"keelbox usage kept 1\n";
const KEPT_KEY_CONTEXT: &str = "keelbox kept usage key v1";

/// Each counter's host and totals.
type Kept = BTreeMap<(HostName, RunId), Totals>;

/// An enclave's word that `host` has counted at least this much.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub host: HostName,
    pub counts: Counts,
    tag: [u8; 32],
}

impl Voucher {
    /// What the ledger should have of a host that holds these.
    pub fn billed(held: &[Self]) -> Billed {
        let sums = held.iter().map(|it| (it.counts.counter, sum_of(&it.counts.totals)));
        sums.filter(|(_, sum)| *sum > 0).take(MAX_COUNTERS).collect()
    }
}

pub struct Vouchers {
    machine: Machine,
    me: HostName,
    keys: Keyring,
    file: Arc<Mutex<TaggedFile>>,
    /// Its own counts, as a reader was last given them.
    shown: parking_lot::Mutex<Option<Counts>>,
}

impl Vouchers {
    pub(crate) fn new(machine: &Machine, dir: &Path, keys: &Keyring, me: &HostName) -> Self {
        let key = keys.own_key(KEPT_KEY_CONTEXT);
        let file = TaggedFile { disk: machine.disk.clone(), path: dir.join(FILE), magic: KEPT_MAGIC, key };
        Self {
            machine: machine.clone(),
            me: me.clone(),
            keys: keys.clone(),
            file: Arc::new(file.into()),
            shown: None.into(),
        }
    }

    /// One for this host's `own` counts, and then those that it keeps, if its disk gives them.
    pub async fn all(&self, own: Counts) -> Vec<Voucher> {
        *self.shown.lock() = Some(own.clone());
        self.with_kept(own).await
    }

    /// Of its own counts it has only those that were shown, since no other host can have later ones. `None` until some are.
    pub async fn billed(&self) -> Option<Billed> {
        let shown = self.shown.lock().clone()?;
        Some(Voucher::billed(&self.with_kept(shown).await))
    }

    async fn with_kept(&self, own: Counts) -> Vec<Voucher> {
        let kept = self.with_file(read).await.unwrap_or_default().into_iter();
        let kept = kept.map(|((host, counter), totals)| (host, Counts { counter, totals }));
        let vouch = |(host, counts)| Voucher {
            tag: self.keys.voucher_key(&host).tag(&bytes_of(&counts)),
            host,
            counts,
        };
        [(self.me.clone(), own)].into_iter().chain(kept).map(vouch).collect()
    }

    /// Returns once they are durable. Fails if no enclave has made one of them.
    pub async fn keep(&self, vouchers: Vec<Voucher>) -> io::Result<()> {
        if !vouchers
            .iter()
            .all(|it| self.keys.voucher_key(&it.host).has_tagged(&bytes_of(&it.counts), &it.tag))
        {
            return Err(io::Error::other("no host has vouched for those counts"));
        }
        self.with_file(|file| {
            let before = read(file)?;
            let mut kept = before.clone();
            for Voucher { host, counts, .. } in vouchers {
                keep_highest(kept.entry((host, counts.counter)).or_default(), counts.totals);
            }
            if kept == before { Ok(()) } else { file.write(&kept) }
        })
        .await
    }

    async fn with_file<T: Send + 'static>(
        &self,
        job: impl FnOnce(&TaggedFile) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let done = async {
            let file = self.file.clone().lock_owned().await;
            self.machine.blocking(move || job(&file)).await
        };
        timeout(SAVE_DEADLINE, done).await?
    }
}

fn bytes_of(counts: &Counts) -> Vec<u8> {
    postcard::to_stdvec(counts).expect("counts can be encoded")
}

/// A damaged file counts as empty, and the next reader fills it again.
fn read(file: &TaggedFile) -> io::Result<Kept> {
    match file.bytes() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Kept::new()),
        bytes => Ok(file.decode(&bytes?).unwrap_or_default()),
    }
}

#[cfg(test)]
mod tests {
    use keelbox_chain::TenantId;
    use keelbox_machine::memory::MemoryDisk;

    use super::*;
    use crate::Traffic;

    #[tokio::test]
    async fn a_reader_can_neither_raise_nor_lower_what_a_host_keeps() {
        let [counter, keeper] = ["a", "b"].map(|host| {
            let keys = Keyring::from_bytes([3; 32], host);
            Vouchers::new(&MemoryDisk::new(0).machine(), "/".as_ref(), &keys, &host.parse().unwrap())
        });
        let counts = |requests| Counts {
            counter: RunId([1; 16]),
            totals: [(TenantId([7; 16]), Traffic { requests, ..Traffic::default() })].into(),
        };
        let (older, newer) = (counter.all(counts(1)).await, counter.all(counts(2)).await);
        keeper.keep(newer.clone()).await.unwrap();
        keeper.keep(older).await.unwrap();
        keeper.keep(vec![Voucher { counts: counts(3), ..newer[0].clone() }]).await.unwrap_err();
        assert_eq!(keeper.all(counts(0)).await[1..], newer);
    }
}

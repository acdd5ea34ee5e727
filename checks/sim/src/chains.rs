//! Checks on what the ledger holds at the end of a run.

use futures::TryStreamExt;
use keelbox_chain::{Head, Record};
use keelbox_history::{Promise, Published};

use crate::{Fleet, world::Millis};

/// Longer than any run lasts, with all its clock jumps.
const LASTING_RETENTION_MILLIS: Millis = 3_600_000;

impl Fleet {
    /// The retained records of the chain that ends in `head`.
    pub fn chain(&mut self, head: &Head) -> Result<Vec<Record>, String> {
        let history = self.ledger.history(head).try_concat();
        let history = self.administer(|_| history);
        self.wait(history).ok_or("the ledger does not answer")?.map_err(|error| error.to_string())
    }

    /// Logs a tenant's chain for the checker, and checks that nothing under retention has gone.
    pub(crate) fn log_chain(&mut self, tenant: usize) {
        let (began, mut read) = (self.log.lock().now(), Err(String::new()));
        // Records may expire while they are read, and a replica may still be refilling its history.
        self.run_until(|fleet| {
            read = match fleet.head(tenant) {
                Ok(head) => fleet.chain(&head).map(|records| Some((head, records))),
                Err(keelbox_enclave::Error::NoSuchTenant) => Ok(None),
                Err(error) => Err(error.to_string()),
            };
            read.is_ok()
        });
        let (name, mut log) = (&self.names[tenant], self.log.lock());
        let (head, records) = match read {
            Ok(Some(chain)) => chain,
            Ok(None) => return,
            Err(error) => {
                return log.violate(Promise::Anchored, format!("the chain of {name} is unreadable: {error}"));
            }
        };
        let owners: Vec<_> =
            records.iter().filter_map(Record::fence).map(|fence| &fence.descriptor.owner.host).collect();
        let keeps_anchors = self.shape.retention.anchors.as_millis() >= LASTING_RETENTION_MILLIS.into();
        // A reinstatement skips the generations that the ledger had lost.
        let fences = records.iter().filter(|record| record.fence().is_some()).map(Published::of);
        let (skipped, _) = fences.fold((0, 0), |(skipped, before), fence| {
            let skips = if fence.is_reinstatement() { fence.generation - before - 1 } else { 0 };
            (skipped + skips, fence.generation)
        });
        // Raft may skip slots within a generation, but it takes each one's last anchor.
        let lacks_a_last_anchor =
            |pair: &[Record]| pair[1].fence().is_some() && pair[1].previous() != pair[0].hash();
        if owners.len() as u64 + skipped != head.generation().number
            || keeps_anchors && records.windows(2).any(lacks_a_last_anchor)
        {
            log.violate(
                Promise::Anchored,
                format!("the ledger has dropped records of {name} that are under retention"),
            );
        }
        log.count("fences", head.generation().number);
        log.count("changes of owner", owners.windows(2).filter(|pair| pair[0] != pair[1]).count() as u64);
        let number = log.number(name, head.tenant());
        log.chains.insert(number, (began, records.iter().map(Published::of).collect()));
    }
}

//! The end of every run: with the faults gone, each tenant must come back, with all that it acknowledged.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use keelbox_enclave::Error;
use keelbox_history::{
    Expect, Expectation, History, Promise, Receipt, Report, Tolerance, check, check_expiry, check_queues,
};
use keelbox_machine::memory::Loss;
use rand::Rng;

use crate::{Fleet, Request, Run, clients::RECORDS_PER_FILE, world::Millis};

const REQUESTS_AT_ONCE: usize = 256;
const RETRY_MILLIS: Millis = 100;
/// A packet takes at least a millisecond.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(2);
/// An idle process sees its clock a little late, and a replica's estimate can be off by a message's delay.
const LEDGER_CLOCK_ERROR: Duration = Duration::from_millis(50);

impl Fleet {
    /// Starts whatever is down, checks that every tenant is served, reads everything back, and gives the verdict.
    pub fn finish(mut self) -> Run {
        self.recover();
        self.verdict()
    }

    /// The same after faults that leave the ledger every entry. A forcing would pass unseen, since all hosts are back.
    pub(crate) fn finish_unforced(mut self) -> Run {
        self.recover();
        if self.replicas.iter().any(|&it| !self.status(it).forcings.is_empty()) {
            self.log.lock().violate(Promise::Live, "a ledger that has lost nothing was forced".into());
        }
        self.verdict()
    }

    fn recover(&mut self) {
        self.world.net.mend_all();
        self.end_clones();
        self.end_twin();
        self.start_all();
        let is_back = self.serve_everyone(&[Request::Delete(0), Request::Put(1)])
            && (self.shape.copies == 1 || !self.forfeit.is_empty() || self.await_repair());
        let blackout = is_back && self.world.rng.random();
        if blackout {
            self.log.lock().tell("the last blackout".into());
            self.sites().into_iter().for_each(|site| self.world.cut_power(site, Loss::All));
            self.is_loaded = false;
            self.start_all();
        }
        let files = (0..self.shape.records / RECORDS_PER_FILE).map(|file| Request::Download(file, 0));
        let reads = (0..self.shape.records).map(Request::Get).chain(files);
        if is_back && self.serve_everyone(&reads.collect::<Vec<_>>()) {
            (0..self.names.len()).for_each(|tenant| self.log_chain(tenant));
            self.check_rekeys();
            // A host looks for leftovers soon after it starts, and seldom after that.
            if blackout && self.exposed.is_empty() && self.world.rng.random_ratio(1, 3) {
                self.await_tidying();
            }
        }
    }

    /// Has every tenant that exists answer all of `requests`, at whichever host owns it.
    fn serve_everyone(&mut self, requests: &[Request]) -> bool {
        (0..self.names.len()).all(|tenant| {
            let name = self.names[tenant].clone();
            let mut last = Ok(());
            let is_served = self.forfeit.contains(&name)
                || self.run_until(|fleet| {
                    fleet.start_all();
                    last =
                        requests.chunks(REQUESTS_AT_ONCE).try_for_each(|some| fleet.ask_owner(tenant, some));
                    fleet.run_for(if last.is_ok() { 0 } else { RETRY_MILLIS });
                    matches!(last, Ok(()) | Err(Error::NoSuchTenant | Error::Quota))
                });
            if !is_served {
                self.log.lock().violate(Promise::Live, format!("{name} is still not served: {last:?}"));
            }
            is_served
        })
    }

    /// Sends `requests` together to the host that the ledger names.
    pub fn ask_owner(&mut self, tenant: usize, requests: &[Request]) -> Result<(), Error> {
        let head = self.head(tenant)?;
        let owner = self.site_of(&head.descriptor().owner.host).filter(|owner| self.world.is_up(*owner));
        let owner = owner.ok_or(Error::TryAgain("the owner is down".into()))?;
        let sent: Vec<_> = requests.iter().map(|request| self.send(owner, tenant, *request)).collect();
        sent.into_iter().map(|sent| self.answer(sent)).collect::<Vec<_>>().into_iter().collect()
    }

    /// The verdict on the keys that expire. `start` is how long after its acknowledgement a lifetime may begin.
    pub fn check_expiry(&self, start: Option<Millis>) -> Report {
        let (mut report, start) = (Report::default(), start.map(Duration::from_millis));
        check_expiry(&self.log.lock().timed, Tolerance { clock: LEDGER_CLOCK_ERROR, start }, &mut report);
        report
    }

    /// Every push and pop so far.
    pub fn queued(&self) -> Vec<keelbox_history::Queued> {
        self.log.lock().queued.clone()
    }

    pub fn check_queues(&self) -> Report {
        let mut report = Report::default();
        check_queues(&self.log.lock().queued, &mut report);
        report
    }

    fn verdict(mut self) -> Run {
        // Each process leaves its counters as it ends.
        self.sites().into_iter().for_each(|site| self.world.kill(site));
        let queues = self.check_queues();
        let expiry = self.check_expiry(Some(keelbox_enclave::COMMIT_WINDOW.as_millis() as Millis));
        let mut log = self.log.lock();
        let (until, operations) = (log.now(), std::mem::take(&mut log.operations));
        let spared = (0..).zip(&log.tenants).filter(|(_, (name, _))| !self.exposed.contains(name));
        let expectations = spared.map(|(tenant, _)| Expectation {
            tenant,
            from: Duration::ZERO,
            until,
            expect: Expect::NotRefused,
            cause: "a good copy always existed".into(),
        });
        let predates_reading = |receipt: &Receipt| {
            log.chains.get(&receipt.tenant).is_none_or(|(began, _)| receipt.returned < *began)
        };
        let history = History {
            expectations: expectations.collect(),
            operations,
            ledger_round_trip: LEAST_ROUND_TRIP,
            receipts: log.receipts.iter().filter(|it| predates_reading(it)).cloned().collect(),
            chains: log.chains.iter().map(|(tenant, (_, chain))| (*tenant, chain.clone())).collect(),
        };
        let mut report = check(&history);
        report.merge(expiry);
        log.count("pops checked", queues.checks(Promise::Durable));
        report.merge(queues);
        log.violations.drain(..).for_each(|violation| report.add(violation));

        let mut fingerprint = DefaultHasher::new();
        self.world.net.fingerprint().hash(&mut fingerprint);
        history
            .operations
            .iter()
            .for_each(|operation| (operation.invoked, operation.returned).hash(&mut fingerprint));
        log.count("operations", report.operations);
        log.count("acknowledged writes", report.acknowledged_writes);
        log.count("unknown outcomes", report.unknown);
        log.count("simulated milliseconds", self.world.now());
        log.count("disk steps", self.world.sites().map(|site| self.world.disk(site).counts().steps).sum());
        let (counts, story) = (std::mem::take(&mut log.counts), std::mem::take(&mut log.story));
        Run { report, counts, story, fingerprint: fingerprint.finish() }
    }
}

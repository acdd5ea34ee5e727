//! What a creation asks of the fleet before it picks a host: which hosts run, whether any of them knows the name, and how
//! full they are.
//!
//! Every host must be asked about the name, so creations that begin at about the same time share one canvass. All its
//! questions are asked after the last of them has joined, so none gets an answer that is older than its own call.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::future::join_all;
use keelbox_chain::TenantName;
use keelbox_enclave::admin::{Order, Outcome, Sighting, Vacancy};
use keelbox_ledger_client::HostInfo;
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep_until},
};

use crate::{Admin, Place, QUESTION, seating, tally::Arrival};

/// A new tenant goes to the emptiest of this many hosts.
const CANDIDATE_HOSTS: usize = 16;
/// Canvasses begin this far apart for each host, so that a fleet of any size gets at most 10,000 questions about names a second.
const GAP_PER_HOST: Duration = Duration::from_micros(100);

/// The canvass that can still be joined, and when the one before it began.
#[derive(Default)]
pub(crate) struct Canvasses {
    open: Option<Arc<Answers>>,
    last: Option<Instant>,
}

/// Each is fetched by the first creation that needs it.
#[derive(Default)]
struct Answers {
    names: Mutex<Vec<TenantName>>,
    hosts: OnceCell<Vec<HostInfo>>,
    live: OnceCell<Vec<Place>>,
    sightings: OnceCell<Vec<Sighting>>,
    vacancies: Mutex<BTreeMap<Place, Arc<OnceCell<Option<Vacancy>>>>>,
}

/// One creation's part in a canvass.
pub(crate) struct Canvass<'a> {
    admin: &'a Admin,
    name: &'a TenantName,
    answers: Arc<Answers>,
}

impl Admin {
    pub(crate) fn canvass<'a>(&'a self, name: &'a TenantName) -> Canvass<'a> {
        // The lock keeps the canvass open until it has the name.
        let mut canvasses = self.canvasses.lock();
        let answers = canvasses.open.get_or_insert_default().clone();
        answers.names.lock().push(name.clone());
        Canvass { admin: self, name, answers }
    }

    /// Leaves out those that say that they can take no tenant. If all do, none is left out, so that each can say why.
    pub async fn without_the_full(&self, hosts: Vec<Place>) -> Vec<Place> {
        let vacancies = join_all(Vec::from_iter(hosts.iter().map(|place| self.vacancy(place)))).await;
        let others = hosts.iter().zip(vacancies).filter(|(_, it)| it.is_none_or(|it| it.has_capacity));
        Some(Vec::from_iter(others.map(|(place, _)| place.clone())))
            .filter(|it| !it.is_empty())
            .unwrap_or(hosts)
    }

    async fn vacancy(&self, place: &Place) -> Option<Vacancy> {
        let question = self.tallies.ask(&place.host);
        let Outcome::Vacancy(vacancy) = self.order(place, Order::Vacancy, QUESTION).await.ok()? else {
            return None;
        };
        question.answer(vacancy.tenants);
        self.compare_copies(place, Some(vacancy.copies)).await;
        Some(vacancy)
    }
}

impl Canvass<'_> {
    async fn hosts(&self) -> Result<&Vec<HostInfo>> {
        let Self { admin, answers, .. } = self;
        let begin = async || {
            let due = admin.canvasses.lock().last.map(|last| last + GAP_PER_HOST * admin.known.len() as u32);
            if let Some(due) = due.filter(|due| *due > Instant::now()) {
                sleep_until(due).await;
            }
            admin.canvasses.lock().close(answers);
            admin.ledger.hosts().await
        };
        admin.of_ledger(answers.hosts.get_or_init(begin)).await
    }

    /// As [`Admin::require_not_lost`].
    pub async fn require_not_lost(&self) -> Result<()> {
        let (Self { admin, name, answers }, hosts) = (self, self.hosts().await?);
        let ask = || admin.sightings(hosts, answers.names.lock().clone());
        let sightings = answers.sightings.get_or_init(ask).await.iter().filter(|it| it.name == **name);
        admin.require_in_ledger(sightings.cloned().collect()).await
    }

    /// The hosts that suit the tenant and answer, and how many copies it needs.
    pub async fn candidates(&self) -> Result<(Vec<(Place, Vacancy)>, usize)> {
        let (Self { admin, name, answers }, hosts) = (self, self.hosts().await?);
        let live = answers.live.get_or_init(async || admin.live_among(hosts.clone())).await;
        let ask = async |place: &Place| {
            let vacancy = answers.vacancies.lock().entry(place.clone()).or_default().clone();
            Some((place.clone(), (*vacancy.get_or_init(|| admin.vacancy(place)).await)?))
        };
        let (group, groups) = (admin.ledger.group_of(name), admin.ledger.groups());
        let seats = seating::candidates(group, groups, live.len(), CANDIDATE_HOSTS, admin.random_number());
        let answered =
            Vec::from_iter(join_all(seats.into_iter().map(|at| ask(&live[at]))).await.into_iter().flatten());
        ensure!(!answered.is_empty(), "no host is running");
        let copies = admin.copies().or(answered.iter().map(|(_, it)| it.copies).max()).unwrap_or(1);
        Ok((answered, copies))
    }

    /// A host with an old bundle, or at its limit of tenants, is chosen last, and then says why it will not do.
    pub async fn emptiest_host(&self) -> Result<(Arrival, usize)> {
        let (candidates, copies) = self.candidates().await?;
        let ranked =
            candidates.into_iter().map(|(place, it)| (place, (it.copies < copies, !it.has_capacity)));
        Ok((self.admin.tallies.choose(ranked).expect("some host has answered"), copies))
    }
}

impl Canvasses {
    fn close(&mut self, answers: &Arc<Answers>) {
        self.open.take_if(|open| Arc::ptr_eq(open, answers));
        self.last = Some(Instant::now());
    }
}

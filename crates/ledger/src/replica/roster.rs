//! Keeps a group's roster of administrators and its process's equal.
//!
//! The process also hears decrees from hosts and from the first group. A leader puts those in its log, so a group that has
//! gone back gets its revocations again.
//!
//! A replica applies no log while it starts, which is just when it takes `give-up` and `force`. So it also keeps the roster in
//! the file `administrators`, and asks its peers for theirs. A fleet that has never made a decree has no such file.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_seal::Decree;
use keelbox_wire::Administrators;
use tokio::time::sleep;

use super::{Process, group::Group, incarnation::Incarnation};
use crate::{
    directory::Caller,
    protocol::{FIRST_GROUP, Finding, INQUIRY_SERVICE, Inquiry, MAX_WRITE_DECREES, Write},
    store::Folder,
};

const NAME: &str = "administrators";
const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);

impl Incarnation {
    pub(super) fn administrators(&self) -> &Administrators {
        self.group.process.directory.node().administrators()
    }

    /// Gives the group's decrees to the process, if there are more than the `shared` ones of the last call.
    pub(super) fn share_roster(&self, shared: &mut usize) {
        let state = self.store.state.lock();
        let decrees = state.stored.roster.decrees();
        if std::mem::replace(shared, decrees.len()) != decrees.len() {
            let decrees = decrees.to_vec();
            drop(state);
            self.administrators().learn(&decrees);
        }
    }

    /// Until Raft runs, since this disk may be old or empty.
    pub(super) async fn gather_roster_while_starting(&self) -> ! {
        let caller = Caller::new(INQUIRY_SERVICE);
        self.share_roster(&mut 0);
        while self.raft.get().is_none() {
            self.group.gather_roster(&caller).await;
            sleep(FOLLOW_INTERVAL).await;
        }
        drop(caller);
        std::future::pending().await
    }

    /// A write with decrees that the process has and the group lacks.
    pub(super) fn missing_decrees(&self) -> Option<Write> {
        let state = self.store.state.lock();
        let (logged, known) = (&state.stored.roster, self.administrators().roster());
        let missing = known.decrees().iter().filter(|decree| !logged.has(decree.id()));
        (known.decrees().len() > logged.decrees().len())
            .then(|| Write::Decrees(missing.take(MAX_WRITE_DECREES).cloned().collect()))
    }
}

impl Group {
    /// Before this start takes any order. Returns how many decrees the file has.
    pub(super) async fn recall_roster(&self, folder: &Folder) -> usize {
        let read = folder.clone();
        let saved: Vec<Decree> = folder.blocking(move || read.read_value(NAME)).await.unwrap_or_default();
        self.process.directory.node().administrators().learn(&saved);
        saved.len()
    }

    /// A write that fails is tried again.
    pub(super) async fn save_roster(&self, folder: &Folder, mut saved: usize) -> ! {
        let administrators = self.process.directory.node().administrators();
        let mut changes = administrators.watch();
        loop {
            administrators.note_saved(saved);
            drop(changes.wait_for(|roster| roster.decrees().len() > saved).await);
            let known = administrators.roster().decrees().to_vec();
            let (target, bytes) = (folder.clone(), folder.frames(NAME).file_of(&known));
            match folder.blocking(move || target.replace(NAME, &bytes)).await {
                Ok(()) => saved = known.len(),
                Err(_) => sleep(FOLLOW_INTERVAL).await,
            }
        }
    }

    /// Takes the decrees of every peer that answers.
    pub(super) async fn gather_roster(&self, caller: &Caller<Inquiry, Finding>) {
        let asked =
            Vec::from_iter(self.peers().map(|member| ask(&self.process, caller, (self.number, member))));
        join_all(asked).await;
    }
}

/// For a process outside the first group. No host attends a group without tenants, so none would tell it.
pub(super) async fn follow(process: Arc<Process>) {
    let caller = Caller::new(INQUIRY_SERVICE);
    for member in (0..process.directory.members(FIRST_GROUP).len()).cycle() {
        ask(&process, &caller, (FIRST_GROUP, member)).await;
        sleep(FOLLOW_INTERVAL).await;
    }
}

/// Takes the decrees of one member of one group, if it answers.
async fn ask(process: &Process, caller: &Caller<Inquiry, Finding>, whom: (usize, usize)) {
    let administrators = process.directory.node().administrators();
    let inquiry = Inquiry::Decrees { summary: administrators.roster().summary() };
    if let Ok(Finding::Decrees(decrees)) =
        caller.call(&process.directory, whom, inquiry, FOLLOW_INTERVAL).await
    {
        administrators.learn(&decrees);
    }
}

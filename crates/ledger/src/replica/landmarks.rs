//! Judging a host's landmarks, before anything else is taken from its link, and the [wait](HOSTS_WAIT) for all hosts before that.
//!
//! A leader that lacks one records a forcing, and a follower passes it on to its leader. A witness withholds its testimony, until it
//! has the entry or that record.

use std::{io, time::Duration};

use keelbox_chain::{HostName, Owner};
use keelbox_ledger_client::{ForceId, Greeting, Landmark, protocol::Rewind};
use keelbox_machine::{
    level::Level,
    planted::{self, Bug},
};
use openraft::async_runtime::WatchReceiver;
use tokio::{
    sync::{RwLock, SetOnce},
    time::{Instant, sleep},
};

use super::{
    election::LOYALTY, incarnation::Incarnation, leader::Leader, messages::Request, rounds::ASK_AGAIN,
};
use crate::{
    HOSTS_WAIT, Sentence,
    protocol::{Answer, HEARTBEAT, Write},
};

const LOOK_AGAIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct WaitForHosts {
    /// Each judgement shares it, so that the wait does not end amid one.
    judging: RwLock<()>,
    /// A start that runs on cannot go back, so this is set for good.
    pub ended: SetOnce<()>,
}

impl Incarnation {
    /// Ends at once unless most of the group has started together. Whichever replica leads ends it, with a muster.
    pub async fn wait_for_hosts(&self) -> ! {
        let WaitForHosts { judging, ended } = &self.wait;
        let (mut looked, mut listened) = (Instant::now(), Duration::ZERO);
        loop {
            let starts = self.recovery.lock().starts().clone();
            if self.store.state.lock().stored.rewinds.muster.is_of(&starts)
                || planted::is_on(Bug::ReplicaTrustsItsDisk)
            {
                break;
            }
            let (leader, passed) =
                (self.leader.borrow().clone(), std::mem::replace(&mut looked, Instant::now()).elapsed());
            // Followers count too, so that no election lengthens the wait. A pause of this process heard nobody.
            if leader.is_some() || self.led_at.lock().is_some_and(|at| at.elapsed() < LOYALTY) {
                listened += passed.min(HEARTBEAT);
            }
            let is_new = || self.debts.lock().is_empty() && self.store.state.lock().is_new();
            if let Some(leader) = leader.filter(|_| listened >= HOSTS_WAIT || is_new()) {
                let _alone = judging.write().await;
                let hosts = Vec::from_iter(leader.presence.lock().hosts().cloned());
                // A roll call must not begin without a host that has only just been heard.
                let writes = vec![Write::Enrol(hosts.clone()), Write::Muster(starts, hosts)];
                if leader.submit(writes).await.is_ok() {
                    continue;
                }
            }
            sleep(LOOK_AGAIN).await;
        }
        ended.set(()).expect("a start waits once");
        std::future::pending().await
    }

    /// `None` if the tenure ends first.
    pub async fn judge_landmarks(
        &self,
        leader: &Leader,
        host: HostName,
        landmarks: &[Landmark],
    ) -> Option<()> {
        let (_shared, mut is_confirmed) = (self.wait.judging.read().await, false);
        loop {
            let sentence = self.store.state.lock().judge(landmarks, is_confirmed);
            match sentence {
                Sentence::Pass => return Some(()),
                Sentence::Confirm => is_confirmed = leader.submit(Vec::new()).await.ok().map(|_| true)?,
                Sentence::Force(ends) => {
                    let id = ForceId(self.group.process.machine.random());
                    let chains = self.store.state.lock().chains() as u64;
                    // The group may have lost this host too, and its roll must not end without it.
                    let writes =
                        vec![Write::Enrol(vec![host.clone()]), Write::Rewound(Rewind { id, ends, chains })];
                    if leader.submit_collected(writes, Vec::new()).await.ok()?[1] == Answer::Flag(true) {
                        tracing::warn!(
                            group = self.group.number,
                            "a host has shown that the group has gone back"
                        );
                    }
                }
            }
        }
    }

    /// For a host that may reach only followers. Returns once a leader has judged it, or need not.
    pub async fn pass_on(&self, owner: &Owner, landmarks: &[Landmark]) {
        while !self.store.state.lock().has_judged(&owner.host, landmarks) {
            // This replica may only be a moment behind.
            sleep(ASK_AGAIN).await;
            let leader = self.raft.get().and_then(|it| it.metrics().borrow_watched().current_leader);
            if let Some(leader) = leader.map(usize::from).filter(|&it| it != self.group.me)
                && self.group.process.machine.levels.allow(Level::TEN)
                && !self.store.state.lock().has_judged(&owner.host, landmarks)
                && self
                    .call(&self.calls, leader, Request::Judge(owner.clone(), landmarks.to_vec()))
                    .await
                    .is_ok()
            {
                break;
            }
        }
    }

    /// Answers [`pass_on`](Self::pass_on). `None` unless this replica leads.
    pub async fn judge_passed_on(&self, owner: Owner, landmarks: &[Landmark]) -> Option<()> {
        let leader = self.leader.borrow().clone()?;
        leader.presence.lock().hear_of(&owner);
        self.judge_landmarks(&leader, owner.host, landmarks).await
    }

    /// Returns once `host` may count on this start's testimony, as soon as the witness has obeyed its orders so far.
    pub async fn clear(&self, host: &str, Greeting { landmarks, run }: Greeting) -> io::Result<()> {
        if run.is_some() && self.cleared.lock().get(host) == run.as_ref() {
            return Ok(());
        }
        self.wait.ended.wait().await;
        while self.store.state.lock().judge(&landmarks, false) != Sentence::Pass {
            sleep(ASK_AGAIN).await;
        }
        // The state has a forcing a moment before the witness is told what that changed.
        let applied = self.store.state.lock().stored.applied.map(|it| it.index);
        if let Some(raft) = self.raft.get() {
            raft.wait(None).applied_index_at_least(applied, "greeting").await.map_err(io::Error::other)?;
        }
        self.cleared.lock().extend(run.map(|it| (host.to_owned(), it)));
        Ok(())
    }
}

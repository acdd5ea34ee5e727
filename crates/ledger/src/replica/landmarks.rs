//! Judging a host's landmarks, before anything else is taken from its link, and [waiting for all hosts](Gathering) before that.
//!
//! A leader that lacks one records a forcing. A witness only withholds its testimony, until it has the entry or that record.

use std::{io, time::Duration};

use keelbox_chain::HostName;
use keelbox_ledger_client::{ForceId, Greeting, Landmark, protocol::Rewind};
use keelbox_machine::planted::{self, Bug};
use parking_lot::Mutex;
use tokio::{
    sync::{RwLock, SetOnce},
    time::{Instant, sleep},
};

use super::{election::LOYALTY, incarnation::Incarnation, leader::Leader, rounds::ASK_AGAIN};
use crate::{
    Gathering, Sentence,
    protocol::{Answer, HEARTBEAT, Write},
};

const LOOK_AGAIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct WaitForHosts {
    pub gathering: Mutex<Gathering>,
    /// Each judgement shares it, so that the wait does not end amid one.
    judging: RwLock<()>,
    /// A start that runs on cannot go back, so this is set for good.
    pub ended: SetOnce<()>,
}

impl Incarnation {
    /// Ends at once unless most of the group has started together. Whichever replica leads ends it, with a muster.
    pub async fn wait_for_hosts(&self) -> ! {
        let WaitForHosts { gathering, judging, ended } = &self.wait;
        let mut looked = Instant::now();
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
                gathering.lock().listened += passed.min(HEARTBEAT);
            }
            let is_over = || {
                let (known, is_forced) =
                    (self.store.state.lock().known_hosts(), !self.debts.lock().is_empty());
                gathering.lock().is_over(&known, is_forced)
            };
            if let Some(leader) = leader.filter(|_| is_over()) {
                let _alone = judging.write().await;
                let hosts = leader.presence.lock().hosts().cloned().collect();
                if leader.submit(vec![Write::Muster(starts, hosts)]).await.is_ok() {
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
                Sentence::Pass => break,
                Sentence::Confirm => is_confirmed = leader.submit(Vec::new()).await.ok().map(|_| true)?,
                Sentence::Force(ends) => {
                    let id = ForceId(self.group.process.machine.random());
                    let chains = self.store.state.lock().chains() as u64;
                    // The group may have lost this host too, and its roll must not end without it.
                    let writes =
                        vec![Write::Enrol(vec![host.clone()]), Write::Rewound(Rewind { id, ends, chains })];
                    if leader.submit_collected(writes, Vec::new()).await.ok()?[1] == Answer::Flag(true) {
                        self.wait.gathering.lock().is_forced = true;
                        tracing::warn!(
                            group = self.group.number,
                            "a host has shown that the group has gone back"
                        );
                    }
                }
            }
        }
        self.wait.gathering.lock().judged.insert(host);
        Some(())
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

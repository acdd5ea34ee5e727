//! Judging a host's landmarks, before anything else is taken from its link.
//!
//! A leader that lacks one records a forcing. A witness only withholds its testimony, until it has the entry or that record.

use std::io;

use keelbox_ledger_client::{ForceId, Greeting, Landmark, protocol::Rewind};
use tokio::time::sleep;

use super::{incarnation::Incarnation, leader::Leader, rounds::ASK_AGAIN};
use crate::{
    Sentence,
    protocol::{Answer, Write},
};

impl Incarnation {
    /// `None` if the tenure ends first.
    pub async fn judge_landmarks(&self, leader: &Leader, landmarks: &[Landmark]) -> Option<()> {
        let mut is_confirmed = false;
        loop {
            let sentence = self.store.state.lock().judge(landmarks, is_confirmed);
            match sentence {
                Sentence::Pass => return Some(()),
                Sentence::Confirm => is_confirmed = leader.submit(Vec::new()).await.ok().map(|_| true)?,
                Sentence::Force(ends) => {
                    let id = ForceId(self.group.process.machine.random());
                    let chains = self.store.state.lock().chains() as u64;
                    let write = Write::Rewound(Rewind { id, ends, chains });
                    if leader.submit_collected(vec![write], Vec::new()).await.ok()? == [Answer::Flag(true)] {
                        tracing::warn!(
                            group = self.group.number,
                            "a host has shown that the group has gone back"
                        );
                    }
                }
            }
        }
    }

    /// Returns once `host` may count on this start's testimony, as soon as the witness has obeyed its orders so far.
    pub async fn clear(&self, host: &str, Greeting { landmarks, run }: Greeting) -> io::Result<()> {
        if run.is_some() && self.cleared.lock().get(host) == run.as_ref() {
            return Ok(());
        }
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

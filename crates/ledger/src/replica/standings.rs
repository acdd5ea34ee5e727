//! Keeps this replica's [`Standings`] as high as its peers'. Every message carries its sender's.

use std::{io, mem};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use super::{
    incarnation::Incarnation,
    messages::{Reply, Request},
    rounds::ASK_AGAIN,
};
use crate::{Outvoted, Report, Standing, Standings};

/// Higher numbers that a start has heard of, and has yet to sync.
#[derive(Default)]
pub(super) struct Rumours {
    heard: Mutex<Heard>,
    arrived: Notify,
}

#[derive(Default)]
struct Heard {
    /// The numbers under which peers have come back.
    returns: Standings,
    /// Only a survey can tell whether to believe the others.
    all: Standings,
    has_rival: bool,
}

impl Incarnation {
    pub fn hear_standings(&self, peer: usize, theirs: &Standings) {
        let recovery = self.recovery.lock();
        if theirs.has_news_for(recovery.standings()) {
            let Heard { returns, all, .. } = &mut *self.rumours.heard.lock();
            returns.merge(&recovery.news_of_return(peer, theirs).unwrap_or_default());
            all.merge(theirs);
            self.rumours.arrived.notify_one();
        }
    }

    /// Rivals never come to have the same numbers, so no round could tell which of them is outvoted.
    pub fn hear_report(&self, peer: usize, theirs: &Report) {
        self.hear_standings(peer, &theirs.standings);
        if theirs.standings != *self.recovery.lock().standings() && theirs.forks_from(&self.store.report()) {
            self.rumours.heard.lock().has_rival = true;
            self.rumours.arrived.notify_one();
        }
    }

    /// Runs for the whole of a start. A full disk does not end it, since the rounds may yet tell how to make room.
    pub async fn follow_standings(&self) -> Outvoted {
        loop {
            self.rumours.arrived.notified().await;
            let Heard { returns, all, has_rival } = mem::take(&mut *self.rumours.heard.lock());
            let mut raised = self.raise(returns).await;
            if raised.is_ok() && (has_rival || all.has_news_for(self.recovery.lock().standings())) {
                match self.survey().await {
                    Ok(news) => raised = self.raise(news.unwrap_or_default()).await,
                    Err(outvoted) => return outvoted,
                }
            }
            if let Err(error) = raised {
                tracing::debug!(group = self.group.number, %error, "cannot note which members are present");
            }
            sleep(ASK_AGAIN).await;
        }
    }

    /// Asks every peer, the excused too, until their answers have news.
    async fn survey(&self) -> Result<Option<Standings>, Outvoted> {
        let mut reports = vec![(self.group.me, self.recovery.lock().report(self.store.report()))];
        let ask = |peer| async move { (peer, self.call_any_start(&self.calls, peer, Request::Survey).await) };
        let mut answers: FuturesUnordered<_> = self.group.peers().map(ask).collect();
        while let Some((peer, answer)) = answers.next().await {
            if let Ok((_, (Reply::Survey(report), _))) = answer {
                reports.push((peer, report));
                if let Some(news) = self.recovery.lock().news_among(&reports)? {
                    return Ok(Some(news));
                }
            }
        }
        Ok(None)
    }

    /// Syncs higher numbers, and then acts on them.
    pub async fn raise(&self, news: Standings) -> io::Result<()> {
        if !news.has_news_for(self.recovery.lock().standings()) {
            return Ok(());
        }
        let store = self.store.clone();
        let synced = self.store.folder.blocking(move || store.standings.raise(&news)).await?;
        let mut recovery = self.recovery.lock();
        let before = recovery.standings().clone();
        recovery.raise(&synced);
        self.note_starts(&recovery);
        self.needs_changed.send_replace(());
        if recovery.is_forgotten() {
            self.ended.cancel();
        }
        for peer in self.group.peers().filter(|&peer| synced.number(peer) > before.number(peer)) {
            let (group, peer, standing) = (self.group.number, &self.group.members()[peer], synced.of(peer));
            match standing {
                Standing::Present => {
                    tracing::info!(group, peer, "a peer is back, and starts must hear it again")
                }
                Standing::Marked => tracing::info!(group, peer, "a peer is absent, and is being excused"),
                Standing::Excused => {
                    tracing::warn!(group, peer, "a peer is excused: starts do not wait for it")
                }
            }
        }
        Ok(())
    }
}

//! What a host shows each leader and each witness before it asks anything of them, so that a group which has gone back finds
//! that out first.

use std::{collections::BTreeMap, io, sync::atomic::Ordering::SeqCst};

use keelbox_chain::{Generation, Milestone, RunId, TenantId};
use keelbox_seal::LedgerId;
use keelbox_wire::Link;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{About, Client, ForceId, group::Surroundings, witness_protocol::WITNESS_SERVICE};

/// The most that a host keeps of one group, and so gives at once.
pub const MAX_LANDMARKS: usize = 64;
/// The most of them that stand for ended epochs. The rest is room for news.
pub const MAX_ENDED_EPOCHS: usize = 48;
/// No log has it, so its landmark passes only if its epoch has ended.
const NO_ENTRY: Milestone = Milestone { index: u64::MAX, author: [0; 4] };

/// An entry that a group has committed, with the last forcing before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Landmark {
    pub entry: Milestone,
    /// The default, if there has been none.
    pub since: ForceId,
}

/// The first message on a link to a witness, which gives no testimony there until it has all the landmarks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub landmarks: Vec<Landmark>,
    /// A start that has passed this process before cannot have gone back since, so a broken link needs no leader.
    pub run: Option<RunId>,
}

/// Nothing is read ahead, so the link can then be used as if it were new.
impl Greeting {
    pub async fn send(&self, link: Link) -> io::Result<Link> {
        let (mut stream, body) = (link.into_stream(), postcard::to_stdvec(self).map_err(io::Error::other)?);
        let len = u16::try_from(body.len()).map_err(io::Error::other)?;
        stream.write_all(&[&len.to_be_bytes()[..], &body].concat()).await?;
        stream.flush().await.map(|()| Link::new(stream))
    }

    pub async fn receive(link: Link) -> io::Result<(Self, Link)> {
        let mut stream = link.into_stream();
        let mut body = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut body).await?;
        Ok((postcard::from_bytes(&body).map_err(io::Error::other)?, Link::new(stream)))
    }
}

/// Those of one group. No I/O.
///
/// A host keeps one of each epoch that has ended, since a group that goes back forgets those too. Its first forcing then ends
/// them all again, and leaves none for an old disk to spend.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Landmarks {
    pub all: Vec<Landmark>,
    /// It rises with each that comes from a disk or from another host.
    pub edition: u64,
    /// The epoch that a leader has last told this process.
    told: ForceId,
}

impl Landmarks {
    pub fn learn(&mut self, landmark: Landmark) {
        let is_rival = |it: &Landmark| (it.entry.author, it.since) == (landmark.entry.author, landmark.since);
        let is_news = self.all.iter().all(|it| !is_rival(it) || it.entry.index < landmark.entry.index);
        if is_news && self.all.len() < MAX_LANDMARKS {
            self.all.retain(|it| !is_rival(it));
            self.all.push(landmark);
            self.edition += 1;
        }
    }

    /// For epochs that this host may never have seen.
    pub fn learn_ended(&mut self, epochs: &[ForceId]) {
        for &since in epochs {
            if self.all.iter().all(|it| it.since != since) {
                self.learn(Landmark { entry: NO_ENTRY, since });
            }
        }
    }

    /// Takes the word of a leader that has judged this `edition`. Returns whether it tells of a forcing.
    pub fn replace(&mut self, edition: u64, landmark: Landmark) -> bool {
        if edition == self.edition {
            let ended = self.all.iter().filter(|it| it.since != landmark.since).map(|it| (it.since, *it));
            let ended = BTreeMap::from_iter(ended).into_values().take(MAX_ENDED_EPOCHS);
            self.all = [landmark].into_iter().chain(ended).collect();
        }
        std::mem::replace(&mut self.told, landmark.since) != landmark.since
    }
}

impl Surroundings {
    pub async fn connect_to_witness(&self, group: usize, member: usize) -> io::Result<Link> {
        let link = self.directory.connect(group, member, WITNESS_SERVICE).await?;
        let landmarks = self.landmarks[group].lock().all.clone();
        Greeting { landmarks, run: self.config.presence.as_ref().map(|it| it.run) }.send(link).await
    }
}

impl Client {
    /// The ledger that this client's landmarks are of.
    pub fn id(&self) -> LedgerId {
        self.0.around.directory.node().ledger()
    }

    /// A host says this once it has [learnt](Self::learn_landmarks) what its disk has. No group counts it as heard before.
    pub fn note_recalled(&self) {
        self.0.around.has_recalled.store(true, SeqCst);
    }

    /// For a host with proof that `generation` has published more than the ledger's head of it, though its landmarks may be
    /// too old to show that. It has the group forced, unless that generation has ended. A forcing ends it, so no proof works twice.
    pub async fn report_loss(&self, group: usize, tenant: TenantId, generation: Generation) {
        let since = self.roll(group, About::Nothing).await.newest;
        if self.confirm(group, tenant, generation).await {
            self.learn_landmarks(&[(group, Landmark { entry: NO_ENTRY, since })]);
        }
    }

    /// Each with its group.
    pub fn landmarks(&self) -> Vec<(usize, Landmark)> {
        let each = self.0.around.landmarks.iter().enumerate();
        each.flat_map(|(group, it)| it.lock().all.clone().into_iter().map(move |it| (group, it))).collect()
    }

    /// Takes the [landmarks](Self::landmarks) of another process. A leader judges them before any call that follows.
    pub fn learn_landmarks(&self, landmarks: &[(usize, Landmark)]) {
        for &(group, landmark) in landmarks.iter().filter(|(group, _)| *group < self.groups()) {
            self.0.around.landmarks[group].lock().learn(landmark);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B3033.
    #[test]
    fn a_leaders_word_of_a_forcing_is_news_though_a_peer_has_told_of_it() {
        let landmark = |index, since| Landmark {
            entry: Milestone { index, author: [1; 4] },
            since: ForceId([since; 8]),
        };
        let mut landmarks = Landmarks::default();
        assert!(!landmarks.replace(0, landmark(1, 0)));
        landmarks.learn(landmark(2, 1));
        assert!(landmarks.replace(landmarks.edition, landmark(3, 1)));
        assert!(!landmarks.replace(landmarks.edition, landmark(4, 1)));
    }
}

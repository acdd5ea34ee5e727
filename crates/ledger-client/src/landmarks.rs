//! What a host shows each leader and each witness before it asks anything of them, so that a group which has gone back finds
//! that out first.

use std::io;

use keelbox_chain::{Milestone, RunId};
use keelbox_seal::LedgerId;
use keelbox_wire::Link;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Client, ForceId, group::Surroundings, witness_protocol::WITNESS_SERVICE};

/// The most that a host keeps of one group, and so gives at once.
pub const MAX_LANDMARKS: usize = 64;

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

/// Those of one group.
#[derive(Default)]
pub(crate) struct Landmarks {
    pub all: Vec<Landmark>,
    /// It rises with each that comes from a disk or from another host.
    pub edition: u64,
}

impl Landmarks {
    fn learn(&mut self, landmark: Landmark) {
        let Milestone { index, author } = landmark.entry;
        let is_news = self.all.iter().all(|it| it.entry.author != author || it.entry.index < index);
        if is_news && self.all.len() < MAX_LANDMARKS {
            self.all.retain(|it| it.entry.author != author);
            self.all.push(landmark);
            self.edition += 1;
        }
    }

    /// Takes the word of a leader that has judged this `edition`. Returns whether it tells of a forcing.
    pub fn replace(&mut self, edition: u64, landmark: Landmark) -> bool {
        if edition != self.edition {
            return false;
        }
        let before = std::mem::replace(&mut self.all, vec![landmark]);
        landmark.since != before.first().map(|it| it.since).unwrap_or_default()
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

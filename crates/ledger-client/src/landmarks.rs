//! What a host shows each leader and each witness before it asks anything of them, so that a group which has gone back finds
//! that out first.

use std::{collections::BTreeMap, io, time::Duration};

use keelbox_chain::Milestone;
use keelbox_machine::{Stream, level::Level};
use keelbox_wire::Link;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::{
    Client, ForceId, StartId,
    group::Surroundings,
    witness_protocol::{GREETED_WITNESS_SERVICE, WITNESS_SERVICE},
};

/// The most that a host keeps of one group, and so gives at once.
pub const MAX_LANDMARKS: usize = 64;
/// The time for which a witness may keep a new link waiting.
pub const GREETING_DEADLINE: Duration = Duration::from_secs(3);

/// An entry that a group has committed, with the last forcing before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Landmark {
    pub entry: Milestone,
    /// The default, if there has been none.
    pub since: ForceId,
}

/// The first message on a link to a witness, which answers with its own start once it has them all.
#[derive(Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub landmarks: Vec<Landmark>,
    /// The start that answered the last greeting. It cannot have gone back, so a broken link needs no leader.
    pub known: Option<StartId>,
}

/// Those of one group.
#[derive(Default)]
pub(crate) struct Landmarks {
    pub all: Vec<Landmark>,
    /// It rises with each that comes from a disk or from another host.
    pub edition: u64,
    /// The start of each member that has answered a greeting.
    witnesses: BTreeMap<usize, StartId>,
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
    /// The link opens only once the witness has this host's landmarks, or a forcing for those that it lacks.
    pub async fn connect_to_witness(&self, group: usize, member: usize) -> io::Result<Link> {
        if !self.machine.levels.allow(Level::NINE) {
            return self.directory.connect(group, member, WITNESS_SERVICE).await;
        }
        let mut doorstep =
            Doorstep::new(self.directory.connect(group, member, GREETED_WITNESS_SERVICE).await?);
        let greeting = {
            let Landmarks { all, witnesses, .. } = &*self.landmarks[group].lock();
            Greeting { landmarks: all.clone(), known: witnesses.get(&member).copied() }
        };
        let greet = async {
            doorstep.say(&greeting).await?;
            doorstep.hear().await
        };
        let start = timeout(GREETING_DEADLINE, greet).await??;
        self.landmarks[group].lock().witnesses.insert(member, start);
        Ok(doorstep.enter())
    }
}

impl Client {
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

/// A link before its first question. Nothing is read ahead, so the link can then be used as if it were new.
pub struct Doorstep(Stream);

impl Doorstep {
    pub fn new(link: Link) -> Self {
        Self(link.into_stream())
    }

    pub async fn say(&mut self, message: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_stdvec(message).map_err(io::Error::other)?;
        let len = u16::try_from(body.len()).map_err(io::Error::other)?;
        self.0.write_all(&[&len.to_be_bytes()[..], &body].concat()).await?;
        self.0.flush().await
    }

    pub async fn hear<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut body = vec![0; self.0.read_u16().await?.into()];
        self.0.read_exact(&mut body).await?;
        postcard::from_bytes(&body).map_err(io::Error::other)
    }

    pub fn enter(self) -> Link {
        Link::new(self.0)
    }
}

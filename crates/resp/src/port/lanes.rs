//! The way to the owner for the records port of `keelbox run`: a lane on the run's one connection.

use std::task::Context;

use futures::{FutureExt, future::BoxFuture};
use keelbox_enclave::{Error, Exhausted};
use keelbox_machine::level::Levels;
use keelbox_volume::lane::{Inlet, Lane, Piece};
use tokio::time::{sleep, timeout};

use super::{Verdict, Way, out_of_reach};
use crate::{
    clock::{Clock, ROOM_POLL},
    conversation::{Conversation, Credentials, Ending},
    search::SEARCH_LIMIT,
    tunnel::Link,
};

pub struct Lanes<Dial> {
    pub dial: Dial,
    pub levels: Levels,
    pub inlet: Option<Inlet>,
    /// How the owner ended the last lane.
    pub last: Option<Piece>,
    /// The lane's offset when the owner last owed the client nothing, not even a message.
    pub rested_at: Option<u64>,
}

impl<Dial: Fn() -> F, F: Future<Output = Lane> + Send + 'static> Way for Lanes<Dial> {
    type Found = Lane;
    const IS_JUDGED: bool = true;

    fn seek(&mut self, _: &Conversation, _: Credentials) -> BoxFuture<'static, Result<Lane, Error>> {
        let (lane, last) = ((self.dial)(), self.last.take());
        Box::pin(async move {
            match last {
                // A conversation gives no search's error for a shorter outage.
                Some(Piece::NoRoom) => return sleep(SEARCH_LIMIT).map(|()| Err(Exhausted.into())).await,
                Some(Piece::Unheard) => sleep(ROOM_POLL).await,
                _ => {}
            }
            timeout(SEARCH_LIMIT, lane).await.map_err(|_| out_of_reach())
        })
    }

    fn take(&mut self, lane: Lane) -> Box<Link> {
        (self.inlet, self.rested_at) = (Some(lane.inlet()), None);
        Link::on_lane(Box::new(lane), &self.levels)
    }

    fn lose(&mut self, ending: Ending) -> Ending {
        let Some(inlet) = self.inlet.take() else { return ending };
        self.last = inlet.last();
        let is_unheard = match self.last {
            Some(Piece::Unheard | Piece::NoRoom) => true,
            // The requests that it has given up may still be in the run, behind its files' data.
            None => self.rested_at.is_some_and(|offset| inlet.withdraw_past(offset)),
            Some(_) => false,
        };
        if is_unheard { Ending::Orderly } else { ending }
    }

    fn review(&mut self, _: &mut Context, conversation: &mut Conversation, _: &mut Clock) -> Verdict {
        if conversation.is_subscribed() {
            self.rested_at = None;
        } else if !conversation.has_sent_any() {
            self.rested_at = self.inlet.as_ref().map(Inlet::offset);
        }
        Verdict::Send
    }
}

//! Keeps a link open to one replica of one group, and delays its messages if asked to.

use std::{io, sync::Arc, time::Duration};

use keelbox_machine::Machine;
use keelbox_wire::Link;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use super::ClientConfig;
use crate::{
    directory::Directory,
    protocol::{BATCH_SERVICE, Batch, NOTICE_INTERVAL, ToClient, ToReplica},
};

/// The first and the longest pause between dials.
const REDIAL: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(200));
/// Notices in a row that may fail to come before the link is given up.
const MISSED_NOTICES: u32 = 6;

/// Takes batches, each with the time at which it was sent.
pub(super) type Outgoing = mpsc::UnboundedSender<(Instant, Batch)>;
type Events = mpsc::UnboundedSender<(usize, Event)>;

pub(super) enum Event {
    Opened(Outgoing),
    Message(ToClient),
    Closed,
}

pub(super) async fn keep(
    machine: Machine,
    directory: Arc<Directory>,
    group: usize,
    member: usize,
    config: ClientConfig,
    events: Events,
) {
    let keeper = Keeper { machine, directory, group, member, config, events };
    let name = &keeper.directory.members(group)[member];
    let mut pause = REDIAL.0;
    loop {
        let began = Instant::now();
        match keeper.directory.connect(name, BATCH_SERVICE).await {
            Ok(link) => {
                let ended = keeper.converse(link).await;
                tracing::debug!(?ended, replica = name, group, "a link to the ledger closed");
                keeper.report(Event::Closed);
                if began.elapsed() > REDIAL.1 {
                    pause = REDIAL.0;
                }
            }
            Err(error) => tracing::debug!(%error, group, "cannot reach a ledger replica"),
        }
        sleep(keeper.machine.jitter(pause)).await;
        pause = (pause * 2).min(REDIAL.1);
    }
}

struct Keeper {
    machine: Machine,
    directory: Arc<Directory>,
    group: usize,
    member: usize,
    config: ClientConfig,
    events: Events,
}

impl Keeper {
    fn report(&self, event: Event) {
        drop(self.events.send((self.member, event)));
    }

    /// Waits until a message that set out at `sent` has been on its way for half of the added round trip.
    async fn travel(&self, sent: Instant) {
        let due = sent + self.config.added_rtt / 2;
        if due > Instant::now() {
            self.machine.sleep_exact(due).await;
        }
    }

    async fn converse(&self, link: Link) -> io::Result<()> {
        let (mut sender, mut receiver) = link.split::<ToReplica, ToClient>();
        sender.send(&ToReplica::Open { group: self.group, presence: self.config.presence.clone() }).await?;
        let (outgoing, mut batches) = mpsc::unbounded_channel();
        self.report(Event::Opened(outgoing));
        let send = async {
            while let Some((sent, batch)) = batches.recv().await {
                self.travel(sent).await;
                sender.send(&ToReplica::Batch(batch)).await?;
            }
            Ok(())
        };
        let (arrived, mut travelling) = mpsc::unbounded_channel();
        let receive = async {
            // Missed notices are counted, not timed, so that a pause of this process closes no link.
            let mut notices = tokio::time::interval(NOTICE_INTERVAL);
            notices.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
            let mut missed = 0;
            while missed <= MISSED_NOTICES {
                tokio::select! {
                    biased;
                    message = receiver.recv() => {
                        missed = 0;
                        drop(arrived.send((Instant::now(), message?)));
                    }
                    _ = notices.tick() => missed += 1,
                }
            }
            Err(io::ErrorKind::TimedOut.into())
        };
        let deliver = async {
            while let Some((sent, message)) = travelling.recv().await {
                self.travel(sent).await;
                if let ToClient::Notice(notice) = &message {
                    self.directory.learn_all(self.group, &notice.addresses);
                }
                self.report(Event::Message(message));
            }
            Ok(())
        };
        tokio::select! {
            biased;
            ended = send => ended,
            ended = receive => ended,
            ended = deliver => ended,
        }
    }
}

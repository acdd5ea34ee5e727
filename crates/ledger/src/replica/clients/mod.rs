//! One client's link to one group: checks its batches, hands them to the leader, and replies in each lane's order.
//!
//! A client that keeps to its window is always read, and its probes are answered at once. So neither end takes a
//! slow disk or a storm of boots for the other's silence.

mod receive;
mod reply;
mod submit;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{BoxFuture, MaybeDone};
use keelbox_chain::Owner;
use keelbox_ledger_client::{Landmark, Reading};
use keelbox_seal::{Peer, Role};
use keelbox_wire::Link;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, timeout},
};

use super::{
    group::Group,
    incarnation::Incarnation,
    leader::{Leader, Written},
};
use crate::protocol::{Answer, Batch, MAX_BATCHES, Read, Tenure, ToClient, ToReplica};

/// The time that a client has to open its link.
const OPEN_DEADLINE: Duration = Duration::from_secs(10);
/// How often a link's notice and its silence are looked at.
const REVIEW: Duration = Duration::from_secs(1);

/// How one operation will be answered.
enum Step {
    /// With the next of the log's answers.
    Written,
    Read(Read),
    Refused(Answer),
}

struct Arrival {
    batch: Batch,
    at: Instant,
    leader: Arc<Leader>,
}

struct Pending {
    id: u64,
    arrived: Instant,
    leader: Arc<Leader>,
    steps: Vec<Step>,
    written: MaybeDone<oneshot::Receiver<Written>>,
    /// Known as soon as its round is over, and then waiting only for the time.
    answers: Option<Vec<Answer>>,
    time: BoxFuture<'static, Reading>,
}

pub(super) async fn serve(group: Arc<Group>, peer: Peer, link: Link) -> io::Result<()> {
    let (sender, mut receiver) = link.split::<ToClient, ToReplica>();
    let ToReplica::Open { presence } = timeout(OPEN_DEADLINE, receiver.recv()).await?? else {
        return Err(io::Error::other("a client did not open its link"));
    };
    let incarnation = group.await_incarnation().await?;
    let owner = presence.filter(|owner| peer.role == Role::Enclave && owner.host.as_str() == peer.name);
    let number = group.process.links.fetch_add(1, Relaxed);
    let connection = Connection {
        incarnation: &incarnation,
        peer,
        owner,
        number,
        is_serving: false.into(),
        probes: watch::Sender::new(0),
        passed: Mutex::default(),
        unjudged: watch::Sender::default(),
    };
    let (anchor_arrivals, anchors, anchor_replies) = connection.lane();
    let (general_arrivals, general, general_replies) = connection.lane();
    // Replying comes first, so that a revoked host's first batch is never read.
    tokio::select! {
        biased;
        ended = connection.reply(sender, [anchor_replies, general_replies]) => ended,
        ended = connection.receive(receiver, [anchor_arrivals, general_arrivals]) => ended,
        ended = anchors => ended,
        ended = general => ended,
        never = connection.pass_landmarks_on(connection.unjudged.subscribe()) => never,
        () = incarnation.ended.child_token().cancelled_owned() => Ok(()),
    }
}

struct Connection<'a> {
    incarnation: &'a Arc<Incarnation>,
    peer: Peer,
    owner: Option<Owner>,
    number: u64,
    /// Its client has sent anchors or confirmations, so it is past its boot.
    is_serving: AtomicBool,
    /// The newest probe.
    probes: watch::Sender<u64>,
    /// The edition of its host's landmarks that was last judged, and under which tenure.
    passed: Mutex<Option<(Tenure, u64)>>,
    /// The last that came while this replica did not lead.
    unjudged: watch::Sender<Vec<Landmark>>,
}

/// One lane's batches that the leader has, oldest first.
struct Unanswered {
    /// The one that is being waited for.
    oldest: Option<Pending>,
    others: mpsc::Receiver<Pending>,
}

impl Connection<'_> {
    /// Where a lane's batches go in, the work of submitting them, and where they come out.
    fn lane(&self) -> (mpsc::Sender<Arrival>, impl Future<Output = io::Result<()>>, Unanswered) {
        // A tenant that reads no replies must not have its batches pile up.
        let window = if self.peer.role == Role::Auditor { 1 } else { MAX_BATCHES };
        let (arrivals, unchecked) = mpsc::channel(window);
        let (pending, others) = mpsc::channel(window);
        (arrivals, self.submit(unchecked, pending), Unanswered { oldest: None, others })
    }
}

//! A connection that has been attached to one generation, for early answers.
//!
//! It guarantees that
//!
//! - a run is attached only if all that it has heard is this generation's, or is covered by the chain;
//! - nothing that it sends takes effect in another generation, after its lane's end, or after its next connection has been attached;
//! - a command or a packet takes effect only in a transaction that finds its session current, with the changes before it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use keelbox_enclave::{
    Arrived, Charge, Early, Error, FREE_BYTES, Generation, Session, Share, Txn, TxnError, files::FileError,
};
use keelbox_machine::planted::{self, Bug};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::timeout,
};
use tokio_util::{
    sync::{CancellationToken, PollSemaphore},
    task::TaskTracker,
};

use crate::{
    changes::Bound,
    holder::SessionId,
    lane::{Inlet, Lane, Piece, WINDOW_BYTES},
    layout,
    protocol::{Address, Failure, Reply},
    switchboard::{Line, Switchboard},
    transact,
};

/// A lane's task and runner, with what any connection may hold without a charge.
const LANE_BYTES: usize = 2 * FREE_BYTES;
/// Out of that, it may have this much waiting to be sent while its tenant has no room.
const FREE_PIECE_BYTES: usize = FREE_BYTES / 2;
/// What a piece takes while it waits to be sent, besides its bytes.
const PIECE_OVERHEAD_BYTES: usize = 256;
/// How long the lanes of a connection that is ending have to give their last answers. A subscriber's include the last messages of the generation.
const LAST_ANSWERS: Duration = Duration::from_millis(2500);

/// The replies that wait for no gate. Their charges bound them.
pub type Outlet = mpsc::UnboundedSender<(Reply, Option<Charge>)>;

/// What a connection's writer knows of its attachment.
#[derive(Default)]
pub struct Standing {
    pub early: OnceLock<Early>,
    /// The bytes of lanes that have left this host, and have not been credited.
    pub uncredited_bytes: AtomicUsize,
}

/// What a host offers to attached connections.
#[derive(Clone)]
pub struct Services {
    pub switchboard: Arc<Switchboard>,
    /// Serves a lane to the records, for the Redis client with that number.
    pub records: Arc<dyn Fn(Guard, u64, Lane) -> BoxFuture<'static, ()> + Send + Sync>,
}

/// What each transaction of an attached run's must ask first.
#[derive(Clone)]
pub struct Guard {
    pub early: Early,
    pub run: SessionId,
    /// It comes with the connection's end, or sooner with a lane's own.
    pub ended: CancellationToken,
    /// With it, a read asks the ledger nothing. The run's next barrier does.
    pub arrived: Option<Arrived>,
    volume: Option<Arc<Bound>>,
    /// The last change that the run made before anything that it has sent.
    needs: Arc<AtomicU64>,
}

impl Guard {
    /// If the session or a change is missing, the connection ends, and the run's next one finds out why.
    pub fn admits(&self, txn: &mut Txn) -> Result<bool, TxnError> {
        let is_early = self.early.admits(txn) && !self.ended.is_cancelled();
        let has_changes = match self.volume.as_ref().map(|volume| (volume.session, volume.holder(txn))) {
            None => true,
            Some((session, Ok(Some(holder)))) => holder.has(session, self.needs.load(SeqCst)).is_ok(),
            Some((_, Err(FileError::Region(error)))) => return Err(error),
            Some(_) => false,
        };
        if !has_changes {
            self.early.ended().cancel();
        }
        Ok(is_early && has_changes)
    }
}

/// The owner's end of a lane to the records.
struct End {
    inlet: Inlet,
    ended: CancellationToken,
    charge: Mutex<Charge>,
}

impl End {
    /// Says how much that is. It only shrinks the charge, with which those bytes came.
    fn charge_unread(&self) -> usize {
        let mut charge = self.charge.lock();
        let bytes = self.inlet.unread_bytes();
        charge.force(bytes.saturating_sub(FREE_BYTES / 4));
        bytes
    }
}

/// The one piece of a lane's that needs no charge.
struct FreePiece {
    bytes: Vec<u8>,
    _place: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for FreePiece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Charges a lane's bytes until they have been sent. Without room, it goes on with one small piece at a time.
fn charged_to(share: Share) -> impl FnMut(&mut Context, &[u8]) -> Poll<Bytes> {
    let mut place = PollSemaphore::new(Arc::new(Semaphore::new(1)));
    move |context, bytes| {
        Poll::Ready(match share.try_charge(PIECE_OVERHEAD_BYTES + bytes.len()) {
            Ok(charge) => charge.attach(Bytes::copy_from_slice(bytes)),
            Err(_) => {
                let _place = ready!(place.poll_acquire(context));
                Bytes::from_owner(FreePiece {
                    bytes: bytes[..bytes.len().min(FREE_PIECE_BYTES)].into(),
                    _place,
                })
            }
        })
    }
}

pub struct Attachment {
    pub guard: Guard,
    session: Session,
    services: Services,
    outlet: Outlet,
    lanes: Arc<Mutex<BTreeMap<u64, Arc<End>>>>,
    tasks: TaskTracker,
    _line: Line,
}

impl Attachment {
    /// The reply goes to the `outlet`, ahead of all that the run hears early. The inner error has passed the gate.
    pub async fn new(
        session: &Session,
        (services, outlet): (Services, Outlet),
        volume: Option<Arc<Bound>>,
        (run, position, replaces): (SessionId, Option<Generation>, Option<SessionId>),
    ) -> Result<Result<Self, Failure>, Error> {
        // Any run may learn another's id, and a read-only one must not be able to take its seat.
        let run = if session.is_read_only() { SessionId::standing_for(&run.0) } else { run };
        let (early, arrived) = (session.early().await?, session.arrived().await);
        let (generation, switchboard) = (early.generation(), &services.switchboard);
        if let Some(old) =
            position.filter(|it| *it != generation && !planted::is_on(Bug::OwnerTakesAnyPosition))
        {
            let early = early.clone();
            let covers = move |txn: &mut Txn| Ok((Early::covers(txn, old)?, early.admits(txn)));
            // A mark came with this generation's fence. But an owner that has been replaced would lack one too.
            if session.read_ungated(arrived.as_ref(), covers.clone()).await? != (true, true) {
                let (false, true) = session.transact(covers).await? else { return Err(ending()) };
                switchboard.bury(session, generation, run);
                return Ok(Err(Failure::AnswersLost));
            }
        }
        replaces
            .filter(|_| !session.is_read_only())
            .into_iter()
            .for_each(|replaced| switchboard.bury(session, generation, replaced));
        let _ = outlet.send((Reply::Attached(generation), None));
        let _line = switchboard.connect(&early, run, outlet.clone());
        let guard =
            Guard { ended: early.ended().clone(), early, run, arrived, volume, needs: Arc::default() };
        let (session, lanes, tasks) = (session.clone(), Arc::default(), TaskTracker::new());
        let attachment = Self { guard, session, services, outlet, lanes, tasks, _line };
        attachment.session.share().spawn(attachment.see_off());
        Ok(Ok(attachment))
    }

    /// Waits for the end, and says [`Reply::Left`] behind the lanes' last answers.
    fn see_off(&self) -> impl Future<Output = ()> + use<> {
        let (ended, outlet) = (self.guard.early.ended().clone(), self.outlet.clone());
        let (lanes, tasks) = (self.lanes.clone(), self.tasks.clone());
        async move {
            ended.cancelled().await;
            lanes.lock().values().for_each(|end| end.inlet.lift_limit());
            tasks.close();
            let is_whole = timeout(LAST_ANSWERS, tasks.wait()).await.is_ok();
            let _ = outlet.send((Reply::Left { is_whole }, None));
            lanes.lock().values().for_each(|end| end.inlet.take(Piece::End));
        }
    }

    /// Takes a piece of a lane to the records, with the charge of its frame.
    pub fn take(
        &self,
        needs: u64,
        lane: u64,
        (piece, charge): (Piece, Charge),
        standing: &Standing,
    ) -> Result<(), Failure> {
        self.guard.needs.fetch_max(needs, SeqCst);
        if let Piece::Credit(bytes) = piece {
            let taken =
                standing.uncredited_bytes.try_update(SeqCst, SeqCst, |left| left.checked_sub(bytes as usize));
            taken.map_err(|_| Failure::BadRequest("a lane has credited bytes that it has not had".into()))?;
        }
        let Piece::Open(client) = piece else {
            let Some(end) = self.lanes.lock().get(&lane).cloned() else { return Ok(()) };
            // Its client has been told that its writes are in doubt, so none may pass what the run sends next.
            if piece.is_last() {
                end.ended.cancel();
            }
            // The lane's task must not shrink the charge in between.
            let mut held = end.charge.lock();
            held.merge(charge);
            end.inlet.take(piece);
            drop(held);
            let is_within_credit = end.charge_unread() <= WINDOW_BYTES;
            return is_within_credit
                .then_some(())
                .ok_or_else(|| Failure::BadRequest("a lane is past its credit".into()));
        };
        let mut lanes = self.lanes.lock();
        let is_welcome = !self.guard.ended.is_cancelled() && !lanes.contains_key(&lane);
        let (Ok(seat), true) = (self.session.share().connection_charge(LANE_BYTES), is_welcome) else {
            let piece = if is_welcome { Piece::NoRoom } else { Piece::Unheard };
            let _ = self.outlet.send((Reply::Records { lane, piece }, Some(charge)));
            return Ok(());
        };
        let guard = Guard { ended: self.guard.ended.child_token(), ..self.guard.clone() };
        let charge = Mutex::new(self.session.share().empty_charge());
        let end = Arc::new(End { inlet: Inlet::default(), ended: guard.ended.clone(), charge });
        lanes.insert(lane, end.clone());
        let (outlet, seat) = (self.outlet.clone(), Mutex::new(Some(seat)));
        // An answer or a credit follows whatever has been read.
        let stream = end.inlet.clone().lane(move |piece| {
            let charge = match piece {
                // It takes the place of the many more bytes that have been read.
                Piece::Credit(_) => {
                    let mut charge = end.charge.lock().share().empty_charge();
                    charge.force(PIECE_OVERHEAD_BYTES);
                    Some(charge)
                }
                Piece::End => seat.lock().take(),
                // Bytes carry their own charge.
                _ => None,
            };
            end.charge_unread();
            let _ = outlet.send((Reply::Records { lane, piece }, charge));
        });
        let stream = stream.packed_by(charged_to(self.session.share().clone()));
        let (served, lanes) = ((self.services.records)(guard, client, stream), self.lanes.clone());
        self.session.share().spawn(self.tasks.track_future(async move {
            served.await;
            lanes.lock().remove(&lane);
        }));
        Ok(())
    }

    /// Passes a packet to another run. One that says nothing of the program `needs` no change.
    pub async fn pass(
        &self,
        needs: Option<u64>,
        to: Address,
        packet: Bytes,
        charge: Charge,
    ) -> Result<(), Error> {
        if let Some(needs) = needs.filter(|_| !planted::is_on(Bug::BytesSkipSessionCheck)) {
            self.guard.needs.fetch_max(needs, SeqCst);
            let guard = self.guard.clone();
            if !self.session.read_ungated(self.guard.arrived.as_ref(), move |txn| guard.admits(txn)).await? {
                return Err(ending());
            }
        }
        let Guard { early, run, arrived, .. } = &self.guard;
        let to = match to {
            Address::Run(run) => Some(run),
            // A run that has lost the volume may still be attached.
            Address::Volume(name) => {
                let holder =
                    move |txn: &mut Txn| layout::volume(txn, &name)?.map_or(Ok(None), |id| id.holder(txn));
                let holder = self.session.read_ungated(arrived.as_ref(), transact(holder)).await?;
                holder.ok().flatten().map(|it| it.session)
            }
        };
        if let Some(to) = to {
            self.services.switchboard.pass(early.generation(), *run, to, packet, charge);
        }
        Ok(())
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.guard.early.ended().cancel();
    }
}

pub fn ending() -> Error {
    Error::try_again("the generation gives this connection no more early answers")
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use keelbox_machine::Machine;
    use keelbox_shares::Shares;

    use super::*;

    #[tokio::test]
    async fn lanes_that_nobody_reads_stay_within_their_share() {
        const POOL_BYTES: usize = 16 << 20;
        let share = Shares::new(Machine::os(), POOL_BYTES).of("tenant");
        let (context, mut queue) = (&mut Context::from_waker(Waker::noop()), Vec::new());
        let mut lanes = Vec::from_iter((0..500).map(|_| charged_to(share.clone())));
        for pack in &mut lanes {
            let before = queue.len();
            while let Poll::Ready(piece) = pack(context, &[0; 32 << 10]) {
                queue.push(piece);
            }
            assert!(queue.len() > before);
        }
        assert!(
            queue.iter().map(Bytes::len).sum::<usize>() <= POOL_BYTES / 2 + lanes.len() * FREE_PIECE_BYTES
        );
        queue.pop();
        assert!(lanes[499](context, &[0; 32 << 10]).is_ready());
    }
}

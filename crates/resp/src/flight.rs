//! Keeps a stock client from sending a write again that has taken effect.
//!
//! A **flight** is the requests that a client sends without having had all its replies in between. A client sends a whole
//! flight again if it hears nothing for five seconds, and go-redis does if the first reply is `TRYAGAIN`. So:
//!
//! - While a write of the flight has run or is about to, no reply is awaited for longer than [`PATIENCE`].
//! - A flight that has been silent for that long, or whose first reply is `TRYAGAIN`, is **cut**: no more of its writes run.
//! - If some write of a cut flight may have taken effect, its first reply is not `TRYAGAIN` but `UNKNOWN`.
//!
//! Nothing on the wire says where a flight ends. So a cut one's replies are held back until its requests have stopped coming.

use std::{pin::Pin, task::Context, time::Duration};

use keelbox_enclave::Error;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::reply::Reply;

/// It leaves a second of the clients' five for the network.
pub const PATIENCE: Duration = Duration::from_secs(4);
/// A client that sends less than this, in this time, is not in the middle of writing a pipeline.
const QUIET: (usize, Duration) = (4 << 10, Duration::from_millis(50));
/// A client that streams requests never stops to read, and is refused for this long at most.
const LONGEST_CUT: Duration = Duration::from_secs(1);

pub struct Flight {
    /// When the client last had reason to start its time-out afresh.
    since: Instant,
    began: Instant,
    /// Its first reply is not known yet.
    pub is_first_owed: bool,
    /// Its first reply is a `TRYAGAIN`, and must wait for the fate of every write.
    pub is_first_in_doubt: bool,
    /// The commands that are about to run may write.
    pub is_write_due: bool,
    pub has_written: bool,
    /// A write has been given an answer other than "no effect".
    pub may_have_effect: bool,
    cut: Option<Box<Cut>>,
    alarm: Option<Pin<Box<Sleep>>>,
}

struct Cut {
    began: Instant,
    /// Its oldest reply's. Every later one has it too, since they all leave together.
    deadline: Instant,
    period: Pin<Box<Sleep>>,
    /// What has come in this period.
    bytes: usize,
}

impl Flight {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            since: now,
            began: now,
            is_first_owed: true,
            is_first_in_doubt: false,
            is_write_due: false,
            has_written: false,
            may_have_effect: false,
            cut: None,
            alarm: None,
        }
    }

    pub fn since(&self) -> Instant {
        self.since
    }

    /// The client has been answered, or is not waiting.
    pub fn renew(&mut self) {
        self.since = Instant::now();
    }

    pub fn deadline(&self) -> Instant {
        self.since + PATIENCE
    }

    /// Whether a client that gave up now would send a write again.
    pub fn is_write_at_stake(&self) -> bool {
        self.has_written || self.is_write_due
    }

    /// Whether `deadline` has passed. If not, the task is woken by then.
    pub fn is_past(&mut self, deadline: Instant, context: &mut Context) -> bool {
        let deadline = self.cut.as_ref().map_or(deadline, |cut| cut.deadline.min(deadline));
        let alarm = self.alarm.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if alarm.deadline() > deadline {
            alarm.as_mut().reset(deadline);
        }
        while alarm.as_mut().poll(context).is_ready() {
            if alarm.deadline() == deadline {
                self.cut(deadline);
                return true;
            }
            alarm.as_mut().reset(deadline);
        }
        false
    }

    /// Nothing is being waited for.
    pub fn rest(&mut self) {
        self.alarm = None;
    }

    pub fn cut_if_late(&mut self) {
        if Instant::now() >= self.deadline() {
            self.cut(self.deadline());
        }
    }

    fn cut(&mut self, deadline: Instant) {
        let begin =
            || Box::new(Cut { began: Instant::now(), deadline, period: Box::pin(sleep(QUIET.1)), bytes: 0 });
        self.cut.get_or_insert_with(begin);
    }

    pub fn is_cut(&self) -> bool {
        self.cut.is_some()
    }

    pub fn hear(&mut self, bytes: usize) {
        self.cut.iter_mut().for_each(|cut| cut.bytes += bytes);
    }

    /// Ends the cut if the client has stopped sending, and says whether it did. Every write that has come must have its reply.
    pub fn mend(&mut self, is_within_request: bool, context: &mut Context) -> bool {
        let Some(cut) = &mut self.cut else { return false };
        while cut.period.as_mut().poll(context).is_ready() {
            let (is_quiet, is_long) =
                (std::mem::take(&mut cut.bytes) < QUIET.0, cut.began.elapsed() >= LONGEST_CUT);
            if if is_within_request { is_quiet && is_long } else { is_quiet || is_long } {
                self.cut = None;
                self.renew();
                return true;
            }
            cut.period.as_mut().reset(Instant::now() + QUIET.1);
        }
        false
    }

    /// Takes each reply as it becomes known, in order.
    pub fn note(&mut self, reply: &Reply) {
        if std::mem::take(&mut self.is_first_owed)
            && matches!(reply, Reply::Error(why) if why.starts_with("TRYAGAIN "))
        {
            self.is_first_in_doubt = true;
            self.cut(self.began + PATIENCE);
        }
    }

    /// Makes the first reply fit the fate of the writes behind it, which must all be known.
    pub fn settle_first(&mut self, first: &mut Reply) {
        if let (true, true, Reply::Error(why)) =
            (std::mem::take(&mut self.is_first_in_doubt), self.may_have_effect, &*first)
        {
            let cause = why.trim_start_matches("TRYAGAIN ");
            *first = Reply::error(format_args!(
                "UNKNOWN this request had no effect, but a write sent with it may have: {cause}"
            ));
        }
    }
}

/// The cause of a wait that [`PATIENCE`] has ended.
pub fn lateness() -> String {
    format!("the ledger, a disk or the tenant's earlier work has held it up for {} s", PATIENCE.as_secs())
}

/// What a write of a cut flight is told.
pub fn not_run() -> Reply {
    Reply::failure(&Error::try_again("a request that was sent before it has failed or was too late"), false)
}

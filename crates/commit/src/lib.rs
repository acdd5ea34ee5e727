//! The rules of the write path, as plain state machines with no I/O and no clock.
//!
//! ```text
//! written -> sealed -> its anchor is sent, and the ledger gives its verdict ------\
//!                  \-> Tally: two holders have the whole version -> Durable ----+-> Published -> the reply leaves
//! ```
//!
//! One [`Pipeline`] follows all of a generation's commits along that way, and [`Shared`] is its one lock. A [`Tick`] sets a
//! committer's pace, and the [`Balance`] says how many committers there are.
//!
//! A small commit takes both ways at once, and rides with its anchor. Any other is durable before its anchor leaves.
//!
//! That holds by types. Only a [`Tally`] makes a [`Durable`], and an anchor with no cargo needs one:
//!
//! ```
//! use keelbox_commit::{Gate, Quorum, Tally};
//! let mut tally = Tally::new(0, &[], 0, Quorum::Owner);
//! tally.commit(1, &[], &[]);
//! assert!(Gate::new(0).begin_anchor(tally.durable()).is_some());
//! ```
//!
//! ```compile_fail,E0308
//! keelbox_commit::Gate::new(0).begin_anchor(1);
//! ```
//!
//! ```compile_fail,E0423
//! keelbox_commit::Gate::new(0).begin_anchor(keelbox_commit::Durable(1));
//! ```
//!
//! Only a pipeline's [`Gate`] makes a [`Published`], once it has both the verdict and a `Durable`, and a reply needs one:
//!
//! ```compile_fail,E0423
//! let proof = keelbox_commit::Published(());
//! ```

mod balance;
mod convoy;
mod gate;
mod own_disk;
mod pipeline;
mod ranges;
mod shared;
mod signal;
mod sync;
mod tally;
mod tick;

pub use balance::{Balance, MAX_COMMITTERS, REVIEW, Shed};
pub use convoy::{Convoy, Follower, Standing};
pub use gate::{Arrival, Gate, Operation, Outcome, Published, Ticket};
pub use own_disk::OwnDisk;
pub use pipeline::{
    AfterTurn, Answer, Commit, Failure, Leave, Memory, Next, Outgoing, Pipeline, Refusal, Released, Reply,
    Ride, Signed, Signer, Stage, Turn, Verdict,
};
pub use ranges::Ranges;
pub use shared::{Denial, Running, Shared};
pub use signal::{News, Signal, SignalId, Signals};
pub use tally::{Durable, Quorum, Tally};
pub use tick::{Batch, Tick};

//! The rules of the write path, as plain state machines with no I/O and no clock.
//!
//! ```text
//! sealed -> Pipeline: sign and send its anchor, and take the ledger's verdict -\
//!       \-> Tally: two holders have the whole version -> Durable --------------+-> Gate -> Published -> the reply leaves
//! ```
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
//! Only a [`Gate`] makes a [`Published`], once it has both the verdict and a `Durable`, and a reply needs one:
//!
//! ```compile_fail,E0423
//! let proof = keelbox_commit::Published(());
//! ```

mod gate;
mod pipeline;
mod ranges;
mod tally;
mod tick;

pub use gate::{Arrival, Gate, Operation, Outcome, Published, Ticket};
pub use pipeline::{Commit, Failure, Outgoing, Pipeline, Ride, Signed, Signer, Stage, Verdict};
pub use ranges::Ranges;
pub use tally::{Durable, Quorum, Tally};
pub use tick::{Batch, Tick};

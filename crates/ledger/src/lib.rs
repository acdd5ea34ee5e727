//! The replicated write-once store.
//!
//! The ledger keeps one chain of records for each tenant, in the Raft group that the tenant's name picks. A
//! [`Replica`] is one process of it, and `keelbox_ledger_client` is the way in. `docs/internals/ledger.md` has the
//! protocol and the formats.

mod dial;
mod judgement;
mod raft;
mod recovery;
mod replica;
mod rewinds;
mod standings;
mod state;
mod store;
mod timeline;
mod witness;
mod writer;

pub use judgement::{Admission, Judgement, Report};
pub use keelbox_ledger_client::StartId;
use keelbox_ledger_client::{
    Cargo, LedgerTime, Load, ReplicaState, ReplicaStatus, Verdict, directory, protocol,
};
pub use raft::Position;
pub use recovery::{Outvoted, Probe, Recovery, Replaced, View};
pub use replica::{Replica, ReplicaConfig, Retention, Superseded};
pub use rewinds::{Epochs, HOSTS_WAIT, RollCall, Sentence};
pub use standings::{Standing, Standings};
pub use state::{Change, Command, State};
pub use store::has_every_frame;
pub use timeline::Timeline;
pub use witness::{Anchors, Collected, Collection, Heard, Sender, Witness};
pub use writer::Writer;

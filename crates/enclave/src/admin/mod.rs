//! What the administrator and an enclave say to each other. The `keelbox-node` crate answers it.

mod protocol;

pub use keelbox_mirror::{Leftover, Lost};
pub use protocol::{
    BACKUP_SERVICE, Change, CopyState, HostReport, ORDERS_SERVICE, Order, Outcome, Piece, RESTORE_SERVICE,
    Reinstatement, RestoreOrder, RestoreRequest, ServedReport, Tally, TenantReport,
};

pub use crate::rewind::Sighting;

//! What the administrator and an enclave say to each other. The `keelbox-node` crate answers it.

mod archive;
mod certificate;
mod creation;
mod protocol;

pub use archive::{ARCHIVE_SERVICE, ArchiveReply, ArchiveRequest, Cursor, LastPoint, Listed, Mark, Reached};
pub use certificate::{
    CERTIFICATE_SERVICE, CertificateOrder, CertificateReply, MAX_CHAIN_BYTES, MAX_CHAIN_CERTIFICATES,
    MAX_NUMBER_LEAD, PublicCertificate, ShownCertificates,
};
pub use creation::{Creation, Recall, RequestId, Vacancy};
pub use keelbox_mirror::{Leftover, Lost};
pub use protocol::{
    BACKUP_SERVICE, Change, CopyState, HostReport, ORDERS_SERVICE, Order, Outcome, Piece, RECOVER_SERVICE,
    RESTORE_SERVICE, Reinstatement, RestoreOrder, RestoreRequest, ServedReport, Source, Tally, TenantReport,
    Unread,
};

pub use crate::rewind::{Sighting, require_free};

//! The one judgement of a replica, which `status`, `/health`, `can-stop` and the metrics all read.

use crate::{ReplicaState, ReplicaStatus};

/// Why a replica does not do all its work in a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    DiskHangs,
    DiskFull,
    Starting,
    CatchingUp,
    Leaderless,
}

impl Trouble {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::DiskHangs => "disk hangs",
            Self::DiskFull => "disk full",
            Self::Starting => "waiting for all their peers",
            Self::CatchingUp => "catching up",
            Self::Leaderless => "hearing no leader",
        }
    }
}

impl ReplicaStatus {
    pub fn trouble(&self) -> Option<Trouble> {
        match self.state {
            _ if self.disk_hung => Some(Trouble::DiskHangs),
            // A disk with no room at all makes its replica start again and again.
            _ if self.full => Some(Trouble::DiskFull),
            ReplicaState::Starting => Some(Trouble::Starting),
            ReplicaState::CatchingUp => Some(Trouble::CatchingUp),
            _ if self.hearing.is_leaderless => Some(Trouble::Leaderless),
            ReplicaState::Follower | ReplicaState::Leader => None,
        }
    }

    /// One with a full disk still does, in its reserve.
    pub fn votes(&self) -> bool {
        Self { full: false, ..self.clone() }.trouble().is_none()
    }
}

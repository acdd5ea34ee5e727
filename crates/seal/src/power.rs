//! What each administrator's role may do. Hosts and replicas sort every request into one of these powers.

use crate::{Peer, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Power {
    /// Read status, usage and chains.
    Look,
    /// Create an empty tenant, set a quota or limits, suspend and resume. None of it shows an existing tenant's secret or data.
    Provision,
    /// Everything else.
    Operate,
}

impl Power {
    pub const fn roles(self) -> &'static [Role] {
        match self {
            Self::Look => &[Role::Administrator, Role::Provisioner, Role::Viewer],
            Self::Provision => &[Role::Administrator, Role::Provisioner],
            Self::Operate => &[Role::Administrator],
        }
    }
}

impl Role {
    pub fn may(self, power: Power) -> bool {
        power.roles().contains(&self)
    }

    /// What users call it.
    pub fn title(self) -> &'static str {
        if self == Self::Administrator { "operator" } else { self.as_str() }
    }
}

impl Peer {
    /// The error names the roles that have the power.
    pub fn require(&self, power: Power) -> Result<(), String> {
        if self.role.may(power) {
            return Ok(());
        }
        let roles = Vec::from_iter(power.roles().iter().rev().map(|role| role.title())).join(" or ");
        Err(format!("{} has the role {}, and this needs the role {roles}", self.name, self.role.title()))
    }
}

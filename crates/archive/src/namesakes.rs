//! Which tenant a name means, when several have had it. They may be strangers, so no command guesses.

use anyhow::{Result, ensure};
use keelbox_admin::{Code, Coded};
use keelbox_chain::{TenantId, TenantName};

use crate::Shard;

/// The tenants that are known to have had one name.
pub struct Namesakes {
    name: TenantName,
    /// Those in the archive, oldest first.
    archived: Vec<TenantId>,
    /// The last to have had it in the fleet.
    in_fleet: Option<TenantId>,
}

impl Shard {
    pub fn namesakes(&self, name: &TenantName, in_fleet: Option<TenantId>) -> Namesakes {
        let mut tenants = Vec::from_iter(self.tenants_named(name));
        tenants.sort_by_key(|it| it.newest.or(it.deleted_at).unwrap_or(u64::MAX));
        Namesakes { name: name.clone(), archived: tenants.iter().map(|it| it.id).collect(), in_fleet }
    }
}

impl Namesakes {
    fn all(&self) -> impl Iterator<Item = TenantId> {
        self.archived.iter().copied().chain(self.in_fleet.filter(|it| !self.archived.contains(it)))
    }

    pub fn are_several(&self) -> bool {
        self.all().count() > 1
    }

    /// `None` if the archive lacks the fleet's last, or has a later one.
    pub fn last(&self) -> Option<TenantId> {
        self.archived.last().copied().filter(|last| self.in_fleet.is_none_or(|it| it == *last))
    }

    /// Those that had the name after `id`.
    pub fn after(&self, id: TenantId) -> Vec<TenantId> {
        self.all().skip_while(|it| *it != id).skip(1).collect()
    }

    /// The archive's tenant, unless that would be a choice.
    pub fn only(&self) -> Result<Option<TenantId>> {
        ensure!(!self.are_several(), Code::Usage.saying(self.choice("")));
        Ok(self.last())
    }

    /// For a recovery, if the last of several has no point that will do.
    pub fn lack_of_a_point(&self) -> Coded {
        Code::NoSuchPoint.saying(self.choice(", and the last has no point by then"))
    }

    fn choice(&self, why: &str) -> String {
        let show = |id| match self.archived.contains(&id) {
            true => format!("{id}"),
            false => format!("{id} (not in the archive)"),
        };
        let (name, ids) = (&self.name, Vec::from_iter(self.all().map(show)).join(", "));
        format!(
            "several tenants have been named {name}{why}. Oldest first, they are {ids}. See their points with `keelbox \
             archive list {name}`, and choose one with --id"
        )
    }
}

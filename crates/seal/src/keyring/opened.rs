//! The tenants' keys that one process has opened or been lent.
//!
//! An id keeps the first key that it is seen with. So a leaked host, which can make up a key for any id, cannot have another
//! host write a tenant's data under that one.

use std::collections::BTreeMap;

use keelbox_chain::{KeyId, PublicKey, TenantId};

use crate::{Error, TenantKey, material::Material};

#[derive(Default)]
pub(super) struct Opened(BTreeMap<TenantId, Known>);

struct Known {
    first: Material,
    /// Those that are not lent come first. A key that is only under the fleet's has none.
    lines: Vec<Line>,
}

/// The keys of one head. Branches of a chain may have different ones.
struct Line {
    public_key: PublicKey,
    key: TenantKey,
    /// If it is lent, whether it has been used or held since the last review.
    loan: Option<bool>,
}

impl Line {
    fn use_up_to(&mut self, newest: Option<KeyId>) -> Option<TenantKey> {
        self.key.up_to(newest).inspect(|_| self.loan = self.loan.map(|_| true))
    }
}

impl Opened {
    /// Without a public key, those of any that the tenant has.
    fn lines(&mut self, tenant: TenantId, public_key: Option<&PublicKey>) -> impl Iterator<Item = &mut Line> {
        let all = self.0.get_mut(&tenant).into_iter().flat_map(|it| &mut it.lines);
        all.filter(move |it| public_key.is_none_or(|wanted| *wanted == it.public_key))
    }

    /// The keys of a head whose newest is this.
    pub fn get(
        &mut self,
        tenant: TenantId,
        public_key: Option<&PublicKey>,
        newest: Option<KeyId>,
    ) -> Option<TenantKey> {
        self.lines(tenant, public_key).find_map(|it| it.use_up_to(newest))
    }

    /// Those of every head, together.
    pub fn all(&mut self, tenant: TenantId, public_key: &PublicKey) -> Option<TenantKey> {
        self.lines(tenant, Some(public_key)).map(|it| it.key.clone()).reduce(|mut all, more| {
            all.learn(&more);
            all
        })
    }

    pub fn keep(
        &mut self,
        tenant: TenantId,
        public_key: PublicKey,
        key: &TenantKey,
        is_lent: bool,
    ) -> Result<(), Error> {
        let Known { first, lines } = self.known(tenant, key);
        if !first.is(&key.first) {
            return Err(Error::NotAuthentic);
        }
        let mut as_good = lines.iter_mut().filter(|it| is_lent || it.loan.is_none());
        if !as_good.any(|it| it.use_up_to(key.newest_id()).is_some()) {
            lines.retain(|it| is_lent || key.up_to(it.key.newest_id()).is_none());
            let line = Line { public_key, key: key.clone(), loan: is_lent.then_some(true) };
            lines.reserve_exact(1);
            lines.insert(if is_lent { lines.len() } else { 0 }, line);
        }
        Ok(())
    }

    /// Fails if the tenant has boxes for another key.
    pub fn note_under_fleet_key(&mut self, tenant: TenantId, key: &TenantKey) -> Result<(), Error> {
        let known = self.known(tenant, key);
        if known.lines.is_empty() {
            known.first = key.first.clone();
        }
        if known.first.is(&key.first) { Ok(()) } else { Err(Error::NotAuthentic) }
    }

    fn known(&mut self, tenant: TenantId, key: &TenantKey) -> &mut Known {
        self.0.entry(tenant).or_insert_with(|| Known { first: key.first.clone(), lines: Vec::new() })
    }

    pub fn review_loans(&mut self) {
        self.0.retain(|_, Known { first, lines }| {
            // Work that still has the key may look it up again, however long it takes.
            let kept = || lines.iter().map(|it| &it.key.first).chain([&*first]);
            let is_held = lines.iter().any(|it| it.loan.is_some() && it.key.first.has_clones_beside(kept()));
            let has_lapsed = |it: &mut Line| {
                it.loan.as_mut().is_some_and(|it| !std::mem::replace(it, is_held) && !is_held)
            };
            let ended = lines.extract_if(.., has_lapsed).count();
            ended == 0 || !lines.is_empty()
        });
    }
}

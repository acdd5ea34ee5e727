//! Tenants, grouped so that what is decided for one holds for its whole group.
//!
//! A host's thousands of tenants are in only a few situations. The planner judges each **cohort** of tenants in one
//! situation, and looks at a tenant only when it has changed, its cohort's verdict has, or its own pause is over.
//!
//! Each tenant is in the line of exactly one cohort, and no cohort is empty.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use keelbox_chain::{Head, TenantId, TenantName};
use keelbox_machine::Moment;

/// A name that is used again may briefly have two ids.
pub(crate) type Tenant = (TenantName, TenantId);

pub(crate) struct Member<S> {
    pub head: Head,
    pub situation: Arc<S>,
    /// When its situation or its generation last changed.
    pub since: Moment,
    bytes: u64,
    due: Moment,
}

pub(crate) struct Cohort<V> {
    /// The members, by when each is next looked at.
    line: BTreeSet<(Moment, Tenant)>,
    /// Of all members, as each was when it last changed.
    pub bytes: u64,
    verdict: Option<V>,
}

impl<V> Cohort<V> {
    pub fn len(&self) -> usize {
        self.line.len()
    }

    pub fn tenants(&self) -> impl Iterator<Item = &Tenant> {
        self.line.iter().map(|(_, tenant)| tenant)
    }
}

/// Tenants by their situation `S`, with the last verdict `V` on each situation.
pub(crate) struct Cohorts<S, V> {
    cohorts: BTreeMap<Arc<S>, Cohort<V>>,
    members: BTreeMap<Tenant, Member<S>>,
}

impl<S, V> Default for Cohorts<S, V> {
    fn default() -> Self {
        Self { cohorts: BTreeMap::new(), members: BTreeMap::new() }
    }
}

impl<S: Ord, V: Clone + PartialEq> Cohorts<S, V> {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Arc<S>, &Cohort<V>)> + Clone {
        self.cohorts.iter()
    }

    /// How many tenants are in such a situation.
    pub fn count(&self, is: impl Fn(&S) -> bool) -> usize {
        self.iter().filter(|(situation, _)| is(situation)).map(|(_, cohort)| cohort.len()).sum()
    }

    pub fn bytes(&self, is: impl Fn(&S) -> bool) -> u64 {
        self.iter().filter(|(situation, _)| is(situation)).map(|(_, cohort)| cohort.bytes).sum()
    }

    pub fn get(&self, tenant: &Tenant) -> Option<&Member<S>> {
        self.members.get(tenant)
    }

    pub fn names(&self) -> impl Iterator<Item = &TenantName> {
        self.members.keys().map(|(name, _)| name)
    }

    pub fn named(&self, name: &TenantName) -> impl Iterator<Item = (&Tenant, &Member<S>)> + use<'_, S, V> {
        self.members.range((name.clone(), TenantId([0; 16]))..=(name.clone(), TenantId([u8::MAX; 16])))
    }

    pub fn verdict_on(&self, tenant: &Tenant) -> Option<&V> {
        self.cohorts[&self.get(tenant)?.situation].verdict.as_ref()
    }

    /// A tenant that has changed is due at once.
    pub fn put(&mut self, tenant: &Tenant, head: Head, situation: S, bytes: u64, now: Moment) {
        let same = self.remove(tenant).filter(|it| *it.situation == situation && it.head.fence == head.fence);
        let (since, due) = same.map_or((now, now), |it| (it.since, it.due));
        let entry = self.cohorts.entry(Arc::new(situation));
        let situation = entry.key().clone();
        let cohort = entry.or_insert(Cohort { line: BTreeSet::new(), bytes: 0, verdict: None });
        cohort.line.insert((due, tenant.clone()));
        cohort.bytes += bytes;
        self.members.insert(tenant.clone(), Member { head, situation, since, bytes, due });
    }

    pub fn remove(&mut self, tenant: &Tenant) -> Option<Member<S>> {
        let member = self.members.remove(tenant)?;
        let cohort = self.cohorts.get_mut(&member.situation).expect("each member has a cohort");
        assert!(cohort.line.remove(&(member.due, tenant.clone())), "each member is in its cohort's line");
        cohort.bytes -= member.bytes;
        if cohort.line.is_empty() {
            assert_eq!(cohort.bytes, 0, "a cohort's bytes are its members'");
            self.cohorts.remove(&member.situation);
        }
        Some(member)
    }

    /// A new verdict makes every member due.
    pub fn judge(&mut self, situation: &S, verdict: &V, now: Moment) {
        let cohort = self.cohorts.get_mut(situation).expect("only a cohort that exists is judged");
        if cohort.verdict.as_ref() != Some(verdict) {
            cohort.verdict = Some(verdict.clone());
            let later = Vec::from_iter(cohort.line.iter().rev().take_while(|(due, _)| *due > now).cloned());
            later.iter().for_each(|(_, tenant)| self.look_again(tenant, now));
        }
    }

    /// The member that has been due longest. It stays so until [`look_again`](Self::look_again).
    pub fn next_due(&self, situation: &S, now: Moment) -> Option<(Tenant, Head)> {
        let (_, tenant) = self.cohorts.get(situation)?.line.first().filter(|(due, _)| *due <= now)?;
        Some((tenant.clone(), self.members[tenant].head.clone()))
    }

    pub fn look_again(&mut self, tenant: &Tenant, due: Moment) {
        let Some(member) = self.members.get_mut(tenant) else { return };
        let line = &mut self.cohorts.get_mut(&member.situation).expect("each member has a cohort").line;
        let (_, tenant) =
            line.take(&(member.due, tenant.clone())).expect("each member is in its cohort's line");
        member.due = due;
        line.insert((due, tenant));
    }

    pub fn look_again_by_name(&mut self, name: &TenantName, due: Moment) {
        let tenants = Vec::from_iter(self.named(name).map(|(tenant, _)| tenant.clone()));
        tenants.iter().for_each(|tenant| self.look_again(tenant, due));
    }
}

//! What a pipe keeps of each tenant's riders: their parcels until the word, and the word until witnesses have it. No I/O.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use keelbox_chain::{Generation, Record, Slot, TenantId};

use crate::{
    Cargo, Claim, Load,
    cargo::{LENGTH_BYTES, MAX_HOST_CARGO, MAX_RIDING_SLOTS, MAX_TENANT_CARGO},
};

#[derive(Default)]
pub(crate) struct Holds {
    /// Only a tenant's newest generation has one.
    tenants: HashMap<TenantId, Hold, FixedState>,
    bytes: usize,
}

struct Hold {
    group: usize,
    generation: Generation,
    word: Slot,
    /// The newest rider's slot, in which the cargo ends.
    newest: Slot,
    cargo: Cargo,
    /// The audience and the slot of the rider that was last put to the witnesses.
    sent: Option<(u64, Slot)>,
    /// Its word waits in a route, or is on its way.
    is_listed: bool,
}

impl Holds {
    pub fn has_room(&self, tenant: TenantId, parcel: usize) -> bool {
        let held = self.tenants.get(&tenant).map(|it| (it.cargo.size(), it.cargo.load().riding));
        let ((bytes, slots), more) = (held.unwrap_or_default(), parcel.saturating_add(LENGTH_BYTES));
        slots < MAX_RIDING_SLOTS
            && more <= MAX_TENANT_CARGO.saturating_sub(bytes).min(MAX_HOST_CARGO.saturating_sub(self.bytes))
    }

    /// The bytes of a tenant's parcels that have no word.
    pub fn bytes_of(&self, tenant: TenantId) -> usize {
        self.tenants.get(&tenant).map_or(0, |it| it.cargo.size())
    }

    pub fn add(&mut self, group: usize, anchor: &Record, parcel: &[u8], word: Slot) {
        let (generation, newest) = (anchor.generation(), anchor.slot());
        let new = || Hold {
            group,
            generation,
            word,
            newest,
            cargo: Cargo::default(),
            sent: None,
            is_listed: false,
        };
        let hold = self.tenants.entry(anchor.tenant()).or_insert_with(new);
        self.bytes -= hold.cargo.size();
        if (hold.generation, hold.newest.next()) != (generation, newest) {
            *hold = new();
        }
        hold.cargo.push(parcel);
        (hold.newest, hold.word) = (newest, hold.word.max(word));
        hold.cargo.release(newest, word);
        self.bytes += hold.cargo.size();
    }

    /// Takes a word. Returns the group that should list it, if no rider is left to carry it.
    pub fn release(&mut self, tenant: TenantId, generation: Generation, word: Slot) -> Option<usize> {
        let hold = self.tenants.get_mut(&tenant).filter(|it| it.generation == generation)?;
        self.bytes -= hold.cargo.size();
        hold.word = hold.word.max(word);
        hold.cargo.release(hold.newest, word);
        self.bytes += hold.cargo.size();
        (hold.word >= hold.newest && !std::mem::replace(&mut hold.is_listed, true)).then_some(hold.group)
    }

    /// Drops the parcels that will never have a word, and then does as [`release`](Self::release).
    pub fn abandon(&mut self, tenant: TenantId, generation: Generation) -> Option<usize> {
        let hold = self.tenants.get_mut(&tenant).filter(|it| it.generation == generation)?;
        self.bytes -= std::mem::take(&mut hold.cargo).size();
        hold.newest = hold.word;
        self.release(tenant, generation, Slot(0))
    }

    pub fn forget(&mut self, tenant: TenantId, generation: Generation) {
        if let Some(hold) = self.tenants.get(&tenant).filter(|it| it.generation == generation) {
            self.bytes -= hold.cargo.size();
            self.tenants.remove(&tenant);
        }
    }

    /// What goes with a rider: its own parcel if this `audience` was last sent the rider before, and otherwise all since
    /// the word. So a resend and a new link get all.
    pub fn load(&mut self, anchor: &Record, audience: u64) -> Load<'_> {
        let slot = anchor.slot();
        // It claims no word and has no cargo, so only a witness whose row has reached it vouches.
        let empty_handed = Load { riding: slot.0, ..Load::default() };
        let hold = self.tenants.get_mut(&anchor.tenant());
        let Some(hold) = hold.filter(|it| it.generation == anchor.generation() && it.newest >= slot) else {
            return empty_handed;
        };
        let follows =
            hold.sent.replace((audience, slot)).is_some_and(|it| (it.0, it.1.next()) == (audience, slot));
        let parcels = hold.cargo.parcels().split_last(hold.newest.0 - slot.0).0;
        let whole = Load { riding: slot.0.saturating_sub(hold.word.0), parcels };
        match follows {
            _ if parcels.size() > MAX_TENANT_CARGO => empty_handed,
            true => whole.with_last(1),
            false => whole,
        }
    }

    /// A listed tenant's word, unless a rider has come that carries it.
    pub fn word(&mut self, tenant: TenantId) -> Option<(Slot, Claim<'static>)> {
        let hold = self.tenants.get_mut(&tenant)?;
        hold.is_listed = hold.word >= hold.newest;
        hold.is_listed.then_some((hold.word, Claim::Word(tenant, hold.generation, hold.word)))
    }

    /// A majority has heard this word. Returns whether that was all, and otherwise the tenant stays listed.
    pub fn said(&mut self, tenant: TenantId, word: Slot) -> bool {
        let is_all = self.tenants.get(&tenant).is_none_or(|it| it.newest <= word && it.word == word);
        if is_all {
            self.tenants.remove(&tenant);
        }
        is_all
    }
}

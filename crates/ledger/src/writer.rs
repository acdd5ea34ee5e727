//! A stand-in for an enclave's side of one chain, for tests and benchmarks.

use bytes::Bytes;
use keelbox_chain::{
    Descriptor, Digest, FenceKind, Head, HostName, Owner, Record, RunId, SigningKey, TenantId, TenantName,
    Version,
};
use keelbox_machine::Machine;

/// About the size of a sealed key or secret.
const SEALED_BYTES: usize = 64;

/// Makes one tenant's records, each on top of the last, as if all were published. A clone is a fork.
#[derive(Clone)]
pub struct Writer {
    machine: Machine,
    key: SigningKey,
    pub head: Head,
}

impl Writer {
    /// A new tenant. Its creation is `head.fence`.
    pub fn create(machine: &Machine, name: TenantName, host: HostName, mirrors: Vec<HostName>) -> Self {
        let key = SigningKey::from_seed(&machine.random());
        let sealed = || Bytes::copy_from_slice(&machine.random::<SEALED_BYTES>());
        let descriptor = Descriptor {
            name,
            sealed_key: sealed(),
            sealed_secret: sealed(),
            public_key: key.public_key(),
            quota_bytes: 16 << 30,
            owner: Owner { host, address: "192.0.2.1:7000".to_owned(), run: RunId(machine.random()) },
            mirrors,
            former: Vec::new(),
            placement: Default::default(),
            grants: Default::default(),
            origin: None,
        };
        let creation = Record::create(TenantId(machine.random()), descriptor, machine.random(), &key);
        Self { machine: machine.clone(), key, head: Head::start(creation).expect("it is a creation") }
    }

    pub fn name(&self) -> &TenantName {
        &self.head.descriptor().name
    }

    /// The anchor of a new version.
    pub fn anchor(&mut self) -> Record {
        let Version { number, segment, offset, .. } = self.head.version();
        let digest = Digest(self.machine.random());
        let version = Version { number: number + 1, segment, offset: offset + 800, len: 800, digest };
        self.advance(self.head.anchor(version, &self.key))
    }

    /// The fence of a new generation, with the descriptor as `edit` leaves it.
    pub fn fence(&mut self, kind: FenceKind, edit: impl FnOnce(&mut Descriptor)) -> Record {
        let mut descriptor = self.head.descriptor().clone();
        edit(&mut descriptor);
        self.advance(self.head.next_fence(kind, descriptor, self.machine.random(), &self.key))
    }

    /// The fence of a plain boot.
    pub fn boot(&mut self) -> Record {
        self.fence(FenceKind::Boot, |_| ())
    }

    /// The fence that carries on from this writer's head, in a ledger that has gone back to `in_ledger`.
    #[cfg(test)]
    pub(crate) fn reinstate(&mut self, in_ledger: &Head) -> Record {
        let rank = (keelbox_chain::Era(self.head.era().0 + 1), self.head.generation().number + 1);
        let kept = keelbox_chain::Lineage::of(&self.head);
        self.advance(Head::reinstate(Some(in_ledger), &kept, rank, self.machine.random(), &self.key))
    }

    fn advance(&mut self, record: Record) -> Record {
        self.head.advance(record.clone());
        record
    }
}

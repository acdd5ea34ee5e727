//! A tenant's keys: the first, and those that rekeys have added.
//!
//! The first signs the chain for ever, so that every receipt verifies under one public key. The newest encrypts what is written.
//! A segment's id shows which key it is under, so the keys of rival branches can be held side by side.

use std::sync::Arc;

use keelbox_chain::{KeyId, SegmentId, SigningKey};
use keelbox_machine::Machine;
use zeroize::Zeroizing;

use crate::{Error, material::Material};

/// The part of a segment's id that a later key marks. It leaves 96 random bits, or 64 in a restore's.
const MARK: std::ops::Range<usize> = 4..8;
/// A later key's id, generation and material.
const LATER_BYTES: usize = 8 + 8 + 32;

/// The root of a tenant's signing and encryption keys. It never leaves an enclave unsealed.
#[derive(Clone)]
pub struct TenantKey {
    pub(crate) first: Material,
    /// By their generations.
    pub(crate) later: Arc<[LaterKey]>,
}

#[derive(Clone)]
pub(crate) struct LaterKey {
    pub id: KeyId,
    /// The generation whose fence brought it.
    pub since: u64,
    pub material: Material,
}

fn id_bytes(segment: &SegmentId) -> Vec<u8> {
    [&segment.generation.to_le_bytes()[..], &segment.random].concat()
}

impl LaterKey {
    fn marked(&self, mut segment: SegmentId) -> SegmentId {
        segment.random[MARK].fill(0);
        let mark = self.material.derive("keelbox segment mark v1", &id_bytes(&segment));
        segment.random[MARK].copy_from_slice(&mark[MARK]);
        segment
    }
}

impl From<Material> for TenantKey {
    fn from(first: Material) -> Self {
        Self { first, later: Arc::default() }
    }
}

impl TenantKey {
    pub fn generate(machine: &Machine) -> Self {
        Material::generate(machine).into()
    }

    /// A known key, for tests and golden files.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Material::new(&bytes).into()
    }

    /// The first key, and then each later one's id, generation and key.
    pub(crate) fn to_plain(&self) -> Zeroizing<Vec<u8>> {
        let mut plain = Zeroizing::new(Vec::with_capacity(32 + self.later.len() * LATER_BYTES));
        plain.extend_from_slice(self.first.bytes());
        for LaterKey { id, since, material } in self.later.iter() {
            plain.extend(id.0.iter().chain(&since.to_le_bytes()).chain(material.bytes()));
        }
        plain
    }

    pub(crate) fn from_plain(bytes: &[u8]) -> Result<Self, Error> {
        let (first, rest) = bytes.split_at(bytes.len().min(32));
        let later = rest.chunks(LATER_BYTES).map(|it| {
            let (numbers, material) = it.split_at(it.len().min(16));
            let (material, numbers) = (Material::from_plain(material)?, numbers.as_chunks().0);
            Ok(LaterKey { id: KeyId(numbers[0]), since: u64::from_le_bytes(numbers[1]), material })
        });
        Ok(Self { first: Material::from_plain(first)?, later: later.collect::<Result<_, Error>>()? })
    }

    /// The key that signs the tenant's chain.
    pub fn signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.derive("keelbox signing key v1", &[]))
    }

    /// A key for another use, which no rekey changes. `context` is a constant that names the use.
    pub fn derive(&self, context: &'static str, input: &[u8]) -> Zeroizing<[u8; 32]> {
        self.first.derive(context, input)
    }

    /// The key that encrypts one segment, and no other.
    pub fn segment_key(&self, segment: &SegmentId) -> Zeroizing<[u8; 32]> {
        let key = self.later_of(segment).map_or(&self.first, |it| &it.material);
        key.derive("keelbox segment key v1", &id_bytes(segment))
    }

    /// Along one chain the generation decides, and the mark only confirms. The mark tells branches apart.
    fn later_of(&self, segment: &SegmentId) -> Option<&LaterKey> {
        self.later.iter().rfind(|it| it.since <= segment.generation && it.marked(*segment) == *segment)
    }

    /// Which of these keys `segment` is under. `None` stands for the first, or for one that is not here.
    pub fn id_for(&self, segment: &SegmentId) -> Option<KeyId> {
        self.later_of(segment).map(|it| it.id)
    }

    /// Turns a random id into that of a segment under the newest key.
    pub fn mark(&self, segment: SegmentId) -> SegmentId {
        self.later.last().map_or(segment, |newest| {
            assert!(newest.since <= segment.generation, "a generation writes under its own fence's key");
            newest.marked(segment)
        })
    }

    pub fn newest_id(&self) -> Option<KeyId> {
        self.later.last().map(|it| it.id)
    }

    pub(crate) fn newest(&self) -> &Material {
        self.later.last().map_or(&self.first, |it| &it.material)
    }

    pub(crate) fn newest_first(&self) -> impl Iterator<Item = &Material> {
        self.later.iter().rev().map(|it| &it.material).chain([&self.first])
    }

    pub fn without_later(&self) -> Self {
        self.first.clone().into()
    }

    /// What these keys were when `id` was the newest.
    pub(crate) fn up_to(&self, id: Option<KeyId>) -> Option<Self> {
        if id == self.newest_id() {
            return Some(self.clone());
        }
        let count = id.map_or(Some(0), |id| Some(self.later.iter().position(|it| it.id == id)? + 1))?;
        Some(Self { first: self.first.clone(), later: self.later[..count].into() })
    }

    /// Adds the later keys of another head, and returns whether any is new. The result is for reading, since it may mix branches.
    pub fn learn(&mut self, other: &Self) -> bool {
        let is_new = |key: &&LaterKey| self.later.iter().all(|it| it.id != key.id);
        if !other.later.iter().any(|it| is_new(&it)) {
            return false;
        }
        let mut later = Vec::from_iter(self.later.iter().chain(other.later.iter().filter(is_new)).cloned());
        later.sort_by_key(|it| it.since);
        self.later = later.into();
        true
    }
}

//! A tenant's earlier keys. Each is sealed under the next, so a box opens its own key and all before it, and none after.

use std::collections::BTreeSet;

use bytes::Bytes;
use keelbox_chain::{Descriptor, HostName, KeyId, PublicKey, TenantId};
use keelbox_machine::Machine;
use serde::{Deserialize, Serialize};

use super::{Boxes, KeyBox, PAST_BOXES, key_box::purpose};
use crate::{Error, TenantKey, envelope, material::Material, tenant_key::LaterKey};

/// A key seals one link, ever, so that needs no salt.
const SALT: [u8; 32] = [0; 32];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rekeys {
    /// Oldest first.
    links: Vec<Link>,
    /// For earlier keys. With these, the last hosts to have left still read their copies.
    left: Vec<KeyBox>,
    /// The last revoked hosts that have been readers.
    taken_from: Vec<HostName>,
}

/// One key, sealed under the one that the fence of generation `since` has brought.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Link {
    since: u64,
    sealed: Bytes,
}

impl Link {
    fn id(&self) -> Option<KeyId> {
        self.sealed.last_chunk().copied().map(KeyId)
    }

    fn purpose(since: u64, (tenant, public_key): (TenantId, &PublicKey)) -> Vec<u8> {
        [b"link", &since.to_le_bytes()[..], &purpose(tenant, public_key)].concat()
    }
}

impl Rekeys {
    pub fn newest_id(&self) -> Option<KeyId> {
        self.links.last()?.id()
    }
}

fn keep_last<T>(list: &mut Vec<T>) {
    list.drain(..list.len().saturating_sub(PAST_BOXES));
}

impl Boxes {
    /// No order adds more, since each takes 50 bytes of every later fence.
    pub const MAX_REKEYS: usize = 32;

    /// How many keys the tenant has had before its newest.
    pub fn rekeys_in(descriptor: &Descriptor) -> usize {
        Self::of(descriptor).map_or(0, |it| it.rekeys.links.len())
    }

    /// Whether `id` is among the keys of `descriptor`. `None` stands for the first.
    pub fn has_key(descriptor: &Descriptor, id: Option<KeyId>) -> bool {
        id.is_none()
            || Self::of(descriptor).is_some_and(|it| it.rekeys.links.iter().any(|link| link.id() == id))
    }

    /// Whether one of the `revoked` hosts has had a box for the newest key.
    fn are_read_by(&self, revoked: &BTreeSet<HostName>) -> bool {
        self.readers.iter().any(|(host, _)| revoked.contains(host))
    }

    /// Whether any host can open what this descriptor's tenant writes, or one of the `revoked` can.
    pub fn expose(descriptor: &Descriptor, revoked: &BTreeSet<HostName>) -> bool {
        Self::of(descriptor).is_none_or(|it| it.readers().is_none() || it.are_read_by(revoked))
    }

    /// Whether `host` is a reader, or a recent rekey has found it a revoked one.
    pub fn name(&self, host: &HostName) -> bool {
        self.readers.iter().map(|(reader, _)| reader).chain(&self.rekeys.taken_from).any(|it| it == host)
    }

    pub(crate) fn left(&self) -> &[KeyBox] {
        &self.rekeys.left
    }

    /// For a tenant that has had no boxes, and whose past holders may be any.
    pub(crate) fn leave(&mut self, key_box: KeyBox) {
        self.rekeys.left.push(key_box);
    }

    /// Makes the key that follows `key`, which then has no box at all. `descriptor` is that of the fence which will bring it.
    pub(crate) fn rekey(
        &mut self,
        machine: &Machine,
        (tenant, key): (TenantId, &TenantKey),
        (descriptor, since): (&Descriptor, u64),
        revoked: &BTreeSet<HostName>,
    ) -> TenantKey {
        assert_eq!(key.newest_id(), self.rekeys.newest_id(), "a new key follows the fence's newest");
        let Rekeys { links, left, taken_from } = &mut self.rekeys;
        for (host, key_box) in self.readers.drain(..) {
            if revoked.contains(&host) {
                taken_from.push(host);
            } else if descriptor.holders().all(|it| *it != host) {
                left.extend(key_box);
            }
        }
        keep_last(left);
        keep_last(taken_from);
        (self.recovery, self.is_known_to_all) = (Vec::new(), false);
        let (material, purpose) =
            (Material::generate(machine), Link::purpose(since, (tenant, &descriptor.public_key)));
        let link = Link {
            since,
            sealed: envelope::encrypt(&material, &SALT, &purpose, key.newest().bytes()).into(),
        };
        let newest = LaterKey { id: link.id().expect("it ends in its tag"), since, material };
        links.push(link);
        TenantKey { first: key.first.clone(), later: key.later.iter().cloned().chain([newest]).collect() }
    }

    /// The key from a box, with all before it. It fails unless those end in the one that signs the chain, so nobody who
    /// lacks that can add a key.
    pub(crate) fn keys_from(
        &self,
        mut key: Material,
        subject: (TenantId, &PublicKey),
    ) -> Result<TenantKey, Error> {
        let mut later = Vec::new();
        for link @ Link { since, sealed } in self.rekeys.links.iter().rev() {
            match envelope::decrypt(&key, &SALT, &Link::purpose(*since, subject), sealed) {
                Ok(plain) => {
                    let material = std::mem::replace(&mut key, Material::from_plain(&plain)?);
                    later.push(LaterKey {
                        id: link.id().expect("it ends in its tag"),
                        since: *since,
                        material,
                    });
                }
                Err(_) if later.is_empty() => {}
                Err(error) => return Err(error),
            }
        }
        later.reverse();
        let key = TenantKey { first: key, later: later.into() };
        if key.signing_key().public_key() == *subject.1 { Ok(key) } else { Err(Error::NotAuthentic) }
    }
}

//! A tenant's key in the host's log, which is replayed with no head.
//!
//! ```text
//! sealed key = 3  mark:4  check:4  envelope
//!            | 5  mark:4  check:4  newest key's id:8  envelope
//! ```
//!
//! The envelope is under a key of this host, so its machine cannot make one up, as it could a box. The mark names that key, and
//! the check tells another host's mark from a damaged one. A key that is sealed under the fleet's is logged as its fence has it.

use bytes::Bytes;
use keelbox_chain::{Digest, Head, KeyId, TenantId};
use keelbox_machine::Machine;

use super::{Keyring, purpose};
use crate::{Boxes, Error, TenantKey, envelope, material::Material};

const FORMAT: u8 = 3;
const WITH_LATER_KEYS: u8 = 5;
const CONTEXT: &str = "keelbox log key v1";

fn with_check(mark: &[u8]) -> Vec<u8> {
    [&mark[..4], &Digest::of(&mark[..4]).0[..4]].concat()
}

fn mark_of(key: &Material) -> Vec<u8> {
    with_check(&*key.derive("keelbox log mark v1", &[]))
}

/// The mark, the newest key's id and the envelope.
fn parse(sealed: &[u8]) -> Option<(&[u8], Option<KeyId>, &[u8])> {
    let (format, rest) = sealed.split_first()?;
    let (mark, rest) = rest.split_at_checked(8)?;
    match *format {
        FORMAT => Some((mark, None, rest)),
        WITH_LATER_KEYS => rest.split_first_chunk().map(|(id, rest)| (mark, Some(KeyId(*id)), rest)),
        _ => None,
    }
}

impl Keyring {
    /// The one in use, and then the one that this host had with a bundle of 0.9.0.
    fn log_keys(&self) -> impl Iterator<Item = Material> {
        let own = self.0.own.as_ref().map(|it| Material::new(&it.secret.derive(CONTEXT, &[])));
        own.into_iter().chain([self.own_key(CONTEXT).0])
    }

    /// What the log keeps with the commits of this head's tenant, whose key is `key`.
    pub fn seal_for_log(&self, machine: &Machine, head: &Head, key: &TenantKey) -> Bytes {
        if !Boxes::are_in(head.descriptor()) {
            return head.descriptor().sealed_key.clone();
        }
        let own = self.log_keys().next().expect("there is always one");
        let sealed = envelope::seal(machine, &own, &purpose("key", head.tenant()), &key.to_plain());
        match key.newest_id() {
            None => [&[FORMAT][..], &mark_of(&own), &sealed].concat().into(),
            Some(id) => [&[WITH_LATER_KEYS][..], &mark_of(&own), &id.0, &sealed].concat().into(),
        }
    }

    /// Opens what a log has kept. [`Error::NoBox`] is no damage: another host has written it, and this one has yet to get the key.
    pub fn unseal_key(&self, tenant: TenantId, sealed: &[u8]) -> Result<TenantKey, Error> {
        let Some((mark, newest, sealed)) = parse(sealed) else {
            return self.unseal_under_fleet_key(tenant, sealed);
        };
        let Some(plain) =
            self.log_keys().find_map(|own| envelope::unseal(&own, &purpose("key", tenant), sealed).ok())
        else {
            if mark != with_check(mark) || self.log_keys().any(|own| mark_of(&own) == mark) {
                return Err(Error::NotAuthentic);
            }
            return self.0.opened.lock().get(tenant, None, newest).ok_or(Error::NoBox);
        };
        let key = TenantKey::from_plain(&plain)?;
        self.0.opened.lock().keep(tenant, key.signing_key().public_key(), &key, false).map(|()| key)
    }

    /// Whether it has opened this tenant's box, or been lent one.
    pub fn has_opened(&self, tenant: TenantId) -> bool {
        self.0.opened.lock().get(tenant, None, None).is_some()
    }
}

//! All that one host can seal, unseal and derive. No other type reaches its keys.
//!
//! Callers ask by use, and so need not know which key serves it:
//!
//! | Use | Calls |
//! |---|---|
//! | A tenant's key and secrets | [`Keyring::key_of`], [`Keyring::secret_of`] and their like, given the head that carries them |
//! | Passing a tenant's key on | [`Keyring::box_for_holders`] for good, and [`Keyring::lend`] for one order |
//! | Changing it | [`Keyring::rekey`] |
//! | This host's own files | [`Keyring::own_key`]; [`Keyring::unseal_key`] for its log |
//! | What all hosts share, which opens no tenant that has [`Boxes`] | [`Keyring::voucher_key`], [`CertificateKey`](crate::CertificateKey) |
//! | Naming the fleet | [`Keyring::mark`] |

mod log;
mod opened;
mod rekey;

use std::{collections::BTreeSet, fmt, sync::Arc};

use bytes::Bytes;
use keelbox_chain::{Descriptor, Head, HostName, Label, PublicKey, TenantId, TenantName};
use keelbox_machine::Machine;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use self::opened::Opened;
use crate::{
    Boxes, Error, HostKey, KeyBox, Recipient, Secret, TenantKey,
    boxes::{BoxKey, Maker},
    envelope,
    material::Material,
};

/// Shared by all enclaves of a fleet. It opens only the tenants that have no [`Boxes`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FleetKey(pub(crate) Material);

/// What one host's bundle has, and no other's. A bundle of 0.9.0 or earlier has none.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OwnKeys {
    pub secret: Material,
    /// See [`Maker`].
    pub endorsement: Bytes,
    /// The public half of the recovery key.
    pub recovery: [u8; 32],
}

impl OwnKeys {
    pub(crate) fn box_key(&self) -> BoxKey {
        BoxKey::new(Material::new(&self.secret.derive("keelbox box key v1", &[])))
    }
}

impl FleetKey {
    pub(crate) fn generate(machine: &Machine) -> Self {
        Self(Material::generate(machine))
    }

    pub(crate) fn keyring(&self, host: &str, ca: &[u8], own: Option<OwnKeys>) -> Keyring {
        let (fleet, box_key) = (self.0.clone(), own.as_ref().map(OwnKeys::box_key));
        Keyring(Arc::new(Keys {
            fleet,
            host: host.into(),
            ca: ca.into(),
            own,
            box_key,
            opened: Mutex::default(),
            published: Mutex::default(),
        }))
    }
}

crate::keys::debug_without_value!(FleetKey, OwnKeys);

/// One host's keys, from its [`Bundle`](crate::Bundle). A clone shares them, and they cannot be printed or serialised.
#[derive(Clone)]
pub struct Keyring(Arc<Keys>);

struct Keys {
    fleet: Material,
    host: String,
    /// The certificate of the fleet's authority for links.
    ca: Vec<u8>,
    own: Option<OwnKeys>,
    box_key: Option<BoxKey>,
    opened: Mutex<Opened>,
    /// Keys that have yet to be opened, and whose makers need no check.
    published: Mutex<BTreeSet<(TenantId, PublicKey)>>,
}

/// A new tenant's key, and the two fields of its descriptor.
pub struct NewKeys {
    pub key: TenantKey,
    pub sealed_key: Bytes,
    pub sealed_secret: Bytes,
}

fn purpose(kind: &str, tenant: TenantId) -> Vec<u8> {
    [kind.as_bytes(), &tenant.0].concat()
}

fn secrets_key(key: &Material) -> Material {
    Material::new(&key.derive("keelbox secrets key v1", &[]))
}

fn seal_secret(machine: &Machine, under: &Material, tenant: TenantId, secret: &Secret) -> Bytes {
    envelope::seal(machine, under, &purpose("secret", tenant), secret.as_str().as_bytes()).into()
}

fn unseal_secret(under: &Material, tenant: TenantId, sealed: &[u8]) -> Result<Secret, Error> {
    let plain = envelope::unseal(under, &purpose("secret", tenant), sealed)?;
    let text = str::from_utf8(&plain).map_err(|_| Error::Malformed("a tenant's secret"))?;
    Ok(text.to_owned().into())
}

fn boxes_in(descriptor: &Descriptor) -> Result<Boxes, Error> {
    Boxes::of(descriptor).ok_or(Error::Malformed("a tenant's key"))
}

impl TenantKey {
    /// Under the newest key, for a tenant that has [`Boxes`].
    pub fn seal_secret(&self, machine: &Machine, tenant: TenantId, secret: &Secret) -> Bytes {
        seal_secret(machine, &secrets_key(self.newest()), tenant, secret)
    }
}

impl Keyring {
    /// That of a new fleet's only host, with no key of its own, for tests.
    pub fn generate(machine: &Machine) -> Self {
        FleetKey::generate(machine).keyring("host", &[], None)
    }

    /// The same for `host` in a fleet whose key is known, for tests and golden files.
    pub fn from_bytes(fleet_key: [u8; 32], host: &str) -> Self {
        FleetKey(Material::new(&fleet_key)).keyring(host, &[], None)
    }

    /// Tells this fleet's files from another's, and is no secret.
    pub fn mark(&self) -> String {
        hex::encode(&self.0.fleet.derive("keelbox fleet mark v1", &[])[..8])
    }

    /// A key for this host's own use, which stays the same whichever of its bundles it runs. `context` is a constant that names the use.
    pub fn own_key(&self, context: &'static str) -> HostKey {
        HostKey(Material::new(&self.0.fleet.derive(context, self.0.host.as_bytes())))
    }

    /// The key with which any host vouches for what `host` has counted.
    pub fn voucher_key(&self, host: &HostName) -> HostKey {
        HostKey(Material::new(&self.common_key("keelbox usage voucher key v1", host.as_str().as_bytes())))
    }

    /// A key that is the same on every host.
    pub(crate) fn common_key(&self, context: &'static str, input: &[u8]) -> Zeroizing<[u8; 32]> {
        self.0.fleet.derive(context, input)
    }

    /// A tag with which an enclave says that `head` was published. Hosts remember heads of tenants that they do not hold.
    pub fn tag_published(&self, head: &Head, message: &[u8]) -> Option<[u8; 32]> {
        const CONTEXT: &str = "keelbox published head v1";
        match Boxes::are_in(head.descriptor()) {
            true => Some(*self.common_key(CONTEXT, message)),
            false => Some(*self.key_of(head).ok()?.derive(CONTEXT, message)),
        }
    }

    /// For a head whose [tag](Self::tag_published) is right. It spares a restart two signature checks for each tenant.
    pub fn note_published(&self, head: &Head) {
        self.0.published.lock().insert((head.tenant(), head.descriptor().public_key));
    }

    /// Whether a host of this fleet has made the tenant's key, which this one need not have.
    pub fn is_of_fleet(&self, head: &Head) -> bool {
        self.key_of(head).is_ok() || Boxes::made_by(&self.0.ca, head).is_some()
    }

    /// Whether its bundle has what a tenant with [`Boxes`] is made with.
    pub fn has_own_key(&self) -> bool {
        self.0.own.is_some()
    }

    /// If it `may_box` and can, the key gets only its recovery box, and [its holders'](Self::box_for_holders) must follow.
    pub fn new_tenant(
        &self,
        machine: &Machine,
        tenant: TenantId,
        name: &TenantName,
        secret: &Secret,
        may_box: bool,
    ) -> NewKeys {
        let key = TenantKey::generate(machine);
        let (sealed_key, under) = match self.0.own.as_ref().filter(|_| may_box) {
            None => (self.seal_key(machine, tenant, &key), self.0.fleet.clone()),
            Some(own) => {
                let subject = (tenant, &key.signing_key().public_key());
                let recovery = self.recovery_box(machine, own, subject, &key);
                (Boxes::new(self.maker(own, subject, name), recovery).to_bytes(), secrets_key(&key.first))
            }
        };
        NewKeys { sealed_key, sealed_secret: seal_secret(machine, &under, tenant, secret), key }
    }

    fn maker(&self, own: &OwnKeys, (tenant, public_key): (TenantId, &PublicKey), name: &TenantName) -> Maker {
        let host = self.0.host.parse().expect("it is a host's");
        Maker::sign((host, &own.secret, own.endorsement.clone()), tenant, name, public_key)
    }

    fn recovery_box(
        &self,
        machine: &Machine,
        own: &OwnKeys,
        subject: (TenantId, &PublicKey),
        key: &TenantKey,
    ) -> KeyBox {
        KeyBox::new(machine, &self.0.fleet, subject, key.newest(), Recipient::Key(own.recovery))
            .expect("the authority's key is sound")
    }

    /// Gives a box to each holder that lacks one, and whose key is known. Returns those that are left without.
    pub fn box_for_holders(
        &self,
        machine: &Machine,
        (tenant, key): (TenantId, &TenantKey),
        descriptor: &mut Descriptor,
        recipient_of: impl Fn(&HostName) -> Option<Recipient>,
    ) -> Vec<HostName> {
        let Some(mut boxes) = Boxes::of(descriptor) else { return Vec::new() };
        assert_eq!(key.newest_id(), descriptor.later_key(), "a holder's box has the fence's newest key");
        let me = self.0.box_key.as_ref().map_or(Recipient::Fleet, |it| Recipient::Key(it.public));
        for host in descriptor.holders() {
            let to = if host.as_str() == self.0.host { Some(me) } else { recipient_of(host) };
            if let Some(to) = to.filter(|to| boxes.lacks(host, *to))
                && let Ok(made) =
                    KeyBox::new(machine, &self.0.fleet, (tenant, &descriptor.public_key), key.newest(), to)
            {
                boxes.add(host, made);
            }
        }
        boxes.trim_for(descriptor);
        descriptor.sealed_key = boxes.to_bytes();
        descriptor.holders().filter(|host| !boxes.has_box_for(host)).cloned().collect()
    }

    /// A box that goes into no fence, for a host that has been ordered to work on the tenant.
    pub fn lend(&self, machine: &Machine, head: &Head, to: Recipient) -> Result<KeyBox, Error> {
        KeyBox::new(
            machine,
            &self.0.fleet,
            (head.tenant(), &head.descriptor().public_key),
            self.key_of(head)?.newest(),
            to,
        )
    }

    /// Keeps a lent key in memory, until it has been neither used nor held between two [reviews](Self::review_loans).
    pub fn borrow(&self, head: &Head, lent: &KeyBox) -> Result<(), Error> {
        self.open_box(head.tenant(), head.descriptor(), lent, true)
    }

    pub fn review_loans(&self) {
        self.0.opened.lock().review_loans();
    }

    /// Seals a key under the fleet's, as a tenant with no [`Boxes`] has it.
    pub fn seal_key(&self, machine: &Machine, tenant: TenantId, key: &TenantKey) -> Bytes {
        envelope::seal(machine, &self.0.fleet, &purpose("key", tenant), key.first.bytes()).into()
    }

    fn unseal_under_fleet_key(&self, tenant: TenantId, sealed: &[u8]) -> Result<TenantKey, Error> {
        let key =
            Material::from_plain(&envelope::unseal(&self.0.fleet, &purpose("key", tenant), sealed)?)?.into();
        self.0.opened.lock().note_under_fleet_key(tenant, &key).map(|()| key)
    }

    /// All of this head's keys, and no others. They come from its box for this host, or from another head or a loan.
    pub fn key_of(&self, head: &Head) -> Result<TenantKey, Error> {
        self.key_in(head.tenant(), head.descriptor())
    }

    /// The same for a fence that has yet to be made.
    pub fn key_in(&self, tenant: TenantId, descriptor: &Descriptor) -> Result<TenantKey, Error> {
        if !Boxes::are_in(descriptor) {
            return self.unseal_under_fleet_key(tenant, &descriptor.sealed_key);
        }
        let opened =
            || self.0.opened.lock().get(tenant, Some(&descriptor.public_key), descriptor.later_key());
        if let Some(key) = opened() {
            return Ok(key);
        }
        self.open_box(
            tenant,
            descriptor,
            boxes_in(descriptor)?.box_of(&self.0.host).ok_or(Error::NoBox)?,
            false,
        )?;
        opened().ok_or(Error::NoBox)
    }

    fn open_box(
        &self,
        tenant: TenantId,
        descriptor: &Descriptor,
        key_box: &KeyBox,
        is_lent: bool,
    ) -> Result<(), Error> {
        let (boxes, public_key) = (boxes_in(descriptor)?, descriptor.public_key);
        let is_published = self.0.published.lock().remove(&(tenant, public_key));
        if !is_published && !boxes.are_made_by(&self.0.ca, tenant, descriptor) {
            return Err(Error::NotAuthentic);
        }
        let key = key_box.open(&self.0.fleet, self.0.box_key.as_ref(), (tenant, &public_key))?;
        let key = boxes.keys_from(key, (tenant, &public_key))?;
        self.0.opened.lock().keep(tenant, public_key, &key, is_lent)
    }

    /// Under the head's newest key.
    pub fn seal_secret(&self, machine: &Machine, head: &Head, secret: &Secret) -> Result<Bytes, Error> {
        Ok(match Boxes::are_in(head.descriptor()) {
            true => self.key_of(head)?.seal_secret(machine, head.tenant(), secret),
            false => seal_secret(machine, &self.0.fleet, head.tenant(), secret),
        })
    }

    /// A secret that is under one of this head's keys. The head need not list it.
    pub fn unseal_secret(&self, head: &Head, sealed: &[u8]) -> Result<Secret, Error> {
        match Boxes::are_in(head.descriptor()) {
            true => self.unseal_secret_with(head.tenant(), &self.key_of(head)?, sealed),
            false => unseal_secret(&self.0.fleet, head.tenant(), sealed),
        }
    }

    /// A rekey seals no secret again, so one may be under any earlier key, or under the fleet's from before the tenant had boxes.
    pub fn unseal_secret_with(
        &self,
        tenant: TenantId,
        key: &TenantKey,
        sealed: &[u8],
    ) -> Result<Secret, Error> {
        let under = key.newest_first().map(secrets_key).chain(key.newest_id().map(|_| self.0.fleet.clone()));
        let mut tries = under.map(|under| unseal_secret(&under, tenant, sealed));
        tries.find(|it| !matches!(it, Err(Error::NotAuthentic))).unwrap_or(Err(Error::NotAuthentic))
    }

    /// The tenant's own.
    pub fn secret_of(&self, head: &Head) -> Result<Secret, Error> {
        self.unseal_secret(head, &head.descriptor().sealed_secret)
    }

    pub fn credential_of(&self, head: &Head, label: &Label) -> Option<Result<Secret, Error>> {
        Some(self.unseal_secret(head, &head.descriptor().grants.credential(label)?.sealed_secret))
    }

    /// The tenant's own secret and then its credentials', each with whether it is read-only.
    pub fn secrets_of(&self, head: &Head) -> Result<Vec<(Secret, bool)>, Error> {
        let further =
            head.descriptor().grants.credentials.iter().map(|it| (&it.sealed_secret, it.is_read_only));
        let all = [(&head.descriptor().sealed_secret, false)].into_iter().chain(further);
        all.map(|(sealed, is_read_only)| Ok((self.unseal_secret(head, sealed)?, is_read_only))).collect()
    }
}

impl fmt::Debug for Keyring {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Keyring({})", self.0.host)
    }
}

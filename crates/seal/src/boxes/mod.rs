//! The sealed key of a tenant that was made at level 10 or later: a box for each holder, and one for the recovery key.
//!
//! ```text
//! sealed key = 2  postcard(Boxes)
//!            | 4  newest key's id:8  postcard(Boxes, Rekeys)
//! ```
//!
//! Only a host that has the key can add a box, so the key goes only where the data goes. Only a [rekey](rekeys) changes the recovery box.

mod key_box;
mod maker;
mod recovery;
mod rekeys;

use bytes::Bytes;
use keelbox_chain::{Descriptor, Head, HostName, TenantId};
use serde::{Deserialize, Serialize};

use self::rekeys::Rekeys;
pub(crate) use self::{key_box::BoxKey, maker::Maker};
pub use self::{
    key_box::{KeyBox, Recipient},
    recovery::RecoveryKey,
};

const FORMAT: u8 = 2;
/// So many of the last hosts to leave keep their boxes, since each must read its copy before it may remove that.
const PAST_BOXES: usize = 4;
/// So many, with the longest names, leave a reinstatement room for all its ancestors.
const PAST_READERS: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boxes {
    pub(crate) maker: Maker,
    /// One for each recovery key that is in use.
    pub(crate) recovery: Vec<KeyBox>,
    /// Each host that has had a box for the newest key: past holders in the order of their leaving, and then the present ones.
    readers: Vec<(HostName, Option<KeyBox>)>,
    /// Any host may have had the key, since a box has been made for the fleet's key, or a reader has been dropped.
    is_known_to_all: bool,
    #[serde(skip)]
    rekeys: Rekeys,
}

impl Boxes {
    pub(crate) fn new(maker: Maker, recovery: KeyBox) -> Self {
        Self {
            maker,
            recovery: vec![recovery],
            readers: Vec::new(),
            is_known_to_all: false,
            rekeys: Rekeys::default(),
        }
    }

    /// Whether it has boxes. Otherwise its key is sealed under the fleet's, and every host can open it.
    pub fn are_in(descriptor: &Descriptor) -> bool {
        matches!(descriptor.sealed_key.first(), Some(&(FORMAT | Descriptor::REKEYED)))
    }

    /// Nothing is checked.
    pub fn of(descriptor: &Descriptor) -> Option<Self> {
        let Some(id) = descriptor.later_key() else {
            return postcard::from_bytes(descriptor.sealed_key.strip_prefix(&[FORMAT])?).ok();
        };
        let (boxes, rekeys): (Self, Rekeys) =
            postcard::from_bytes(&descriptor.sealed_key[1 + id.0.len()..]).ok()?;
        (rekeys.newest_id() == Some(id)).then_some(Self { rekeys, ..boxes })
    }

    /// The same, if a host that has its bundle from the authority with this certificate has made the key.
    pub fn made_by(ca: &[u8], head: &Head) -> Option<Self> {
        Self::of(head.descriptor()).filter(|it| it.are_made_by(ca, head.tenant(), head.descriptor()))
    }

    pub(crate) fn are_made_by(&self, ca: &[u8], tenant: TenantId, descriptor: &Descriptor) -> bool {
        self.maker.has_made(ca, tenant, &descriptor.name, &descriptor.public_key)
    }

    pub(crate) fn to_bytes(&self) -> Bytes {
        let bytes = match self.rekeys.newest_id() {
            None => postcard::to_stdvec(&(FORMAT, self)),
            Some(id) => postcard::to_stdvec(&(Descriptor::REKEYED, id.0, self, &self.rekeys)),
        };
        bytes.expect("boxes can be encoded").into()
    }

    pub(crate) fn box_of(&self, host: &str) -> Option<&KeyBox> {
        self.readers.iter().find(|(reader, _)| reader.as_str() == host)?.1.as_ref()
    }

    pub fn has_box_for(&self, host: &HostName) -> bool {
        self.box_of(host.as_str()).is_some()
    }

    /// The hosts whose bundles open the newest key, by this fence or an earlier one. `None` stands for all.
    pub fn readers(&self) -> Option<Vec<HostName>> {
        (!self.is_known_to_all).then(|| self.readers.iter().map(|(host, _)| host.clone()).collect())
    }

    /// Whether a host that is known by `recipient` should be given a box. Its own key never gives way to the fleet's, or an old
    /// bundle of one holder could have the tenant opened to all.
    pub(crate) fn lacks(&self, host: &HostName, recipient: Recipient) -> bool {
        self.box_of(host.as_str()).is_none_or(|it| recipient != Recipient::Fleet && !it.is_for(recipient))
    }

    pub(crate) fn add(&mut self, host: &HostName, key_box: KeyBox) {
        self.is_known_to_all |= key_box.is_for(Recipient::Fleet);
        self.readers.retain(|(reader, _)| reader != host);
        self.readers.push((host.clone(), Some(key_box)));
    }

    /// Keeps all of `descriptor`'s holders, and only so much of the others as a fence has room for.
    pub(crate) fn trim_for(&mut self, descriptor: &Descriptor) {
        let holds = |host: &HostName| descriptor.holders().any(|holder| holder == host);
        self.readers.sort_by_key(|(host, _)| holds(host));
        let past = self.readers.partition_point(|(host, _)| !holds(host));
        self.readers[..past.saturating_sub(PAST_BOXES)].iter_mut().for_each(|(_, it)| *it = None);
        self.is_known_to_all |= self.readers.drain(..past.saturating_sub(PAST_READERS)).count() > 0;
    }
}

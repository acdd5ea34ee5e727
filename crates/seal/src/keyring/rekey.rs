//! Changing a tenant's key, and reading under the keys that it has had.

use std::collections::BTreeSet;

use keelbox_chain::{Descriptor, Head, HostName};
use keelbox_machine::Machine;

use super::{Keyring, boxes_in};
use crate::{Boxes, Error, KeyBox, Recipient, TenantKey};

impl Keyring {
    /// Gives `descriptor` a key that follows `head`'s, for the fence of generation `since`. That gets only its recovery box, and
    /// [its holders'](Self::box_for_holders) must follow.
    pub fn rekey(
        &self,
        machine: &Machine,
        head: &Head,
        (descriptor, since): (&mut Descriptor, u64),
        revoked: &BTreeSet<HostName>,
    ) -> Result<TenantKey, Error> {
        let (own, old, before) =
            (self.0.own.as_ref().ok_or(Error::OldBundle)?, self.key_of(head)?, head.descriptor());
        let subject = (head.tenant(), &before.public_key);
        let mut boxes = if Boxes::are_in(before) {
            boxes_in(before)?
        } else {
            let for_all = KeyBox::new(machine, &self.0.fleet, subject, old.newest(), Recipient::Fleet)?;
            let mut boxes = Boxes::new(self.maker(own, subject, &before.name), for_all.clone());
            boxes.leave(for_all);
            boxes
        };
        let new = boxes.rekey(machine, (head.tenant(), &old), (descriptor, since), revoked);
        boxes.recovery.push(self.recovery_box(machine, own, subject, &new));
        descriptor.sealed_key = boxes.to_bytes();
        Ok(new)
    }

    /// Every key of the tenant that this process has, from any branch. A host that has left may lack the head's newest.
    pub fn keys_for_reading(&self, head: &Head) -> Result<TenantKey, Error> {
        let (tenant, descriptor, own) = (head.tenant(), head.descriptor(), self.key_of(head));
        if own.is_err() && descriptor.later_key().is_some() {
            let me = self.0.box_key.as_ref().map_or(Recipient::Fleet, |it| Recipient::Key(it.public));
            for key_box in
                boxes_in(descriptor)?.left().iter().filter(|it| it.is_for(me) || it.is_for(Recipient::Fleet))
            {
                let _ = self.open_box(tenant, descriptor, key_box, false);
            }
        }
        self.0.opened.lock().all(tenant, &descriptor.public_key).map_or(own, Ok)
    }
}

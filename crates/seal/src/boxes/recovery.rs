//! The key that opens every tenant. Only `authority.toml` has it, and so no node and no API does.

use keelbox_chain::Head;
use keelbox_machine::Machine;

use super::{BoxKey, Boxes, KeyBox, Recipient};
use crate::{Error, material::Material};

#[derive(Clone)]
pub struct RecoveryKey {
    pub(crate) key: BoxKey,
    pub(crate) fleet: Material,
    pub(crate) ca: Vec<u8>,
}

impl RecoveryKey {
    /// A box for one host to [borrow](crate::Keyring::borrow).
    pub fn lend(&self, machine: &Machine, head: &Head, to: Recipient) -> Result<KeyBox, Error> {
        let boxes = Boxes::made_by(&self.ca, head).ok_or(Error::NotAuthentic)?;
        let subject = (head.tenant(), &head.descriptor().public_key);
        let own = boxes.recovery.iter().find(|it| it.is_for(Recipient::Key(self.key.public)));
        let key = own.ok_or(Error::NotAuthentic)?.open(&self.fleet, Some(&self.key), subject)?;
        KeyBox::new(machine, &self.fleet, subject, boxes.keys_from(key, subject)?.newest(), to)
    }
}

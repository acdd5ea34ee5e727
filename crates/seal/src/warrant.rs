//! What makes a spare bundle a replica's machine.
//!
//! Every operator may have a copy of a spare, and keeps it when it is revoked. So the machine also gets a key that is made
//! for it alone, and an operator's decree that appoints that key.

use std::fmt;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use bytes::Bytes;
use keelbox_machine::Machine;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{Act, Decree, Error, Identity, Serial};

/// It is sealed in the machine's bundle.
#[derive(Clone, Serialize, Deserialize)]
pub struct Warrant {
    appointment: Decree,
    seed: [u8; 32],
}

/// What a machine shows of its [`Warrant`]. It is of no use on another link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WarrantProof {
    appointment: Decree,
    signature: Bytes,
}

fn key_of(seed: &[u8; 32]) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed")
}

impl Drop for Warrant {
    fn drop(&mut self) {
        self.seed.zeroize();
    }
}

impl Warrant {
    /// `operator` appoints a machine that has the identity `replica`.
    pub fn issue(machine: &Machine, operator: &Identity, replica: &Identity) -> Result<Self, Error> {
        let seed = machine.random();
        let key = key_of(&seed).public_key().as_ref().try_into().expect("a public key has 32 bytes");
        let act = Act::Appoint { replica: replica.peer.name.clone(), serial: replica.serial(), key };
        Ok(Self { appointment: Decree::sign(operator, act)?, seed })
    }

    pub fn appointment(&self) -> &Decree {
        &self.appointment
    }

    /// `link` is a secret that only the two ends of one link have.
    pub fn prove(&self, link: &[u8; 32]) -> WarrantProof {
        let signature = Bytes::copy_from_slice(key_of(&self.seed).sign(link).as_ref());
        WarrantProof { appointment: self.appointment.clone(), signature }
    }
}

impl WarrantProof {
    /// The decree, if it names this machine, and its key has signed `link`. Nothing says yet that an operator has made it.
    pub fn appointment_of(&self, name: &str, own: Serial, link: &[u8; 32]) -> Option<&Decree> {
        let Act::Appoint { replica, serial, key } = &self.appointment.act else { return None };
        UnparsedPublicKey::new(&ED25519, key).verify(link, &self.signature).ok()?;
        (replica == name && *serial == own).then_some(&self.appointment)
    }
}

impl fmt::Debug for Warrant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Warrant(..)")
    }
}

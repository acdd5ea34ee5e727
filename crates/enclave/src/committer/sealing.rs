//! The part of a turn that needs nothing of the committer's, so that in a burst other threads can share it.

use std::sync::Arc;

use keelbox_chain::SigningKey;
use keelbox_commit::{Signed, Turn};
use keelbox_region::Sealed;
use keelbox_shares::contain;
use tokio::time::Instant;

use crate::{Error, serving::Serving};

/// A larger commit is sealed outside the tick, so that the other tenants' commits do not wait for it.
const QUICK_SEAL_BYTES: u64 = 64 << 10;

/// The right to give one generation its turn.
pub(super) struct Sealing {
    pub serving: Arc<Serving>,
    pub key: SigningKey,
}

#[allow(clippy::large_enum_variant, reason = "nearly every attempt is the large one")]
pub(super) enum Attempt {
    /// With no commit if there was nothing to seal.
    Made(Result<Option<Sealed>, Error>, Option<Signed>),
    /// The commit is large, or a long transaction is running.
    TooSlow,
    /// It must wait for its holders or the ledger.
    HeldUp,
    End,
}

impl Sealing {
    pub fn attempt(self) -> Attempt {
        let (serving, now) = (&self.serving, Instant::now().into_std());
        let (signer, published) =
            match serving.replies.change(|it| (it.begin_turn(now), it.gate().released())) {
                (Turn::Seal(signer), published) => (signer, published),
                (Turn::TooSlow, _) => return Attempt::TooSlow,
                (Turn::Nothing, _) => return Attempt::HeldUp,
                (Turn::End, _) => return Attempt::End,
            };
        let sealed = match serving.region.open_bytes() {
            Some(0) => Ok(None),
            Some(..=QUICK_SEAL_BYTES) => seal(serving, published),
            _ => return Attempt::TooSlow,
        };
        let version = sealed.iter().flatten().next().map(|sealed| sealed.version);
        Attempt::Made(sealed, signer.zip(version).map(|(signer, version)| signer.sign(version, &self.key)))
    }
}

/// Closes and encrypts the open commit, and sees whether writers must now be held back. `published` is for its stamp.
pub(super) fn seal(serving: &Serving, published: u64) -> Result<Option<Sealed>, Error> {
    contain(|| serving.region.seal_stamped(serving.stamp(published)).inspect(|_| serving.gauge_load()))
        .map_err(Error::try_again)
}

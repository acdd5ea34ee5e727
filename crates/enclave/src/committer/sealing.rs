//! The part of a tick that needs nothing of the committer's, so that in a burst other threads can share it.

use std::sync::Arc;

use keelbox_commit::{Signed, Signer};
use keelbox_region::Sealed;
use keelbox_shares::contain;

use crate::{Error, serving::Serving};

/// A larger commit is sealed outside the tick, so that the other tenants' commits do not wait for it.
const QUICK_SEAL_BYTES: u64 = 64 << 10;

/// The right to seal one generation's open commit.
pub(super) struct Sealing {
    pub serving: Arc<Serving>,
    pub signer: Option<Signer>,
}

#[allow(clippy::large_enum_variant, reason = "nearly every attempt is the large one")]
pub(super) enum Attempt {
    /// With no commit if there was nothing to seal.
    Made(Result<Option<Sealed>, Error>, Option<Signed>),
    /// The commit is large, or a long transaction is running.
    TooSlow,
}

impl Sealing {
    pub fn attempt(self) -> Attempt {
        let entered = self.serving.replies.enter_to_seal();
        let sealed = match entered.as_ref().and_then(|_| self.serving.region.open_bytes()) {
            Some(0) => Ok(None),
            Some(..=QUICK_SEAL_BYTES) => seal(&self.serving),
            _ => return Attempt::TooSlow,
        };
        drop(entered);
        let version = sealed.iter().flatten().next().map(|sealed| sealed.version);
        Attempt::Made(sealed, self.signer.zip(version).map(|(signer, version)| signer.sign(version)))
    }
}

/// Closes and encrypts the open commit, and sees whether writers must now be held back.
pub(super) fn seal(serving: &Serving) -> Result<Option<Sealed>, Error> {
    contain(|| serving.region.seal_stamped(serving.stamp()).inspect(|_| serving.gauge_load()))
        .map_err(Error::try_again)
}

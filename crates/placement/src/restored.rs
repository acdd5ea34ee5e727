//! The holders of a restored version. Like a commit, it is on a mirror before the ledger names it.

use std::collections::BTreeSet;

use keelbox_chain::{Descriptor, Head};
use keelbox_region::{Extent, Folder};

use crate::Placer;
use crate::choose::{preferred, replace_mirror, succeed};
use keelbox_enclave::Error;

impl Placer {
    /// Copies `needs` to one other host, unless the tenant has no mirrors. Returns the descriptor for the fence after
    /// `head`, with this enclave as owner and that host as a mirror.
    pub async fn place_restored(
        &self,
        head: &Head,
        folder: &Folder,
        needs: Vec<Extent>,
    ) -> Result<Descriptor, Error> {
        let env = &self.env;
        let mut next = Descriptor { owner: env.me.clone(), ..head.descriptor().clone() };
        succeed(&mut next, &head.descriptor().owner.host);
        if next.mirrors.is_empty() {
            return Ok(next);
        }
        let mut spares = preferred(&env.me.host, &next.name, &self.eligible(), env.copies);
        spares.retain(|spare| !next.mirrors.contains(spare));
        let candidates = [next.mirrors.clone(), spares].concat();
        let answering = self.statuses(BTreeSet::from_iter(candidates.clone())).await;
        let mut why = "no other host answers".to_owned();
        for mirror in candidates.iter().filter(|&host| answering.contains_key(host)) {
            if let Err(error) = env.mirrors.seed(mirror, head, folder, needs.clone()).await {
                why = format!("{mirror} did not take the restored version: {error}");
                continue;
            }
            if !next.mirrors.contains(mirror) {
                replace_mirror(&mut next, candidates.first(), mirror);
            }
            return Ok(next);
        }
        Err(Error::try_again(format!("too few copies: {why}; nothing has changed")))
    }
}

//! The fleet's signed orders about administrators and hosts, so that a fleet which replaces it can tell whom it had revoked.
//! The ids of the ledgers that have been archived here are kept in the same way.
//!
//! Each is an object that is named by a digest. No tenant's data rests on one, and an archiver can always write it again.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use keelbox_chain::Digest;
use keelbox_seal::{Decree, LedgerId, Revocation};
use object_store::path::Path;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Archive, Fault, REQUESTS_AT_ONCE,
    format::{self, Key},
};

trait Order: Serialize + DeserializeOwned {
    const FOLDER: &str;

    fn name(&self) -> Digest;

    fn path(&self) -> Path {
        format!("{}/{}", Self::FOLDER, self.name()).into()
    }
}

impl Order for Decree {
    const FOLDER: &str = "administrators";

    fn name(&self) -> Digest {
        self.id()
    }
}

impl Order for Revocation {
    const FOLDER: &str = "revoked-hosts";

    fn name(&self) -> Digest {
        Digest::of(self.host.as_str().as_bytes())
    }
}

impl Order for LedgerId {
    const FOLDER: &str = "ledgers";

    fn name(&self) -> Digest {
        Digest::of(&self.0)
    }
}

/// The first tenant that was archived under a ledger's id. A fleet that has the id, and not that chain, is another fleet.
#[derive(Serialize, Deserialize)]
struct Founder(LedgerId, Key);

impl Order for Founder {
    const FOLDER: &str = "founders";

    fn name(&self) -> Digest {
        self.0.name()
    }
}

/// In any order. Their signatures are not checked.
pub struct Orders {
    pub decrees: Vec<Decree>,
    pub hosts: Vec<Revocation>,
    /// One for each order that cannot be read.
    pub damage: Vec<Fault>,
}

impl Archive {
    /// Stores those that it lacks. With `mends` it reads the others, and replaces any that is damaged.
    pub(crate) async fn add_orders(
        &self,
        decrees: &[Decree],
        hosts: &[Revocation],
        mends: bool,
    ) -> Result<(), Fault> {
        self.add_all(decrees, mends).await?;
        self.add_all(hosts, mends).await
    }

    /// An authority's first ledger needs no note, since every other has come after it.
    pub(crate) async fn note_ledger(&self, ledger: LedgerId, tenant: &Key) -> Result<(), Fault> {
        if ledger.is_first() {
            return Ok(());
        }
        self.add_all(&[Founder(ledger, tenant.clone())], false).await?;
        self.add_all(&[ledger], false).await
    }

    /// A tenant of the first fleet that had this ledger's id, if the archive has noted one.
    pub(crate) async fn founder_of(&self, ledger: LedgerId) -> Result<Option<Key>, Fault> {
        let founders = self.read_all::<Founder>(&mut Vec::new()).await?;
        Ok(founders.into_iter().find(|it| it.0 == ledger).map(|it| it.1))
    }

    /// Whether some fleet with this ledger's id may have been archived here.
    pub async fn has_met_ledger(&self, ledger: LedgerId) -> Result<bool, Fault> {
        Ok(ledger.is_first() || self.paths_in(LedgerId::FOLDER).await?.contains(&ledger.path()))
    }

    pub async fn orders(&self) -> Result<Orders, Fault> {
        let mut damage = Vec::new();
        let (decrees, hosts) = (self.read_all(&mut damage).await?, self.read_all(&mut damage).await?);
        Ok(Orders { decrees, hosts, damage })
    }

    async fn add_all<T: Order>(&self, orders: &[T], mends: bool) -> Result<(), Fault> {
        let stored = match orders {
            [] => return Ok(()),
            _ if mends => self.read_all::<T>(&mut Vec::new()).await?.iter().map(T::path).collect(),
            _ => self.paths_in(T::FOLDER).await?,
        };
        for order in orders.iter().filter(|order| !stored.contains(&order.path())) {
            self.put(&order.path(), format::wrap(order).into()).await?;
        }
        Ok(())
    }

    async fn read_all<T: Order>(&self, damage: &mut Vec<Fault>) -> Result<Vec<T>, Fault> {
        let read = async |path: Path| {
            let bytes = self.get(&path).await?.ok_or(format::MISSING);
            match bytes.and_then(|bytes| format::unwrap::<T>(&bytes)) {
                Ok(order) if order.path() == path => Ok(order),
                other => Err(Fault::Damage(path, other.err().unwrap_or(format::DAMAGED))),
            }
        };
        let (mut orders, paths) = (Vec::new(), self.paths_in(T::FOLDER).await?);
        let mut outcomes = stream::iter(paths).map(read).buffer_unordered(REQUESTS_AT_ONCE);
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Err(fault @ Fault::Damage(..)) => damage.push(fault),
                order => orders.push(order?),
            }
        }
        Ok(orders)
    }

    /// It leaves out what other programs have put there.
    async fn paths_in(&self, folder: &str) -> Result<BTreeSet<Path>, Fault> {
        let (listed, digits) = (self.list(&folder.into()).await?, Digest::default().to_string().len());
        let is_digest = |name: &String| name.len() == digits && name.bytes().all(|it| it.is_ascii_hexdigit());
        let names = listed.into_iter().map(|(name, _)| name).filter(is_digest);
        Ok(names.map(|name| format!("{folder}/{name}").into()).collect())
    }
}

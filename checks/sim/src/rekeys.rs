//! Changing tenants' keys. The history shows that nothing is lost, and this that no key comes back.

use keelbox_chain::Head;
use keelbox_history::Promise;

use crate::{Fleet, world::Task};

impl Fleet {
    /// Does what `keelbox tenant rekey` does.
    pub fn rekey(&mut self, tenant: usize) -> Task<Result<Head, String>> {
        let (name, log) = (self.names[tenant].clone(), self.log.clone());
        self.administer(async move |admin| {
            let rekey = async {
                let (old, new) = (admin.head(&name).await?, admin.rekey(&name).await?);
                let mut log = log.lock();
                log.count("done: Rekey", 1);
                log.old_keys.extend(
                    (old.tenant() == new.tenant()).then(|| (old.tenant(), old.descriptor().later_key())),
                );
                anyhow::Ok(new)
            };
            let done = rekey.await.map_err(|error| format!("{error:#}"));
            log.lock().tell(format!("Rekey {name}: {:?}", done.as_ref().map(|it| &it.last)));
            done
        })
    }

    pub(crate) fn check_rekeys(&mut self) {
        let old_keys = self.log.lock().old_keys.clone();
        for tenant in (0..self.names.len()).filter(|_| !old_keys.is_empty()) {
            if let Ok(head) = self.head(tenant)
                && old_keys.contains(&(head.tenant(), head.descriptor().later_key()))
            {
                let what = format!("{} is under a key that a rekey has ended", self.names[tenant]);
                self.log.lock().violate(Promise::Interface, what);
            }
        }
    }
}

//! Syncing an only copy's files before it takes writes, since they may have been put back by hand.
//!
//! Reads and moves do not need that, so they go on however the sync fares. Any other copy is synced when it is compared.

use keelbox_region::{Folder, Opened};
use tokio::{sync::watch, time::timeout};

use crate::{Error, boot::BOOT_TURN, env::Env, serving::Serving};

/// Whether the sync has succeeded, once it has ended.
pub(crate) struct FirstSync(watch::Receiver<Option<bool>>);

impl FirstSync {
    /// Returns once the sync has ended, or is seen to be slow.
    pub async fn start(env: &Env, folder: &Folder, opened: &Opened) -> Self {
        let (done, mut outcome) = watch::channel(None);
        let (machine, name, files) = (env.machine.clone(), folder.name().clone(), folder.files().clone());
        let segments = opened.needs().iter().map(|need| need.segment).collect();
        let mut ailments = env.store.files().ailments();
        let is_ailing = ailments.borrow().affect(&name);
        let sync = async move {
            // Otherwise each tenant of a hung disk would hold a thread.
            drop(ailments.wait_for(|it| !it.affect(&name)).await);
            machine.blocking(move || files.flush(segments).is_ok()).await
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = done.closed() => {}
                is_synced = sync => done.send_modify(|it| *it = Some(is_synced)),
            }
        });
        if !is_ailing {
            drop(timeout(BOOT_TURN, outcome.changed()).await);
        }
        Self(outcome)
    }

    pub fn has_succeeded(&self) -> bool {
        *self.0.borrow() == Some(true)
    }
}

/// After a failed sync nobody knows what the disk holds, so the tenant boots again once that may help.
pub(crate) async fn boot_again_if_it_fails(serving: &Serving) {
    let Some(FirstSync(outcome)) = &serving.first_sync else { return };
    if outcome.clone().wait_for(|it| *it == Some(false)).await.is_err() {
        return;
    }
    let (env, mut ailments) = (&serving.env, serving.env.store.files().ailments());
    // If only this folder is bad, the disk is never judged to be failing.
    let patience = env.machine.jitter(env.limits.presence_interval);
    drop(timeout(patience, ailments.wait_for(|it| it.is_failing)).await);
    drop(ailments.wait_for(|it| !it.is_failing).await);
    serving.fail(Error::try_again("the disk may work again"));
}

//! What stands in for a [`Reservation`] until the fleet has reached level 9. It goes when level 8 does.
//!
//! A mark on the builder's disk names a new tenant whose files are being written, and whose creation has not been sent. Only
//! that tells it after a crash that there never was such a tenant.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use keelbox_chain::{Head, Record, TenantId};
use keelbox_enclave::{Env, Error};
use keelbox_machine::{Backoff, Disk, Open, level::Level};
use keelbox_region::Extent;
use tokio::time::{sleep, timeout};

use super::reservation::Reservation;

const NAME: &str = "unsent";
const MAX_BYTES: u64 = 64 << 10;
const RETRY: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(5));
/// How long a mirror that is down is asked to remove its part.
const MIRROR_PATIENCE: Duration = Duration::from_secs(600);

pub(super) struct Unsent(PathBuf);

impl Unsent {
    pub async fn mark(env: &Env, scratch: &Path, draft: &Head) -> Result<Self, Error> {
        let (disk, path, bytes) = (env.machine.disk.clone(), scratch.join(NAME), draft.fence.bytes().clone());
        let store = env.store.files();
        let write = move || {
            let dir = path.parent().expect("it was joined to one");
            disk.create_dir(dir)?;
            let file = disk.open(&path, Open::OrCreate)?;
            file.write_at(&bytes, 0).and_then(|()| file.sync()).and_then(|()| store.sync_dir(dir))
        };
        env.machine.blocking(write).await.map_err(Error::try_again)?;
        Ok(Self(scratch.to_owned()))
    }

    /// The creation may be sent only after this. It fails if another process on this disk has taken the mark.
    /// If the upgrade has been finished meanwhile, the creation needs a reservation after all.
    pub async fn unmark(self, env: &Arc<Env>, draft: &Head) -> Result<Option<Reservation>, Error> {
        let reservation = match env.machine.levels.allow(Level::NINE) {
            true => Some(Reservation::make(env, draft).await?),
            false => None,
        };
        let disk = env.machine.disk.clone();
        let remove = move || disk.remove(&self.0.join(NAME)).and_then(|()| disk.sync_dir(&self.0));
        env.machine.blocking(remove).await.map(|()| reservation).map_err(Error::try_again)
    }
}

/// A creation that has been sent can land until another tenant than `after` has had the name.
pub(super) async fn can_never_land(env: &Env, draft: &Head, after: Option<TenantId>) -> bool {
    let now = env.ledger.head(&draft.descriptor().name).await.map(|it| it.tenant());
    now.is_some_and(|now| now != draft.tenant() && Some(now) != after)
}

/// Blocking. Takes the marks from the folders in `parent`, and returns their drafts.
pub(super) fn take_marks(disk: &dyn Disk, parent: &Path) -> Vec<Head> {
    let take = |path: PathBuf| {
        let file = disk.open(&path, Open::ToRead)?;
        let mut bytes = vec![0; file.size()?.min(MAX_BYTES) as usize];
        file.read_at(&mut bytes, 0)?;
        disk.remove(&path)?;
        io::Result::Ok(bytes)
    };
    let marks = disk.list(parent).into_iter().flatten().flat_map(|it| take(parent.join(it).join(NAME)));
    marks.filter_map(|bytes| Head::start(Record::parse(bytes.into()).ok()?).ok()).collect()
}

/// Removes what was written for `draft`, here and on its mirrors. An old disk can bring a mark back, so any sign that the
/// tenant has lived keeps the files.
pub(super) async fn remove_files(env: &Env, draft: &Head) -> Option<()> {
    let (name, tenant) = (draft.descriptor().name.clone(), draft.tenant());
    let folder = env.store.folder(&name, tenant, &env.keys.key_of(draft).ok()?);
    env.log.first_replay().await;
    let segments = env.machine.blocking(move || folder.segments()).await.ok()?;
    let has_lived = env.ledger.head_of(&name, tenant).await.is_some()
        || !env.mirrors.seen().whole().is_ok_and(|it| it.of_tenant(&name, tenant).is_empty())
        || segments.iter().any(|it| !it.is_of_restore());
    if has_lived {
        return None;
    }
    let store = env.store.files();
    env.machine.blocking(move || store.destroy(&name, tenant)).await.ok()?;
    let seeded = &Vec::from_iter(segments.into_iter().map(|segment| Extent { segment, len: 0 }));
    let unseed = |mirror| async move {
        let mut retry = RETRY;
        while !env.mirrors.unseed(mirror, draft, seeded).await {
            sleep(retry.pause()).await;
        }
    };
    let calls = Vec::from_iter(draft.descriptor().mirrors.iter().map(unseed));
    timeout(MIRROR_PATIENCE, join_all(calls)).await.ok().map(drop)
}

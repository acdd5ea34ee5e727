//! What an archiver notes of the tenants that no host serves.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use keelbox_chain::Head;
use keelbox_enclave::admin::Mark;

use super::{Shared, Tended};
use crate::{
    Fault, REQUESTS_AT_ONCE,
    fate::{Fate, fates_within},
    format::{Entry, Key},
};

impl Tended {
    /// Notes the deletions and suspensions that no point tells of. The hosts say whom to ask the ledger about, and so do the names that wait.
    /// A reinstatement can undo a deletion, so a note is also taken back.
    pub(super) async fn note_fates(&mut self, shared: &Shared<'_>) -> Result<()> {
        let (entries, mut draft) = (&self.shard.entries, self.shard.draft());
        let is_served = |key: &Key| shared.served.contains_key(key);
        if shared.now.abs_diff(self.unknown.1) >= shared.retention.between_looks() {
            self.unknown = (BTreeSet::new(), shared.now);
        }
        self.unknown.0.retain(|key| !is_served(key));
        // A recovery takes a name for the older tenant's until this note, so it must not wait once there is a newer one.
        let has_successor =
            |key: &Key| self.shard.named(&key.0).iter().any(|(other, _)| other != key && is_served(other));
        let packs = &self.shard.packs;
        let unnoted =
            shared.heard.unnoted.iter().filter(|(name, _)| packs.archive.shard_of(name) == packs.shard);
        let mut noted = BTreeMap::from_iter(unnoted.cloned());
        let is_in_doubt = |key: &&Key| match entries[*key].deleted_at {
            None if noted.contains_key(&key.0) => true,
            Some(_) => is_served(key),
            None => !is_served(key) && !self.unknown.0.contains(key) || has_successor(key),
        };
        // A tombstone may be an earlier tenant's, in a ledger that has gone back. Only the later one's host can show that.
        let have_all_answered = LazyLock::new(|| {
            let answered = shared.fleet.runs();
            shared.admin.hosts_on_file().all(|place| answered.contains_key(&place.host))
        });
        // A lost fleet's tenant is needed until the one that has its name has been deleted, or has a point of its own.
        let is_replaced = |key: &Key, by: &Head| {
            let newest = |id| Some(entries.get(&(key.0.clone(), id))?.newest?.1);
            !is_served(key) && (newest(by.tenant()) > newest(key.1) || by.is_deleted() && *have_all_answered)
        };
        let seems_replaced =
            |(key, fate): &(Key, Fate)| matches!(fate, Fate::Unknown(Some(head)) if is_replaced(key, head));
        let ask = |keys| fates_within(shared.fate_patience, shared.admin, keys);
        let fates = ask(entries.keys().filter(is_in_doubt).cloned().collect()).await?;
        let (replaced, fates): (Vec<_>, Vec<_>) = fates.into_iter().partition(seems_replaced);
        let refused = if replaced.is_empty() { BTreeSet::new() } else { shared.fleet.unserved().await? };
        // One that no host refuses may have been reinstated since the ledger was asked.
        let again = ask(replaced.into_iter().map(|(key, _)| key).collect()).await?;
        let judged = again.into_iter().map(|it| (seems_replaced(&it) && !refused.contains(&it.0), it));
        let (judged, mut unserved) = (Vec::from_iter(judged), Vec::new());
        for (is_replaced, (key, fate)) in fates.into_iter().map(|it| (false, it)).chain(judged) {
            let is_deleted = is_replaced || matches!(fate, Fate::Deleted);
            if is_deleted != entries[&key].deleted_at.is_some() {
                let deleted_at = is_deleted.then_some(shared.now);
                draft.changes.insert(key.clone(), Some(Entry { deleted_at, ..entries[&key] }));
            }
            if !is_deleted && !matches!(fate, Fate::Alive(_)) {
                noted.remove(&key.0);
            }
            match fate {
                Fate::Alive(head) if !is_served(&key) => unserved.push((key, head)),
                Fate::Unknown(None) => _ = self.unknown.0.insert(key),
                _ => {}
            }
        }
        // Another writer may be about to commit a deleted tenant's first point, and is overtaken even by an empty draft.
        if !draft.changes.is_empty()
            || noted.iter().any(|(name, id)| !entries.contains_key(&(name.clone(), *id)))
        {
            self.shard.commit(draft).await?;
        }
        self.noted = Vec::from_iter(noted);
        Ok(self.note_suspensions(&unserved).await?)
    }

    async fn note_suspensions(&mut self, unserved: &[(Key, Head)]) -> Result<(), Fault> {
        let state = |head: &Head| head.descriptor().grants.is_suspended();
        let news =
            unserved.iter().filter(|(key, head)| self.unserved.get(key).map(|it| it.1) != Some(state(head)));
        let needs_note = async |it| {
            let (_, head): &(Key, Head) = it;
            self.shard.needs_note(head).await.map(|needs| needs.then_some(it))
        };
        let due: Vec<_> = stream::iter(news).map(needs_note).buffered(REQUESTS_AT_ONCE).try_collect().await?;
        // Only a later point overrides a note. So the tenant must get one, even if it comes back to its last point's state.
        let mut draft = self.shard.draft();
        for (key, _) in due.iter().flatten() {
            let entry = self.shard.entries[key];
            let newest = entry.newest.map(|(_, time)| (Mark::NONE, time));
            draft
                .changes
                .extend((newest != entry.newest).then(|| (key.clone(), Some(Entry { newest, ..entry }))));
        }
        if !draft.changes.is_empty() {
            self.shard.commit(draft).await?;
        }
        let notes = Vec::from_iter(due.iter().flatten().map(|(_, head)| self.shard.note_suspension(head)));
        stream::iter(notes).buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
        let owner = |head: &Head| head.descriptor().owner.host.clone();
        self.unserved =
            unserved.iter().map(|(key, head)| (key.clone(), (owner(head), state(head)))).collect();
        Ok(())
    }
}

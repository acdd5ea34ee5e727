//! Putting back what earlier processes had in their journals.

use std::{
    collections::{
        BTreeMap,
        btree_map::Entry::{Occupied, Vacant},
    },
    io::{self, ErrorKind::NotFound},
    path::{Path, PathBuf},
};

use keelbox_chain::{RunId, TenantId, TenantName};
use keelbox_machine::{Machine, Open};
use keelbox_seal::FleetKey;
use keelbox_store::{Error, Folder, Store};

use super::page::{self, Entry};

/// Journal files whose chunks are in their folders, which have yet to be synced.
pub struct Replayed {
    machine: Machine,
    files: Vec<PathBuf>,
    /// Each with its count of failed syncs before the first put. A damaged record may give a tenant a wrong name.
    folders: BTreeMap<(TenantId, TenantName), (Folder, u64)>,
    /// False if the disk failed or a clone took a file, so that a file may hold bytes which are in no folder.
    pub(super) is_complete: bool,
}

/// Blocking. Puts every chunk of every journal file on the store's disk into its folder, except the files that `run`
/// writes. A file that cannot be replayed in full is kept.
pub fn replay(machine: &Machine, store: &Store, keys: &FleetKey, run: RunId) -> Replayed {
    let dir = super::dir(store);
    let names = machine.disk.list(&dir);
    let is_complete = names.as_ref().err().is_none_or(|error| error.kind() == NotFound || is_final(error));
    let mut replayed =
        Replayed { machine: machine.clone(), files: Vec::new(), folders: BTreeMap::new(), is_complete };
    for name in names.unwrap_or_default().iter().filter(|name| !name.starts_with(&run.to_string())) {
        // A process that still writes the file finds the name gone, and acknowledges nothing more from it.
        let path = page::fresh_path(machine, &dir, "old");
        let renamed = machine.disk.rename(&dir.join(name), &path);
        match renamed.and_then(|()| replayed.put_all(&path, store, keys)) {
            Ok(()) => replayed.files.push(path),
            Err(error) => {
                tracing::warn!(file = ?path, %error, "cannot replay a journal file");
                replayed.is_complete &= is_final(&error);
            }
        }
    }
    replayed
}

/// Whether trying again cannot help, as this program does not read what is there. A listed file that has gone is not
/// such a case: a clone has renamed it, and may die before it has put the chunks.
pub(super) fn is_final(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, IsADirectory, NotADirectory};
    matches!(error.kind(), NotADirectory | IsADirectory | InvalidData)
}

impl Replayed {
    fn put_all(&mut self, path: &Path, store: &Store, keys: &FleetKey) -> io::Result<()> {
        let (mut outcome, mut named) = (Ok(()), BTreeMap::new());
        page::read(&*self.machine.disk.open(path, Open::Existing)?, |entry| match entry {
            Entry::Tenant { id, name, sealed_key } => {
                let (folder, _) = match self.folders.entry((id, name)) {
                    Occupied(known) => known.into_mut(),
                    Vacant(new) => {
                        let Ok(key) = keys.unseal_key(id, &sealed_key) else { return };
                        let folder = store.folder(&new.key().1, id, &key);
                        let failed_syncs = folder.failed_syncs();
                        new.insert((folder, failed_syncs))
                    }
                };
                named.insert(id, folder.clone());
            }
            Entry::Chunk(id, chunk) => match named.get(&id).map(|folder| folder.put(&chunk)) {
                // A torn record was never acknowledged.
                None | Some(Ok(()) | Err(Error::Forged)) => {}
                Some(Err(error)) => outcome = Err(io::Error::other(error)),
            },
        })?;
        outcome
    }

    /// Blocking. Syncs the folders and, if all of that worked, removes the files.
    pub fn finish(self) {
        let has_failed =
            |(folder, before): &&(Folder, u64)| folder.sync().is_err() || folder.failed_syncs() != *before;
        if self.folders.values().filter(has_failed).count() == 0 {
            self.files.iter().for_each(|path| drop(self.machine.disk.remove(path)));
        }
    }
}

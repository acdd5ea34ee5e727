//! The file with this replica's [`Standings`]. A group that has never marked a member has none.

use std::io;

use keelbox_machine::{Open, is_out_of_space};
use parking_lot::Mutex;

use super::{Folder, folder::is_lost};
use crate::Standings;

const NAME: &str = "standings";

pub(crate) struct StandingsFile {
    folder: Folder,
    /// What the start found.
    pub found: Standings,
    /// Locked during a write, so that an earlier one never lands on a later.
    synced: Mutex<Standings>,
}

impl StandingsFile {
    /// Also returns whether the file is damaged. It then counts as never written. Blocks.
    pub(super) fn read(folder: &Folder, names: &[String]) -> io::Result<(Self, bool)> {
        let (found, is_damaged) = match names.iter().any(|it| it == NAME).then(|| folder.read_value(NAME)) {
            Some(Err(error)) if is_lost(&error) => (Standings::default(), true),
            read => (read.transpose()?.unwrap_or_default(), false),
        };
        Ok((Self { folder: folder.clone(), synced: Mutex::new(found.clone()), found }, is_damaged))
    }

    /// Once the disk is marked as lost. Otherwise every start would find the same damage. Blocks.
    pub(super) fn remove_damaged(&self) -> io::Result<()> {
        self.folder.remove(NAME).and_then(|()| self.folder.sync())
    }

    /// Makes durable the higher of each pair of numbers, and returns them all. Blocks.
    pub fn raise(&self, news: &Standings) -> io::Result<Standings> {
        let mut synced = self.synced.lock();
        let mut all = synced.clone();
        all.merge(news);
        if all != *synced {
            let bytes = self.folder.frames(NAME).file_of(&all);
            match self.folder.replace(NAME, &bytes) {
                // A full disk must not keep a peer from coming back. The file fits a sector and never shrinks, and if it
                // tears all the same, the disk counts as lost.
                Err(error) if is_out_of_space(&error) => {
                    let file = self.folder.open(NAME, Open::Existing).map_err(|_| error)?;
                    file.write_at(&bytes, 0).and_then(|()| file.sync()).and_then(|()| self.folder.sync())?;
                }
                replaced => replaced?,
            }
            synced.clone_from(&all);
        }
        Ok(all)
    }
}

//! The host's disk as a whole: its folders and its free space.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use keelbox_chain::{SegmentId, TenantId, TenantName};
use keelbox_machine::{Disk, Gauge, Machine, is_foreign_dir};
use keelbox_seal::TenantKey;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    Ailments, Budget, Config, Error, Folder, Headroom,
    crowd::Crowd,
    folder::{self, names},
    scrub::{Bookmarks, Turns},
};

/// One process's view of the host's disk. Cheap to clone.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    /// Its disk is watched by the `gauge`.
    pub machine: Machine,
    pub gauge: Arc<Gauge>,
    pub budget: Budget,
    pub ailments: watch::Sender<Ailments>,
    pub bookmarks: Bookmarks,
    pub scrub_turns: Turns,
    pub crowd: Crowd,
    pub config: Config,
    pub tenants_dir: PathBuf,
    pub headroom: Arc<Headroom>,
    /// What all the folders have in their write buffers.
    pub buffered_bytes: AtomicU64,
    /// The memory of commits, wherever they wait.
    pub kept_bytes: Arc<AtomicU64>,
    pub serials: AtomicUsize,
    pub folders: Mutex<BTreeMap<(TenantName, TenantId), Weak<folder::Shared>>>,
    /// Of the folders that nobody has open.
    pub closed_accounts: Mutex<BTreeMap<TenantId, folder::examined::Accounts>>,
    pub examination_round: AtomicU64,
    /// Folders whose entries are durable. `None` until the folders above them have been synced.
    rooted: Mutex<Option<BTreeSet<String>>>,
}

impl Store {
    /// No I/O.
    pub fn new(machine: Machine, disk: &Path, config: Config) -> Self {
        let budget = Budget::default();
        let learner = budget.clone();
        let gauge = Arc::new(Gauge::timing_short_reads(move |began| learner.note_read(began)));
        let machine = Machine { disk: gauge.watch(machine.disk), ..machine };
        Self(Arc::new(Shared {
            gauge,
            budget,
            bookmarks: Bookmarks::default(),
            scrub_turns: Turns::default(),
            crowd: Crowd::default(),
            ailments: watch::Sender::default(),
            tenants_dir: disk.join("tenants"),
            headroom: Arc::new(Headroom::new(machine.disk.clone(), disk, &config)),
            buffered_bytes: AtomicU64::new(0),
            kept_bytes: Arc::default(),
            serials: AtomicUsize::new(0),
            folders: Mutex::default(),
            closed_accounts: Mutex::default(),
            examination_round: AtomicU64::new(0),
            rooted: Mutex::default(),
            machine,
            config,
        }))
    }

    /// `<disk>/tenants/<name>/`. No I/O. Handles on the same tenant share their state, and read under each other's keys.
    pub fn folder(&self, name: &TenantName, id: TenantId, key: &TenantKey) -> Folder {
        let mut folders = self.0.folders.lock();
        let slot = folders.entry((name.clone(), id)).or_default();
        let folder = slot.upgrade().map_or_else(|| Folder::new(self.0.clone(), name, id, key), Folder);
        *slot = Arc::downgrade(&folder.0);
        drop(folders);
        folder.learn(key);
        folder
    }

    /// A handle that is only good for listing and removing files. Unless the folder is open, it shares no state.
    pub fn folder_without_key(&self, name: &TenantName, id: TenantId) -> Folder {
        let any = || Folder::new(self.0.clone(), name, id, &TenantKey::generate(self.machine()));
        self.open(name, id).unwrap_or_else(any)
    }

    /// Blocking. The names that have a folder.
    pub fn tenants(&self) -> Result<Vec<TenantName>, Error> {
        Ok(self.0.list(&self.0.tenants_dir)?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// Blocking. What the files in a name's folder take, as far as they can be looked at.
    pub fn folder_bytes(&self, name: &TenantName) -> u64 {
        let dir = self.0.dir(name);
        let files = self.0.list(&dir).unwrap_or_default();
        files.iter().filter_map(|file| self.0.disk().size(&dir.join(file)).ok()).sum()
    }

    /// The host's folder.
    pub fn disk_dir(&self) -> &Path {
        self.0.tenants_dir.parent().expect("it was joined to the host's folder")
    }

    /// Blocking. Makes durable the entries of a folder that lies directly in the host's, and the way to it.
    pub fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.0.sync_upwards(dir, usize::MAX)
    }

    pub fn budget(&self) -> &Budget {
        &self.0.budget
    }

    pub fn machine(&self) -> &Machine {
        &self.0.machine
    }

    /// The commits that are in memory and in the log, and not yet synced in their folders.
    pub fn buffered_bytes(&self) -> u64 {
        self.0.buffered_bytes.load(Relaxed)
    }

    /// The memory of all the commits that the folders' buffers, the log's queue or the mirrors' links still keep.
    pub fn kept_bytes(&self) -> u64 {
        self.0.kept_bytes.load(Relaxed)
    }

    pub fn config(&self) -> &Config {
        &self.0.config
    }

    /// Blocking. The tenants, past and present, that have files in a name's folder.
    pub fn ids(&self, name: &TenantName) -> Result<Vec<TenantId>, Error> {
        let mut ids: Vec<_> =
            self.0.list(&self.0.dir(name))?.iter().filter_map(|file| names::owner(file)).collect();
        ids.dedup();
        Ok(ids)
    }

    /// Blocking. A tenant's segments. It needs no key.
    pub fn segments_of(&self, name: &TenantName, id: TenantId) -> Result<Vec<SegmentId>, Error> {
        let files = self.0.list(&self.0.dir(name))?;
        let stored =
            files.iter().filter_map(|it| names::parse_segment(id, it).or_else(|| names::parse_aside(id, it)));
        Ok(stored.chain(self.open(name, id).iter().flat_map(Folder::buffered_segments)).collect())
    }

    /// Blocking. The size of a tenant's files, or of those `segments` only. `None` if it has no file and no buffered byte.
    pub fn bytes_of(
        &self,
        name: &TenantName,
        id: TenantId,
        segments: Option<&BTreeSet<SegmentId>>,
    ) -> Result<Option<u64>, Error> {
        let (dir, mut files) = (self.0.dir(name), self.0.list(&self.0.dir(name))?);
        files.retain(|file| names::owner(file) == Some(id));
        if files.is_empty() && self.open(name, id).is_none_or(|folder| folder.buffered_segments().is_empty())
        {
            return Ok(None);
        }
        let segment = |file| names::parse_segment(id, file).or_else(|| names::parse_aside(id, file));
        let counts =
            |file| segments.is_none_or(|chosen| segment(file).is_some_and(|it| chosen.contains(&it)));
        let counted = files.iter().filter(|file| counts(file.as_str()));
        Ok(Some(counted.filter_map(|file| self.0.disk().size(&dir.join(file)).ok()).sum()))
    }

    fn open(&self, name: &TenantName, id: TenantId) -> Option<Folder> {
        self.0.folders.lock().get(&(name.clone(), id)).and_then(Weak::upgrade).map(Folder)
    }

    /// Blocking. Removes every file that carries a tenant's id, and then its folder if that is empty.
    pub fn destroy(&self, name: &TenantName, id: TenantId) -> Result<(), Error> {
        self.open(name, id).inspect(|folder| folder.unbuffer(|_| true));
        let dir = self.0.dir(name);
        for file in self.0.list(&dir)?.iter().filter(|file| names::owner(file) == Some(id)) {
            self.0.remove(&dir.join(file))?;
        }
        self.0.closed_accounts.lock().remove(&id);
        // This fails, rightly, if a new tenant of the same name has written here.
        let _ = self.0.disk().remove_dir(&dir);
        Ok(())
    }

    /// Blocking. Looks at the free space, and lays down or gives up the ballast. Call it at start and about
    /// once a second.
    pub fn check_space(&self) {
        self.0.headroom.refresh();
        self.0.headroom.lay_ballast();
        self.glance();
    }

    pub fn headroom(&self) -> &Arc<Headroom> {
        &self.0.headroom
    }
}

impl Shared {
    pub fn disk(&self) -> &dyn Disk {
        &*self.machine.disk
    }

    pub fn dir(&self, name: &TenantName) -> PathBuf {
        self.tenants_dir.join(name.as_str())
    }

    pub fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        Ok(unless_absent(self.disk().list(dir))?.unwrap_or_default())
    }

    pub fn remove(&self, path: &Path) -> io::Result<()> {
        unless_absent(self.disk().remove(path)).map(drop)
    }

    pub fn create_dir(&self, name: &TenantName) -> io::Result<()> {
        let mut rooted = self.rooted.lock();
        // A folder that has gone may have taken its parents along.
        rooted.take_if(|rooted| rooted.contains(name.as_str()));
        drop(rooted);
        self.disk().create_dir(&self.dir(name))
    }

    /// Makes the way to a tenant's folder durable. The first call does so for all that exist, which spares a
    /// restarted host a sync for each tenant.
    pub fn sync_parents(&self, name: &TenantName) -> io::Result<()> {
        let (names, levels) = match self.rooted.lock().as_ref().map(|rooted| rooted.contains(name.as_str())) {
            // A clone on this disk may have removed the folder and made it again.
            Some(true) => (Some(Vec::new()), 1),
            Some(false) => (Some(vec![name.as_str().to_owned()]), 2),
            None => (None, usize::MAX),
        };
        let names = names.map_or_else(|| self.list(&self.tenants_dir), Ok)?;
        self.sync_upwards(&self.tenants_dir, levels)?;
        self.rooted.lock().get_or_insert_default().extend(names);
        Ok(())
    }

    /// Syncs `levels` folders, from one that lies directly in the disk's folder towards the root.
    fn sync_upwards(&self, dir: &Path, levels: usize) -> io::Result<()> {
        let dirs = dir.ancestors().map(|dir| if dir == Path::new("") { Path::new(".") } else { dir });
        for (level, dir) in dirs.enumerate().take(levels) {
            match self.disk().sync_dir(dir) {
                // Above the disk's own folder, one that cannot be synced is one in which we made nothing.
                Err(error) if level >= 2 && is_foreign_dir(&error) => {}
                synced => synced?,
            }
        }
        Ok(())
    }
}

pub fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

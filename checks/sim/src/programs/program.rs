//! One program: random calls on a few files, each checked against a model, with barriers between them.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use keelbox_chain::{TenantId, TenantName};
use keelbox_history::Promise;
use keelbox_machine::Machine;
use keelbox_run::volume::{
    Login, Volume,
    store::Limits,
    tree::{Allocate, NewInode, SetInode, format::ROOT},
};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use rustix::{fs::RenameFlags, io::Errno};
use tokio::time::sleep;

use super::{Programs, record::Life};
use crate::{shape::pick, world::Millis};

const NAMES: u8 = 6;
const FILE: NewInode = NewInode { mode: 0o100644, uid: 0, gid: 0, device: 0, target: None };
/// Large enough to be staged ahead of its change.
const BULK_BYTES: usize = 256 << 10;

/// Each name's bytes.
type Files = BTreeMap<Bytes, Vec<u8>>;

pub struct Program {
    pub programs: Arc<Programs>,
    pub name: TenantName,
    pub tenant: TenantId,
    pub seed: u64,
}

impl Program {
    pub async fn run(self, machine: Machine, login: Login) {
        let rng = &mut SmallRng::seed_from_u64(self.seed);
        let (name, tenant, began) = (self.name.clone(), self.tenant, now(&self.programs));
        let life = Life {
            name,
            tenant,
            began,
            opened: None,
            states: vec![],
            held_at: None,
            told: (0, 0),
            lost: None,
        };
        let me = {
            let lives = &mut self.programs.record.lock().lives;
            lives.push(life);
            lives.len() - 1
        };
        let limits = Limits {
            row_cache_bytes: pick(rng, &[2 << 10, 1 << 20]),
            byte_cache_bytes: pick(rng, &[1, 8 << 10]),
            window_bytes: pick(rng, &[4 << 10, 1 << 20]),
        };
        let lost = match Volume::open_on(machine, login, "main", limits).await {
            Ok(volume) => {
                self.programs.record.lock().lives[me].opened = Some(now(&self.programs));
                let Err(errno) = self.work(&volume, me, rng).await;
                if errno != Errno::IO {
                    let what = format!(
                        "the program of {} begun at {began} ms got a wrong answer: {errno}",
                        self.name
                    );
                    return self.programs.log.lock().violate(Promise::Linearizable, what);
                }
                volume.lost().await
            }
            Err(lost) => lost,
        };
        self.programs
            .log
            .lock()
            .tell(format!("the program of {} begun at {began} ms ends: {lost}", self.name));
        self.programs.record.lock().lives[me].lost = Some((now(&self.programs), lost.0));
    }

    /// Records `state` as told to the outside, once a barrier has passed.
    fn speak(&self, volume: &Volume, me: usize, state: usize) {
        let (barrier, programs, made) = (volume.barrier(), self.programs.clone(), now(&self.programs));
        tokio::spawn(async move {
            if barrier.await.is_ok() {
                let told = &mut programs.record.lock().lives[me].told;
                *told = (made, state).max(*told);
                programs.log.lock().count("barriers passed", 1);
            }
        });
    }

    /// Ends with `EIO` when the volume is lost, and with `EBADMSG` when it disagrees with the model.
    async fn work(&self, volume: &Volume, me: usize, rng: &mut SmallRng) -> Result<Infallible, Errno> {
        let mut files = read_all(volume).await?;
        let made = now(&self.programs);
        volume.barrier().await.map_err(|_| Errno::IO)?;
        {
            let life = &mut self.programs.record.lock().lives[me];
            (life.states, life.held_at, life.told) = (vec![digest(&files)], Some(made), (made, 0));
        }
        let think = pick(rng, &[10, 40, 400]);
        loop {
            match call(volume, &mut files, rng).await {
                Ok(()) | Err(Errno::NOSPC) => self.programs.log.lock().count("calls on volumes", 1),
                Err(errno) => return Err(errno),
            }
            let state = {
                let states = &mut self.programs.record.lock().lives[me].states;
                states.push(digest(&files));
                states.len() - 1
            };
            if rng.random_ratio(1, 3) {
                self.speak(volume, me, state);
            }
            if rng.random() {
                sleep(Duration::from_millis(rng.random_range(0..think))).await;
                // An answer from the program's own memory.
                if rng.random_ratio(1, 3) {
                    self.speak(volume, me, state);
                }
            }
        }
    }
}

/// Makes at most one change, and notes it in `files` before anything else can run.
async fn call(volume: &Volume, files: &mut Files, rng: &mut SmallRng) -> Result<(), Errno> {
    let [name, other] = [(); 2].map(|()| Bytes::from(vec![b'a' + rng.random_range(0..NAMES)]));
    let found = volume.call(|tree| tree.lookup(ROOT, &name)).await?;
    agree(found.as_ref().map(|(_, inode)| inode.size as usize) == files.get(&name).map(Vec::len))?;
    let (Some((number, _)), Some(file)) = (found, files.get_mut(&name)) else {
        volume.call(|tree| tree.make(ROOT, Some(&name), &FILE)).await?;
        files.insert(name, Vec::new());
        return Ok(());
    };
    let (offset, most) = (rng.random_range(0..file.len() + 100), pick(rng, &[10, 300, 5000]));
    let len = if rng.random_ratio(1, 500) { BULK_BYTES } else { rng.random_range(1..most) };
    let within = offset.min(file.len())..(offset + len).min(file.len());
    match rng.random_range(0..20) {
        0..8 => {
            let mut bytes = vec![0; len];
            rng.fill_bytes(&mut bytes);
            let bytes = bytes.into();
            volume.call(|tree| tree.write(number, offset as u64, &bytes)).await?;
            file.resize(file.len().max(offset + len), 0);
            file[offset..offset + len].copy_from_slice(&bytes);
        }
        8..14 => {
            agree(volume.call(|tree| tree.read(number, offset as u64, len)).await?.concat() == file[within])?
        }
        14..16 => {
            let set = SetInode { size: Some(offset as u64), ..SetInode::default() };
            volume.call(|tree| tree.set_inode(number, set)).await?;
            file.resize(offset, 0);
        }
        16 => {
            let range = offset as u64..(offset + len) as u64;
            let mut job = Allocate::new(range, true, true);
            volume.call(|tree| tree.allocate(number, &mut job)).await?;
            file[within].fill(0);
        }
        17 => {
            volume.call(|tree| tree.rename((ROOT, &name), (ROOT, &other), RenameFlags::empty())).await?;
            let moved = files.remove(&name).expect("it was found");
            files.insert(other, moved);
        }
        18 => {
            volume.call(|tree| tree.remove(ROOT, &name, false)).await?;
            files.remove(&name);
            let volume = volume.clone();
            tokio::spawn(async move { volume.call(|tree| tree.reap(number)).await });
        }
        _ => agree(read_all(volume).await? == *files)?,
    }
    Ok(())
}

async fn read_all(volume: &Volume) -> Result<Files, Errno> {
    let (mut files, mut after) = (Files::new(), 2);
    while let Some((position, entry)) = volume.call(|tree| tree.next_entry(ROOT, after)).await? {
        let mut file = Vec::new();
        loop {
            let parts = volume.call(|tree| tree.read(entry.inode, file.len() as u64, BULK_BYTES)).await?;
            if parts.is_empty() {
                break;
            }
            file.extend(parts.concat());
        }
        files.insert(entry.name, file);
        after = position;
    }
    Ok(files)
}

fn agree(holds: bool) -> Result<(), Errno> {
    if holds { Ok(()) } else { Err(Errno::BADMSG) }
}

fn digest(files: &Files) -> u64 {
    let mut hasher = DefaultHasher::new();
    files.hash(&mut hasher);
    hasher.finish()
}

fn now(programs: &Programs) -> Millis {
    programs.log.lock().now().as_millis() as Millis
}

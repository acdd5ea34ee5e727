//! A look at a volume that leaves it with its holder: enough for the kernel to try executing a file in it.
//!
//! It joins the holder's session, and sends nothing but fetches and confirmations. The holder goes on writing, so what
//! it shows may be torn.

use std::{
    ffi::OsStr,
    io,
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use fuser::{
    Config, Errno, FileHandle, Filesystem, Generation, INodeNo, LockOwner, OpenFlags, ReplyAttr, ReplyData,
    ReplyEntry, Session, SessionACL,
};
use keelbox_machine::Machine;
use keelbox_volume::{
    holder::SessionId,
    protocol::{Reply, Request},
};
use parking_lot::Mutex;
use rustix::process;
use tokio::{
    runtime::{Builder, Runtime},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use super::{
    Login, Lost,
    client::Outgoing,
    dial::{Connection, Dialer, End},
    fuse::convert::attributes,
    store::{Limits, Stop, Store},
    tree::{
        HOME_DOOR, Mounted, Tree,
        format::{HOME, Inode},
    },
    unexpected,
};

/// The answer to any call that the preview cannot answer.
const UNKNOWN: Errno = Errno::EIO;
/// The mount is gone long before.
const KEPT: Duration = Duration::from_secs(3600);

/// Once this is dropped, every call fails at once.
pub struct Preview(Mount);

#[derive(Clone)]
struct Mount(Arc<Shared>);

struct Shared {
    login: Login,
    name: String,
    runtime: LazyLock<Runtime>,
    /// `None` until the first call.
    reader: Mutex<Option<Result<Reader, Unknown>>>,
    has_looked_inside: AtomicBool,
    ended: CancellationToken,
}

/// Why a call has no answer.
#[derive(Clone)]
enum Unknown {
    /// Nobody holds the volume, or nothing is in it yet.
    Vacant,
    Failed(Lost),
}

impl From<Lost> for Unknown {
    fn from(lost: Lost) -> Self {
        Self::Failed(lost)
    }
}

struct Reader {
    dialer: Dialer,
    connection: Connection,
    /// Binds a connection to the holder's session.
    resume: Request,
    store: Store,
    mounted: Mounted,
}

impl Preview {
    /// It opens and starts nothing, so the caller may still fork.
    pub fn new(login: Login, name: &str) -> Self {
        let runtime: LazyLock<Runtime> = LazyLock::new(|| {
            Builder::new_current_thread()
                .enable_all()
                .build()
                .expect("a new process has descriptors to spare")
        });
        let (reader, ended) = (Mutex::new(None), CancellationToken::new());
        Self(Mount(Arc::new(Shared {
            login,
            name: name.into(),
            runtime,
            reader,
            has_looked_inside: false.into(),
            ended,
        })))
    }

    /// Serves a mounted `/dev/fuse` descriptor on a thread of its own, until it is unmounted.
    pub fn serve(&self, fuse: OwnedFd) -> io::Result<()> {
        let session = Session::from_fd(self.0.clone(), fuse, SessionACL::All, Config::default())?;
        thread::Builder::new().name("preview".into()).spawn(|| session.run()).map(drop)
    }

    /// Says `true` if every call was answered, from a state that has now passed the gate. Only then may a result be
    /// revealed. Says `false` if the result rests on a volume with no program to evict.
    pub fn confirm(&self) -> Result<bool, Lost> {
        let Mount(shared) = &self.0;
        match &mut *shared.reader.lock() {
            None => Ok(true),
            Some(Ok(reader)) => match shared.runtime.block_on(reader.ask(&Request::Confirm { number: 0 }))? {
                Reply::Anchored { .. } => Ok(true),
                _ => Err(unexpected()),
            },
            Some(Err(Unknown::Vacant)) => Ok(!shared.has_looked_inside.load(Relaxed)),
            Some(Err(Unknown::Failed(lost))) => Err(lost.clone()),
        }
    }
}

impl Drop for Preview {
    fn drop(&mut self) {
        let Mount(shared) = &self.0;
        shared.ended.cancel();
    }
}

impl Mount {
    fn is_vacant(&self) -> bool {
        matches!(*self.0.reader.lock(), Some(Err(Unknown::Vacant)))
    }

    /// `body` must only read. After one failure, all calls fail.
    fn call<T>(&self, mut body: impl FnMut(&mut Tree) -> Result<T, Stop>) -> Option<T> {
        let Self(shared) = self;
        let mut state = shared.reader.lock();
        let call = async {
            loop {
                let attempt = async {
                    let mut reader = match state.take() {
                        Some(reader) => reader?,
                        None => Reader::join(shared.login.clone(), &shared.name).await?,
                    };
                    let value = reader.call(&mut body).await?;
                    Ok((reader, value))
                };
                match attempt.await {
                    // The session that it had joined is over, which is no failure of ours.
                    Err(Unknown::Failed(lost)) if lost.is_end_of_session() => {}
                    done => return done,
                }
            }
        };
        let (reader, value) = match shared.runtime.block_on(shared.ended.run_until_cancelled(call))? {
            Ok((reader, value)) => (Ok(reader), Some(value)),
            Err(unknown) => (Err(unknown), None),
        };
        *state = Some(reader);
        value
    }
}

impl Reader {
    async fn join(login: Login, name: &str) -> Result<Self, Unknown> {
        let mut dialer = Dialer::new(Machine::os(), login)?;
        // An attempt to replace a session that never was changes nothing, and learns of the true one.
        let attempt = |machine: &Machine| {
            let nobody = SessionId(machine.random());
            Request::Open { name: name.into(), session: nobody, replaces: Some(nobody) }
        };
        let (_, Reply::HeldBy { session: Some(session), .. }) = dialer.connect(attempt).await? else {
            return Err(Unknown::Vacant);
        };
        let resume = Request::Resume { name: name.into(), session };
        let (connection, _) = dialer.connect(|_| resume.clone()).await?;
        let (mut store, mounted) = (Store::new(Limits::default()), Mounted::new(Default::default()));
        store.client.connected(0).expect("a new client has no changes");
        let mut reader = Self { dialer, connection, resume, store, mounted };
        if reader.call(|tree| tree.read_superblock()).await? { Ok(reader) } else { Err(Unknown::Vacant) }
    }

    async fn call<T>(&mut self, mut body: impl FnMut(&mut Tree) -> Result<T, Stop>) -> Result<T, Lost> {
        loop {
            match body(&mut Tree {
                store: &mut self.store,
                mounted: &mut self.mounted,
                clock: &Default::default,
            }) {
                Ok(value) => return Ok(value),
                Err(Stop::Wait(until)) => {
                    while !until.is_cancelled() {
                        self.fetch_next().await?;
                    }
                }
                Err(Stop::Failed(errno)) => {
                    return Err(Lost(format!("cannot look for the program: {errno}")));
                }
                Err(Stop::NoRoom { .. }) => unreachable!("a preview only reads"),
            }
        }
    }

    async fn fetch_next(&mut self) -> Result<(), Lost> {
        let Some(Outgoing::Fetch { id, needs, fetch }) = self.store.client.poll_send() else {
            unreachable!("a read waits only for fetches")
        };
        let request = Request::Fetch { id, needs, fetch: fetch.fetch.clone() };
        let Reply::Fetched { id, fetched } = self.ask(&request).await? else { return Err(unexpected()) };
        self.store.handle_fetched(id, fetched).map_err(|_| unexpected())
    }

    /// Rides out a failover.
    async fn ask(&mut self, request: &Request) -> Result<Reply, Lost> {
        loop {
            match timeout(self.dialer.patience(), self.connection.ask(request))
                .await
                .unwrap_or(Err(End::Silent))
            {
                Ok(reply) => return Ok(reply),
                Err(end) => self.dialer.note_end(end)?,
            };
            (self.connection, _) = self.dialer.connect(|_| self.resume.clone()).await?;
        }
    }
}

fn new_root() -> Inode {
    Inode::root(process::geteuid().as_raw(), process::getegid().as_raw())
}

impl Filesystem for Mount {
    fn lookup(&self, _: &fuser::Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if parent == INodeNo::ROOT && name.as_bytes() == HOME_DOOR {
            // Every rehearsal mounts it, and few look inside. Those ask for its attributes first.
            return reply.entry_with_ttls(
                &Duration::ZERO,
                &KEPT,
                &attributes(HOME, &new_root()),
                Generation(0),
            );
        }
        self.0.has_looked_inside.store(true, Relaxed);
        let name = Bytes::copy_from_slice(name.as_bytes());
        match self.call(|tree| tree.lookup(parent.0, &name)) {
            Some(Some((number, inode))) => reply.entry(&KEPT, &attributes(number, &inode), Generation(0)),
            Some(None) => reply.error(Errno::ENOENT),
            None => reply.error(UNKNOWN),
        }
    }

    fn getattr(&self, _: &fuser::Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.call(|tree| tree.inode(number.0)) {
            Some(inode) => reply.attr(&KEPT, &attributes(number.0, &inode)),
            // A program that lies outside a vacant volume can still be tried.
            None if [INodeNo::ROOT.0, HOME].contains(&number.0) && self.is_vacant() => {
                reply.attr(&KEPT, &attributes(number.0, &new_root()));
            }
            None => reply.error(UNKNOWN),
        }
    }

    fn readlink(&self, _: &fuser::Request, number: INodeNo, reply: ReplyData) {
        match self.call(|tree| tree.target(number.0)) {
            Some(target) => reply.data(&target),
            None => reply.error(UNKNOWN),
        }
    }

    fn read(
        &self,
        _: &fuser::Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        match self.call(|tree| tree.read(number.0, offset, len as usize)) {
            Some(parts) => reply.data(&parts.concat()),
            None => reply.error(UNKNOWN),
        }
    }
}

//! The enclave's side of volumes: stored ones still open, and requests past a limit are turned away.
//!
//! Each `golden/volume-N.txt` holds the keys and values that some version stored for [`fill`]. With `STORE=N` set, the
//! first test adds one. Never change an old one.

use std::{env, fs, path::Path};

use bytes::Bytes;
use keelbox_enclave::{Enclave, Session, Space, Txn};
use keelbox_machine::Stream;
use keelbox_run::volume::{
    Login, Volume,
    store::Limits,
    tree::{
        Allocate, HOME_DOOR, NewInode, SetInode,
        format::{FORMAT, HOME, ROOT, Time},
    },
};
use keelbox_seal::Authority;
use keelbox_sim::{Fleet, Shape};
use keelbox_volume::{holder::SessionId, protocol::*};
use rustix::{fs::XattrFlags, io::Errno};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SPACES: [Space; 3] = [Space::Volumes, Space::Holders, Space::Extents];
const FAR: u64 = 1 << 40;
const LONG_AGO: Time = Time { seconds: -1234, nanoseconds: 5678 };

/// Runs `work` inside the enclave of a new fleet with one tenant.
fn in_enclave<F: Future<Output = ()> + Send>(
    quota_bytes: u64,
    work: impl FnOnce(Enclave, Session) -> F + Send + 'static,
) {
    let shape = Shape { hosts: 1, tenants: 1, quota_bytes, region: Default::default(), ..Shape::default() };
    let mut fleet = Fleet::start(0, shape);
    let name = fleet.names[0].clone();
    let task = fleet.in_enclave(fleet.hosts[0], async move |enclave| {
        let session = enclave.tenant(&name).await.unwrap().session().await.unwrap();
        work(enclave, session).await;
    });
    assert_eq!(fleet.wait(task), Some(Some(())));
}

async fn open(enclave: Enclave, session: &Session) -> Volume {
    let (machine, address) = (enclave.machine().clone(), String::from("host-0:2"));
    let authority = Authority::generate(&machine);
    let tls = authority.server_certificate(&["host-0".into()]).unwrap().tls_config().unwrap();
    tokio::spawn(keelbox_resp::serve(enclave, machine.net.listen(&address).await.unwrap(), tls, None));
    let (tenant, secret) = (session.name().to_string(), session.secret().as_str().into());
    let login =
        Login { addresses: vec![address], ca: authority.ca_pem().into(), tenant, secret, secret_file: None };
    Volume::open_on(machine, login, "main", Limits::default()).await.unwrap()
}

/// Gives the file that it leaves open with no name.
async fn fill(volume: &Volume) -> Result<u64, Errno> {
    let make = async |parent, name: Option<&'static str>, mode, target: Option<&'static str>| {
        let new = NewInode { mode, uid: 1000, gid: 100, device: 259, target: target.map(Bytes::from) };
        let name = name.map(Bytes::from);
        let made = volume.call(|tree| {
            let (number, _) = tree.make(parent, name.as_ref(), &new)?;
            tree.reference(number);
            Ok(number)
        });
        made.await
    };
    let folder = make(ROOT, Some("résumés"), 0o042750, None).await?;
    let file = make(folder, Some("file"), 0o100640, None).await?;
    let link = make(folder, Some("link"), 0o120777, Some("../twin")).await?;
    make(folder, Some("device"), 0o020600, None).await?;
    let orphan = make(ROOT, None, 0o100600, None).await?;
    volume.call(|tree| tree.link(file, ROOT, &"twin".into())).await?;
    volume.call(|tree| tree.link(link, HOME, &"link".into())).await?;
    for (number, offset, bytes) in
        [(file, 0, &[7; 4200][..]), (file, 3, b"patch"), (file, FAR, b"end"), (orphan, 0, b"x")]
    {
        volume.call(|tree| tree.write(number, offset, &Bytes::copy_from_slice(bytes))).await?;
        volume.barrier().await.unwrap();
    }
    volume
        .call(|tree| tree.set_attribute(file, b"user.colour", Some(&"blue".into()), XattrFlags::empty()))
        .await?;
    volume
        .call(|tree| tree.set_inode(file, SetInode { modified: Some(Some(LONG_AGO)), ..SetInode::default() }))
        .await?;
    volume.barrier().await.map_or(Err(Errno::IO), |()| Ok(orphan))
}

async fn check(volume: &Volume, format: usize) -> Result<(), Errno> {
    let find = async |parent, name: &'static str| {
        volume.call(|tree| tree.lookup(parent, &name.into())).await.unwrap().unwrap()
    };
    let (folder, inode) = find(ROOT, "résumés").await;
    assert_eq!((inode.mode, inode.links, inode.parent), (0o042750, 2, ROOT));
    let (mut names, mut after) = (Vec::new(), 0);
    while let Some((position, entry)) = volume.call(|tree| tree.next_entry(folder, after)).await? {
        names.push((entry.name, entry.kind));
        after = position;
    }
    names.sort();
    assert_eq!(
        names,
        [(".", 4), ("..", 4), ("device", 2), ("file", 8), ("link", 10)]
            .map(|(name, kind)| (name.into(), kind))
    );
    let (file, inode) = find(folder, "file").await;
    assert_eq!(find(ROOT, "twin").await.0, file);
    assert_eq!((inode.mode, inode.uid, inode.gid, inode.links), (0o100640, 1000, 100, 2));
    assert_eq!((inode.size, inode.modified), (FAR + 3, LONG_AGO));
    let expected = [&[7; 3][..], b"patch", &[7; 4192], &[0; 800]].concat();
    assert_eq!(volume.call(|tree| tree.read(file, 0, 5000)).await?.concat(), expected);
    assert_eq!(volume.call(|tree| tree.read(file, FAR - 1, 9)).await?.concat(), b"\0end");
    assert_eq!(volume.call(|tree| tree.seek(file, 0, false)).await?, 4200);
    assert_eq!(volume.call(|tree| tree.attribute_names(file)).await?, b"user.colour\0");
    assert_eq!(volume.call(|tree| tree.attribute(file, b"user.colour")).await?, "blue");
    let (link, _) = find(folder, "link").await;
    assert_eq!(volume.call(|tree| tree.target(link)).await?, "../twin");
    let (home, inode) = volume.call(|tree| tree.lookup(ROOT, &HOME_DOOR.into())).await?.unwrap();
    let root = volume.call(|tree| tree.inode(ROOT)).await?;
    assert_eq!((inode.mode, inode.links, inode.uid, inode.gid), (0o040755, 2, root.uid, root.gid));
    let at_home = volume.call(|tree| tree.next_entry(home, 2)).await?;
    assert_eq!(at_home.map(|(_, entry)| entry.inode), (format > 1).then_some(link));
    let (device, inode) = find(folder, "device").await;
    assert_eq!(inode.device, 259);
    volume.barrier().await.unwrap();
    assert_eq!(
        volume.call(|tree| tree.inode(device + 1)).await,
        Err(Errno::STALE),
        "the orphan has been freed"
    );
    let new = NewInode { mode: 0o100644, uid: 0, gid: 0, device: 0, target: None };
    assert_eq!(volume.call(|tree| tree.make(ROOT, Some(&"new".into()), &new)).await?.0, device + 2);
    Ok(())
}

#[test]
fn a_new_volume_holds_what_it_was_given() {
    in_enclave(1 << 30, async move |enclave, session| {
        let volume = open(enclave, &session).await;
        let orphan = fill(&volume).await.unwrap();
        assert_eq!(volume.call(|tree| Ok(tree.forget(orphan, 1))).await, Ok(true));
        volume.call(|tree| tree.reap(orphan)).await.unwrap();
        check(&volume, FORMAT.into()).await.unwrap();
    });
}

#[test]
fn stored_volumes_open_whole() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden");
    if let Ok(number) = env::var("STORE") {
        let file = fs::File::create_new(folder.join(format!("volume-{number}.txt"))).unwrap();
        in_enclave(1 << 30, async move |enclave, session| {
            fill(&open(enclave, &session).await).await.unwrap();
            let dump = |txn: &mut Txn| {
                let mut lines = String::new();
                for space in SPACES {
                    for (key, blob) in txn.scan(space, b"", usize::MAX)? {
                        lines += &format!(
                            "{} {} {}\n",
                            space as u8,
                            hex::encode(key),
                            hex::encode(txn.read(&blob)?)
                        );
                    }
                }
                Ok(lines)
            };
            std::io::Write::write_all(&mut &file, session.transact(dump).await.unwrap().as_bytes()).unwrap();
        });
    }
    let goldens: Vec<_> = (1..)
        .map_while(|number| fs::read_to_string(folder.join(format!("volume-{number}.txt"))).ok())
        .collect();
    assert!(!goldens.is_empty());
    for (format, golden) in (1..).zip(goldens) {
        in_enclave(1 << 30, async move |enclave, session| {
            let load = move |txn: &mut Txn| {
                golden.lines().try_for_each(|line| {
                    let words: Vec<_> = line.split(' ').collect();
                    let space =
                        SPACES.into_iter().find(|space| (*space as u8).to_string() == words[0]).unwrap();
                    let [key, value] = [1, 2].map(|at| hex::decode(words.get(at).unwrap_or(&"")).unwrap());
                    txn.put(space, &key, value.into())
                })
            };
            session.transact(load).await.unwrap();
            check(&open(enclave, &session).await, format).await.unwrap();
        });
    }
}

/// A client that says whatever it is told to.
struct Raw(Stream);

impl Raw {
    fn connect(session: &Session) -> Self {
        let ((near, far), session) = (tokio::io::duplex(1 << 20), session.clone());
        tokio::spawn(async move {
            keelbox_volume::serve(session, &mut (Box::new(far) as Stream), &[], None).await
        });
        Self(Box::new(near))
    }

    /// Opens a volume of its own.
    async fn open(session: &Session) -> Self {
        let (mut raw, id) = (Self::connect(session), session.machine().random());
        let open = Request::Open { name: hex::encode(id), session: SessionId(id), replaces: None };
        assert!(matches!(raw.ask(&encode(&open)).await, Reply::Anchored { applied: 0, .. }));
        raw
    }

    async fn ask(&mut self, frame: &[u8]) -> Reply {
        self.0.write_all(frame).await.unwrap();
        let mut body = vec![0; self.0.read_u32().await.unwrap() as usize];
        self.0.read_exact(&mut body).await.unwrap();
        decode(&body).unwrap()
    }
}

fn edit(number: u64, edits: Vec<Edit>) -> Vec<u8> {
    let edits = edits.into_iter().map(|edit| (2, edit)).collect();
    encode(&Request::Change { number, change: Change { rows: Vec::new(), edits } })
}

#[test]
fn requests_past_a_limit_get_its_name() {
    in_enclave(1 << 30, async |_, session| {
        let fetch = |fetch| encode(&Request::Fetch { id: 1, needs: 0, fetch });
        let rows = vec![(vec![0; MAX_KEY_BYTES + 1].into(), None)];
        for (frame, limit) in [
            (u32::MAX.to_be_bytes().into(), "a frame is limited"),
            (b"\0\0\0\x01\xff".into(), "malformed"),
            (edit(1, vec![Edit::Punch(0..1); MAX_STEPS + 1]), "steps"),
            (edit(1, vec![Edit::Truncate(0); MAX_TRUNCATIONS + 1]), "truncations"),
            (edit(1, vec![Edit::Punch(0..MAX_FILE_BYTES)]), "punches"),
            (edit(1, vec![Edit::Write(u64::MAX, "x".into())]), "an offset"),
            (
                encode(&Request::Change { number: 1, change: Change { rows, edits: vec![] } }),
                "a key's length",
            ),
            (fetch(Fetch::Bytes { file: 2, range: 0..1 << 30 }), "a fetch's length"),
            (fetch(Fetch::Rows { from: Bytes::new(), limit: u16::MAX }), "a fetch's rows"),
            (encode(&Request::Delete { name: "a\nb".into() }), "a volume's name"),
            (encode(&Request::List), "open a volume once"),
        ] {
            let reply = Raw::open(&session).await.ask(&frame).await;
            assert!(
                matches!(&reply, Reply::Failed(Failure::BadRequest(why)) if why.contains(limit)),
                "{reply:?}"
            );
        }
        let unopened = Raw::connect(&session).ask(&edit(1, vec![])).await;
        assert!(matches!(unopened, Reply::Failed(Failure::BadRequest(_))), "{unopened:?}");
        let skipping = Raw::open(&session).await.ask(&edit(2, vec![])).await;
        assert!(matches!(skipping, Reply::TryAgain(_)), "{skipping:?}");
    });
}

#[test]
fn a_client_that_ignores_the_quota_overdraws_it_by_a_bounded_amount() {
    const QUOTA_BYTES: u64 = 1 << 20;
    in_enclave(QUOTA_BYTES, async |_, session| {
        let (mut raw, mut other, mut number) = (Raw::open(&session).await, Raw::open(&session).await, 0);
        let write = |number: u64| edit(number, vec![Edit::Write(number << 20, vec![1; 1 << 20].into())]);
        let last = loop {
            number += 1;
            match raw.ask(&write(number)).await {
                Reply::Anchored { room_bytes, .. } => assert_eq!(room_bytes, 0),
                last => break last,
            }
        };
        let used_bytes = session.transact(|txn| txn.used_bytes()).await.unwrap();
        assert!((WINDOW_BYTES..=QUOTA_BYTES + 2 * WINDOW_BYTES + 99).contains(&used_bytes), "{used_bytes}");
        assert_eq!([last, other.ask(&write(1)).await], [(); 2].map(|()| Reply::Failed(Failure::Quota)));
    });
}

#[test]
fn an_fallocate_that_fails_keeps_an_append_whose_pages_came_meanwhile() {
    in_enclave(1 << 30, async move |enclave, session| {
        let volume = open(enclave, &session).await;
        let new = NewInode { mode: 0o100644, uid: 0, gid: 0, device: 0, target: None };
        let (file, _) = volume.call(|tree| tree.make(ROOT, Some(&"file".into()), &new)).await.unwrap();
        let mut job = Allocate::new(0..8 << 20, false, false);
        volume.call(|tree| tree.allocate(file, &mut job)).await.unwrap();
        assert_eq!(volume.call(|tree| tree.inode(file)).await.unwrap().size, 8 << 20);
        volume.call(|tree| tree.write(file, 0, &"append".into())).await.unwrap();
        volume.call(|tree| tree.allocate(file, &mut job)).await.unwrap();
        assert_eq!(job.range.start, MAX_RUN_BYTES as u64 + 6);
        volume.call(|tree| tree.write(file, 6, &"ed".into())).await.unwrap();
        volume.call(|tree| tree.end_allocation(file, true)).await.unwrap();
        assert_eq!(volume.call(|tree| tree.read(file, 0, 100)).await.unwrap().concat(), b"appended");
    });
}

//! The entries that collections and expiry leave in a region never change, and are read as they were meant, by the
//! Rust API too.

#[path = "../../enclave/examples/support/mod.rs"]
mod support;

use keelbox_enclave::{Error, Space, Txn, TxnError};
use keelbox_resp::Server;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// A space's number, a key and its value, in hexadecimal.
const GOLDEN: &str = include_str!("golden/keys-1.txt");
const WRITES: &str = "SET plain text\nSET timed text PXAT 4102444800000\nHSET hash a 1 b 2\nHSET both c 3\n\
                      PEXPIREAT both 4102444800001\n";

const COLLECTIONS: &str = include_str!("golden/keys-2.txt");

/// Every kind of entry that a list, a set, a sorted set and a stream can have. The sorted set's tree has a branch.
fn collection_writes() -> String {
    let long = "long ".repeat(16);
    let scored: String = (0..12).map(|number| format!(" {number} '{long}{number}'")).collect();
    format!(
        "RPUSH list b c\nLPUSH list a\nPEXPIREAT list 4102444800000\nSADD set a '{long}'\nZADD zset -1.5 a{scored}\n\
         XADD stream 1-1 f v\nXADD stream 2-2 g w\nXADD stream 3-3 h x\nXDEL stream 2-2\n\
         XGROUP CREATE stream group 0\nXCLAIM stream group consumer 0 1-1 FORCE TIME 5\n"
    )
}

/// Every reply to some inline requests.
async fn converse(fleet: &support::Fleet, requests: &str) -> String {
    let (mut ours, theirs) = tokio::io::duplex(1 << 16);
    Server::start(fleet.enclave.clone()).attach(Box::new(theirs));
    let login = format!("AUTH {} {}\n", fleet.session.name(), fleet.session.secret().as_str());
    ours.write_all(format!("{login}{requests}QUIT\n").as_bytes()).await.unwrap();
    let mut replies = String::new();
    ours.read_to_string(&mut replies).await.unwrap();
    replies.replace("\r\n", " ")
}

#[tokio::test]
async fn commands_write_the_golden_entries() {
    assert_eq!(entries_after(WRITES).await, GOLDEN);
    assert_eq!(without_skip(entries_after(&collection_writes()).await), COLLECTIONS);
}

/// The set is the second of four collections, and skips some numbers at random.
fn without_skip(entries: String) -> String {
    let (_, header) = entries.split_once(&format!("0:{}:", hex::encode("set"))).unwrap();
    let set = u64::from_str_radix(&header[..16], 16).unwrap();
    (0..3).fold(entries, |all, n| all.replace(&format!(":{:016x}", set + n), &format!(":{:016x}", 2 + n)))
}

async fn entries_after(writes: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    converse(&fleet, writes).await;
    let dump = |txn: &mut Txn| -> Result<String, TxnError> {
        txn.keep_to_plain_records(false);
        let mut lines = String::new();
        for &space in Space::ALL {
            for (key, value) in txn.scan(space, b"", usize::MAX)? {
                let mut value = txn.read(&value)?.to_vec();
                if key.ends_with(b"consumer") {
                    // When it was last seen, and last active.
                    value[8..24].fill(0);
                }
                lines += &format!("{}:{}:{}\n", space as u8, hex::encode(key), hex::encode(value));
            }
        }
        Ok(lines)
    };
    fleet.session.transact(dump).await.unwrap()
}

async fn replies_from(entries: &'static str, requests: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let load = move |txn: &mut Txn| {
        entries.lines().try_for_each(|line| {
            let [number, key, value] = line.split(':').collect::<Vec<_>>()[..] else { panic!("{line}") };
            let space = Space::ALL.iter().find(|space| (**space as u8).to_string() == number).unwrap();
            txn.put(*space, &hex::decode(key).unwrap(), hex::decode(value).unwrap().into())
        })
    };
    fleet.session.transact(load).await.unwrap();
    converse(&fleet, requests).await
}

#[tokio::test]
async fn the_golden_collections_are_read() {
    let long = "long ".repeat(16);
    let reads = format!(
        "LRANGE list 0 -1\nPEXPIRETIME list\nSMISMEMBER set a b '{long}'\nSREM set a\nSPOP set\nZPOPMIN zset\n\
         ZRANK zset '{long}11'\nZRANGE zset 3 3\nXREVRANGE stream + -\nXPENDING stream group\n\
         XREADGROUP GROUP group consumer STREAMS stream 0\n"
    );
    let expected = format!(
        "+OK *3 $1 a $1 b $1 c :4102444800000 *3 :1 :0 :1 :1 $80 {long} *2 $1 a $4 -1.5 :11 *1 $81 {long}3 \
         *2 *2 $3 3-3 *2 $1 h $1 x *2 $3 1-1 *2 $1 f $1 v *4 :1 $3 1-1 $3 1-1 *1 *2 $8 consumer $1 1 \
         *1 *2 $6 stream *1 *2 $3 1-1 *2 $1 f $1 v +OK "
    );
    assert_eq!(replies_from(COLLECTIONS, &reads).await, expected);
}

#[tokio::test]
async fn the_golden_scripts_are_read() {
    let [loaded, evaluated] = ["return 1", "return 2"].map(|text| keelbox_script::Sha::of(text.as_bytes()));
    let reads = format!("SCRIPT LOAD 'return 2'\nSCRIPT SHOW {loaded}\nSCRIPT SHOW {evaluated}\n");
    let expected = format!("+OK $40 {evaluated} $8 return 1 $8 return 2 +OK ");
    assert_eq!(replies_from(include_str!("golden/scripts-1.txt"), &reads).await, expected);
}

#[tokio::test]
async fn the_golden_entries_are_read() {
    let reads =
        "MGET plain timed hash\nHGETALL hash\nHGET both c\nTTL plain\nPEXPIRETIME timed\nPEXPIRETIME both\n";
    assert_eq!(
        replies_from(GOLDEN, reads).await,
        "+OK *3 $4 text $4 text $-1 *4 $1 a $1 1 $1 b $1 2 $1 3 :-1 :4102444800000 :4102444800001 +OK "
    );
}

#[tokio::test]
async fn the_rust_api_reads_only_plain_records() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    converse(&fleet, &(collection_writes() + WRITES)).await;
    let get = |key: &'static str| fleet.session.transact(move |txn| txn.get(Space::Records, key.as_bytes()));
    assert_eq!(get("plain").await, Ok(Some("text".into())));
    assert_eq!(get("missing").await, Ok(None));
    for key in ["timed", "hash", "both", "list", "set", "zset", "stream"] {
        assert!(matches!(get(key).await, Err(Error::TooLarge(why)) if why.contains("hash or has an expiry")));
    }
    let scan = |limit| fleet.session.transact(move |txn| Ok(txn.scan(Space::Records, b"m", limit)?.len()));
    assert_eq!(scan(1).await, Ok(1));
    assert!(matches!(scan(2).await, Err(Error::TooLarge(_))));
}

#[tokio::test]
async fn a_rust_write_leaves_no_expiry_type_or_fields() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    for deletes in [false, true] {
        converse(&fleet, &format!("FLUSHDB\n{WRITES}{}SET lifetime text EX 1000\n", collection_writes()))
            .await;
        let write = move |txn: &mut Txn| {
            for key in
                ["timed", "hash", "both", "lifetime", "list", "set", "zset", "stream"].map(str::as_bytes)
            {
                if deletes {
                    assert!(txn.delete(Space::Records, key)?);
                } else {
                    txn.put(Space::Records, key, "new".into())?;
                    assert_eq!(txn.get(Space::Records, key)?, Some("new".into()));
                }
            }
            Ok([
                txn.count(Space::KeyMeta)?,
                txn.count(Space::Due)?,
                txn.count(Space::Fields)?,
                txn.count(Space::Ranks)?,
            ])
        };
        // `Fields` keeps the last number given to a collection.
        assert_eq!(fleet.session.transact(write).await, Ok([0, 0, 1, 0]));
        let expected =
            if deletes { "+OK *2 $-1 $-1 :-2 :-2 +OK " } else { "+OK *2 $3 new $3 new :-1 :-1 +OK " };
        assert_eq!(converse(&fleet, "MGET hash both\nTTL timed\nTTL lifetime\n").await, expected);
    }
}

/// No server is running, so nothing sweeps these keys.
#[tokio::test]
async fn the_rust_api_neither_counts_nor_finds_expired_keys() {
    const EXPIRED: u64 = 10_000;
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let load = |txn: &mut Txn| {
        txn.keep_to_plain_records(false);
        (0..=EXPIRED).try_for_each(|number| {
            let key = number.to_string();
            let deadline = if number < EXPIRED { number } else { 4102444800000 }.to_be_bytes();
            txn.put(Space::Records, key.as_bytes(), "text".into())?;
            txn.put(Space::KeyMeta, key.as_bytes(), [&[2][..], &deadline].concat().into())?;
            txn.put(Space::Due, &[&[2][..], &deadline, key.as_bytes()].concat(), "".into())
        })
    };
    fleet.session.transact(load).await.unwrap();
    let count = || fleet.session.transact(|txn| txn.count(Space::Records));
    assert_eq!(count().await, Ok(1));
    let change = |txn: &mut Txn| {
        txn.put(Space::Records, b"7", "new".into())?;
        let found = [txn.delete(Space::Records, b"8")?, txn.delete(Space::Records, b"10000")?];
        Ok((found, txn.count(Space::Records)?))
    };
    assert_eq!(fleet.session.transact(change).await, Ok(([false, true], 1)));
    assert_eq!(count().await, Ok(1));
}

/// As when a `PERSIST` has read the time, and a `DBSIZE` with a later one is applied first.
#[tokio::test]
async fn what_a_count_took_for_expired_is_so_for_a_transaction_with_an_earlier_time() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let deadline = fleet.session.now().await.unwrap().as_millis() - 1;
    let has_passed = move |txn: &mut Txn| {
        txn.set_time(Default::default());
        Ok(txn.has_passed(deadline))
    };
    assert_eq!(fleet.session.transact(has_passed).await, Ok(false));
    fleet.session.transact(|txn| txn.count_expired()).await.unwrap();
    assert_eq!(fleet.session.transact(has_passed).await, Ok(true));
}

#[tokio::test]
async fn a_lifetime_that_had_not_begun_is_read_in_both_its_forms() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    // Generation 0 and ticket 1, for 1,000 s. The second began by 1970.
    let metas = [("undated", 4, &[0u64, 1, 1_000_000][..]), ("dated", 8, &[0, 1, 1_000_000, 5])];
    let load = move |txn: &mut Txn| {
        txn.keep_to_plain_records(false);
        metas.iter().try_for_each(|(key, flags, numbers)| {
            let numbers: Vec<_> = numbers.iter().flat_map(|number| number.to_be_bytes()).collect();
            txn.put(Space::Records, key.as_bytes(), "text".into())?;
            txn.put(Space::KeyMeta, key.as_bytes(), [&[*flags][..], &numbers].concat().into())?;
            txn.put(Space::Due, &[&[1], &numbers[..16], key.as_bytes()].concat(), "".into())
        })
    };
    fleet.session.transact(load).await.unwrap();
    assert_eq!(converse(&fleet, "DBSIZE\nMGET undated dated\n").await, "+OK :1 *2 $4 text $-1 +OK ");
}

#[tokio::test]
async fn an_unfinished_flush_takes_no_rust_write_with_it() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let fill = |txn: &mut Txn| {
        (0..50_000_u32).try_for_each(|it| txn.put(Space::Records, &it.to_be_bytes(), "old".into()))
    };
    fleet.session.transact(fill).await.unwrap();
    assert_eq!(converse(&fleet, "FLUSHDB\nDBSIZE\n").await, "+OK +OK :0 +OK ");
    let put = |txn: &mut Txn| txn.put(Space::Records, b"key", "new".into()).and(txn.count(Space::Records));
    assert_eq!(fleet.session.transact(put).await, Ok(1));
    while fleet.session.transact(|txn| txn.count(Space::Flush)).await.unwrap() > 0 {}
    assert_eq!(converse(&fleet, "GET key\n").await, "+OK $3 new +OK ");
}

#[tokio::test]
async fn nor_does_one_that_an_earlier_release_began() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let boot = async || drop(fleet.enclave.claim(fleet.session.name(), None, |_, _| Ok(())).await.unwrap());
    let begin = |txn: &mut Txn| {
        txn.put(Space::Records, b"old", "old".into()).and(txn.put(Space::Flush, b"", vec![0].into()))
    };
    fleet.session.transact(begin).await.unwrap();
    boot().await;
    fleet.session.transact(|txn| txn.put(Space::Records, b"key", "new".into())).await.unwrap();
    let (reads, expected) = ("MGET key old\nDBSIZE\n", "+OK *2 $3 new $-1 :1 +OK ");
    assert_eq!(converse(&fleet, reads).await, expected);
    while fleet.session.transact(|txn| txn.count(Space::Flush)).await.unwrap() > 0 {}
    boot().await;
    assert_eq!(converse(&fleet, reads).await, expected);
}

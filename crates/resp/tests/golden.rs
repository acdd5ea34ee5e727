//! The entries that hashes and expiry leave in a region never change, and are read as they were meant.

#[path = "../../enclave/examples/support/mod.rs"]
mod support;

use keelbox_enclave::{Space, Txn, TxnError};
use keelbox_resp::Server;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// A space's number, a key and its value, in hexadecimal.
const GOLDEN: &str = include_str!("golden/keys-1.txt");
const WRITES: &str = "SET plain text\nSET timed text PXAT 4102444800000\nHSET hash a 1 b 2\nHSET both c 3\n\
                      PEXPIREAT both 4102444800001\n";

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
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    converse(&fleet, WRITES).await;
    let dump = |txn: &mut Txn| -> Result<String, TxnError> {
        let mut lines = String::new();
        for &space in Space::ALL {
            for (key, value) in txn.scan(space, b"", usize::MAX)? {
                lines +=
                    &format!("{}:{}:{}\n", space as u8, hex::encode(key), hex::encode(txn.read(&value)?));
            }
        }
        Ok(lines)
    };
    assert_eq!(fleet.session.transact(dump).await.unwrap(), GOLDEN);
}

#[tokio::test]
async fn the_golden_entries_are_read() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let load = |txn: &mut Txn| {
        GOLDEN.lines().try_for_each(|line| {
            let [number, key, value] = line.split(':').collect::<Vec<_>>()[..] else { panic!("{line}") };
            let space = Space::ALL.iter().find(|space| (**space as u8).to_string() == number).unwrap();
            txn.put(*space, &hex::decode(key).unwrap(), hex::decode(value).unwrap().into())
        })
    };
    fleet.session.transact(load).await.unwrap();
    let reads =
        "MGET plain timed hash\nHGETALL hash\nHGET both c\nTTL plain\nPEXPIRETIME timed\nPEXPIRETIME both\n";
    assert_eq!(
        converse(&fleet, reads).await,
        "+OK *3 $4 text $4 text $-1 *4 $1 a $1 1 $1 b $1 2 $1 3 :-1 :4102444800000 :4102444800001 +OK "
    );
}

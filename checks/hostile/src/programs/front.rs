//! The program that gets early answers. It takes the [server](super::server)'s requests, and has no volume.
//!
//! Half its keys are passed to such a server in another run. For the others, it has that server keep the stamp, and then names
//! that in the records. So records that were anchored ahead of what they rest on would name something that is missing.

use super::server::{self, ABSENT, DONE};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::net::{Ipv4Addr, TcpStream};

pub const RECORDS_PORT: u16 = 6379;
pub const LINK_PORT: u16 = 8081;
/// The other loads keep to the first.
const DATABASE: u8 = 7;
/// Odd, so that the server keeps a few bytes for each stamp, and far above any client's key.
const FIRST_STAMP_KEY: u64 = (1 << 62) + 1;

struct Peer(BufReader<TcpStream>);

impl Peer {
    fn open(port: u16) -> io::Result<Self> {
        let stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
        stream.set_nodelay(true).map(|()| Self(BufReader::new(stream)))
    }

    fn line(&mut self) -> io::Result<String> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        line.ends_with('\n').then(|| line.trim_end().into()).ok_or(ErrorKind::UnexpectedEof.into())
    }

    fn ask(&mut self, request: &str) -> io::Result<String> {
        self.0.get_ref().write_all(format!("{request}\n").as_bytes())?;
        self.line()
    }

    /// A string that the records give. An error ends the client's connection, which leaves its write in doubt.
    fn call(&mut self, command: &str) -> io::Result<Option<String>> {
        match self.ask(command)?.as_bytes() {
            [b'-', ..] => Err(ErrorKind::Other.into()),
            [b'$', b'0'..=b'9', ..] => self.line().map(Some),
            _ => Ok(None),
        }
    }
}

pub fn serve() -> io::Result<()> {
    server::listen(|| {
        let (mut records, mut back) = (Peer::open(RECORDS_PORT)?, Peer::open(LINK_PORT)?);
        records.call(&format!("SELECT {DATABASE}"))?;
        Ok(move |request: &str| answer(request, &mut records, &mut back))
    })
}

fn answer(request: &str, records: &mut Peer, back: &mut Peer) -> io::Result<String> {
    let (verb, key, stamp) = server::parse(request)?;
    let key_of = |stamp: u64| FIRST_STAMP_KEY + 2 * stamp;
    match (verb, stamp) {
        _ if key & 2 == 0 => back.ask(request),
        ("put", Some(stamp)) => match back.ask(&format!("put {} {stamp}", key_of(stamp)))? {
            reply if reply == DONE => records.call(&format!("SET {key} {stamp}")).map(|_| reply),
            error => Ok(error),
        },
        ("delete", _) => records.call(&format!("DEL {key}")).map(|_| DONE.into()),
        _ => {
            let Some(stamp) = records.call(&format!("GET {key}"))? else { return Ok(ABSENT.into()) };
            let kept = back.ask(&format!("get {}", key_of(stamp.parse().map_err(io::Error::other)?)))?;
            Ok(if kept == stamp {
                stamp
            } else {
                format!("the records name {stamp}, and the volume has {kept}")
            })
        }
    }
}

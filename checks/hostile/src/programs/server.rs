//! The program that runs behind the gate: a server that keeps values in files. It knows nothing of Keelbox, and
//! never syncs. A request is a line, `get KEY`, `put KEY STAMP` or `delete KEY`, and so is its reply.

use crate::client::value;
use keelbox_history::{Key, Value};
use parking_lot::Mutex;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};

pub const PORT: u16 = 8080;
pub const ABSENT: &str = "absent";
pub const DONE: &str = "done";
const FOLDERS: u64 = 4;

pub fn serve() -> io::Result<()> {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    listen(|| {
        Ok(|request: &str| {
            let _turn = ONE_AT_A_TIME.lock();
            Ok(answer(request).unwrap_or_else(|error| error.to_string()))
        })
    })
}

/// Has each client's requests answered by what `greet` gives. A failure ends that client's connection.
pub(super) fn listen<F>(greet: fn() -> io::Result<F>) -> io::Result<()>
where
    F: FnMut(&str) -> io::Result<String> + 'static,
{
    let converse = move |stream: TcpStream| {
        stream.set_nodelay(true)?;
        let mut answer = greet()?;
        for request in BufReader::new(&stream).lines() {
            (&stream).write_all(format!("{}\n", answer(&request?)?).as_bytes())?;
        }
        io::Result::Ok(())
    };
    // Our input closes when the hostile host has gone, however it ended.
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(0)
    });
    for stream in TcpListener::bind((Ipv4Addr::LOCALHOST, PORT))?.incoming() {
        let stream = stream?;
        std::thread::spawn(move || converse(stream));
    }
    Ok(())
}

/// A request's verb, key and stamp.
pub(super) fn parse(request: &str) -> io::Result<(&str, u64, Option<u64>)> {
    let (verb, numbers) = request.split_once(' ').unwrap_or_default();
    let mut numbers = numbers.split(' ').flat_map(str::parse);
    Ok((verb, numbers.next().ok_or(ErrorKind::InvalidInput)?, numbers.next()))
}

/// An even key's file is replaced by a rename. An odd key's is a log, whose last entry counts.
fn answer(request: &str) -> io::Result<String> {
    let (verb, key, stamp) = parse(request)?;
    let (folder, is_log) = ((key / 2 % FOLDERS).to_string(), key % 2 == 1);
    let path = format!("{folder}/{key}");
    match (verb, stamp) {
        ("get", None) => {
            let stamp = match unless_missing(fs::read(path))? {
                Some(log) if is_log => log.last_chunk().copied().map(Value::from_le_bytes),
                file => file.map(|bytes| value::decode(Key::Record(key), &bytes)),
            };
            return Ok(stamp.map_or(ABSENT.into(), |stamp| stamp.to_string()));
        }
        ("delete", None) => drop(unless_missing(fs::remove_file(path))?),
        ("put", Some(stamp)) => {
            fs::create_dir_all(folder)?;
            if is_log {
                File::options().create(true).append(true).open(path)?.write_all(&stamp.to_le_bytes())?;
            } else {
                fs::write("next", value::encode(Key::Record(key), stamp))?;
                fs::rename("next", path)?;
            }
        }
        _ => return Err(ErrorKind::InvalidInput.into()),
    }
    Ok(DONE.into())
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

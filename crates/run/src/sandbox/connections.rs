//! Which of its connections the command has closed, from the kernel's table.
//!
//! The gate's own end cannot tell: a close may still wait behind bytes, and a killed process closes in the same way.

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, openat};
use rustix::io::Errno;
use rustix::net;
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, Read, Seek};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

/// The states in which an end has not been closed for writing: `ESTABLISHED`, `SYN_SENT`, `SYN_RECV` and `CLOSE_WAIT`.
const OPEN_STATES: [&str; 4] = ["01", "02", "03", CLOSE_WAIT];
const CLOSE_WAIT: &str = "08";

/// A TCP connection between the gate and the command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow {
    command: SocketAddr,
    gate: SocketAddr,
}

impl Flow {
    /// `None` if the connection is over already.
    pub fn of(gates_end: impl AsFd) -> Option<Self> {
        let command = net::getpeername(&gates_end).ok()??.try_into().ok()?;
        Some(Self { command, gate: net::getsockname(&gates_end).ok()?.try_into().ok()? })
    }

    /// The same, even after a reset. `None` for a Unix socket.
    pub fn once_of(gates_end: impl AsFd) -> Option<Self> {
        let gate = net::getsockname(&gates_end).ok()?.try_into().ok()?;
        Some(Self { command: crate::sys::last_peer(gates_end.as_fd())?, gate })
    }

    /// The table lists the gate's end under this.
    fn reversed(self) -> Self {
        Self { command: self.gate, gate: self.command }
    }
}

pub struct Connections(HashMap<Flow, End>);

struct End {
    is_closed: bool,
    has_had_close: bool,
    /// It is 0 if no process has it.
    inode: u64,
    has_read_all: bool,
}

/// They are opened beforehand, since clients may take every descriptor that we have.
pub struct Tables(Mutex<Vec<File>>);

impl Tables {
    /// `processes` is the sandbox's `/proc`.
    pub(super) fn open(processes: &OwnedFd) -> io::Result<Self> {
        let opened =
            ["1/net/tcp", "1/net/tcp6"].map(|path| openat(processes, path, OFlags::CLOEXEC, Mode::empty()));
        // A kernel may have no IPv6.
        let present = opened.into_iter().filter(|table| !matches!(table, Err(Errno::NOENT)));
        Ok(Self(Mutex::new(present.map(|table| table.map(File::from)).collect::<Result<_, _>>()?)))
    }

    /// It blocks for some milliseconds.
    pub fn read(&self) -> io::Result<Connections> {
        let mut rows = String::new();
        for table in &mut *self.0.lock() {
            table.rewind()?;
            table.read_to_string(&mut rows)?;
        }
        Ok(Connections(rows.lines().filter_map(row).collect()))
    }
}

impl Connections {
    /// `None` if the command's end had gone, or was yet to come.
    pub fn is_closed(&self, flow: Flow) -> Option<bool> {
        // Linux forgets a closed end after a minute, and the gate's may wait longer in its backlog.
        self.0.get(&flow).map(|end| end.is_closed).or_else(|| self.has_gate_had_close(flow).then_some(true))
    }

    /// Whether the command's close, and so every byte before it, has reached the gate's end, which is still open.
    pub fn has_gate_had_close(&self, flow: Flow) -> bool {
        self.0.get(&flow.reversed()).is_some_and(|end| end.has_had_close)
    }

    /// Whether the connection was there, though the gate had yet to accept it and no process had the command's end.
    pub fn is_abandoned_in_backlog(&self, flow: Flow) -> bool {
        let ends = [flow, flow.reversed()].map(|it| self.0.get(&it));
        ends.iter().any(Option::is_some) && ends.iter().flatten().all(|end| end.inode == 0)
    }

    /// Those to any of these `listeners` of the gate's that it has yet to accept or to close.
    pub fn calls<'a>(&'a self, listeners: &'a [SocketAddr]) -> impl Iterator<Item = Flow> + 'a {
        let gates_ends = self.0.iter().filter(|(_, end)| end.inode != 0 || !end.is_closed);
        gates_ends
            .map(|(it, _)| it.reversed())
            .filter(|it| listeners.contains(&it.gate) && it.command.port() != 0)
    }

    /// Whether the gate could connect to this port, if each listener on `[::]` took IPv4 too.
    pub fn listens_on(&self, port: u16) -> bool {
        self.listeners(port).next().is_some()
    }

    pub fn listens_by_ipv4(&self, port: u16) -> bool {
        self.listeners(port).any(|ip| ip.is_ipv4())
    }

    fn listeners(&self, port: u16) -> impl Iterator<Item = IpAddr> {
        let listeners = self.0.keys().filter(move |it| it.gate.port() == 0 && it.command.port() == port);
        listeners.map(|it| it.command.ip()).filter(|&ip| ip.is_unspecified() || ip == Ipv4Addr::LOCALHOST)
    }

    /// Whether the command's end had nothing left to read, if it was there. Once the gate has closed too, that says nothing.
    pub fn has_read_all(&self, flow: Flow) -> Option<bool> {
        self.0.get(&flow).map(|end| end.has_read_all)
    }

    /// Whether a process still has the command's end, if only to read from it.
    pub fn has_owner(&self, flow: Flow) -> bool {
        self.0.get(&flow).is_some_and(|end| end.inode != 0)
    }

    /// Whether the command's end is among these open files.
    pub fn is_among(&self, flow: Flow, files: &HashSet<PathBuf>) -> bool {
        self.0.get(&flow).is_some_and(|end| files.contains(Path::new(&format!("socket:[{}]", end.inode))))
    }
}

/// The state and the two queues follow the two addresses, and the inode is five fields on.
fn row(line: &str) -> Option<(Flow, End)> {
    let mut fields = line.split_whitespace().skip(1);
    let flow = Flow { command: address(fields.next()?)?, gate: address(fields.next()?)? };
    let (state, has_read_all) = (fields.next()?, fields.next()?.ends_with(":00000000"));
    let inode = fields.nth(4)?.parse().ok()?;
    Some((
        flow,
        End {
            is_closed: !OPEN_STATES.contains(&state),
            has_had_close: state == CLOSE_WAIT,
            inode,
            has_read_all,
        },
    ))
}

/// The address is in hexadecimal words of this machine's byte order.
fn address(field: &str) -> Option<SocketAddr> {
    let (words, port) = field.split_once(':')?;
    let word = |at| u32::from_str_radix(words.get(at..at + 8)?, 16).ok().map(u32::to_ne_bytes);
    let bytes = (0..words.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let ip = match <[u8; 4]>::try_from(&bytes[..]) {
        Ok(short) => IpAddr::from(short),
        Err(_) => IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_canonical(),
    };
    Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
}

//! One node of a local fleet, through any reloads of it.

use std::{
    ffi::OsString,
    io,
    os::{
        linux::net::SocketAddrExt,
        unix::{ffi::OsStringExt, net},
    },
    process::ExitStatus,
    time::Duration,
};

use keelbox_fleet::{Kind, Process};
use keelbox_node::reload::{MAIN_PID, NOTIFY_SOCKET, Relative};
use rustix::{
    net::SocketAddrUnix,
    process::{Pid, Signal, getpgid, getpgrp},
};
use tokio::{net::UnixDatagram, process::Command, time::timeout};

/// How long a node may drain before it is killed.
const DRAIN_PATIENCE: Duration = Duration::from_secs(10);

pub struct Child {
    pub kind: Kind,
    /// It has the id of the main process.
    pub process: Process,
    first: tokio::process::Child,
    /// The first process and its successors. The last is the main one.
    line: Vec<Relative>,
    /// Where each names its successor, as it does to systemd.
    notices: UnixDatagram,
    pub has_ended: bool,
}

pub enum News {
    Reloaded,
    /// Only the first process's status can be had.
    Ended(Option<ExitStatus>),
}

impl Child {
    pub fn start(kind: Kind, process: Process, command: &mut Command) -> io::Result<Self> {
        let notices = net::UnixDatagram::unbound()?;
        // The system picks a name that is free.
        rustix::net::bind(&notices, &SocketAddrUnix::new_unnamed())?;
        notices.set_nonblocking(true)?;
        let name = [b"@", notices.local_addr()?.as_abstract_name().unwrap_or_default()].concat();
        let (notices, first) =
            (UnixDatagram::from_std(notices)?, command.env(NOTIFY_SOCKET, OsString::from_vec(name)).spawn()?);
        let pid = first.id().unwrap_or_default();
        let line = vec![find(pid).ok_or(io::ErrorKind::NotFound)?];
        Ok(Self { kind, process: Process { pid, ..process }, first, line, notices, has_ended: false })
    }

    pub async fn next_news(&mut self) -> News {
        let mut notice = [0; 64];
        loop {
            let length = tokio::select! {
                biased;
                Ok(length) = self.notices.recv(&mut notice) => length,
                () = self.line.last().expect("it has a first process").ended() => break,
                // It is reaped when it has relayed for its last client.
                _ = self.first.wait(), if self.line.len() > 1 && self.first.id().is_some() => continue,
            };
            let pid =
                str::from_utf8(&notice[..length]).ok().and_then(|it| it.strip_prefix(MAIN_PID)?.parse().ok());
            if let Some((pid, successor)) = pid.and_then(|pid| Some((pid, find(pid)?))) {
                self.process.pid = pid;
                self.line.push(successor);
                return News::Reloaded;
            }
        }
        let status = if self.line.len() == 1 { self.first.wait().await.ok() } else { None };
        self.has_ended = true;
        News::Ended(status)
    }

    pub async fn stop(&mut self) {
        let signal = |signal| self.line.iter().for_each(|process| process.signal(signal));
        signal(Signal::TERM);
        signal(Signal::CONT);
        let ended = || futures::future::join_all(self.line.iter().map(Relative::ended));
        if timeout(DRAIN_PATIENCE, ended()).await.is_err() {
            signal(Signal::KILL);
            ended().await;
        }
        let _ = self.first.wait().await;
    }
}

/// Any user may send a notice, so it counts only for a process of this one's group.
fn find(pid: u32) -> Option<Relative> {
    let pid = Pid::from_raw(pid.try_into().ok()?)?;
    Relative::find(pid).ok().filter(|_| getpgid(Some(pid)) == Ok(getpgrp()))
}

//! Messages between two processes, through two rings in shared memory.
//!
//! A script's call takes about a microsecond, and waking a process takes tens. So an end that waits first spins, and only then
//! sleeps on a socket, which also tells it when the other has died. Each end keeps its own counts, and checks the other's.

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    ptr::{NonNull, null_mut},
    sync::atomic::{
        AtomicU64,
        Ordering::{Relaxed, SeqCst},
    },
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, poll},
    fs::{MemfdFlags, ftruncate, memfd_create},
    io::Errno,
    mm::{MapFlags, ProtFlags, mmap, munmap},
    net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, recv, send, socketpair},
    thread::sched_getcpu,
};
use serde::Serialize;

use crate::message;

const CELL_BYTES: usize = size_of::<u64>();
const RING_CELLS: u64 = 8 << 10;
/// What each buffer keeps between messages.
const KEPT_BYTES: usize = 128 << 10;
/// About what it costs to sleep and be woken, so that waiting never costs more than twice the least.
const SPIN: Duration = Duration::from_micros(50);
/// What an end sleeps for, as bits.
const FOR_INPUT: u64 = 1;
const FOR_ROOM: u64 = 2;

/// Alone in its cache line.
#[repr(C, align(128))]
struct Number(AtomicU64);

/// What one end writes. A message is its length in one cell, and then its bytes in whole cells.
#[repr(C)]
struct Side {
    sent: Number,
    taken: Number,
    sleeps: Number,
    core: Number,
    ring: [AtomicU64; RING_CELLS as usize],
}

type Sides = [Side; 2];

struct Mapping(NonNull<Sides>);

// SAFETY: it points only to atomics.
#[allow(unsafe_code)]
unsafe impl Send for Mapping {}

#[allow(unsafe_code)]
impl Mapping {
    fn new(memory: impl AsFd) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start = unsafe { mmap(null_mut(), size_of::<Sides>(), access, MapFlags::SHARED, memory, 0) }?;
        Ok(Self(NonNull::new(start.cast()).ok_or(Errno::NOMEM)?))
    }

    fn sides(&self) -> &Sides {
        // SAFETY: it is aligned and mapped until the drop, any bits are valid atomics, and a sandbox cannot shorten a file.
        unsafe { self.0.as_ref() }
    }
}

#[allow(unsafe_code)]
impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing borrows from it any more.
        _ = unsafe { munmap(self.0.as_ptr().cast(), size_of::<Sides>()) };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Nothing is lost, and the call can be made again.
    Late,
    /// The other end has died, or broken the rules or the limit.
    Broken,
}

pub struct Link {
    mapping: Mapping,
    side: usize,
    bell: OwnedFd,
    max_message_bytes: usize,
    /// In cells.
    sent: u64,
    taken: u64,
    outgoing: Buffer,
    incoming: Buffer,
}

#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    done: usize,
}

impl Buffer {
    fn rest(&self) -> &[u8] {
        &self.bytes[self.done..]
    }

    fn drop_done(&mut self) {
        if self.done > 0 {
            self.bytes.drain(..std::mem::take(&mut self.done));
            self.bytes.shrink_to(KEPT_BYTES);
        }
    }
}

impl Link {
    /// With what the other end [joins](Self::join) by.
    pub fn create(max_message_bytes: usize) -> io::Result<(Self, [OwnedFd; 2])> {
        let memory = memfd_create("keelbox-script", MemfdFlags::CLOEXEC)?;
        ftruncate(&memory, size_of::<Sides>() as u64)?;
        let (ours, theirs) = socketpair(
            AddressFamily::UNIX,
            SocketType::STREAM,
            SocketFlags::CLOEXEC | SocketFlags::NONBLOCK,
            None,
        )?;
        Ok((Self::new(0, ours, &memory, max_message_bytes)?, [theirs, memory]))
    }

    pub fn join([bell, memory]: [OwnedFd; 2]) -> io::Result<Self> {
        Self::new(1, bell, &memory, usize::MAX / 2)
    }

    fn new(side: usize, bell: OwnedFd, memory: &OwnedFd, max_message_bytes: usize) -> io::Result<Self> {
        let (mapping, (outgoing, incoming)) = (Mapping::new(memory)?, Default::default());
        Ok(Self { mapping, side, bell, max_message_bytes, sent: 0, taken: 0, outgoing, incoming })
    }

    /// Never waits. What does not fit in the ring leaves during later calls.
    pub fn send<'a>(&mut self, head: &impl Serialize, words: impl IntoIterator<Item = &'a [u8]>) {
        let out = &mut self.outgoing.bytes;
        let start = out.len() + CELL_BYTES;
        out.resize(start, 0);
        message::encode(head, words, out);
        let len = (out.len() - start) as u64;
        out[start - CELL_BYTES..start].copy_from_slice(&len.to_ne_bytes());
        out.resize(out.len().next_multiple_of(CELL_BYTES), 0);
        self.push();
    }

    pub fn flush(&mut self) -> Result<(), Fault> {
        while self.push() {
            self.wait(FOR_ROOM, None)?;
        }
        Ok(())
    }

    pub fn receive(&mut self, deadline: Option<Instant>) -> Result<&[u8], Fault> {
        loop {
            if let Some((len, after)) = self.incoming.rest().split_first_chunk() {
                let len = u64::from_ne_bytes(*len) as usize;
                if len > self.max_message_bytes {
                    return Err(Fault::Broken);
                }
                if len <= after.len() {
                    let start = self.incoming.done + CELL_BYTES;
                    self.incoming.done = start + len.next_multiple_of(CELL_BYTES);
                    return Ok(&self.incoming.bytes[start..start + len]);
                }
            }
            let wanted = if self.push() { FOR_INPUT | FOR_ROOM } else { FOR_INPUT };
            self.wait(wanted, deadline)?;
            self.pull();
        }
    }

    pub fn has_input(&self) -> bool {
        !self.incoming.rest().is_empty() || self.arrived() > 0
    }

    fn ours(&self) -> &Side {
        &self.mapping.sides()[self.side]
    }

    fn theirs(&self) -> &Side {
        &self.mapping.sides()[self.side ^ 1]
    }

    fn arrived(&self) -> u64 {
        self.theirs().sent.0.load(SeqCst).saturating_sub(self.taken).min(RING_CELLS)
    }

    fn room(&self) -> u64 {
        RING_CELLS.saturating_sub(self.sent.saturating_sub(self.theirs().taken.0.load(SeqCst)))
    }

    /// Says whether anything is left.
    fn push(&mut self) -> bool {
        let (cells, _) = self.outgoing.rest().as_chunks();
        let count = if cells.is_empty() { 0 } else { self.room().min(cells.len() as u64) };
        if count == 0 {
            return !cells.is_empty();
        }
        for (at, cell) in (self.sent..self.sent + count).zip(cells) {
            self.ours().ring[(at % RING_CELLS) as usize].store(u64::from_ne_bytes(*cell), Relaxed);
        }
        self.sent += count;
        self.outgoing.done += count as usize * CELL_BYTES;
        self.ours().sent.0.store(self.sent, SeqCst);
        self.wake(FOR_INPUT);
        if self.outgoing.rest().is_empty() {
            self.outgoing.drop_done();
        }
        !self.outgoing.bytes.is_empty()
    }

    fn pull(&mut self) {
        self.incoming.drop_done();
        let (count, ring) = (self.arrived(), &self.mapping.sides()[self.side ^ 1].ring);
        let cells = (self.taken..self.taken + count).map(|at| ring[(at % RING_CELLS) as usize].load(Relaxed));
        self.incoming.bytes.extend(cells.flat_map(u64::to_ne_bytes));
        self.taken += count;
        self.ours().taken.0.store(self.taken, SeqCst);
        self.wake(FOR_ROOM);
    }

    fn wake(&self, cause: u64) {
        let sleeps = &self.theirs().sleeps.0;
        if sleeps.load(SeqCst) & cause != 0 && sleeps.swap(0, SeqCst) != 0 {
            // A full socket wakes it too, and a closed one is noticed by the next wait.
            _ = send(&self.bell, &[0], SendFlags::NOSIGNAL);
        }
    }

    fn wait(&self, wanted: u64, deadline: Option<Instant>) -> Result<(), Fault> {
        let has_come =
            || wanted & FOR_INPUT != 0 && self.arrived() > 0 || wanted & FOR_ROOM != 0 && self.room() > 0;
        let (began, core) = (Instant::now(), sched_getcpu() as u64);
        if self.ours().core.0.load(Relaxed) != core {
            self.ours().core.0.store(core, Relaxed);
        }
        let mut now = began;
        loop {
            if deadline.is_some_and(|deadline| now >= deadline) {
                return Err(Fault::Late);
            }
            if has_come() {
                return Ok(());
            }
            // Spinning on the other's core would only keep it from running.
            if now - began < SPIN && self.theirs().core.0.load(Relaxed) != core {
                std::hint::spin_loop();
            } else {
                self.ours().sleeps.0.store(wanted, SeqCst);
                let slept =
                    if has_come() { Ok(()) } else { self.sleep(deadline.map(|deadline| deadline - now)) };
                self.ours().sleeps.0.store(0, SeqCst);
                // This end may be the one that was kept from running.
                if has_come() {
                    return Ok(());
                }
                slept?;
            }
            now = Instant::now();
        }
    }

    fn sleep(&self, at_most: Option<Duration>) -> Result<(), Fault> {
        let at_most = at_most.and_then(|time| time.try_into().ok());
        _ = poll(&mut [PollFd::new(&self.bell, PollFlags::IN)], at_most.as_ref());
        match recv(&self.bell, &mut [0; 64], RecvFlags::empty()) {
            Ok((1.., _)) | Err(Errno::AGAIN | Errno::INTR) => Ok(()),
            _ => Err(Fault::Broken),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pair() -> (Link, Link) {
        let (near, handles) = Link::create(1 << 20).unwrap();
        (near, Link::join(handles).unwrap())
    }

    fn word(message: &[u8]) -> Vec<u8> {
        message::decode::<()>(message).unwrap().1.next().unwrap().to_vec()
    }

    #[test]
    fn messages_of_any_length_arrive_whole_however_often_a_wait_is_given_up() {
        let (mut near, mut far) = pair();
        let echo = std::thread::spawn(move || {
            while let Ok(heard) = far.receive(None).map(word) {
                far.send(&(), [&heard[..]]);
            }
        });
        for len in (0..2000).chain([65_523, 65_524, 65_525, 1_000_000]) {
            let said: Vec<_> = (0..len).map(|at: u32| (at % 251) as u8).collect();
            near.send(&(), [&said[..]]);
            let soon = || Some(Instant::now() + Duration::from_micros(u64::from(len % 100) + 1));
            let heard =
                std::iter::repeat_with(|| near.receive(soon()).map(word)).find(|it| *it != Err(Fault::Late));
            assert_eq!(heard, Some(Ok(said)));
        }
        drop(near);
        echo.join().unwrap();
    }

    #[test]
    fn an_end_that_lies_breaks_the_link_or_runs_out_of_time() {
        let (mut near, mut far) = pair();
        far.send(&(), [&vec![0; 2 << 20][..]]);
        assert_eq!(near.receive(None), Err(Fault::Broken));

        let (mut near, far) = pair();
        [&far.ours().sent, &far.ours().taken].iter().for_each(|count| count.0.store(u64::MAX, SeqCst));
        near.send(&(), [&vec![0; 1 << 20][..]]);
        let deadline = Some(Instant::now() + Duration::from_millis(5));
        while near.receive(deadline) != Err(Fault::Late) {
            assert!(near.incoming.bytes.len() <= KEPT_BYTES);
        }
    }
}

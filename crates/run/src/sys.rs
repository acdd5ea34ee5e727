//! The system calls that have no safe wrapper. All of the crate's unsafe code is here.
#![allow(unsafe_code)]

use keelbox_resp::Intake;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::mm::{self, MapFlags, ProtFlags};
use rustix::mount::MountAttrFlags;
use rustix::process::{Pid, Resource, Rlimit};
use rustix::thread::UnshareFlags;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc;
use std::time::Duration;
use tokio::io::unix::AsyncFd;

fn check(result: impl Into<i64>) -> io::Result<()> {
    if result.into() < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Gives the child's id in the parent, and `None` in the child. The caller must have started no thread.
pub fn fork() -> io::Result<Option<Pid>> {
    // SAFETY: the only other threads are the allocator's, which resets its locks in the child.
    let pid = unsafe { libc::fork() };
    check(pid).map(|()| Pid::from_raw(pid))
}

/// Ends a forked process without running its parent's exit handlers.
pub fn exit(status: u8) -> ! {
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(status.into()) }
}

pub fn unshare(namespaces: UnshareFlags) -> io::Result<()> {
    assert!(!namespaces.contains(UnshareFlags::FILES));
    // SAFETY: only unsharing the table of descriptors can invalidate one.
    Ok(unsafe { rustix::thread::unshare_unsafe(namespaces) }?)
}

/// Keeps whatever our caller left open from the command, for which it would be a way around the gate.
pub fn close_all_on_exec() -> io::Result<()> {
    // SAFETY: with this flag nothing is closed in this process.
    check(unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) })
}

/// Takes a descriptor that was left open for this program. Call it at most once for each.
pub fn inherit(number: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: the call only fails if nothing is open under that number.
    check(if number > 2 { unsafe { libc::fcntl(number, libc::F_SETFD, libc::FD_CLOEXEC) } } else { -1 })?;
    // SAFETY: it is open, and nothing in this process has opened it.
    Ok(unsafe { OwnedFd::from_raw_fd(number) })
}

/// Starts a thread whose table of descriptors has only `kept`, which leave ours. `work` must bring no other along, and
/// give none away. It takes no signals, since their handlers use descriptors.
pub fn spawn_with_only<const N: usize>(
    kept: [OwnedFd; N],
    work: impl FnOnce([OwnedFd; N]) + Send + 'static,
) -> io::Result<()> {
    let numbers = kept.each_ref().map(AsRawFd::as_raw_fd);
    let (report, reported) = mpsc::channel();
    let run = move || {
        // SAFETY: the other threads keep the old table, and this one has no use for the rest of what is in it.
        let parted = unsafe {
            let mut all = std::mem::zeroed();
            libc::sigfillset(&mut all);
            libc::pthread_sigmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
            let mut bounds = [&[-1][..], &numbers, &[i32::MAX]].concat();
            bounds.sort_unstable();
            bounds.windows(2).filter(|pair| pair[0] + 1 < pair[1]).try_for_each(|pair| {
                check(libc::syscall(
                    libc::SYS_close_range,
                    pair[0] + 1,
                    pair[1] - 1,
                    libc::CLOSE_RANGE_UNSHARE,
                ))
            })
        };
        let has_parted = parted.is_ok();
        if report.send(parted).is_ok() && has_parted {
            // SAFETY: in this table nothing else owns them.
            work(numbers.map(|number| unsafe { OwnedFd::from_raw_fd(number) }));
        }
    };
    std::thread::Builder::new().spawn(run)?;
    reported.recv().map_err(io::Error::other)?
}

/// Blocks or unblocks signals for this thread, and for whatever it starts or executes.
pub fn mask_signals(signals: &[rustix::process::Signal], are_blocked: bool) {
    let how = if are_blocked { libc::SIG_BLOCK } else { libc::SIG_UNBLOCK };
    // SAFETY: these touch only the set, which is emptied before its use.
    unsafe {
        let mut set = std::mem::zeroed();
        libc::sigemptyset(&mut set);
        signals.iter().for_each(|signal| _ = libc::sigaddset(&mut set, signal.as_raw()));
        libc::pthread_sigmask(how, &set, std::ptr::null_mut());
    }
}

pub fn is_ignored(signal: rustix::process::Signal) -> bool {
    // SAFETY: it only writes one `sigaction`, which holds only numbers.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal.as_raw(), std::ptr::null(), &mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

pub fn ignore(signal: rustix::process::Signal) {
    // SAFETY: it installs no handler.
    unsafe { libc::signal(signal.as_raw(), libc::SIG_IGN) };
}

/// Applies a seccomp filter, and gives the descriptor that it notifies. Once a call has been received from that, only a
/// fatal signal ends its wait.
pub fn listen_to_calls(filter: &[seccompiler::sock_filter]) -> io::Result<OwnedFd> {
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut().cast() };
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    // SAFETY: the kernel only reads the program, whose steps have the layout of its own.
    let listener =
        unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) };
    // SAFETY: the descriptor is new.
    check(listener).map(|()| unsafe { OwnedFd::from_raw_fd(listener as i32) })
}

/// Whether a descriptor of another thread's is a copy of `ours`. One that is gone, or hidden from us, is not.
pub fn is_same_open_file(ours: BorrowedFd, thread: u32, theirs: RawFd) -> bool {
    const KCMP_FILE: libc::c_long = 0;
    let [us, them] = [std::process::id(), thread].map(libc::c_long::from);
    let [ours, theirs] = [ours.as_raw_fd(), theirs].map(libc::c_long::from);
    // SAFETY: it takes only numbers, and changes nothing.
    unsafe { libc::syscall(libc::SYS_kcmp, us, them, KCMP_FILE, ours, theirs) == 0 }
}

/// Waits for a call that the filter has stopped.
pub fn next_call(listener: BorrowedFd) -> io::Result<libc::seccomp_notif> {
    // SAFETY: it holds only numbers.
    let mut call: libc::seccomp_notif = unsafe { std::mem::zeroed() };
    // SAFETY: this request writes one `seccomp_notif`.
    check(unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call) })?;
    Ok(call)
}

/// What becomes of a call that the filter has stopped.
pub enum Answer {
    /// The kernel carries it out.
    Resume,
    Succeed,
    Fail(Errno),
}

pub fn answer_call(listener: BorrowedFd, id: u64, answer: Answer) -> io::Result<()> {
    let (error, flags) = match answer {
        Answer::Resume => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
        Answer::Succeed => (0, 0),
        Answer::Fail(error) => (-error.raw_os_error(), 0),
    };
    let answer = libc::seccomp_notif_resp { id, val: 0, error, flags };
    // SAFETY: this request only reads a `seccomp_notif_resp`.
    check(unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) })
}

/// Another process's thread, stopped on its way back from a system call until this is dropped. Only the thread that
/// made this may use it.
pub struct Held {
    thread: i32,
    /// One that it was about to take, or 0.
    signal: usize,
}

impl Held {
    /// Where a call's result is among the general registers: `rax`, or `x0`.
    const RESULT: usize = if cfg!(target_arch = "aarch64") { 0 } else { 10 };

    /// The thread must be waiting in the call, for `resume`.
    pub fn after_call(thread: i32, resume: impl FnOnce() -> io::Result<()>) -> io::Result<Self> {
        for request in [libc::PTRACE_SEIZE, libc::PTRACE_INTERRUPT] {
            // SAFETY: these requests touch no memory of ours.
            check(unsafe { libc::ptrace(request, thread, 0_usize, 0_usize) })?;
        }
        resume()?;
        let mut status = 0;
        // SAFETY: it writes one `int`.
        while let Err(error) = check(unsafe { libc::waitpid(thread, &mut status, libc::__WALL) }) {
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
        }
        let is_signal = libc::WIFSTOPPED(status) && trace_event(status) == 0;
        Ok(Self { thread, signal: if is_signal { libc::WSTOPSIG(status) as usize } else { 0 } })
    }

    pub fn result(&self) -> io::Result<i64> {
        self.with_result(None)
    }

    pub fn fail(&self, error: Errno) -> io::Result<()> {
        self.with_result(Some(-i64::from(error.raw_os_error()))).map(drop)
    }

    fn with_result(&self, replacement: Option<i64>) -> io::Result<i64> {
        let mut registers = [0_i64; 64];
        let mut all =
            libc::iovec { iov_len: size_of_val(&registers), iov_base: registers.as_mut_ptr().cast() };
        let set = libc::NT_PRSTATUS as usize;
        // SAFETY: the kernel stays within `all`, which it shortens to the registers that there are.
        unsafe {
            check(libc::ptrace(libc::PTRACE_GETREGSET, self.thread, set, &mut all))?;
            if let Some(replacement) = replacement {
                all.iov_base.cast::<i64>().add(Self::RESULT).write(replacement);
                check(libc::ptrace(libc::PTRACE_SETREGSET, self.thread, set, &mut all))?;
            }
        }
        Ok(registers[Self::RESULT])
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        // SAFETY: this request touches no memory of ours.
        unsafe { libc::ptrace(libc::PTRACE_DETACH, self.thread, 0_usize, self.signal) };
    }
}

/// Has a thread stop for each signal, and as it begins to exit, until the calling thread ends.
pub fn trace_exit(process: Pid) -> io::Result<()> {
    let options = libc::PTRACE_O_TRACEEXIT as usize;
    // SAFETY: this request touches no memory of ours.
    check(unsafe { libc::ptrace(libc::PTRACE_SEIZE, process.as_raw_pid(), 0_usize, options) })
}

/// Why a traced thread has stopped, by its wait status. It is 0 for a signal that it is about to take.
pub fn trace_event(status: i32) -> i32 {
    status >> 16
}

/// Whether a thread that the calling one traces has stopped, and not for its exit.
pub fn is_stopped_for_signal(thread: Pid) -> bool {
    // SAFETY: this request writes one `siginfo_t`, which holds only numbers.
    unsafe {
        let mut signal: libc::siginfo_t = std::mem::zeroed();
        libc::ptrace(libc::PTRACE_GETSIGINFO, thread.as_raw_pid(), 0_usize, &mut signal) == 0
            && signal.si_code != libc::PTRACE_EVENT_EXIT << 8 | libc::SIGTRAP
    }
}

/// Lets a process that has stopped with this wait status do what it would have done untraced.
pub fn pass_stop(process: Pid, status: i32) {
    let (request, signal) = match (trace_event(status), libc::WSTOPSIG(status)) {
        (0, signal) => (libc::PTRACE_CONT, signal),
        (_, libc::SIGTRAP) => (libc::PTRACE_CONT, 0),
        _ => (libc::PTRACE_LISTEN, 0),
    };
    // SAFETY: these requests touch no memory of ours.
    unsafe { libc::ptrace(request, process.as_raw_pid(), 0_usize, signal as usize) };
}

/// The wait status with which a traced thread, stopped for its exit, is going to end.
pub fn exit_status(thread: Pid) -> Option<i32> {
    let mut status: libc::c_ulong = 0;
    // SAFETY: this request writes one `unsigned long`.
    check(unsafe { libc::ptrace(libc::PTRACE_GETEVENTMSG, thread.as_raw_pid(), 0_usize, &mut status) })
        .ok()?;
    Some(status as i32)
}

pub fn stop_thread(process: Pid, thread: Pid) {
    // SAFETY: it takes only numbers. It fails if the thread has ended.
    unsafe { libc::syscall(libc::SYS_tgkill, process.as_raw_pid(), thread.as_raw_pid(), libc::SIGSTOP) };
}

/// Whether this is a TCP connection that has yet to be closed from this end.
pub fn is_open_for_writing(socket: &OwnedFd) -> bool {
    /// `ESTABLISHED`, `SYN_SENT`, `SYN_RECV` and `CLOSE_WAIT`.
    const OPEN_STATES: [u8; 4] = [1, 2, 3, 8];
    let (mut state, mut bytes) = (0_u8, 1);
    let place = (&raw mut state).cast();
    // SAFETY: the kernel writes at most `bytes` of `tcp_info`, which begins with the state.
    let asked =
        unsafe { libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, place, &mut bytes) };
    asked == 0 && OPEN_STATES.contains(&state)
}

/// The peer of an IPv4 connection, which `getpeername` no longer gives after a reset.
pub fn last_peer(socket: BorrowedFd) -> Option<SocketAddr> {
    let (mut address, mut bytes) =
        ([0_u8; size_of::<libc::sockaddr_in>()], size_of::<libc::sockaddr_in>() as _);
    let (socket, place) = (socket.as_raw_fd(), address.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `bytes` of `address`.
    check(unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERNAME, place, &mut bytes) })
        .ok()?;
    let [_, _, high, low, a, b, c, d, ..] = address;
    Some(([a, b, c, d], u16::from_be_bytes([high, low])).into())
}

/// Sets `flag` whenever our terminal, and no process, sends SIGINT.
pub fn note_terminals_interrupt(flag: &'static AtomicBool) -> io::Result<()> {
    let note = |signal: &libc::siginfo_t| _ = flag.fetch_or(signal.si_code == libc::SI_KERNEL, SeqCst);
    // SAFETY: the handler touches only an atomic.
    unsafe { signal_hook_registry::register_sigaction(libc::SIGINT, note) }.map(drop)
}

/// Sets `time` to [`uptime_millis`] whenever the signal comes.
pub fn note_time_of(signal: rustix::process::Signal, time: &'static AtomicU64) -> io::Result<()> {
    // SAFETY: the handler only reads the clock and touches an atomic.
    unsafe { signal_hook_registry::register(signal.as_raw(), || time.store(uptime_millis(), SeqCst)) }
        .map(drop)
}

/// It is async-signal-safe.
pub fn uptime_millis() -> u64 {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes one `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut now) };
    now.tv_sec as u64 * 1000 + now.tv_nsec as u64 / 1_000_000
}

/// Returns once a signal that any process of a group has had is pending for all the others. Linux sends it under the
/// lock of its list of tasks, which this call takes before it finds that there is no such process.
pub fn await_group_signals() {
    let _ = rustix::process::setpgid(Pid::from_raw(i32::MAX), None);
}

/// Adds restrictions to a mount, and with `recursive` to those below it.
pub fn restrict_mount(mount: BorrowedFd, restrictions: MountAttrFlags, recursive: bool) -> io::Result<()> {
    let change =
        libc::mount_attr { attr_set: restrictions.bits().into(), attr_clr: 0, propagation: 0, userns_fd: 0 };
    let flags = libc::AT_EMPTY_PATH | if recursive { libc::AT_RECURSIVE } else { 0 };
    let (mount, bytes) = (mount.as_raw_fd(), size_of_val(&change));
    // SAFETY: the kernel only reads the path, and `bytes` of `change`.
    check(unsafe { libc::syscall(libc::SYS_mount_setattr, mount, c"".as_ptr(), flags, &change, bytes) })
}

/// Brings up the loopback interface of this socket's network.
pub fn raise_loopback(socket: BorrowedFd) -> io::Result<()> {
    let mut ifr_name = [0; libc::IFNAMSIZ];
    ifr_name[..2].copy_from_slice(&b"lo".map(|letter| letter as libc::c_char));
    let request =
        libc::ifreq { ifr_name, ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: libc::IFF_UP as _ } };
    // SAFETY: this request only reads an `ifreq`.
    check(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &request) })
}

/// Lets an IPv4 socket be bound to an address that is not its network's, and leaves its port for `connect` to pick.
pub fn allow_any_source(socket: BorrowedFd) -> io::Result<()> {
    set_option(socket, libc::SOL_IP, libc::IP_TRANSPARENT, 1)?;
    set_option(socket, libc::SOL_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)
}

/// Makes a TCP socket take no more while this much waits to be sent. Bytes in flight do not count.
pub fn limit_unsent(socket: BorrowedFd, bytes: i32) -> io::Result<()> {
    set_option(socket, libc::SOL_TCP, libc::TCP_NOTSENT_LOWAT, bytes)
}

/// Whether the other end of a pipe or socket is closed.
pub fn has_hung_up(stream: BorrowedFd) -> bool {
    let mut watched = [PollFd::new(&stream, PollFlags::empty())];
    rustix::io::retry_on_intr(|| poll(&mut watched, Some(&Timespec::default()))) != Ok(0)
}

/// What has been written to a socket or a terminal, and its peer has yet to acknowledge or read.
pub fn untaken_bytes(socket: BorrowedFd) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one `int`.
    check(unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) }).map(|()| bytes as usize)
}

/// What a socket has received, and has yet to be read. Another task may own it.
pub fn unread_bytes(socket: RawFd) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one `int`, and changes nothing of whatever the descriptor is.
    check(unsafe { libc::ioctl(socket, libc::FIONREAD, &mut bytes) }).map(|()| bytes as usize)
}

/// What a TCP socket has received.
pub fn intake(socket: BorrowedFd) -> io::Result<Intake> {
    /// The start of Linux's `tcp_info`, which is longer than the C library's.
    #[repr(C)]
    #[derive(Default)]
    struct Info {
        _before: [u32; 13],
        last_data_recv: u32,
        _between: [u32; 18],
        bytes_received: u64,
        _after: [u32; 4],
        data_segs_in: u32,
    }
    let (mut info, mut bytes) = (Info::default(), size_of::<Info>() as libc::socklen_t);
    let (socket, place) = (socket.as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the kernel writes at most `bytes` of `info`, which holds only numbers.
    check(unsafe { libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, place, &mut bytes) })?;
    let age = Duration::from_millis(info.last_data_recv.into());
    Ok(Intake { bytes: info.bytes_received, packets: info.data_segs_in, age })
}

fn set_option(socket: BorrowedFd, level: i32, option: i32, value: i32) -> io::Result<()> {
    let bytes = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the kernel only reads `bytes` of `value`.
    check(unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const value).cast(), bytes) })
}

/// Gives the command a process group, and makes that the foreground one of the terminal that is its standard input.
pub fn take_foreground(command: &mut Command) {
    // SAFETY: between fork and exec, this calls only async-signal-safe functions.
    unsafe {
        command.pre_exec(|| {
            check(libc::setpgid(0, 0))?;
            // A background group is stopped for asking, unless it ignores the signal.
            let before = libc::signal(libc::SIGTTOU, libc::SIG_IGN);
            check(libc::tcsetpgrp(libc::STDIN_FILENO, libc::getpid()))?;
            libc::signal(libc::SIGTTOU, before);
            Ok(())
        });
    }
}

/// Starts the command with no signal blocked, and with this limit instead of ours.
pub fn undo_our_settings(command: &mut Command, open_files: Rlimit) {
    // SAFETY: between fork and exec, this calls only async-signal-safe functions.
    unsafe {
        command.pre_exec(move || {
            let mut none = std::mem::zeroed();
            libc::sigemptyset(&mut none);
            check(libc::sigprocmask(libc::SIG_SETMASK, &none, std::ptr::null_mut()))?;
            Ok(rustix::process::setrlimit(Resource::Nofile, open_files)?)
        });
    }
}

/// Puts a process between us and the command, which adopts its orphans. That one keeps the spawning thread's blocked
/// signals, and no descriptor but `kept`. It gives `tend` the command's id, and then ends. `tend` must be async-signal-safe.
pub fn give_a_reaper(command: &mut Command, kept: OwnedFd, tend: fn(Pid, BorrowedFd)) {
    // SAFETY: the fork has one thread. The reaper never returns, so it uses none of the descriptors that it closes.
    unsafe {
        command.pre_exec(move || {
            rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
            let Some(child) = fork()? else { return Ok(()) };
            libc::dup2(kept.as_raw_fd(), 0);
            libc::syscall(libc::SYS_close_range, 1, u32::MAX, 0);
            tend(child, rustix::stdio::stdin());
            exit(0)
        });
    }
}

/// Gives the command a session of its own, and with `has_terminal` its standard input as that session's terminal.
pub fn lead_session(command: &mut Command, has_terminal: bool) {
    // SAFETY: between fork and exec, this calls only async-signal-safe functions.
    unsafe {
        command.pre_exec(move || {
            // A shell or `nohup` may have started us with these ignored.
            for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT] {
                libc::signal(signal, libc::SIG_DFL);
            }
            rustix::process::setsid()?;
            if has_terminal {
                rustix::process::ioctl_tiocsctty(rustix::stdio::stdin())?;
            }
            Ok(())
        });
    }
}

/// How many pages of this part of a file are in the page cache.
pub fn cached_pages(file: BorrowedFd, start: u64, len: u64) -> io::Result<u64> {
    const SYS_CACHESTAT: i64 = 451;
    let (range, mut counts) = ([start, len], [0_u64; 5]);
    // SAFETY: the kernel reads two numbers, and writes five.
    check(unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), range.as_ptr(), counts.as_mut_ptr(), 0) })?;
    Ok(counts[0])
}

/// Writes back the dirty pages in this part of a file, and waits for them. Unlike a sync, it takes no lock of the file's.
pub fn write_back(file: BorrowedFd, start: u64, len: u64) -> io::Result<()> {
    let flags =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it touches no memory of ours.
    check(unsafe { libc::sync_file_range(file.as_raw_fd(), start as i64, len as i64, flags) })
}

/// Begins a read that has no buffer, so that it fails before it has asked for any byte.
pub fn read_into_nowhere(file: BorrowedFd, start: u64, len: u64) -> io::Result<()> {
    // SAFETY: the kernel fills a buffer from its start, where nothing is mapped.
    let read = unsafe { libc::syscall(libc::SYS_pread64, file.as_raw_fd(), 0_usize, len, start) };
    check(read).or_else(|error| if error.raw_os_error() == Some(libc::EFAULT) { Ok(()) } else { Err(error) })
}

/// The start of a file, mapped for loads and stores.
pub struct SharedPage(*mut u8);

impl SharedPage {
    /// No page is smaller.
    const BYTES: usize = 4096;

    /// The file must not be empty.
    pub fn of(file: BorrowedFd) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks a place that is free.
        Ok(Self(
            unsafe { mm::mmap(std::ptr::null_mut(), Self::BYTES, access, MapFlags::SHARED, file, 0) }?.cast(),
        ))
    }

    pub fn load(&self, at: usize) -> u8 {
        assert!(at < Self::BYTES);
        // SAFETY: it is within the mapping, to which there is no reference.
        unsafe { self.0.add(at).read_volatile() }
    }

    pub fn store(&self, at: usize, byte: u8) {
        assert!(at < Self::BYTES);
        // SAFETY: as for a load.
        unsafe { self.0.add(at).write_volatile(byte) }
    }
}

impl Drop for SharedPage {
    fn drop(&mut self) {
        // SAFETY: nothing else knows of the mapping.
        let _ = unsafe { mm::munmap(self.0.cast(), Self::BYTES) };
    }
}

/// Has the runtime watch a descriptor, which must be non-blocking.
pub fn watch(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` stays open until it is dropped, and nothing here swaps it for another.
    Ok(unsafe { AsyncFd::register(descriptor) }?)
}

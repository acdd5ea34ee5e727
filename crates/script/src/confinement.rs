//! What a sandbox gives up before it reads its first script.

use std::{collections::BTreeMap, error::Error, os::fd::RawFd};

use rustix::process::{
    DumpableBehavior, Resource, Rlimit, Signal, getpid, getrlimit, set_dumpable_behavior,
    set_parent_process_death_signal, setrlimit,
};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen::Dword, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

/// Enough for the nesting that Lua and its libraries allow.
pub const STACK_BYTES: u64 = 2 << 20;

/// From now on the process can only compute within `memory_bytes`, read the clock, use the socket `bell`, and end.
pub fn confine(memory_bytes: u64, bell: RawFd) -> Result<(), Box<dyn Error>> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // A dump would put tenants' data on the host's disk.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    for (resource, most) in
        [(Resource::Core, 0), (Resource::Stack, STACK_BYTES), (Resource::Data, memory_bytes)]
    {
        let most = Some(getrlimit(resource).maximum.map_or(most, |inherited| inherited.min(most)));
        setrlimit(resource, Rlimit { current: most, maximum: most })?;
    }
    Ok(seccompiler::apply_filter(&filter(bell)?)?)
}

fn filter(bell: RawFd) -> Result<BpfProgram, Box<dyn Error>> {
    let only_if = |conditions: &[(u8, SeccompCmpOp, i32)]| {
        let conditions = conditions
            .iter()
            .map(|(index, test, value)| SeccompCondition::new(*index, Dword, test.clone(), *value as u64));
        SeccompRule::new(conditions.collect::<Result<_, _>>()?).map(|rule| vec![rule])
    };
    let masked = |bits: i32| SeccompCmpOp::MaskedEq(bits as u64);
    // No file, no code, and nothing that the limit on memory would miss.
    let plain = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    let mapping =
        [(2, masked(libc::PROT_EXEC), 0), (3, masked(plain | libc::MAP_SHARED | libc::MAP_GROWSDOWN), plain)];
    let mut allowed = BTreeMap::from([
        (libc::SYS_mmap, only_if(&mapping)?),
        (libc::SYS_sendto, only_if(&[(0, SeccompCmpOp::Eq, bell)])?),
        (libc::SYS_recvfrom, only_if(&[(0, SeccompCmpOp::Eq, bell)])?),
        // For `abort`.
        (libc::SYS_tgkill, only_if(&[(0, SeccompCmpOp::Eq, getpid().as_raw_pid())])?),
    ]);
    #[rustfmt::skip]
    let harmless = [
        libc::SYS_brk, libc::SYS_munmap, libc::SYS_mremap, libc::SYS_madvise,
        libc::SYS_ppoll, libc::SYS_restart_syscall, libc::SYS_clock_gettime, libc::SYS_getcpu, libc::SYS_getrandom,
        libc::SYS_getpid, libc::SYS_gettid, libc::SYS_rt_sigaction, libc::SYS_rt_sigprocmask, libc::SYS_rt_sigreturn,
        libc::SYS_exit, libc::SYS_exit_group,
    ];
    allowed.extend(harmless.map(|call| (call, Vec::new())));
    let refusal = SeccompAction::Errno(libc::EPERM as u32);
    Ok(SeccompFilter::new(allowed, refusal, SeccompAction::Allow, std::env::consts::ARCH.try_into()?)?
        .try_into()?)
}

#[cfg(test)]
mod tests {
    use std::os::{fd::AsRawFd, unix::net::UnixStream};

    use rustix::{
        fs::{Mode, OFlags, open},
        io::Errno,
        net::{AddressFamily, SendFlags, SocketType, send, socket},
        process::test_kill_process,
    };

    use super::*;

    /// A filter binds only the thread that applies it.
    #[test]
    fn the_filter_leaves_only_the_bell() {
        let (bell, other) = UnixStream::pair().unwrap();
        let filter = filter(bell.as_raw_fd()).unwrap();
        let confined = || {
            seccompiler::apply_filter(&filter).unwrap();
            let refusals = [
                send(&other, &[0], SendFlags::empty()).err(),
                open(c"Cargo.toml", OFlags::RDONLY, Mode::empty()).err(),
                socket(AddressFamily::UNIX, SocketType::STREAM, None).err(),
                test_kill_process(getpid()).err(),
            ];
            (send(&bell, &[0], SendFlags::empty()), refusals)
        };
        let outcomes = std::thread::scope(|scope| scope.spawn(confined).join().unwrap());
        assert_eq!(outcomes, (Ok(1), [Some(Errno::PERM); 4]));
    }
}

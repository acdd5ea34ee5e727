//! The right to build a sandbox, and giving it up before the command runs.

use crate::sys;
use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{getegid, geteuid};
use rustix::thread::{self, CapabilitySet, UnshareFlags};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};
use std::collections::BTreeMap;
use std::fs;
use std::sync::LazyLock;

/// What root needs to manage its own files, users and processes. None reaches past a namespace.
const KEPT: CapabilitySet = CapabilitySet::CHOWN
    .union(CapabilitySet::DAC_OVERRIDE)
    .union(CapabilitySet::FOWNER)
    .union(CapabilitySet::FSETID)
    .union(CapabilitySet::KILL)
    .union(CapabilitySet::MKNOD)
    .union(CapabilitySet::NET_BIND_SERVICE)
    .union(CapabilitySet::SETFCAP)
    .union(CapabilitySet::SETGID)
    .union(CapabilitySet::SETPCAP)
    .union(CapabilitySet::SETUID)
    .union(CapabilitySet::SYS_CHROOT);

/// A network namespace confines these. It does not confine vsock, an enclave's usual link to its host.
const SOCKET_FAMILIES: [i32; 4] = [libc::AF_UNIX, libc::AF_INET, libc::AF_INET6, libc::AF_NETLINK];
/// io_uring could open any socket unseen by the filter, and keyrings are shared with the machine.
const MISSING_CALLS: [i64; 4] =
    [libc::SYS_io_uring_setup, libc::SYS_add_key, libc::SYS_keyctl, libc::SYS_request_key];
/// On x86-64, each call has a second number with this bit set.
const X32: i64 = 0x4000_0000;

/// The one user and group that the sandbox knows, if it needs a user namespace.
pub static ONLY_IDS: LazyLock<Option<(u32, u32)>> = LazyLock::new(|| {
    let needed = CapabilitySet::SYS_ADMIN | CapabilitySet::NET_ADMIN;
    let is_privileged = thread::capabilities(None).is_ok_and(|it| it.effective.contains(needed));
    (!is_privileged).then(|| (geteuid().as_raw(), getegid().as_raw()))
});

/// Moves into new namespaces. The one for process ids starts with the next child.
pub fn enter_namespaces() -> Result<()> {
    if let Some((user, group)) = *ONLY_IDS {
        let entered = sys::unshare(UnshareFlags::NEWUSER).and_then(|()| {
            fs::write("/proc/self/setgroups", "deny")?;
            fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
            fs::write("/proc/self/gid_map", format!("{group} {group} 1"))
        });
        entered.context("it needs root or a user namespace, and this machine refuses a user namespace")?;
    }
    sys::unshare(UnshareFlags::NEWNS | UnshareFlags::NEWNET | UnshareFlags::NEWPID | UnshareFlags::NEWIPC)
        .context("this machine refuses new mount, network, process or IPC namespaces")
}

/// Binds this thread, and whatever it starts.
pub fn drop_for_good() -> Result<()> {
    for capability in (0..u64::BITS).map(|bit| CapabilitySet::from_bits_retain(1 << bit)) {
        if !KEPT.contains(capability) {
            match thread::remove_capability_from_bounding_set(capability) {
                // The kernel has no such capability.
                Ok(()) | Err(Errno::INVAL) => {}
                Err(error) => return Err(error).context("cannot give up capabilities"),
            }
        }
    }
    let mut sets = thread::capabilities(None)?;
    (sets.effective, sets.permitted) = (sets.effective & KEPT, sets.permitted & KEPT);
    sets.inheritable = CapabilitySet::empty();
    thread::set_capabilities(None, sets)?;

    let is_not =
        |family: i32| SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Ne, family as u64);
    let other_family = SeccompRule::new(SOCKET_FAMILIES.into_iter().map(is_not).collect::<Result<_, _>>()?)?;
    refuse(&[libc::SYS_socket], &[other_family], Errno::AFNOSUPPORT)?;
    refuse(&MISSING_CALLS, &[], Errno::NOSYS)
}

/// With no rules, the calls always fail.
fn refuse(calls: &[i64], rules: &[SeccompRule], error: Errno) -> Result<()> {
    let calls: Vec<_> = calls.iter().map(|call| (*call, rules)).collect();
    apply(&filter(&calls, SeccompAction::Errno(error.raw_os_error() as u32))?)
}

/// A filter that allows everything else.
pub fn filter(calls: &[(i64, &[SeccompRule])], action: SeccompAction) -> Result<BpfProgram> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for (call, rules) in calls.iter().flat_map(|&(call, rules)| [(call, rules), (call | X32, rules)]) {
        all.entry(call).or_default().extend_from_slice(rules);
    }
    let architecture = std::env::consts::ARCH.try_into()?;
    Ok(SeccompFilter::new(all, SeccompAction::Allow, action, architecture)?.try_into()?)
}

/// Which call a filter has stopped.
pub fn number(call: &libc::seccomp_notif) -> i64 {
    i64::from(call.data.nr) & !X32
}

/// This also sets `no_new_privs`.
pub fn apply(filter: &BpfProgram) -> Result<()> {
    seccompiler::apply_filter(filter).context("this machine refuses a seccomp filter")
}

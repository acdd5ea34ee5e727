//! Trials of ways to spare the program's processor its sleep, chosen by `KEELBOX_TRY`.

use std::{
    sync::{
        LazyLock, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread::{self, Thread},
    time::Duration,
};

use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::time::Instant;

pub static INIT: AtomicU32 = AtomicU32::new(0);
static CALLER: AtomicU32 = AtomicU32::new(0);
static CALLS: AtomicU32 = AtomicU32::new(0);
static KEEPER: OnceLock<Thread> = OnceLock::new();
static TRY: LazyLock<String> = LazyLock::new(|| std::env::var("KEELBOX_TRY").unwrap_or_default());

pub fn is_on(name: &str) -> bool {
    TRY.contains(name)
}

pub fn note(caller: u32) {
    if caller != 0 {
        CALLER.store(caller, Relaxed);
    }
    let calls = CALLS.fetch_add(1, Relaxed);
    if is_on("keeper") {
        KEEPER.get_or_init(|| thread::spawn(keep).thread().clone()).unpark();
    }
    if is_on("near") && calls.is_multiple_of(256) {
        crate::sys::enter_idle_class();
        follow();
    }
}

fn follow() -> Option<()> {
    let path = format!("/proc/{}/root/proc/{}/stat", INIT.load(Relaxed), CALLER.load(Relaxed));
    let status = std::fs::read_to_string(path).ok()?;
    let mut set = CpuSet::new();
    set.set(status.rsplit(')').next()?.split(' ').nth(37)?.parse().ok()?);
    sched_setaffinity(None, &set).ok()
}

fn keep() {
    crate::sys::enter_idle_class();
    let yields = is_on("yield");
    loop {
        follow();
        let (began, calls) = (Instant::now(), CALLS.load(Relaxed));
        while began.elapsed() < Duration::from_millis(1) {
            if yields {
                thread::yield_now()
            }
        }
        if calls == CALLS.load(Relaxed) {
            thread::park();
        }
    }
}

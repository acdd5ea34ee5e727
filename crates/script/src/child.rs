//! A sandbox's own side: it takes one order after another, and keeps a Lua state for each recent tenant.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    error::Error,
    hint::black_box,
    io::{stdin, stdout},
    os::fd::{AsFd, AsRawFd},
    process::exit,
    rc::Rc,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Instant,
};

use crate::{
    confinement::confine,
    link::Link,
    lua::{self, Host, Vm, WEIGH_AFTER},
    message::{self, Order, Report},
};

/// What a sandbox is called, in place of its program's name.
pub const NAME: &str = "keelbox-script";
/// What the states keep between scripts. The rest of a small sandbox is for the script that runs.
const KEPT_BYTES: usize = 6 << 20;
/// What each script must leave free for the next.
const SPARE_BYTES: usize = 2 << 20;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

/// Call this first in `main`. The program is then started again for each sandbox, in which this call never returns.
pub fn enable_scripts() {
    let mut arguments = std::env::args_os();
    if arguments.next().is_some_and(|name| name == NAME) {
        let memory_bytes = arguments.next().and_then(|bytes| bytes.to_str()?.parse().ok());
        _ = memory_bytes.map(serve);
        exit(1);
    }
    IS_ENABLED.store(true, Relaxed);
}

pub fn is_enabled() -> bool {
    IS_ENABLED.load(Relaxed)
}

struct Enclave {
    link: Link,
    /// A script has taken the order to cancel, which has yet to be answered.
    has_cancelled: bool,
}

impl Host for Enclave {
    fn tell(&mut self, report: Report, words: &mut dyn Iterator<Item = &[u8]>) {
        self.link.send(&report, words);
        self.link.flush().unwrap_or_else(|_| exit(0));
    }

    fn answer(&mut self) -> Option<&[u8]> {
        if self.has_cancelled {
            return None;
        }
        let (order, mut words) = message::decode(self.link.receive(None).unwrap_or_else(|_| exit(0)))?;
        self.has_cancelled = matches!(order, Order::Cancel);
        words.next()
    }

    /// Nothing else is sent unasked.
    fn is_cancelling(&self) -> bool {
        self.has_cancelled || self.link.has_input()
    }
}

fn serve(memory_bytes: u64) -> Result<(), Box<dyn Error>> {
    _ = rustix::thread::set_name(c"keelbox-script");
    let handles = [stdin().as_fd().try_clone_to_owned()?, stdout().as_fd().try_clone_to_owned()?];
    let bell = handles[0].as_raw_fd();
    let enclave = Rc::new(RefCell::new(Enclave { link: Link::join(handles)?, has_cancelled: true }));
    // Its first call looks for the way that needs no system call.
    _ = rustix::thread::sched_getcpu();
    confine(memory_bytes, bell)?;
    lua::set_host(enclave.clone());
    let mut states = States::default();
    loop {
        let (tenant, vm, start) = {
            let enclave = &mut *enclave.borrow_mut();
            if std::mem::take(&mut enclave.has_cancelled) {
                enclave.tell(Report::Ready, &mut std::iter::empty());
            }
            match enclave.link.receive(None).ok().and_then(message::decode).ok_or("the enclave has gone")? {
                (Order::Start { tenant, start }, words) => {
                    let vm = states.of(tenant);
                    vm.set_arguments(start, words);
                    (tenant, vm, start)
                }
                _ => {
                    enclave.has_cancelled = true;
                    continue;
                }
            }
        };
        let (end, text) = vm.run(start);
        // Many states can each grow a little between their weighings.
        if vm.has_been_weighed() || states.trimmed.is_none_or(|at| at.elapsed() >= WEIGH_AFTER) {
            states.trim(tenant, text.capacity())?;
        }
        enclave.borrow_mut().tell(Report::End(end), &mut [&text[..]].into_iter());
    }
}

/// By tenant, each with the turn in which it was last used.
#[derive(Default)]
struct States {
    all: BTreeMap<u64, (u64, Vm)>,
    turn: u64,
    trimmed: Option<Instant>,
}

impl States {
    fn of(&mut self, tenant: u64) -> &mut Vm {
        self.turn += 1;
        let (used, vm) = self.all.entry(tenant).or_insert_with(|| (0, Vm::new()));
        *used = self.turn;
        vm
    }

    /// Drops those that have kept the most bytes idle for longest. One that takes half of all goes first.
    ///
    /// Weights are only estimates. So if the next script would still lack room, the state of the tenant that ran `last` goes too,
    /// and then the others, stalest first. Only if none of that helps does the sandbox go, which counts against that tenant.
    fn trim(&mut self, last: u64, reply_bytes: usize) -> Result<(), &'static str> {
        self.all.retain(|_, (_, vm)| vm.bytes() <= KEPT_BYTES / 2);
        while self.all.values().map(|(_, vm)| vm.bytes()).sum::<usize>() > KEPT_BYTES {
            let worst = self.all.iter().max_by_key(|(_, (used, vm))| (self.turn - used) * vm.bytes() as u64);
            self.all.remove(&worst.map_or(0, |(tenant, _)| *tenant));
        }
        let has_room =
            || black_box(&mut Vec::<u8>::new()).try_reserve(SPARE_BYTES.saturating_sub(reply_bytes)).is_ok();
        while !has_room() {
            let next = self.all.iter().min_by_key(|(tenant, (used, _))| (**tenant != last, *used));
            self.all.remove(&next.map(|(tenant, _)| *tenant).ok_or("it is full")?);
        }
        self.trimmed = Some(Instant::now());
        Ok(())
    }
}

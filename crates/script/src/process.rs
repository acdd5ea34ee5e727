//! One sandbox, as the enclave holds it.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    sync::{LazyLock, mpsc},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};

use crate::{
    child,
    link::{Fault, Link},
    message::{self, Order, Report},
};

const START_PATIENCE: Duration = Duration::from_secs(2);
/// About one process in 200 is placed across a 1 GiB boundary, for which jemalloc takes 6 MiB more, and a small sandbox then
/// dies at once. Each start is placed afresh.
const START_TRIES: usize = 5;
/// Or else jemalloc keeps what is freed, and that would count toward the limit.
const ALLOCATOR_SETTINGS: &str = "narenas:1,retain:false,dirty_decay_ms:0,background_thread:false";
/// The build that `scripts/build-guided` takes its profile from has counters, which count toward the limit. The optimiser
/// must not see this, or the two builds divide their code differently, and the profile does not fit.
const COUNTERS_BYTES: usize = if option_env!("KEELBOX_IS_INSTRUMENTED").is_some() { 64 << 20 } else { 0 };

pub struct Process {
    pub link: Link,
    child: Option<Child>,
    /// What is charged for it. A quarter is for a message in the enclave, and the rest is the sandbox's.
    pub memory_bytes: usize,
    /// It has yet to say that it is ready.
    pub is_busy: bool,
    is_frozen: bool,
}

/// Runs `job` on the thread that starts and reaps sandboxes. That never ends, since a sandbox dies with the thread that
/// started it. Each job stands for a sandbox whose memory is charged, which bounds them.
pub fn on_keeper(job: impl FnOnce() + Send + 'static) {
    type Job = Box<dyn FnOnce() + Send>;
    static JOBS: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
        let (sender, jobs) = mpsc::channel::<Job>();
        _ = std::thread::Builder::new()
            .name("sandboxes".into())
            .spawn(|| jobs.into_iter().for_each(|job| job()));
        sender
    });
    _ = JOBS.send(Box::new(job));
}

impl Process {
    /// Blocking, and only [on the keeper](on_keeper).
    pub fn start(memory_bytes: usize) -> io::Result<Self> {
        for _ in 0..START_TRIES {
            let mut process = Self::spawn(memory_bytes)?;
            match process.settle(START_PATIENCE) {
                Ok(()) => return Ok(process),
                Err(Fault::Late) => return Err(io::ErrorKind::TimedOut.into()),
                Err(Fault::Broken) => {}
            }
        }
        Err(io::Error::other("it has ended at once, as it does where seccomp is refused"))
    }

    fn spawn(memory_bytes: usize) -> io::Result<Self> {
        let (link, [bell, memory]) = Link::create(memory_bytes / 4)?;
        // This path leads to the running program even after an upgrade has replaced its file.
        let child = Command::new("/proc/self/exe")
            .arg0(child::NAME)
            .arg((memory_bytes / 4 * 3 + std::hint::black_box(COUNTERS_BYTES)).to_string())
            .env_clear()
            .env("_RJEM_MALLOC_CONF", ALLOCATOR_SETTINGS)
            .process_group(0)
            .stdin(bell)
            .stdout(memory)
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Self { link, child: Some(child), memory_bytes, is_busy: true, is_frozen: false })
    }

    pub fn send<'a>(
        &mut self,
        order: Order,
        words: impl Iterator<Item = &'a [u8]> + Clone,
    ) -> Result<(), Fault> {
        let fits = words.clone().map(<[u8]>::len).sum::<usize>() <= self.memory_bytes / 4;
        fits.then(|| self.link.send(&order, words)).ok_or(Fault::Broken)
    }

    pub fn cancel(&mut self) {
        self.link.send(&Order::Cancel, []);
        self.is_busy = true;
    }

    /// Waits until it is ready. One that is late is frozen until the next call, so that it takes no time that nobody pays for.
    pub fn settle(&mut self, patience: Duration) -> Result<(), Fault> {
        if !self.is_busy {
            return Ok(());
        }
        if std::mem::take(&mut self.is_frozen) {
            self.signal(Signal::CONT);
        }
        let deadline = Instant::now() + patience;
        while self.is_busy {
            match self
                .link
                .receive(Some(deadline))
                .map(|said| matches!(message::decode(said), Some((Report::Ready, _))))
            {
                Ok(is_ready) => self.is_busy = !is_ready,
                Err(fault) => {
                    self.signal(Signal::STOP);
                    self.is_frozen = true;
                    return Err(fault);
                }
            }
        }
        Ok(())
    }

    fn signal(&self, signal: Signal) {
        // Its number is not given to another until it has been reaped.
        self.child.iter().for_each(|child| _ = kill_process(Pid::from_child(child), signal));
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let child = self.child.take();
        on_keeper(|| _ = child.map(|mut child| child.wait()));
    }
}

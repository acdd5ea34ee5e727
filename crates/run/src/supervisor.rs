//! One run of a command: connects its sandbox to the gate and the volume, passes signals on, and ends it.

use crate::cli::Args;
use crate::gate::{self, Gate, Ports};
use crate::sandbox::{Ends, Event, Plan, Sandbox, Wiring};
use crate::terminal::Terminal;
use crate::volume::{Login, Lost, Volume};
use anyhow::{Context, Result, anyhow};
use futures::{Stream, StreamExt, stream};
use rustix::process::{self, Signal};
use rustix::stdio::{stderr, stdout};
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

/// A terminal sends these to a whole process group, so we do too.
const GROUP_SIGNALS: [Signal; 6] =
    [Signal::HUP, Signal::INT, Signal::QUIT, Signal::TSTP, Signal::CONT, Signal::WINCH];
const OTHER_SIGNALS: [Signal; 4] = [Signal::TERM, Signal::USR1, Signal::USR2, Signal::ALARM];
/// Asked to stop when the command has already ended, we wait this much longer for its last changes.
const LAST_CHANCE: Duration = Duration::from_secs(2);
/// A killed process that is inside a call to the volume ends only when we do.
const KILL_PATIENCE: Duration = Duration::from_secs(1);
/// More threads only wake each other.
const MAX_THREADS: usize = 4;

pub struct Prepared {
    login: Login,
    plan: Plan,
    sandbox: Sandbox,
    ends: Ends,
}

pub fn prepare(args: &Args) -> Result<Prepared> {
    let login = args.login.read()?;
    let listen = args.connect.iter().map(|route| route.port).collect();
    let has_clients = !args.publish.is_empty();
    let plan = Plan { command: args.command.clone(), listen, has_clients, wiring: Wiring::like_ours() };
    let (sandbox, ends) = Sandbox::build(&plan).context("cannot set up the sandbox")?;
    sandbox.check_command()?;
    Ok(Prepared { login, plan, sandbox, ends })
}

/// Gives the command's status, or fails with [`Lost`] if the volume was opened and then lost.
pub fn run(args: &Args, Prepared { login, plan, sandbox, ends }: Prepared) -> Result<u8> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let status = runtime.block_on(async {
        // Whatever can fail comes first, since opening the volume ends the program that has it now.
        let mut published = Vec::new();
        for route in &args.publish {
            let listener = Ports::listen(&route.address);
            published
                .push((listener.with_context(|| format!("cannot listen on {}", route.address))?, route.port));
        }
        let volume = Volume::open(login, &args.volume).await;
        let volume = volume.map_err(|why| anyhow!("cannot open the volume {:?}: {why}", args.volume))?;
        let Ends { fuse, syncer, listeners, streams } = ends;
        volume.serve(fuse, syncer).context("cannot serve the volume")?;
        // Without it, large files are only read more slowly.
        let _ = sandbox.volume_device().and_then(crate::volume::widen_read_ahead);

        let (sandbox, gate) = (Arc::new(sandbox), Gate::new(volume.clone()));
        let ports = Ports::new(gate.clone(), sandbox.clone());
        let (signals, terminal) = (signals()?, Terminal::take(plan.wiring.interactive, &streams)?);
        sandbox.start()?;
        published.into_iter().try_for_each(|(listener, port)| ports.publish(listener, port))?;
        for (listener, route) in listeners.into_iter().zip(&args.connect) {
            ports.connect(listener, route.address.clone())?;
        }
        std::thread::Builder::new().spawn(move || gate::feed_input(streams.input))?;
        let outputs = [Some((streams.output, stdout())), streams.errors.map(|errors| (errors, stderr()))];
        let outputs = outputs.into_iter().flatten().map(|(commands, ours)| {
            let gate = gate.clone();
            spawn_blocking(move || gate::pass_output(&Handle::current(), &gate, commands, ours))
        });
        let outputs = futures::future::join_all(outputs);
        let drained = async {
            ports.drain().await;
            outputs.await.into_iter().try_for_each(|passed| passed?)
        };
        Supervisor { sandbox, volume, terminal }.supervise(signals, drained).await
    });
    // Our input may never end.
    runtime.shutdown_background();
    status
}

fn signals() -> io::Result<impl Stream<Item = Signal> + Unpin> {
    let listen = |kind: Signal| {
        let mut arrivals = signal(SignalKind::from_raw(kind.as_raw()))?;
        Ok(stream::poll_fn(move |context| arrivals.poll_recv(context)).map(move |()| kind))
    };
    GROUP_SIGNALS
        .into_iter()
        .chain(OTHER_SIGNALS)
        .map(listen)
        .collect::<io::Result<Vec<_>>>()
        .map(stream::select_all)
}

struct Supervisor {
    sandbox: Arc<Sandbox>,
    volume: Volume,
    terminal: Terminal,
}

impl Supervisor {
    /// `drained` ends once the output of a command that has ended is all out.
    async fn supervise(
        &self,
        mut signals: impl Stream<Item = Signal> + Unpin,
        drained: impl Future<Output = Result<()>>,
    ) -> Result<u8> {
        let sandbox = self.sandbox.clone();
        let mut ended = spawn_blocking(move || sandbox.wait());
        let (complaints, status) = tokio::select! {
            ended = async { (self.follow().await, (&mut ended).await) } => ended,
            () = self.forward(&mut signals) => unreachable!("signals never end"),
            lost = self.volume.lost() => {
                self.sandbox.kill();
                let _ = timeout(KILL_PATIENCE, ended).await;
                return Err(lost.into());
            }
        };
        // Every process has gone, so whatever they had mapped has been written to the volume.
        let anchored = self.volume.barrier();
        let given_up = async {
            let stops = [Signal::INT, Signal::TERM, Signal::QUIT];
            while signals.next().await.is_some_and(|signal| !stops.contains(&signal)) {}
            sleep(LAST_CHANCE).await;
        };
        let finished = async {
            anchored.await?;
            drained.await
        };
        tokio::select! {
            finished = finished => finished?,
            () = given_up => return Err(Lost("stopped before the command's last changes or output were confirmed".into()).into()),
        }
        self.terminal.restore();
        for complaint in complaints? {
            let _ = writeln!(io::stderr(), "keelbox run: {complaint}");
        }
        status?
    }

    /// Follows the command to its end, and gives what the sandbox had to say of it.
    async fn follow(&self) -> Result<Vec<String>> {
        let mut complaints = Vec::new();
        loop {
            let sandbox = self.sandbox.clone();
            match spawn_blocking(move || sandbox.event()).await? {
                None => return Ok(complaints),
                Some(Event::Complaint(text)) => complaints.push(text),
                // We stop too, so that the shell takes the terminal back.
                Some(Event::Suspended) if self.volume.barrier().await.is_ok() => {
                    self.terminal.restore();
                    process::kill_process(process::getpid(), Signal::STOP)?;
                }
                Some(_) => {}
            }
        }
    }

    async fn forward(&self, signals: &mut (impl Stream<Item = Signal> + Unpin)) {
        while let Some(signal) = signals.next().await {
            if signal == Signal::CONT {
                self.terminal.make_raw();
            }
            if signal == Signal::CONT || signal == Signal::WINCH {
                self.terminal.copy_size();
            }
            self.sandbox.signal(signal, GROUP_SIGNALS.contains(&signal));
        }
    }
}

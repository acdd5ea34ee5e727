//! One run of a command: connects its sandbox to the gate and the volume, passes signals on, and ends it.

use crate::cli::{Args, Call, Called};
use crate::control::ControlSocket;
use crate::gate::{self, Delivery, Desk, Gate, Ports};
use crate::restart::{Inheritance, Settings};
use crate::sandbox::sync_calls::SyncCall;
use crate::sandbox::{CannotRun, Ends, Event, Plan, Sandbox, Wiring, killed_by};
use crate::signals::{self, Arrival, GROUP_SIGNALS, OTHER_SIGNALS, STOP_PATIENCE, STOP_SIGNALS, StopWatch};
use crate::terminal::Terminal;
use crate::volume::{Device, Login, Lost, Preview, Volume, store::Limits};
use anyhow::{Context, Result, anyhow};
use futures::{Stream, StreamExt, future::OptionFuture};
use keelbox_machine::Machine;
use keelbox_resp::Port;
use parking_lot::Mutex;
use rustix::process::{self, Signal};
use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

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
    inheritance: Option<Inheritance>,
    settings: Settings,
}

pub fn prepare(args: &Args) -> Result<Prepared> {
    let ((inheritance, credentials), settings) = (Inheritance::take()?.unzip(), Settings::read());
    let login = args.login.read_for_a_run(credentials)?;
    let (listen, names) = args.inner_addresses()?;
    for mount in login.secret_file.iter().flat_map(|it| it.hides_others(&args.login.ca)) {
        crate::say(&format!("the command cannot see {}, since that holds the secret", mount.display()));
    }
    let plan = Plan {
        command: args.command.clone(),
        variables: args.env.clone(),
        image: args.image()?,
        listen,
        names,
        has_clients: !args.publish.is_empty(),
        has_volume: !args.no_volume,
        is_rehearsed: !args.no_volume && inheritance.is_none(),
        is_controlled: args.control.is_some(),
        wiring: Wiring::like_ours(),
        callers_folder: inheritance
            .as_ref()
            .map_or_else(|| std::env::current_dir().unwrap_or_default(), |it| it.folder.clone()),
        secrets_devices: login.secret_file.iter().flat_map(|it| it.taken().devices).collect(),
    };
    let (sandbox, ends) = match Sandbox::build(&plan, Preview::new(login.clone(), &args.volume)) {
        Err(error) if error.is::<CannotRun>() => return Err(error),
        Err(error) if error.is::<Lost>() => return Err(cannot_open(args, error)),
        built => built.context("cannot set up the sandbox")?,
    };
    Ok(Prepared { login, plan, sandbox, ends, inheritance, settings })
}

/// Gives the command's status, or fails with [`Lost`] if the volume was opened and then lost.
pub fn run(args: &Args, prepared: Prepared) -> Result<u8> {
    let Prepared { login, plan, sandbox, ends, inheritance, settings } = prepared;
    let (mut legacy, stop_watch) = (None, StopWatch::default());
    let is_interrupted = Arc::new(AtomicBool::new(false));
    let command = Arc::new(Mutex::new(args.command.clone()));
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let status = runtime.block_on(async {
        // Whatever can fail comes first, since opening the volume ends the program that has it now.
        let (succeeds, inherited) = inheritance.map(|it| (it.session, it.listeners)).unzip();
        if succeeds.is_some() {
            signals::drop_requests()?;
        }
        let (mut published, mut inherited) = (Vec::new(), inherited.into_iter().flatten());
        for route in &args.publish {
            let listener = inherited.next().map_or_else(|| Ports::listen(&route.address), Ok);
            published
                .push((listener.with_context(|| format!("cannot listen on {}", route.address))?, route.port));
        }
        let control = args.control.as_ref().map(|path| {
            ControlSocket::listen(path).with_context(|| format!("cannot listen on {}", path.display()))
        });
        let (_control_file, control) = control.transpose()?.unzip();
        let Ends {
            fuse,
            processes,
            tables,
            errands,
            syncer,
            dropper,
            flusher,
            sync_calls,
            lock_calls,
            listeners,
            sockets,
            lookups,
            streams,
        } = ends;
        let device = plan.has_volume.then(|| Device::new(fuse, processes, dropper, flusher));
        let device = device.transpose().context("cannot mount a volume")?;
        let tenant = login.tenant.clone();
        crate::headroom::check()?;
        let machine = Machine::os();
        let volume =
            match Volume::open(machine.clone(), login.clone(), args.terms(succeeds), Limits::default()).await
            {
                Err(why) if !why.is_end_of_session() => return Err(cannot_open(args, why)),
                opened => opened?,
            };
        if volume.has_evicted_a_run() {
            crate::say(&format!(
                "took the volume {:?} from a run that was using it; to work beside a run, use `keelbox exec`",
                args.volume
            ));
        }
        if let Some(device) = device {
            volume.serve(device, syncer, sync_calls).context("cannot serve the volume")?;
            // Without it, large files are only read more slowly.
            let _ = sandbox.volume_device().and_then(crate::volume::widen_read_ahead);
        } else {
            spawn_blocking(|| sync_calls.for_each(SyncCall::resume));
        }
        if args.restart {
            let listeners = published.iter().map(|(it, _)| it.try_clone()).collect::<io::Result<_>>()?;
            legacy = Some(Inheritance {
                session: volume.session(),
                listeners,
                folder: plan.callers_folder.clone(),
            });
        }

        let (sandbox, gate) = (Arc::new(sandbox), Gate::new(volume.clone()));
        let ports = Ports::new(
            gate.clone(),
            sandbox.clone(),
            tables,
            published.len()
                + listeners.len()
                + sockets.len()
                + usize::from(!args.serve.is_empty())
                + usize::from(plan.is_controlled),
        );
        tokio::spawn(gate::hold_locks(gate.clone(), lock_calls));
        let (note_key, signals) = signals::listen(GROUP_SIGNALS.into_iter().chain(OTHER_SIGNALS))?;
        stop_watch.start()?;
        crate::cuts::watch()?;
        let terminal = Terminal::take(&plan.wiring, streams.windows()?)?;
        let streams = gate::insulate(streams)?;
        sandbox.proceed()?;
        published.into_iter().try_for_each(|(listener, port)| ports.publish(listener, port))?;
        let mut listeners = listeners.into_iter();
        let mut sockets = sockets.into_iter();
        for Call { called, target } in &args.connect {
            let source = if matches!(called, Called::Socket(_)) { &mut sockets } else { &mut listeners };
            ports.connect(source.next().expect("each has a listener"), target.clone())?;
        }
        lookups.map(|socket| ports.answer_lookups(socket, plan.names.clone())).transpose()?;
        for (link, listener) in args.link.iter().zip(&mut listeners) {
            ports.link(listener, volume.clone(), link.volume.clone(), link.served)?;
        }
        let mut records = None;
        if let Some(listener) = listeners.next() {
            ports.records(listener, volume.clone(), records.insert(Port::new(machine, &tenant)?).clone())?;
        }
        if !args.serve.is_empty() {
            ports.serve(volume.clone());
        }
        if let Some(listener) = control {
            let (ports, volume, command) = (ports.clone(), volume.clone(), command.clone());
            Desk {
                ports,
                volume,
                requests: errands,
                offered: args.offered_ports(),
                command,
                restarts: 0.into(),
            }
            .open(listener)?;
        }
        let fed = spawn_blocking(move || gate::feed_input(streams.input, note_key));
        let fed = async { fed.await? };
        let wants_stop = AtomicBool::new(false);
        let signals = signals.inspect(|arrival| {
            if STOP_SIGNALS.contains(&arrival.signal) {
                [&*stop_watch.is_asked, &wants_stop].iter().for_each(|flag| flag.store(true, Relaxed));
            }
        });
        let progress = Arc::new(Notify::new());
        let outputs = streams.outputs.into_iter().zip(plan.wiring.destinations()).map(|(commands, ours)| {
            let (gate, progress, may_start_afresh) = (gate.clone(), progress.clone(), args.restart);
            spawn_blocking(move || {
                let delivery = gate::pass_output(&Handle::current(), &gate, commands, ours, &progress)?;
                if !may_start_afresh {
                    gate::close_output(ours)?;
                }
                Ok(delivery)
            })
        });
        let outputs = futures::future::join_all(outputs);
        let written = async { outputs.await.into_iter().map(|passed| passed?).collect() };
        let supervisor = Supervisor {
            sandbox,
            volume,
            terminal,
            ports,
            records,
            progress,
            is_interrupted: is_interrupted.clone(),
        };
        crate::notices::during(&supervisor.volume, &wants_stop, supervisor.supervise(signals, fed, written))
            .await
    });
    // Our input may never end.
    runtime.shutdown_background();
    match (status, legacy) {
        (Err(error), Some(legacy))
            if error.downcast_ref().is_some_and(Lost::is_of_answers) && !stop_watch.finish() =>
        {
            if !gate::rewind_input() {
                return Err(
                    error.context("cannot start the command again, since its input cannot be read twice")
                );
            }
            crate::say(&format!("{error}; starting the command again"));
            legacy.pass_on(&settings, args, &login, &command.lock())
        }
        (Ok(status), _) if is_interrupted.load(Relaxed) => {
            signals::share_interrupt();
            Ok(status)
        }
        (status, _) => status,
    }
}

/// This is no [`Lost`], since the volume was never ours.
fn cannot_open(args: &Args, why: impl Display) -> anyhow::Error {
    match args.no_volume {
        true => anyhow!("cannot log in: {why}"),
        false => anyhow!("cannot open the volume {:?}: {why}", args.volume),
    }
}

struct Supervisor {
    sandbox: Arc<Sandbox>,
    volume: Volume,
    terminal: Terminal,
    ports: Ports,
    records: Option<Port>,
    /// Notified whenever some standard output or error has been written.
    progress: Arc<Notify>,
    /// SIGINT has killed the command.
    is_interrupted: Arc<AtomicBool>,
}

impl Supervisor {
    /// `fed` ends with our input. `written` ends once the standard output and error of a command that has ended are all out.
    async fn supervise(
        &self,
        mut signals: impl Stream<Item = Arrival> + Unpin,
        fed: impl Future<Output = Result<()>>,
        written: impl Future<Output = Result<Vec<Delivery>>>,
    ) -> Result<u8> {
        let sandbox = self.sandbox.clone();
        let mut ended = spawn_blocking(move || sandbox.wait());
        let mut stops = Vec::new();
        let outcome = tokio::select! {
            ended = async { anyhow::Ok((self.follow().await?, (&mut ended).await)) } => ended,
            () = self.forward(&mut signals, &mut stops) => Err(stopped().into()),
            Err(error) = fed => Err(error),
            lost = self.volume.lost() => Err(lost.into()),
        };
        let (complaints, status) = match outcome {
            Ok((complaints, status)) => (complaints, status??),
            Err(error) => {
                self.sandbox.kill();
                let _ = timeout(KILL_PATIENCE, ended).await;
                return Err(error);
            }
        };
        // A command may have handled the other two, and gone on to its natural end.
        let is_stopping =
            stops.iter().any(|&stop| stop == Signal::TERM || status == killed_by(stop.as_raw()));
        let given_up = async {
            while signals.next().await.is_some_and(|it| !STOP_SIGNALS.contains(&it.signal)) {}
            sleep(LAST_CHANCE).await;
        };
        let silent = async { while !self.volume.is_silent_for(STOP_PATIENCE).await {} };
        tokio::select! {
            finished = self.finish(written, is_stopping) => gate::check_delivery(status, &finished?)?,
            () = silent, if is_stopping => return Err(stopped().into()),
            () = given_up => return Err(stopped().into()),
        }
        self.terminal.restore();
        complaints.iter().for_each(|complaint| crate::say(complaint));
        Ok(status)
    }

    /// Waits for the last changes and output of a command that has ended.
    async fn finish(
        &self,
        written: impl Future<Output = Result<Vec<Delivery>>>,
        is_stopping: bool,
    ) -> Result<Vec<Delivery>> {
        // Every process has gone, and whatever they had mapped has been collected.
        self.volume.barrier().await?;
        // Linux wakes a writer only once much of its buffer is free, so a slow reader shows only in what is left there.
        let stalled = async {
            loop {
                let unread = gate::unread_output();
                let has_written = timeout(STOP_PATIENCE, self.progress.notified()).await.is_ok();
                if !has_written && unread == gate::unread_output() {
                    break;
                }
            }
        };
        let written = async {
            tokio::select! {
                written = written => written,
                () = stalled, if is_stopping => Err(stopped().into()),
            }
        };
        let (drained, written) = tokio::join!(self.ports.drain(), written);
        // The command need not have waited for the replies to its last commands.
        self.volume.cover().await?;
        written.and_then(|outputs| drained.map(|()| outputs))
    }

    /// Follows the command to its end, and gives what the sandbox had to say of it.
    async fn follow(&self) -> Result<Vec<String>> {
        let mut complaints = Vec::new();
        loop {
            let sandbox = self.sandbox.clone();
            match spawn_blocking(move || sandbox.event()).await? {
                None => return Ok(complaints),
                Some(Event::Complaint(text)) => complaints.push(text),
                Some(Event::Ended(ending)) => {
                    self.is_interrupted.store(ending.is_interrupted, Relaxed);
                    self.ports.note_end().await?;
                    self.sandbox.proceed()?;
                }
                // We stop too, so that the shell takes the terminal back.
                Some(Event::Suspended) if self.volume.barrier().await.is_ok() => {
                    self.terminal.restore();
                    process::kill_process(process::getpid(), Signal::STOP)?;
                }
                Some(_) => {}
            }
        }
    }

    /// Passes signals on, and notes in `stops` each kind that asks for a stop. Returns if the command cannot act on
    /// one, since no signal interrupts a call to the volume.
    async fn forward(&self, signals: &mut (impl Stream<Item = Arrival> + Unpin), stops: &mut Vec<Signal>) {
        let mut check = None;
        loop {
            tokio::select! {
                Some(Arrival { signal, is_typed }) = signals.next() => {
                    if STOP_SIGNALS.contains(&signal) {
                        self.ports.note_stop().await;
                    }
                    if signal == Signal::TSTP {
                        self.sandbox.expect_suspension();
                    }
                    if !is_typed {
                        let group = self.terminal.note(signal);
                        if signal == Signal::CONT && let Some(records) = &self.records {
                            records.calm().await;
                        }
                        self.sandbox.signal(signal, group);
                    }
                    if STOP_SIGNALS.contains(&signal) {
                        if !stops.contains(&signal) {
                            stops.push(signal);
                        }
                        check.get_or_insert_with(|| Box::pin(self.is_stuck()));
                    }
                }
                Some(is_stuck) = OptionFuture::from(check.as_mut()) => {
                    if is_stuck {
                        return;
                    }
                    // SIGTERM stands until the command has ended.
                    check = stops.contains(&Signal::TERM).then(|| Box::pin(self.is_stuck()));
                }
            }
        }
    }

    /// Whether the command waits in a call to the volume, for a fleet that has stalled.
    async fn is_stuck(&self) -> bool {
        self.volume.is_silent_for(STOP_PATIENCE).await && self.volume.has_call_under_way()
    }
}

fn stopped() -> Lost {
    Lost("stopped before the command's last changes or output were confirmed".into())
}

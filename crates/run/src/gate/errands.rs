//! The run's side of `keelbox exec` and `keelbox restart`. Whatever they hear of the sandbox has passed the gate.

use super::Ports;
use super::calls::Watch;
use super::hold::Output;
use super::jobs::{Job, copy_terminal};
use super::ports::STARTUP_PATIENCE;
use super::relay::RAREST_LOOK;
use super::source::Source;
use super::stdio::is_of_a_signal;
use super::sweeps::Stop;
use crate::control::{Reply, Request, VERSION};
use crate::sandbox::{
    CannotRun, Channel, Connections, Ending, Errand, Event, Order, Rest, Streams, Watched, Wiring, killed_by,
};
use crate::signals::STOP_PATIENCE;
use crate::volume::{Lost, Volume};
use crate::{FAILED, LOST, sys};
use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::{OptionFuture, try_join_all};
use parking_lot::Mutex;
use rustix::net::{self, SocketFlags};
use rustix::process::Signal;
use rustix::termios::isatty;
use std::ffi::OsString;
use std::future::pending;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicUsize,
    Ordering::{Relaxed, SeqCst},
};
use std::time::Duration;
use tokio::io::Interest;
use tokio::task::{JoinSet, block_in_place, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// An errand takes as many descriptors as this many connections.
const PLACES_PER_ERRAND: usize = 4;
/// A command with no port cannot show that it has started, so it must spend this long at rest.
const PROBATION: Duration = Duration::from_secs(1);
/// One that computes or reads for this long is taken to be at work.
const BUSY_PROBATION: Duration = Duration::from_secs(10);
/// A job that is still being started may wait for the volume, and is killed only after that.
const KILL_PATIENCE: Duration = Duration::from_secs(3);
const LOOK_PERIOD: Duration = Duration::from_millis(25);

/// What every errand needs.
pub struct Desk {
    pub ports: Ports,
    pub volume: Volume,
    /// Leads to the sandbox's first process.
    pub requests: Channel,
    /// The command's ports that others may call.
    pub offered: Vec<u16>,
    /// What the command was last started as.
    pub command: Arc<Mutex<Vec<OsString>>>,
    /// How many have come as far as stopping the command.
    pub restarts: AtomicUsize,
}

/// How far a job has come.
#[derive(Default)]
struct Course {
    /// Its first process has.
    has_ended: CancellationToken,
    /// That has left others, and we have not killed them.
    has_left_any: AtomicBool,
    input_ended: CancellationToken,
    is_asked_to_stop: AtomicBool,
    /// It has outlived its client, and its output is dropped.
    is_deserted: CancellationToken,
}

impl Desk {
    pub fn open(self, listener: OwnedFd) -> io::Result<()> {
        let (listener, places) = (sys::watch(listener)?, self.ports.pool.for_a_port());
        let Ports { tasks, command, .. } = self.ports.clone();
        let desk = Arc::new(self);
        let accept = async move {
            loop {
                let mut taken = Vec::new();
                while taken.len() < PLACES_PER_ERRAND {
                    taken.push(places.take().await);
                }
                let accept = |listener: &OwnedFd| Ok(net::accept_with(listener, SocketFlags::CLOEXEC)?);
                let accepted = listener.async_io(Interest::READABLE, accept).await;
                let Ok(client) = accepted.and_then(|socket| Channel::from(socket).watch()) else {
                    sleep(LOOK_PERIOD).await;
                    continue;
                };
                let serving = desk.clone();
                desk.ports.tasks.spawn(async move {
                    serving.serve(client).await;
                    drop(taken);
                });
            }
        };
        // A closed socket would tell of the command's end, so it stays open until that has passed the gate.
        tasks.spawn(command.ended.clone().run_until_cancelled_owned(accept));
        Ok(())
    }

    async fn serve(&self, client: Watched) {
        let outcome = match self.run(&client).await {
            Err(error) if !error.is::<Lost>() && !error.is::<Stopped>() => {
                self.ports.command.gate.pass().await.map_err(anyhow::Error::from).and(Err(error))
            }
            outcome => outcome,
        };
        let (status, complaint) = match outcome {
            Ok(status) => (status, None),
            Err(error) if error.is::<Lost>() => (LOST, Some(format!("the run has lost its volume: {error}"))),
            Err(error) if error.is::<Stopped>() => (LOST, Some(error.to_string())),
            Err(error) => {
                (error.downcast_ref::<CannotRun>().map_or(FAILED, |it| it.status), Some(format!("{error:#}")))
            }
        };
        let _ = client.send(&Reply::Ended { status, complaint }, None);
    }

    /// A status has passed the gate, and a failure has yet to.
    async fn run(&self, client: &Watched) -> Result<u8> {
        let ending = &self.ports.command.ending;
        let asked = async {
            let version = client.receive::<u8>().await?.map(|it| it.0);
            ensure!(
                version == Some(VERSION),
                "the run is of another release; use the `keelbox` that started it"
            );
            Ok(client.receive().await?.context("nothing was asked")?.0)
        };
        let errand = ending.run_until_cancelled(asked).await.context("the run is ending")??;
        match &errand {
            Errand::Job { wiring, .. } => {
                let calls = self.ports.command.watch_calls(&self.offered).await?;
                self.run_job(client, &self.send(&errand)?, wiring, calls).await
            }
            Errand::Restart { command } => self.restart(&errand, command).await.map(|()| 0),
        }
    }

    fn send(&self, errand: &Errand) -> Result<Watched> {
        let (ours, theirs) = Channel::pair()?;
        ours.send(errand, None)?;
        // An empty message would look like the end.
        self.requests.send(&true, Some(theirs.as_fd())).context("the run is ending")?;
        Ok(ours.watch()?)
    }

    async fn run_job(
        &self,
        client: &Watched,
        job: &Watched,
        wiring: &Wiring,
        calls: Option<Arc<Watch>>,
    ) -> Result<u8> {
        let mut ends = Vec::new();
        while ends.len() < 1 + wiring.outputs().count() {
            match job.receive().await? {
                Some((Event::Descriptor, Some(end))) => ends.push(end),
                other => return Err(failure(other.map(|it| it.0))),
            }
        }
        let mut ends = ends.into_iter();
        let Streams { input, outputs: ungated } =
            Streams::receive(wiring, || ends.next().context("it has no end"))?;
        let followed = self.ports.command.jobs.add(&ungated)?;
        let hand_over = |end: OwnedFd| client.send(&Reply::Descriptor, Some(end.as_fd()));
        let course = Course::default();
        let Course { has_ended, input_ended, .. } = &course;
        if !wiring.interactive {
            tokio::spawn(input_ended.clone().run_until_cancelled_owned(keep_open(input.try_clone()?)?));
        }
        hand_over(input)?;
        let written_bytes = AtomicUsize::new(0);
        let (mut outputs, mut copies) = (Vec::new(), JoinSet::new());
        for mut output in ungated {
            let (ours, theirs) = UnixStream::pair()?;
            hand_over(theirs.into())?;
            isatty(&output).then(|| hand_over(output.try_clone()?)).transpose()?;
            if wiring.is_shared && isatty(&output) {
                let ((copy, to), sandbox) = (UnixStream::pair()?, self.ports.command.sandbox.clone());
                copies.spawn(copy_terminal(source(output)?, source(to.into())?, sandbox, has_ended.clone()));
                output = copy.into();
            } else {
                output = super::pipes::insulate_output(output)?;
            }
            outputs.push((source(output)?, source(ours.into())?));
        }
        let unread = Vec::from_iter(outputs.iter().map(|_| CancellationToken::new()));

        let status = async {
            let last = loop {
                match job.receive().await.ok().flatten().map(|it| it.0) {
                    Some(Event::Forked(shepherd)) => _ = followed.shepherd.set(shepherd),
                    last => break last,
                }
            };
            has_ended.cancel();
            let Some(Event::Exited { ending, rest, is_output_open }) = last else {
                return Err(failure(last));
            };
            course.has_left_any.store(rest == Rest::Processes, Relaxed);
            if rest == Rest::Processes && is_output_open {
                // A daemon may run for ever, so the look at its end may never come.
                self.look_for_loan(&followed, true).await?;
            }
            self.ports.command.gate.pass().await?;
            Ok((ending, rest))
        };
        let written = try_join_all(
            outputs
                .into_iter()
                .zip(&unread)
                .map(|((from, to), unread)| self.pass(from, to, unread, &course, &written_bytes)),
        );
        // What the job has left can lend its output too.
        let late_loans = async {
            has_ended.cancelled().await;
            loop {
                sleep(RAREST_LOOK).await;
                if course.has_left_any.load(Relaxed) {
                    self.look_for_loan(&followed, false).await?;
                }
            }
        };
        let stalled = async {
            self.ports.command.ended.cancelled().await;
            self.ports.command.gate.pass().await?;
            self.ports.command.stalled(|| written_bytes.load(Relaxed)).await;
            bail!("the run has ended, and some of the command's output was not read in time")
        };
        let mut done = pin!(async {
            let ((ending, rest), _) = tokio::try_join!(status, written)?;
            let status = self.prove(job, &followed, calls.as_deref(), ending, rest).await?;
            if ending.is_interrupted {
                let _ = client.send(&Reply::Interrupted, None);
            }
            Ok(status)
        });
        // It keeps the outputs open until the job has been stopped.
        let has_cut_input = || !wiring.interactive && !input_ended.is_cancelled();
        let (outcome, must_kill) = tokio::select! {
            // What it has left would wait for ever for the end of that input.
            done = &mut done => (done, course.is_asked_to_stop.load(Relaxed) && has_cut_input()),
            failure = stalled => return failure,
            failure = late_loans => return failure,
            is_given_up = self.forward(client, job, &course, &unread) => {
                (Err(Stopped.into()), is_given_up || has_cut_input())
            }
        };
        if must_kill && job.send(&Order::Kill, None).is_ok() {
            let killed = async { while let Ok(Some(_)) = job.receive::<Event>().await {} };
            let _ = timeout(KILL_PATIENCE, killed).await;
        }
        outcome
    }

    async fn look_for_loan(&self, job: &Arc<Job>, may_be_on_its_way: bool) -> Result<()> {
        let (command, jobs) = (self.ports.command.clone(), [job.clone()]);
        let look = move || {
            if may_be_on_its_way {
                command.jobs.note_offers(&command.sandbox, &jobs[0]);
            }
            command.jobs.note_loans(&command.sandbox, &jobs);
        };
        Ok(spawn_blocking(look).await?)
    }

    /// The status of a job whose output has ended. It fails unless all that the job sent is known to be whole and delivered.
    async fn prove(
        &self,
        job: &Watched,
        followed: &Job,
        calls: Option<&Watch>,
        ending: Ending,
        mut rest: Rest,
    ) -> Result<u8> {
        let command = &self.ports.command;
        if rest == Rest::Processes {
            // It fails if the sandbox has gone.
            let _ = job.send(&Order::Proceed, None);
            match job.receive().await {
                // The command's end kills what the job has left, which may have been writing its output.
                Ok(Some((Event::Left(now), _))) if !command.ending.is_cancelled() => rest = now,
                _ => return Ok(command.gate.pass().await.map(|()| killed_by(Signal::KILL.as_raw()))?),
            }
        }
        if is_of_a_signal(ending.status) {
            return Ok(ending.status);
        }
        ensure!(
            rest != Rest::Lent && !followed.is_cut(),
            "the job's output may not be whole, since it was left to a process of the program's; \
             have the job wait until that has closed it"
        );
        OptionFuture::from(calls.map(|it| command.settle_calls(it))).await.transpose()?;
        Ok(ending.status)
    }

    async fn pass(
        &self,
        from: Arc<Source>,
        to: Arc<Source>,
        unread: &CancellationToken,
        course: &Course,
        written_bytes: &AtomicUsize,
    ) -> Result<()> {
        let mut held = self.ports.command.gate.hold(from);
        while let Output::Bytes(bytes) = held.release().await? {
            if to.write(&bytes).await.is_err() {
                tokio::select! {
                    biased;
                    // Closing our end then tells the job in the usual way.
                    () = unread.cancelled() => break,
                    () = course.is_deserted.cancelled() => {}
                }
            }
            written_bytes.fetch_add(bytes.len(), Relaxed);
        }
        Ok(())
    }

    /// Passes the client's wishes on. Returns if it has gone, or has asked for a stop and is kept waiting. Says whether a
    /// final stop has thereby been given up.
    async fn forward(
        &self,
        client: &Watched,
        job: &Watched,
        course: &Course,
        unread: &[CancellationToken],
    ) -> bool {
        let look = async || (course.has_ended.is_cancelled(), self.volume.is_silent_for(STOP_PATIENCE).await);
        let (mut check, mut must_stop, mut may_live_on) = (None, false, false);
        loop {
            tokio::select! {
                request = client.receive() => {
                    let order = match request {
                        Ok(Some((Request::Start, _))) => {
                            may_live_on = course.input_ended.is_cancelled();
                            Order::Proceed
                        }
                        Ok(Some((Request::Signal { number, group }, _))) => Order::Signal { number, group },
                        Ok(Some((Request::Stop { is_final }, _))) => {
                            must_stop |= is_final;
                            course.is_asked_to_stop.store(true, Relaxed);
                            check.get_or_insert_with(|| Box::pin(look()));
                            continue;
                        }
                        Ok(Some((Request::EndInput, _))) => {
                            course.input_ended.cancel();
                            continue;
                        }
                        Ok(Some((Request::EndOutput(number), _))) => {
                            unread.get(usize::from(number)).into_iter().for_each(CancellationToken::cancel);
                            continue;
                        }
                        Ok(Some((Request::Suspend, _))) => Order::Suspend,
                        _ if may_live_on && !must_stop => {
                            course.is_deserted.cancel();
                            pending().await
                        }
                        _ => return false,
                    };
                    // It fails if the job has ended.
                    let _ = job.send(&order, None);
                }
                Some((had_ended, is_silent)) = OptionFuture::from(check.as_mut()) => {
                    // What an ended job has left goes first. After that, only its output's reader can be in the way.
                    let kills = had_ended && !is_silent && course.has_left_any.swap(false, Relaxed);
                    if kills {
                        let _ = job.send(&Order::Kill, None);
                    } else if had_ended || is_silent {
                        return must_stop;
                    }
                    check = (must_stop || kills).then(|| Box::pin(look()));
                }
            }
        }
    }

    /// Notes which connections are cut on the way. `whole` has them as they were while the old command last ran.
    async fn replace_command(&self, errand: &Errand, stop: Stop<'_>, whole: Connections) -> Result<()> {
        let command = &self.ports.command;
        let (mut stop, mut whole, mut listed) = (Some(stop), Some(whole), None);
        self.ports.note_stop().await;
        command.disown_calls().await?;
        let inside = self.send(errand)?;
        loop {
            match inside.receive().await?.map(|it| it.0) {
                Some(Event::Stopping) => listed = command.connections().await.ok(),
                Some(Event::StillRuns) => {
                    whole = listed.take();
                    stop.iter().for_each(Stop::note_life);
                }
                Some(Event::Stopped) => stop = None,
                Some(Event::Sweeping { has_died }) => {
                    self.ports.note_stop().await;
                    // The restart must go on, and in doubt a job fails.
                    let _ = command.disown_calls().await;
                    command.sweeps.begin(if has_died {
                        whole.take()
                    } else {
                        command.connections().await.ok()
                    });
                }
                Some(Event::Swept) => command.sweeps.end(command.connections().await.ok()),
                Some(Event::Ready) => return Ok(()),
                other => return Err(failure(other)),
            }
            inside.send(&Order::Proceed, None)?;
        }
    }

    /// The table does not say whether a listener on `[::]` takes IPv4 too.
    fn can_reach(&self, table: &Connections, port: u16) -> bool {
        table.listens_on(port)
            && (table.listens_by_ipv4(port) || !block_in_place(|| self.ports.command.sandbox.is_vacant(port)))
    }

    /// It goes on if its client leaves.
    async fn restart(&self, errand: &Errand, replacement: &[OsString]) -> Result<()> {
        let command = &self.ports.command;
        let closed = command.door.close().await;
        let (stop, before) = (command.sweeps.stop(), command.connections().await?);
        let mut awaited = self.offered.clone();
        awaited.retain(|&port| self.can_reach(&before, port));
        if awaited.is_empty() {
            awaited = self.offered.clone();
        }
        let number = self.restarts.fetch_add(1, SeqCst) + 1;
        self.replace_command(errand, stop, before).await?;
        if !replacement.is_empty() {
            *self.command.lock() = replacement.to_vec();
        }
        drop(closed);
        let (began, mut rested) = (Instant::now(), Duration::ZERO);
        loop {
            let now = command.connections().await?;
            ensure!(!command.ending.is_cancelled(), "the new command has ended, and the run with it");
            ensure!(
                self.restarts.load(SeqCst) == number,
                "another restart has stopped the new command before it was ready"
            );
            if self.offered.is_empty() && rested < PROBATION && began.elapsed() < BUSY_PROBATION {
                let command = command.clone();
                let is_busy = spawn_blocking(move || command.jobs.is_command_busy(&command.sandbox)).await?;
                if !is_busy && !self.volume.has_call_under_way() {
                    rested += LOOK_PERIOD;
                }
                sleep(LOOK_PERIOD).await;
                continue;
            }
            awaited.retain(|&port| !self.can_reach(&now, port));
            let Some(port) = awaited.first() else { return Ok(command.gate.pass().await?) };
            ensure!(
                began.elapsed() < STARTUP_PATIENCE,
                "the new command runs, but has not listened on its port {port} within {STARTUP_PATIENCE:?}"
            );
            sleep(LOOK_PERIOD).await;
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("stopped before the command's last changes or output were confirmed")]
struct Stopped;

/// Keeps a pipe's readers from seeing its end, for as long as it has any.
fn keep_open(pipe: OwnedFd) -> io::Result<impl Future<Output = ()>> {
    let pipe = sys::watch(pipe)?;
    Ok(async move { drop(pipe.ready(Interest::ERROR).await) })
}

fn source(stream: OwnedFd) -> io::Result<Arc<Source>> {
    rustix::io::ioctl_fionbio(&stream, true)?;
    Source::new(stream)
}

fn failure(event: Option<Event>) -> anyhow::Error {
    match event {
        Some(Event::CannotRun(failure)) => failure.into(),
        Some(Event::Complaint(why)) => anyhow!(why),
        Some(_) => anyhow!("the run has too many open files"),
        None => anyhow!("the run is ending, or can start no more threads"),
    }
}

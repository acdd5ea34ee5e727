//! `keelbox exec` and `keelbox restart`.

use super::{Reply, Request, VERSION, socket};
use crate::sandbox::{Channel, Errand, MAX_MESSAGE_BYTES, Watched, Wiring, killed_by};
use crate::signals::{self, Arrival, OTHER_SIGNALS, STOP_PATIENCE, STOP_SIGNALS};
use crate::terminal::Terminal;
use crate::{FAILED, LOST, cuts, gate, say_as, sys};
use anyhow::{Context, Result, bail, ensure};
use futures::{
    Stream, StreamExt,
    future::{join_all, maybe_done},
};
use rustix::process::Signal;
use std::ffi::OsString;
use std::future::pending;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::ExitCode;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// A job has a session of its own, where nothing could resume it. So SIGTSTP is not among these, and stops only us.
const SIGNALS: [Signal; 5] = [Signal::HUP, Signal::INT, Signal::QUIT, Signal::CONT, Signal::WINCH];

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox exec --control /run/app.sock -- bash
  keelbox exec --control /run/app.sock -- python3 manage.py migrate

The command gets the run's volume, network and environment, and its output waits at the same gate. The exit
status is the command's, or 75 if the run has lost its volume or has died, or 125 if the run cannot be reached.")]
pub struct ExecArgs {
    /// What `keelbox run` was given as --control
    #[arg(long, value_name = "PATH")]
    control: PathBuf,
    /// The command and its arguments
    #[arg(value_name = "COMMAND", required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox restart --control /run/app.sock
  keelbox restart --control /run/app.sock -- gunicorn --chdir /srv/app-2 app.wsgi

The run's command gets SIGTERM, and 30 s to end. New connections wait meanwhile. This exits with 0 once the
new command listens.")]
pub struct RestartArgs {
    /// What `keelbox run` was given as --control
    #[arg(long, value_name = "PATH")]
    control: PathBuf,
    /// The command that takes the old one's place; by default, the same again
    #[arg(value_name = "COMMAND", trailing_var_arg = true)]
    command: Vec<OsString>,
}

/// A status, and what to say of it.
type Outcome = (u8, Option<String>);

impl RestartArgs {
    pub fn run(self) -> ExitCode {
        let errand = Errand::Restart { command: self.command };
        conclude("restart", async { Ok(outcome(&ask(&self.control, &errand)?, &mut false).await) })
    }
}

impl ExecArgs {
    pub fn run(self) -> ExitCode {
        let mut is_interrupted = false;
        let status = conclude("exec", self.follow(&mut is_interrupted));
        if is_interrupted && status == killed_by(libc::SIGINT).into() {
            signals::share_interrupt();
        }
        status
    }

    async fn follow(self, is_interrupted: &mut bool) -> Result<Outcome> {
        cuts::start_taker()?;
        let wiring = Wiring::like_ours();
        let terminal_type =
            std::env::var_os("TERM").filter(|_| wiring.outputs().any(|is_terminal| is_terminal));
        let run = ask(&self.control, &Errand::Job { command: self.command, wiring, terminal_type })?;
        let mut ends = Vec::new();
        while ends.len() < 1 + wiring.outputs().map(|is_terminal| 1 + usize::from(is_terminal)).sum::<usize>()
        {
            match run.receive().await {
                Ok(Some((Reply::Descriptor, Some(end)))) => ends.push(end),
                Ok(Some((Reply::Ended { status, complaint }, _))) => return Ok((status, complaint)),
                Ok(Some((Reply::Descriptor, None))) => bail!("too many open files"),
                _ => bail!("the run has ended"),
            }
        }
        let mut ends = ends.into_iter();
        let mut next = || ends.next().expect("they were counted");
        let input = next();
        let (outputs, windows): (Vec<OwnedFd>, Vec<_>) =
            wiring.outputs().map(|is_terminal| (next(), is_terminal.then(&mut next))).unzip();
        // Under `nohup`, a logout is not for the job.
        let kinds = SIGNALS.into_iter().filter(|&it| it != Signal::HUP || !sys::is_ignored(it));
        let (note_key, mut signals) = signals::listen(kinds.chain(OTHER_SIGNALS))?;
        cuts::watch()?;
        let terminal = Terminal::take(&wiring, windows)?;
        let mut requests =
            gate::has_no_input().then_some(Request::EndInput).into_iter().chain([Request::Start]);
        requests.try_for_each(|it| run.send(&it, None)).context("the run has ended")?;

        let fed = spawn_blocking(move || gate::feed_input(input, note_key));
        let fed = async {
            // Without this, our exit has the job killed.
            fed.await?.map(|()| _ = run.send(&Request::EndInput, None))
        };
        let (run, copies) = (&run, outputs.into_iter().zip(wiring.destinations()).zip(0..));
        let mut written = pin!(maybe_done(join_all(copies.map(|((gated, ours), number)| {
            let copy = spawn_blocking(move || gate::copy_output(gated, ours));
            async move {
                let delivery = copy.await;
                let _ = run.send(&Request::EndOutput(number), None);
                delivery?
            }
        }))));
        let mut is_final = false;
        let outcome = tokio::select! {
            outcome = outcome(run, is_interrupted) => outcome,
            never = async { (&mut written).await; pending().await } => never,
            () = forward(&mut signals, run, &terminal, &mut is_final) => unreachable!("signals never end"),
            Err(error) = fed => return Err(error),
        };
        let given_up = async {
            while !is_final && signals.next().await.is_some_and(|it| !STOP_SIGNALS.contains(&it.signal)) {}
            sleep(STOP_PATIENCE).await;
        };
        tokio::select! {
            () = &mut written => match (outcome, written.take_output().into_iter().flatten().collect::<Result<Vec<_>>>()?) {
                ((status, None), outputs) => gate::check_delivery(status, &outputs).map(|()| (status, None)),
                (failure, _) => Ok(failure),
            },
            () = given_up => Ok((LOST, Some("stopped before all of the command's output was written".into()))),
        }
    }
}

async fn forward(
    signals: &mut (impl Stream<Item = Arrival> + Unpin),
    run: &Watched,
    terminal: &Terminal,
    is_final: &mut bool,
) {
    while let Some(Arrival { signal, is_typed }) = signals.next().await {
        // These fail if the run has ended, which the caller hears.
        if !is_typed {
            let _ =
                run.send(&Request::Signal { number: signal.as_raw(), group: terminal.note(signal) }, None);
        }
        if signal == Signal::TSTP {
            let _ = run.send(&Request::Suspend, None);
        }
        if STOP_SIGNALS.contains(&signal) {
            *is_final |= signal == Signal::TERM;
            let _ = run.send(&Request::Stop { is_final: *is_final }, None);
        }
    }
}

fn ask(path: &Path, errand: &Errand) -> Result<Watched> {
    let bytes = postcard::experimental::serialized_size(errand)?;
    ensure!(bytes <= MAX_MESSAGE_BYTES, "the command is limited to 64 KiB; put it in a file");
    let socket = socket::connect(path).with_context(|| {
        format!("no run can be reached at {}; is one running with that --control?", path.display())
    })?;
    let run = Channel::from(socket);
    // If the run has refused us, its reply says why.
    let _ = run.send(&VERSION, None).and_then(|()| run.send(errand, None));
    Ok(run.watch()?)
}

async fn outcome(run: &Watched, is_interrupted: &mut bool) -> Outcome {
    let mut reply = run.receive().await;
    if let Ok(Some((Reply::Interrupted, _))) = reply {
        (*is_interrupted, reply) = (true, run.receive().await);
    }
    match reply {
        Ok(Some((Reply::Ended { status, complaint }, _))) => (status, complaint),
        _ => {
            (LOST, Some("the run has ended, and has confirmed nothing more; its own message says why".into()))
        }
    }
}

fn conclude(name: &str, work: impl Future<Output = Result<Outcome>>) -> ExitCode {
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(work);
        // Our input may never end.
        runtime.shutdown_background();
        outcome
    };
    let (status, complaint) = run().unwrap_or_else(|error| (FAILED, Some(format!("{error:#}"))));
    complaint.iter().for_each(|complaint| say_as(name, complaint));
    status.into()
}

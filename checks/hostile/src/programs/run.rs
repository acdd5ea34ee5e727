//! One `keelbox run` process.

use super::front::{LINK_PORT, RECORDS_PORT};
use super::server::PORT;
use crate::host::processes::keelbox;
use anyhow::{Context, Result};
use keelbox_fleet::{Cluster, port};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use std::io::{Read, Seek};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

const BACK_VOLUME: &str = "back";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// The [server](super::server), which clients call through its gate.
    Alone,
    /// The same, but only fronts call it.
    Back,
    /// The [front](super::front).
    Front,
}

/// Makes `keelbox run` commands for a fleet.
pub struct Launcher(Cluster);

impl Launcher {
    pub fn new(cluster: &Cluster) -> Self {
        Self(cluster.clone())
    }

    /// Add more flags, then `--` and the program.
    pub fn command(&self, tenant: &str, secret: &str) -> Result<Command> {
        let mut command = Command::new(keelbox()?);
        command.args(["run", "--tenant", tenant, "--ca"]).arg(&self.0.ca).env("KEELBOX_SECRET", secret);
        command.args(self.0.hosts.iter().flat_map(|host| ["--address", host.address(port::RECORDS)]));
        Ok(command)
    }

    /// Any but a back is published at this port.
    pub(super) fn serve(
        &self,
        role: Role,
        tenant: &str,
        secret: &str,
        port: u16,
        began: Duration,
    ) -> Result<Run> {
        let (mut command, errors) = (self.command(tenant, secret)?, tempfile::tempfile()?);
        let publish = format!("--publish=127.0.0.1:{port}={PORT}");
        let flags = match role {
            Role::Alone => publish,
            Role::Back => format!("--volume={BACK_VOLUME} --serve={PORT} --restart"),
            Role::Front => {
                format!(
                    "{publish} --no-volume --records={RECORDS_PORT} --link={LINK_PORT}={BACK_VOLUME}:{PORT} --restart"
                )
            }
        };
        let program = if role == Role::Front { "--early-program" } else { "--gated-program" };
        command.args(flags.split(' ')).arg("--").arg(keelbox()?);
        command.args(["hostile", program]).stdin(Stdio::piped()).stderr(errors.try_clone()?);
        let child = command.spawn().context("cannot start keelbox run")?;
        let (has_rival, was_stopped) = Default::default();
        Ok(Run {
            role,
            port,
            began,
            secret: secret.into(),
            has_rival,
            was_stopped,
            child: child.into(),
            errors,
        })
    }
}

/// Why this machine can run no gated program, if so. Only that excuses a run from starting.
pub fn why_not_here(cluster: &Cluster) -> Result<Option<String>> {
    let tenant = cluster.tenants.first().context("the fleet has no tenants")?;
    let output =
        Launcher::new(cluster).command(&tenant.name, &tenant.secret)?.args(["--", "true"]).output()?;
    let said = String::from_utf8_lossy(&output.stderr);
    Ok(said.split_once("cannot set up the sandbox: ").map(|(_, why)| why.trim().into()))
}

/// It is killed when dropped.
pub struct Run {
    pub role: Role,
    pub port: u16,
    pub(super) began: Duration,
    pub(super) secret: String,
    pub(super) has_rival: AtomicBool,
    pub(super) was_stopped: AtomicBool,
    child: Mutex<Child>,
    errors: std::fs::File,
}

impl Run {
    pub fn signal(&self, signal: Signal) {
        self.was_stopped.fetch_or(signal == Signal::KILL || signal == Signal::TERM, Relaxed);
        let mut child = self.child.lock();
        // Until it is reaped, the id cannot belong to another process.
        if let Ok(None) = child.try_wait() {
            let _ = kill_process(Pid::from_child(&child), signal);
        }
    }

    pub fn kill(&self) {
        self.signal(Signal::KILL);
        let _ = self.child.lock().wait();
    }

    /// Its status and its standard error, once it has ended.
    pub fn ended(&self) -> Option<(ExitStatus, String)> {
        let (mut child, mut said) = (self.child.lock(), String::new());
        let status = child.try_wait().ok()??;
        let _ = (&self.errors).rewind().and_then(|()| (&self.errors).read_to_string(&mut said));
        Some((status, said.trim().into()))
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.kill();
    }
}

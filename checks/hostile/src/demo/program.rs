//! The demo's part for `keelbox run`: a shell script keeps a balance in a file, and is cloned.

use crate::programs::{Launcher, why_not_here};
use crate::wait::PATIENCE;
use anyhow::{Context, Result, ensure};
use keelbox_fleet::{Cluster, Tenant};
use rustix::process::{Pid, Signal, kill_process};
use std::process::Stdio;
use std::time::Instant;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::timeout;

const SCRIPT: &str = "while read line; do eval \"$line\"; done";

pub async fn fork(cluster: &Cluster, tenant: &Tenant) -> Result<()> {
    println!(
        "\n6. `keelbox run` gives any program a folder, and holds its output until its changes are anchored."
    );
    if let Some(why) = why_not_here(cluster)? {
        println!("   Skipped, since this machine cannot set up its sandbox: {why}");
        return Ok(());
    }
    let mut original = Shell::start("original", cluster, tenant)?;
    original.ask("echo 100 > balance; cat balance", Some("100")).await?;
    println!("   The program is frozen and cloned. The clone takes the folder over, and spends the balance.");
    original.signal(Signal::STOP)?;
    let mut clone = Shell::start("clone", cluster, tenant)?;
    clone.ask("cat balance", Some("100")).await?;
    clone.ask("echo 0 > balance; cat balance", Some("0")).await?;
    println!("   The original wakes up with 100 in its cache. That never gets through the gate.");
    original.signal(Signal::CONT)?;
    original.ask("cat balance", None).await
}

struct Shell {
    name: &'static str,
    process: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Shell {
    fn start(name: &'static str, cluster: &Cluster, tenant: &Tenant) -> Result<Self> {
        let mut command = Command::from(Launcher::new(cluster).command(&tenant.name, &tenant.secret)?);
        command.args(["--", "sh", "-c", SCRIPT]).kill_on_drop(true);
        let mut process =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let output = BufReader::new(process.stdout.take().context("it has no output")?).lines();
        Ok(Self { name, process, output })
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        let pid = self.process.id().and_then(|id| Pid::from_raw(id.cast_signed()));
        Ok(kill_process(pid.context("the program has ended")?, signal)?)
    }

    /// `None` expects it to end without a word.
    async fn ask(&mut self, line: &str, expected: Option<&str>) -> Result<()> {
        let (start, input) = (Instant::now(), self.process.stdin.as_mut().context("it has no input")?);
        // It may have ended already.
        let _ = input.write_all(format!("{line}\n").as_bytes()).await;
        let answer = timeout(PATIENCE, self.output.next_line()).await.context("the program hangs")??;
        let shown = match &answer {
            Some(answer) => answer.clone(),
            None => format!("(no output; {})", self.process.wait().await?),
        };
        super::print_line(&format!("{}$ {line}", self.name), &shown, start);
        ensure!(answer.as_deref() == expected, "`{line}` gave {shown}");
        Ok(())
    }
}

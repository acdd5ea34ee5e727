//! The administrator's view of a fleet: its commands, and the chains read straight from the ledger.

use crate::host::processes::keelbox;
use crate::recorder::Recorder;
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use keelbox_chain::Head;
use keelbox_fleet::Access;
use keelbox_history::{Promise, Published};
use keelbox_ledger_client::{Client, ClientConfig, ReplicaState};
use keelbox_machine::Machine;
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::Duration;
use tokio::time::timeout;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
const CHAINS_AT_ONCE: usize = 8;

#[derive(Clone, Debug, Deserialize)]
pub struct TenantStatus {
    pub name: String,
    pub host: String,
    pub state: String,
    pub generation: u64,
    pub copies: usize,
    pub reason: Option<String>,
}

/// What `tenant create` and `tenant rotate-secret` print.
#[derive(Deserialize)]
pub struct Credentials {
    pub secret: String,
}

pub struct Operator {
    config: PathBuf,
    ledger: Client,
}

impl Operator {
    pub fn new(config: &Path) -> Result<Self> {
        let access = Access::read(config)?;
        let node = keelbox_wire::Node::new(Machine::os(), &access.credential, Default::default())?;
        let ledger = Client::start(Machine::os(), node, access.ledger, ClientConfig::default());
        Ok(Self { config: config.into(), ledger })
    }

    /// Runs a command, and gives what it printed if it succeeded.
    pub async fn run(&self, arguments: &[&str]) -> Result<String> {
        self.run_with(arguments, "", 0).await
    }

    /// As [`Self::run`], for a command that needs a tenant's secret or should end with another code.
    pub async fn run_with(&self, arguments: &[&str], secret: &str, code: i32) -> Result<String> {
        let mut command = tokio::process::Command::new(keelbox()?);
        command.arg("--config").arg(&self.config).args(arguments).env("KEELBOX_SECRET", secret);
        let (words, output) = (arguments.join(" "), command.stdin(Stdio::null()).kill_on_drop(true).output());
        let Output { status, stdout, stderr } =
            timeout(COMMAND_TIMEOUT, output).await.with_context(|| format!("`{words}` hangs"))??;
        let (printed, complaint) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
        ensure!(
            status.code() == Some(code),
            "`{words}` ended with {status}: {} {}",
            complaint.trim(),
            printed.trim()
        );
        Ok(printed.trim().into())
    }

    pub async fn json<T: serde::de::DeserializeOwned>(&self, arguments: &[&str]) -> Result<T> {
        let printed = self.run(&[arguments, &["--json"]].concat()).await?;
        serde_json::from_str(&printed)
            .with_context(|| format!("`{}` printed unexpected JSON", arguments.join(" ")))
    }

    pub async fn status(&self) -> Result<Vec<TenantStatus>> {
        #[derive(Deserialize)]
        struct Status {
            complete: bool,
            tenants: Vec<TenantStatus>,
        }
        let Status { complete, tenants } = self.json(&["status"]).await?;
        ensure!(complete, "a ledger group did not answer, so `status` may lack tenants");
        Ok(tenants)
    }

    /// Fails unless every tenant is served, with this many whole copies.
    pub async fn all_whole(&self, copies: usize) -> Result<Vec<TenantStatus>> {
        let status = self.status().await?;
        for TenantStatus { name, host, state, copies: whole, reason, .. } in &status {
            let reason = reason.as_deref().unwrap_or("");
            ensure!(
                state == "serving" && *whole >= copies,
                "{name} is {state} on {host} with {whole} copies {reason}"
            );
        }
        Ok(status)
    }

    /// The name of the ledger's leader. Fails unless every replica has caught up.
    pub async fn ledger_whole(&self) -> Result<String> {
        self.ledger_whole_without(None).await
    }

    /// The same, apart from one replica.
    pub async fn ledger_whole_without(&self, absent: Option<&str>) -> Result<String> {
        let groups = self.ledger.status().await;
        for (name, status) in
            groups.iter().flat_map(|group| &group.replicas).filter(|it| absent != Some(&it.0))
        {
            let status = status.as_ref().with_context(|| format!("{name} does not answer"))?;
            let votes = matches!(status.state, ReplicaState::Follower | ReplicaState::Leader);
            ensure!(votes && status.missing_volumes == 0, "{name} is not whole: {status:?}");
        }
        groups.into_iter().find_map(|group| group.leader).context("the ledger has no leader")
    }

    /// Adds each tenant's chain to the history.
    pub async fn read_chains(&self, recorder: &Recorder) {
        let each = |tenant| async move {
            let name = &recorder.account(tenant).name;
            // Records may expire while they are being read.
            match persist(PATIENCE, async || self.chain(name).await).await {
                Ok(chain) => drop(recorder.with_history(|history| history.chains.insert(tenant, chain))),
                Err(error) => {
                    recorder.find(Promise::Anchored, Some(tenant), format!("the chain of {name}: {error:#}"))
                }
            }
        };
        futures::stream::iter(recorder.tenants()).for_each_concurrent(CHAINS_AT_ONCE, each).await;
    }

    pub async fn head(&self, name: &str) -> Result<Head> {
        timeout(COMMAND_TIMEOUT, self.ledger.head(&name.parse()?)).await?.context("the tenant has no chain")
    }

    async fn chain(&self, name: &str) -> Result<Vec<Published>> {
        let head = self.head(name).await?;
        let (mut pages, mut chain) = (Box::pin(self.ledger.history(&head)), Vec::new());
        while let Some(page) = timeout(COMMAND_TIMEOUT, pages.try_next()).await?? {
            for record in page {
                record.verify(&head.descriptor().public_key)?;
                chain.push(Published::of(&record));
            }
        }
        Ok(chain)
    }
}

//! A `keelbox connect` for each tenant, as its customer would run one.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, bail};
use keelbox_fleet::{Cluster, port};

use crate::plan::TenantPlan;

/// So many hosts are each one's `--address`, from its tenant's own on.
const ADDRESSES: usize = 3;

/// Each ends when this is dropped, or the generator ends.
#[derive(Default)]
pub struct Connects {
    /// By the tenant's place in `cluster.json`.
    pub addresses: BTreeMap<usize, String>,
    processes: Vec<Child>,
}

impl Connects {
    /// Returns once each has reached its tenant's owner.
    pub fn start<'a>(cluster: &Cluster, tenants: impl Iterator<Item = &'a TenantPlan>) -> Result<Self> {
        let (mut all, tenants) = (Self::default(), Vec::from_iter(tenants));
        for tenant in &tenants {
            let hosts =
                cluster.hosts.iter().cycle().skip(tenant.host).take(ADDRESSES.min(cluster.hosts.len()));
            let mut command = Command::new(std::env::current_exe()?);
            command
                .args(["connect", "--records=127.0.0.1:0", "--tenant", &tenant.name, "--ca"])
                .arg(&cluster.ca);
            command.args(hosts.flat_map(|host| ["--address", host.address(port::RECORDS)]));
            command.envs([("KEELBOX_SECRET", tenant.secret.as_str()), ("KEELBOX_STOP_WITH_STDIN", "1")]);
            let started = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
            all.processes.push(started.context("cannot start `keelbox connect`")?);
        }
        for (tenant, process) in tenants.iter().zip(&mut all.processes) {
            let lines = BufReader::new(process.stderr.take().expect("it is piped")).lines();
            match &lines.take(2).collect::<Result<Vec<_>, _>>()?[..] {
                [serving, reached] if reached.contains("reached the") => {
                    all.addresses.extend(serving.rsplit(' ').next().map(|it| (tenant.index, it.into())));
                }
                said => bail!("the `keelbox connect` of {} has failed: {}", tenant.name, said.join("; ")),
            }
        }
        Ok(all)
    }
}

impl Drop for Connects {
    fn drop(&mut self) {
        self.processes.iter_mut().for_each(|process| drop(process.kill()));
        self.processes.iter_mut().for_each(|process| drop(process.wait()));
    }
}

//! The servers under test, each with fresh data in a folder of its own.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Command},
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use keelbox_fleet::{DevFleet, DevOptions, Ports, port};
use tempfile::TempDir;

use crate::client::{Account, Client, trusting};

const WARM_UP_BYTES: usize = 128 << 10;
/// SeaweedFS takes a first write at once, but makes no more volumes for 15 s, and fails writes under load.
const SEAWEED_SETTLING: Duration = Duration::from_secs(17);

pub struct Server {
    /// One for each tenant. All are on one host.
    pub accounts: Vec<Account>,
    /// The process that serves them.
    pub pid: u32,
    /// For a Keelbox fleet.
    pub cluster_file: Option<PathBuf>,
    _running: Running,
    _folder: TempDir,
}

enum Running {
    Keelbox { _fleet: Box<DevFleet> },
    Seaweed(Child),
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Self::Seaweed(process) = self {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

impl Server {
    /// A fleet with as many hosts as copies, of which the first is measured.
    pub async fn keelbox(
        program: &Path,
        tenants: usize,
        copies: usize,
        ledger_rtt: Duration,
    ) -> Result<Self> {
        let folder = TempDir::with_prefix("keelbox-s3-")?;
        let (hosts, tenants) = (Some(copies), Some(tenants * copies));
        let options =
            DevOptions { hosts, tenants, copies: Some(copies), ledger_rtt, ..DevOptions::default() };
        let fleet = DevFleet::start(program, folder.path(), &options)?;
        let (host, tls) = (&fleet.cluster.hosts[0], trusting(&fleet.cluster.ca)?);
        let account = |tenant: &keelbox_fleet::Tenant| Account {
            address: host.address(port::FILES).into(),
            tls: tls.clone(),
            access_key: tenant.name.clone(),
            secret: tenant.secret.clone(),
            bucket: "bench".into(),
        };
        let accounts =
            fleet.cluster.tenants.iter().filter(|tenant| tenant.host == host.name).map(account).collect();
        let (pid, cluster_file) = (host.pid, Some(folder.path().join("cluster.json")));
        let running = Running::Keelbox { _fleet: Box::new(fleet) };
        Self { accounts, pid, cluster_file, _running: running, _folder: folder }.with_buckets().await
    }

    /// One `weed server` with TLS, on loopback. Its tenants share one bucket, which is its faster case.
    pub async fn seaweed(program: &Path, tenants: usize) -> Result<Self> {
        let folder = TempDir::with_prefix("seaweed-s3-")?;
        let file = |name: &str| folder.path().join(name);
        let issued = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
        fs::write(file("cert.pem"), issued.cert.pem())?;
        fs::write(file("key.pem"), issued.signing_key.serialize_pem())?;
        let secret = format!("{:032x}", rand::random::<u128>());
        let credentials = serde_json::json!([{"accessKey": "bench", "secretKey": secret}]);
        let identity = serde_json::json!({"name": "bench", "credentials": credentials, "actions": ["Admin"]});
        fs::write(file("s3.json"), serde_json::json!({"identities": [identity]}).to_string())?;

        let mut ports = Ports::new()?;
        let s3_port = ports.take()?;
        let mut command = Command::new(program);
        command.current_dir(folder.path()).arg(format!("-logdir={}", folder.path().display()));
        command.args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]);
        command.args([
            "-volume.max=64",
            "-s3",
            "-s3.ip.bind=127.0.0.1",
            "-s3.port.iceberg=0",
            "-s3.config=s3.json",
        ]);
        command.args(["-s3.cert.file=cert.pem", "-s3.key.file=key.pem", &format!("-s3.port={s3_port}")]);
        for service in ["master", "volume", "filer"] {
            command.arg(format!("-{service}.port={}", ports.take()?));
        }
        for service in ["master", "volume", "filer", "s3"] {
            command.arg(format!("-{service}.port.grpc={}", ports.take()?));
        }
        let log = fs::File::create(file("log"))?;
        let process = command.stdout(log.try_clone()?).stderr(log).spawn().context("cannot run weed")?;
        let account = Account {
            address: format!("127.0.0.1:{s3_port}"),
            tls: trusting(&file("cert.pem"))?,
            access_key: "bench".into(),
            secret,
            bucket: "bench".into(),
        };
        let (pid, running) = (process.id(), Running::Seaweed(process));
        let server =
            Self { accounts: vec![account], pid, cluster_file: None, _running: running, _folder: folder };
        let mut server = server.with_buckets().await?;
        tokio::time::sleep(SEAWEED_SETTLING).await;
        server.accounts = vec![server.accounts[0].clone(); tenants];
        Ok(server)
    }

    /// Waits until each account has a bucket that takes writes.
    async fn with_buckets(self) -> Result<Self> {
        let prepare = async |account: &Account| {
            for (key, len) in [("", 0), ("warm-up", WARM_UP_BYTES)] {
                let put = async || {
                    Client::connect(account).await?.call("PUT", key, "", Bytes::from(vec![1; len])).await
                };
                let mut tries = 0..300;
                while let Err(error) = put().await {
                    tries.next().ok_or(error)?;
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
            }
            anyhow::Ok(())
        };
        futures::future::try_join_all(self.accounts.iter().map(prepare)).await?;
        Ok(self)
    }

    /// The server's private memory, without the page cache.
    pub fn memory_bytes(&self) -> Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid))?;
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).context("no RssAnon")?;
        Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? << 10)
    }
}

//! A fleet in a temporary folder, and the things that an operator or a hostile host does to it.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use keelbox_fleet::{Cluster, DevFleet, DevOptions, LIFELINE, Process, client_tls, port};
use redis::{Connection, RedisResult};
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

pub const KEELBOX: &str = env!("CARGO_BIN_EXE_keelbox");
/// Only ends a test that would otherwise hang.
const PATIENCE: Duration = Duration::from_secs(90);

pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    pub fn of(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Self { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
    }

    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "{}{}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn ok(self) -> String {
        self.exits(0).stdout
    }

    #[track_caller]
    pub fn fails_with(self, cause: &str) {
        let stderr = self.exits(1).stderr;
        assert!(stderr.contains(cause), "expected {cause:?} in {stderr:?}");
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.stdout)
            .unwrap_or_else(|_| panic!("not JSON: {}{}", self.stdout, self.stderr))
    }
}

/// `keelbox` in `dir`, with the words of `line` as its arguments.
pub fn keelbox(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(KEELBOX);
    command.current_dir(dir).args(line.split_whitespace());
    command
}

/// Tries until `attempt` gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        match attempt() {
            Some(value) => return value,
            None => assert!(began.elapsed() < PATIENCE, "it never happened that {what}"),
        }
        thread::sleep(Duration::from_millis(50));
    }
}

/// A node that the test started by itself.
pub struct Started(pub Child);

impl Started {
    pub fn new(argv: &[String]) -> Self {
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).env(LIFELINE, "1").stdin(Stdio::piped()).stderr(Stdio::null());
        Self(command.spawn().unwrap())
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

pub struct Fleet {
    pub cluster: Cluster,
    restarted: Vec<(String, Started)>,
    dev: Option<DevFleet>,
    dir: TempDir,
}

impl Fleet {
    pub fn start(hosts: usize, tenants: usize, copies: usize) -> Self {
        Self::with_flags(&format!("--hosts {hosts} --tenants {tenants} --copies {copies}"))
    }

    pub fn with_flags(flags: &str) -> Self {
        let mut options = few_threads();
        options.more.extend(flags.split_whitespace().map(String::from));
        let dir = tempfile::tempdir().unwrap();
        let dev = DevFleet::start(KEELBOX.as_ref(), dir.path(), &options).unwrap();
        Self { cluster: dev.cluster.clone(), restarted: Vec::new(), dev: Some(dev), dir }
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn stop(&mut self) {
        (self.restarted, self.dev) = (Vec::new(), None);
    }

    /// Runs `keelbox dev` again on the same folder, with no sizes given.
    pub fn rerun(&mut self) {
        self.stop();
        let dev = DevFleet::start(KEELBOX.as_ref(), self.dir(), &few_threads()).unwrap();
        (self.cluster, self.dev) = (dev.cluster.clone(), Some(dev));
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Process> {
        self.cluster.ledger.iter().chain(&self.cluster.hosts)
    }

    pub fn node(&self, name: &str) -> &Process {
        self.nodes().find(|node| node.name == name).unwrap()
    }

    /// Sends a signal that ends a node, and waits until it has ended.
    pub fn end(&mut self, name: &str, signal: Signal) {
        if let Some(index) = self.restarted.iter().position(|(restarted, _)| restarted == name) {
            return drop(self.restarted.remove(index));
        }
        self.dev.as_ref().unwrap().end(name, signal).unwrap();
    }

    pub fn kill(&mut self, name: &str) {
        self.end(name, Signal::KILL);
    }

    pub fn kill_all(&mut self) {
        let names: Vec<_> = self.nodes().map(|node| node.name.clone()).collect();
        names.iter().for_each(|name| self.kill(name));
    }

    pub fn restart(&mut self, name: &str) {
        self.restarted.push((name.to_owned(), Started::new(&self.node(name).argv)));
    }

    pub fn run(&self, line: &str) -> Ran {
        Ran::of(keelbox(self.dir(), line).env("KEELBOX_CONFIG", &self.cluster.admin_config))
    }

    pub fn status_of(&self, tenant: &str) -> Value {
        let status = self.run("status --json").json();
        status["tenants"]
            .as_array()
            .unwrap()
            .iter()
            .find(|it| it["name"] == tenant)
            .cloned()
            .unwrap_or_default()
    }

    #[track_caller]
    pub fn await_state(&self, tenant: &str, state: &str) -> Value {
        eventually(&format!("{tenant} is {state}"), || {
            Some(self.status_of(tenant)).filter(|it| it["state"] == state)
        })
    }

    pub fn secret(&self, tenant: &str) -> &str {
        &self.cluster.tenant(tenant).unwrap().secret
    }

    /// Logs in at the tenant's first owner, waiting out any boot.
    #[track_caller]
    pub fn client(&self, tenant: &str) -> Connection {
        let host = &self.cluster.tenant(tenant).unwrap().host;
        eventually("the tenant can log in", || login(&self.cluster, host, tenant, self.secret(tenant)).ok())
    }

    /// A copy of a tenant's folder on a host, which `put_back` rewinds to. It waits until the folder has all that is
    /// in the host's log now.
    pub fn snapshot(&self, host: &str, tenant: &str) -> Snapshot {
        let in_use = || {
            let files = fs::read_dir(self.node(host).disk.join("log")).into_iter().flatten().flatten();
            let epochs = files.filter_map(|file| fs::read(file.path()).ok()?.first_chunk::<17>().copied());
            // A file that has been given back keeps a header, and has zeros where its first record would begin.
            epochs.filter(|epoch| epoch[9..] != [0; 8]).collect::<Vec<_>>()
        };
        let now = in_use();
        eventually("the log is given back", || {
            in_use().iter().all(|epoch| !now.contains(epoch)).then_some(())
        });
        let folder = self.node(host).region(tenant);
        let files = fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path());
        Snapshot { files: files.filter_map(|path| Some((fs::read(&path).ok()?, path))).collect(), folder }
    }
}

fn few_threads() -> DevOptions {
    DevOptions { more: vec!["--threads=2".into()], ..DevOptions::default() }
}

pub struct Snapshot {
    folder: PathBuf,
    pub files: Vec<(Vec<u8>, PathBuf)>,
}

impl Snapshot {
    /// Makes `put_back` write to another folder.
    pub fn move_to(&mut self, folder: &Path) {
        self.files.iter_mut().for_each(|(_, path)| *path = folder.join(path.file_name().unwrap()));
        self.folder = folder.to_owned();
    }

    pub fn put_back(&self) {
        let _ = fs::remove_dir_all(&self.folder);
        fs::create_dir_all(&self.folder).unwrap();
        self.files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    }
}

pub fn login(cluster: &Cluster, host: &str, tenant: &str, secret: &str) -> RedisResult<Connection> {
    let url = format!("rediss://{}", cluster.host(host).unwrap().address(port::RECORDS));
    let certificates =
        redis::TlsCertificates { client_tls: None, root_cert: Some(fs::read(&cluster.ca).unwrap()) };
    let mut connection =
        redis::Client::build_with_tls(url, certificates)?.get_connection_with_timeout(PATIENCE)?;
    connection.set_read_timeout(Some(PATIENCE))?;
    redis::cmd("AUTH").arg(tenant).arg(secret).exec(&mut connection).map(|()| connection)
}

/// The first word of the error, or `""` if there was none.
pub fn verdict<T>(result: RedisResult<T>) -> String {
    result.err().map_or(String::new(), |error| code(&error).to_owned())
}

/// The first word of an error, after any `LOADING`.
pub fn code(error: &redis::RedisError) -> &str {
    let second = error.detail().and_then(|rest| rest.split(' ').next());
    error.code().map_or("closed", |first| second.filter(|_| first == "LOADING").unwrap_or(first))
}

/// The whole HTTP response of a node's monitoring port.
pub fn https_get(ca: &Path, node: &Process, path: &str) -> String {
    let tls =
        rustls::ClientConnection::new(client_tls(ca).unwrap(), "localhost".try_into().unwrap()).unwrap();
    let mut stream = rustls::StreamOwned::new(tls, TcpStream::connect(node.address(port::METRICS)).unwrap());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

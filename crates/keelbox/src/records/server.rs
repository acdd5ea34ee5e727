//! Either end of a copy: its connections, and what to do about each of its errors.

use std::{
    collections::{BTreeSet, VecDeque},
    fmt,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use keelbox_run::LoginArgs;
use redis::{
    Arg, Client, Cmd, Connection, FromRedisValue, IntoConnectionInfo, Pipeline, ProtocolVersion, RedisError,
    TlsCertificates, Value, cmd,
};

/// For how long a copy outlasts an outage, and waits for one reply.
const PATIENCE: Duration = Duration::from_secs(60);
const DIALLING: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);

pub type Word = Vec<u8>;

/// Any other error ends the command.
#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    #[error("{0}")]
    TryAgain(String),
    /// It concerns one key, which is left out.
    #[error("{0}")]
    OfKey(String),
    /// The scan must start again. A tenant's cursors end when it moves.
    #[error("{0}")]
    LostCursor(String),
}

/// `attempt` must be safe to repeat.
pub fn patiently<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let mut since = None;
    loop {
        match attempt() {
            Err(error)
                if matches!(error.downcast_ref(), Some(Trouble::TryAgain(_)))
                    && since.get_or_insert_with(Instant::now).elapsed() < PATIENCE =>
            {
                thread::sleep(PAUSE)
            }
            outcome => return outcome,
        }
    }
}

pub struct Server {
    /// It never has a password.
    name: String,
    /// Any of them will do.
    clients: Vec<Client>,
    login: Option<Cmd>,
    /// What the first connection found.
    run: OnceLock<Run>,
    /// It has refused a request for the tenant's limits, which pipelines would go on meeting. So requests go one by one.
    is_limited: AtomicBool,
}

/// A Redis that has restarted may have lost writes, and takes an old cursor for another place in its keys. So a copy must
/// stay with one process.
#[derive(PartialEq, Eq)]
enum Run {
    Id(String),
    Unnamed,
    /// It keeps every write, and refuses an old cursor.
    Keelbox,
}

impl Run {
    fn of(info: &str) -> Self {
        let field = |name| info.lines().find_map(|line| line.strip_prefix(name));
        match (field("keelbox_version:"), field("run_id:")) {
            (Some(_), _) => Self::Keelbox,
            (None, id) => id.map_or(Self::Unnamed, |id| Self::Id(id.into())),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Database {
    pub number: i64,
    pub keys: usize,
    pub has_expiring_fields: bool,
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl Server {
    /// With the database that the URL names, if it does.
    pub fn at(url: &str) -> Result<(Self, Option<i64>)> {
        const FORM: &str = "a server's URL is like redis://HOST:6379, or rediss://USER:PASSWORD@HOST:6380/1";
        let url = redis::parse_redis_url(url.trim()).context(FORM)?;
        let mut numbers = Vec::from_iter(
            Some(url.path().trim_matches('/').to_owned()).filter(|it| url.has_host() && !it.is_empty()),
        );
        for (name, value) in url.query_pairs() {
            match &*name {
                "db" => numbers.push(value.into_owned()),
                "protocol" => {}
                "user" | "pass" if !url.has_host() => {}
                _ => bail!("the URL's parameter {name:?} is not supported; {FORM}"),
            }
        }
        let number = |it: &String| it.trim().parse::<u32>().context("the URL's database is not a number");
        let numbers = numbers.iter().map(number).collect::<Result<BTreeSet<_>>>()?;
        ensure!(numbers.len() <= 1, "the URL names more than one database");
        let user = Some(url.username().to_owned()).filter(|user| !user.is_empty());
        let info = url.into_connection_info().context(FORM)?;
        let (name, given) = (info.addr().to_string(), info.redis_settings().clone());
        let password = given.password().map(str::to_owned).or(std::env::var("REDISCLI_AUTH").ok());
        let login = password.map(|it| cmd("AUTH").arg(given.username().or(user.as_deref())).arg(it).clone());
        let plain = redis::RedisConnectionInfo::default().set_protocol(ProtocolVersion::RESP2);
        let clients = vec![Client::open(info.set_redis_settings(plain))?];
        let server = Self { name, clients, login, run: OnceLock::new(), is_limited: false.into() };
        Ok((server, numbers.first().map(|&it| it.into())))
    }

    pub fn of_tenant(login: &LoginArgs) -> Result<Self> {
        let login = login.read()?;
        let client = |address| {
            let certificates = TlsCertificates { client_tls: None, root_cert: Some(login.ca.clone()) };
            Client::build_with_tls(format!("rediss://{address}"), certificates)
        };
        Ok(Self {
            name: format!("the tenant {}", login.tenant),
            clients: login.addresses.iter().map(client).collect::<Result<_, _>>()?,
            login: Some(cmd("AUTH").arg(&login.tenant).arg(&login.secret).clone()),
            run: Run::Keelbox.into(),
            is_limited: false.into(),
        })
    }

    /// It connects when it is first used, and again after a failure.
    pub fn link(&self, database: i64) -> Link<'_> {
        Link {
            server: self,
            database,
            connection: None,
            owed: 0,
            unsent: VecDeque::new(),
            unread: VecDeque::new(),
            has_lost_one: false,
            next_client: 0,
        }
    }

    /// A server that is loading its keys answers too, with only those that it has reached. This waits for the rest.
    fn info(&self) -> Result<String> {
        const LOADING: [&str; 3] = ["loading:1", "async_loading:1", "master_sync_in_progress:1"];
        let mut link = self.link(0);
        // One that cannot be reached at all is not waited for.
        let mut ask = || link.ask::<String>(&cmd("INFO"));
        let mut first = Some((1..self.clients.len()).fold(ask(), |info, _| info.or_else(|_| ask()))?);
        patiently(|| {
            let info = first.take().map_or_else(|| link.ask(&cmd("INFO")), Ok)?;
            let is_loading = info.lines().any(|line| LOADING.contains(&line));
            ensure!(!is_loading, Trouble::TryAgain(format!("{self} is still loading its keys")));
            ensure!(
                !info.lines().any(|line| line == "master_link_down_since_seconds:-1"),
                Trouble::TryAgain(format!(
                    "{self} is a replica that has not had its primary's keys; to copy what it has, send it REPLICAOF NO ONE"
                ))
            );
            Ok(info)
        })
    }

    /// How many keys it has dropped for want of memory.
    pub fn evictions(&self) -> Result<u64> {
        self.figure("evicted_keys:")
    }

    /// How often clients have changed its keys since it last saved them. A replica cannot say: its primary sends it a
    /// deletion for each key that expires, and it counts those too.
    pub fn changes(&self) -> Result<Option<u64>> {
        let is_replica = self.figure("master_port:")? > 0;
        (!is_replica).then(|| self.figure("rdb_changes_since_last_save:")).transpose()
    }

    /// Zero if it has none, as a tenant does.
    fn figure(&self, label: &str) -> Result<u64> {
        if self.run.get() == Some(&Run::Keelbox) {
            return Ok(0);
        }
        let info = patiently(|| self.info())?;
        Ok(info.lines().find_map(|line| line.strip_prefix(label)?.parse().ok()).unwrap_or(0))
    }

    /// Those that have keys.
    pub fn databases(&self) -> Result<Vec<Database>> {
        let info = self.info()?;
        if info.contains("cluster_enabled:1") {
            eprintln!("{self} is one node of a cluster, and has only a part of its keys.");
        }
        let parse = |line: &str| {
            let (number, figures) = line.strip_prefix("db")?.split_once(':')?;
            let figure = |name: &str| figures.split(',').find_map(|it| it.strip_prefix(name)?.parse().ok());
            let has_expiring_fields = figure("subexpiry=").or(figure("keys_with_volatile_items=")) > Some(0);
            Some(Database { number: number.parse().ok()?, keys: figure("keys=")?, has_expiring_fields })
        };
        Ok(info.lines().filter_map(parse).collect())
    }

    fn judge(&self, reply: Value) -> Result<Value> {
        let Some(error) = find_error(&reply) else { return Ok(reply) };
        let said = format!("{self} says: {} {}", error.code(), error.details().unwrap_or_default());
        Err(match error.code() {
            _ if is_for_limit(&reply) => {
                self.is_limited.store(true, Relaxed);
                Trouble::TryAgain(said).into()
            }
            "LOADING" if said.contains("LOADING REFUSED ") => anyhow!(said),
            "TRYAGAIN" | "LOADING" | "FENCED" | "UNKNOWN" | "BUSY" => Trouble::TryAgain(said).into(),
            "ERR" if said.contains("invalid cursor") => Trouble::LostCursor(said).into(),
            "ERR" | "EXECABORT" | "WRONGTYPE" | "NOGROUP" => Trouble::OfKey(said).into(),
            _ => anyhow!(said),
        })
    }
}

fn find_error(reply: &Value) -> Option<&redis::ServerError> {
    match reply {
        Value::ServerError(error) => Some(error),
        Value::Array(replies) => replies.iter().find_map(find_error),
        _ => None,
    }
}

/// Such a refusal has had no effect. As a pipeline's first reply it may begin with `ERR`.
fn is_for_limit(reply: &Value) -> bool {
    matches!(reply, Value::ServerError(error) if error.details().is_some_and(|it| it.starts_with("the tenant is over its limit")))
}

fn is_named(command: &Cmd, name: &str) -> bool {
    matches!(command.args_iter().next(), Some(Arg::Simple(word)) if word == name.as_bytes())
}

pub struct Link<'a> {
    server: &'a Server,
    database: i64,
    connection: Option<Connection>,
    /// Replies that have yet to be read.
    owed: usize,
    /// For a server that [is limited](Server::is_limited): the commands that await their turn, and replies ahead of theirs.
    unsent: VecDeque<Cmd>,
    unread: VecDeque<Value>,
    /// An earlier connection has broken.
    has_lost_one: bool,
    /// A host that is cut off still takes connections, so each new one begins with the address after the last.
    next_client: usize,
}

impl Link<'_> {
    pub fn ask<T: FromRedisValue>(&mut self, command: &Cmd) -> Result<T> {
        self.send(redis::pipe().add_command(command.clone()))?;
        self.receive()
    }

    /// Fails with the first error among the replies.
    pub fn run(&mut self, commands: &Pipeline) -> Result<()> {
        self.send(commands)?;
        self.confirm(commands.len())
    }

    pub fn send(&mut self, commands: &Pipeline) -> Result<()> {
        if commands.is_empty() {
            return Ok(());
        }
        if self.owed > 0 || self.connection.is_none() {
            self.connect().inspect_err(|_| self.connection = None)?;
        }
        self.owed = commands.len();
        if self.server.is_limited.load(Relaxed) {
            self.unsent = commands.cmd_iter().cloned().collect();
            return Ok(());
        }
        self.with(|it| it.send_packed_command(&commands.get_packed_pipeline()))
    }

    pub fn receive<T: FromRedisValue>(&mut self) -> Result<T> {
        if self.unread.is_empty() && !self.unsent.is_empty() {
            self.take_turn()?;
        }
        let reply = self.unread.pop_front().map_or_else(|| self.with(Connection::recv_response), Ok)?;
        self.owed -= 1;
        let reply = self.server.judge(reply).inspect_err(|error| {
            self.connection.take_if(|_| matches!(error.downcast_ref(), Some(Trouble::TryAgain(_))));
        })?;
        T::from_redis_value(reply).map_err(|_| anyhow!("{} gave a reply of the wrong shape", self.server))
    }

    /// Sends the next command or transaction by itself, as often as the tenant's limits refuse it.
    fn take_turn(&mut self) -> Result<()> {
        let end = is_named(&self.unsent[0], "MULTI")
            .then(|| self.unsent.iter().position(|it| is_named(it, "EXEC")));
        let mut commands = Pipeline::new();
        self.unsent.drain(..=end.flatten().unwrap_or(0)).for_each(|it| _ = commands.add_command(it));
        loop {
            self.unread = self.with(|it| {
                it.send_packed_command(&commands.get_packed_pipeline())?;
                (0..commands.len()).map(|_| it.recv_response()).collect()
            })?;
            if !self.unread.iter().any(is_for_limit) {
                return Ok(());
            }
            self.unread.clear();
            thread::sleep(PAUSE);
        }
    }

    /// Reads so many replies, and fails with the first error among them.
    pub fn confirm(&mut self, replies: usize) -> Result<()> {
        self.receive_all::<()>(replies).map(drop)
    }

    pub fn receive_all<T: FromRedisValue>(&mut self, replies: usize) -> Result<Vec<T>> {
        Vec::from_iter((0..replies).map(|_| self.receive())).into_iter().collect()
    }

    fn with<T>(&mut self, call: impl FnOnce(&mut Connection) -> Result<T, RedisError>) -> Result<T> {
        let outcome = self
            .connection
            .as_mut()
            .map_or(Err("it has hung up".into()), |it| call(it).map_err(|it| it.to_string()));
        self.has_lost_one |= self.connection.take_if(|_| outcome.is_err()).is_some();
        Ok(outcome.map_err(|why| Trouble::TryAgain(format!("lost {}: {why}", self.server)))?)
    }

    fn connect(&mut self) -> Result<()> {
        let (server, mut why) = (self.server, String::new());
        let dial = |it: &Client| {
            it.get_connection_with_timeout(DIALLING).map_err(|error| why = error.to_string()).ok()
        };
        let turns = server.clients.iter().cycle().skip(self.next_client).take(server.clients.len());
        let connection = turns.inspect(|_| self.next_client += 1).find_map(dial);
        let connection =
            connection.ok_or_else(|| Trouble::TryAgain(format!("cannot reach {server}: {why}")))?;
        connection.set_read_timeout(Some(PATIENCE))?;
        connection.set_write_timeout(Some(PATIENCE))?;
        (self.connection, self.owed) = (Some(connection), 0);
        (self.unsent, self.unread) = Default::default();
        let select = (self.database != 0).then(|| cmd("SELECT").arg(self.database).clone());
        let greeted = server.login.iter().chain(&select).try_for_each(|command| self.ask::<()>(command));
        greeted.and_then(|()| self.require_same_run()).map_err(|error| match error.downcast_ref() {
            Some(Trouble::OfKey(said)) => anyhow!("{said}"),
            _ => error,
        })
    }

    fn require_same_run(&mut self) -> Result<()> {
        let server = self.server;
        if server.run.get() == Some(&Run::Keelbox) {
            return Ok(());
        }
        let run = Run::of(&self.ask::<String>(cmd("INFO").arg("server"))?);
        ensure!(
            run != Run::Unnamed || !self.has_lost_one,
            "lost {server}, whose INFO has no run_id to show that it has not restarted"
        );
        let Err(run) = server.run.set(run) else { return Ok(()) };
        ensure!(
            server.run.get() == Some(&run),
            "{server} has restarted, or another server now has its address"
        );
        Ok(())
    }
}

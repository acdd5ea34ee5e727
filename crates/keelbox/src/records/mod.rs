//! `keelbox records import` and `export`. Both ends speak Redis, so the two differ only in their direction.

mod copy;
mod kind;
mod print;
mod server;
mod stream;

use std::{
    sync::{Mutex, MutexGuard},
    thread,
};

use anyhow::{Context, Result, bail, ensure};
use keelbox_enclave::DATABASES;
use keelbox_run::LoginArgs;
use redis::cmd;

use self::{
    copy::{Copier, DRAFT_PREFIX, Pass, Tally},
    server::{Database, Link, Server, Trouble, Word, patiently},
};
use crate::output::{Progress, complain, progress, say};

/// Each waits for the ledger on a connection of its own.
const WORKERS: usize = 16;
const KEYS_PER_SCAN: usize = 8192;
const KEYS_PER_TURN: usize = 256;

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  export KEELBOX_SECRET=...
  keelbox records import --from redis://old.example.com:6379 --address host-0.example.com:6379 --ca ca.pem --tenant acme
  keelbox records export --to rediss://new.example.com:6380/1 --address host-0.example.com:6379 --ca ca.pem --tenant acme

All databases are copied, unless the URL ends in the number of one, at both ends. A password goes in the URL, or in REDISCLI_AUTH.
Keys are copied one by one, so stop the source's writers first.")]
pub enum Command {
    /// Copy the keys of a running Redis or Valkey into a tenant
    Import {
        /// The server, as redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE], or rediss:// for TLS
        #[arg(long, value_name = "URL")]
        from: String,
        #[command(flatten)]
        flags: Flags,
    },
    /// Copy a tenant's keys into a running Redis or Valkey
    Export {
        /// The server, as redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE], or rediss:// for TLS
        #[arg(long, value_name = "URL")]
        to: String,
        #[command(flatten)]
        flags: Flags,
    },
}

#[derive(clap::Args)]
pub struct Flags {
    #[command(flatten)]
    login: LoginArgs,
    /// Copy into databases that have keys, and overwrite those of the same names
    #[arg(long)]
    replace: bool,
}

pub fn run(command: &Command) -> Result<()> {
    let (Command::Import { from: url, flags } | Command::Export { to: url, flags }) = command;
    let ((other, only), tenant) = (Server::at(url)?, Server::of_tenant(&flags.login)?);
    let (source, target) =
        if matches!(command, Command::Import { .. }) { (other, tenant) } else { (tenant, other) };
    let (mut databases, taken) = (source.databases()?, target.databases()?);
    // The count is of all databases, and one that is not copied may well stay in use.
    let copies_all = databases.iter().all(|it| only.is_none_or(|only| it.number == only));
    let changes = copies_all.then(|| source.changes()).transpose()?.flatten();
    if let (Some(only), Some(filled)) = (only, databases.first()) {
        ensure!(
            databases.iter().any(|it| it.number == only),
            "the URL's database, {only}, is the source's too, and {source} has no keys there, but has in database {}; \
             nothing was copied. Keys keep their database, so leave the number out to copy all",
            filled.number
        );
    }
    databases.retain(|it| only.is_none_or(|only| it.number == only));
    for &Database { number, .. } in &databases {
        ensure!(
            number < DATABASES.into(),
            "{source} has keys in database {number}, and a tenant has only {DATABASES}; nothing was copied"
        );
        if let Some(Database { keys, .. }) = taken.iter().find(|it| it.number == number && !flags.replace) {
            bail!(
                "{target} has {keys} keys in database {number}; add --replace to overwrite those of the same names"
            );
        }
    }
    let bar = progress("copying keys", Progress::Items(databases.iter().map(|it| it.keys).sum()));
    let (mut tally, evictions) = (Tally::default(), target.evictions()?);
    for &database in &databases {
        if taken.iter().any(|it| it.number == database.number) {
            remove_drafts(&target, database.number)?;
        }
        let copied = go_through(&source, &target, database, Pass::Copy, |keys| bar.inc(keys));
        tally.add(
            copied.context("only a part was copied; it is safe to run the command again with --replace")?,
        );
    }
    drop(bar);
    say!("Copied {} keys in {} databases from {source} to {target}.", tally.copied, databases.len());
    complain(&tally.failures);
    ensure!(tally.failures.is_empty(), "{} keys were left out", tally.failures.len());
    let evicted = target.evictions()?.saturating_sub(evictions);
    ensure!(
        evicted == 0,
        "{target} has evicted {evicted} keys meanwhile, perhaps copied ones; give it more memory, and run the command again with --replace"
    );
    let copied = tally.copied;
    // A count that has not risen proves nothing, since a save sets it to zero, and a tenant has none.
    let has_counted_writes =
        changes.map_or(Ok(false), |before| source.changes().map(|now| now > Some(before)))?;
    ensure!(
        !has_counted_writes
            && is_as_copied(&source, &target, only, tally)
                .with_context(|| format!("cannot check that {source} was not written to meanwhile"))?,
        "{source} was written to meanwhile, so the copy may lack those writes; stop its writers, and copy it again into empty databases, since --replace does not delete the keys that they have deleted"
    );
    if flags.replace {
        let filled = patiently(|| target.databases())?
            .into_iter()
            .filter(|it| only.is_none_or(|only| it.number == only));
        let others = filled.map(|it| it.keys).sum::<usize>().saturating_sub(copied);
        if others > 0 {
            eprintln!(
                "{target} also has {others} keys that {source} lacks. --replace does not delete those."
            );
        }
    }
    Ok(())
}

/// Reads the source again, or `only` one of its databases.
fn is_as_copied(source: &Server, target: &Server, only: Option<i64>, copied: Tally) -> Result<bool> {
    let (mut databases, mut again) = (patiently(|| source.databases())?, Tally::default());
    databases.retain(|it| only.is_none_or(|only| it.number == only));
    let bar = progress("checking keys", Progress::Items(databases.iter().map(|it| it.keys).sum()));
    for database in databases {
        again.add(go_through(source, target, database, Pass::Check, |keys| bar.inc(keys))?);
    }
    again.failures.pop().map_or(Ok(print::agree(copied.prints, again.prints)), Err)
}

/// Takes every key of one of the source's databases, and has them `counted` as it goes.
fn go_through(
    source: &Server,
    target: &Server,
    database: Database,
    pass: Pass,
    counted: impl Fn(u64) + Sync,
) -> Result<Tally> {
    let (keys, large) = (Mutex::new(Keys::of(source.link(database.number), None)), Mutex::default());
    let work = || {
        let (mut copier, mut tally) = (Copier::new(source, target, database, &large), Tally::default());
        let next = || lock(&keys).next();
        while let Some(turn) = next()? {
            tally.add(copier.take(&turn, pass).inspect_err(|_| lock(&keys).end())?);
            counted(turn.len() as u64);
        }
        anyhow::Ok(tally)
    };
    thread::scope(|scope| {
        let mut tally = Tally::default();
        for worker in Vec::from_iter((0..WORKERS.min(database.keys)).map(|_| scope.spawn(work))) {
            tally.add(worker.join().expect("it does not panic")?);
        }
        Ok(tally)
    })
}

/// Removes what interrupted runs have left. One that is still at work notices, and begins its key again.
fn remove_drafts(target: &Server, database: i64) -> Result<()> {
    let mut drafts = Keys::of(target.link(database), Some(format!("{DRAFT_PREFIX}*")));
    while let Some(names) = drafts.next()? {
        patiently(|| drafts.link.ask::<()>(cmd("DEL").arg(&names)))?;
    }
    Ok(())
}

/// The keys of a database that no worker has taken.
struct Keys<'a> {
    link: Link<'a>,
    pattern: Option<String>,
    cursor: Option<u64>,
    found: Vec<Word>,
    last: Option<Word>,
    /// A tenant's cursors end when it moves. Its keys come in order, so the next scan can pass over those up to here.
    repeats_until: Option<Word>,
}

impl<'a> Keys<'a> {
    fn of(link: Link<'a>, pattern: Option<String>) -> Self {
        Self { link, pattern, cursor: Some(0), found: Vec::new(), last: None, repeats_until: None }
    }

    fn next(&mut self) -> Result<Option<Vec<Word>>> {
        while let Some(cursor) = self.cursor.take_if(|_| self.found.is_empty()) {
            let filter = self.pattern.as_ref().map(|it| ("MATCH", it));
            let scan =
                || self.link.ask::<(u64, _)>(cmd("SCAN").arg((cursor, "COUNT", KEYS_PER_SCAN, filter)));
            (self.cursor, self.found) = match patiently(scan) {
                Ok((next, keys)) => (Some(next).filter(|next| *next != 0), keys),
                Err(error) if cursor != 0 && matches!(error.downcast_ref(), Some(Trouble::LostCursor(_))) => {
                    self.repeats_until = self.last.clone();
                    (Some(0), Vec::new())
                }
                Err(error) => return Err(error),
            };
            self.found.retain(|key| Some(key) > self.repeats_until.as_ref());
            self.last = self.found.last().cloned().or(self.last.take());
        }
        let count = self.found.len().div_ceil(WORKERS / 4).min(KEYS_PER_TURN);
        Ok((count > 0).then(|| self.found.drain(..count).collect()))
    }

    fn end(&mut self) {
        (self.cursor, self.found) = (None, Vec::new());
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no worker panics")
}

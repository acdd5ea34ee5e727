//! Copying some keys of one database.
//!
//! A key appears in the target whole and with its lifetime, or not at all, so any step can be repeated. A small one is
//! written in a transaction. A large one is built as a **draft**, counted, and then renamed. Each try has a draft of its
//! own, which no other run and no late request can add to.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use redis::{Pipeline, cmd};

use super::{
    kind::{FIRST_PAGE_MEMBERS, Kind, PAGE_BYTES, Page, Pager, bytes_of},
    lock,
    print::{Members, Print, hash_of},
    server::{Database, Link, Server, Trouble, Word, patiently},
    stream,
};

pub const DRAFT_PREFIX: &str = "keelbox-partial-copy:";
/// A key is left out once the target has lost so many of its drafts.
const MAX_LOST_DRAFTS: usize = 3;
/// The target is asked for its time again, if its answer took longer than this.
const CLOCK_DOUBT: Duration = Duration::from_secs(1);
const CLOCK_TRIES: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error("the target dropped a part of it meanwhile, as a cache does when it is full")]
struct LostDraft;

/// A draft that is evicted or deleted begins afresh with its next write, and only its count shows that.
pub fn require_count(target: &mut Link, counter: &str, draft: &[u8], added: usize) -> Result<()> {
    ensure!(target.ask::<usize>(cmd(counter).arg(draft))? == added, LostDraft);
    Ok(())
}

#[derive(Default)]
pub struct Tally {
    pub copied: usize,
    pub failures: Vec<anyhow::Error>,
    pub prints: Vec<Print>,
}

impl Tally {
    pub fn add(&mut self, other: Self) {
        self.copied += other.copied;
        self.failures.extend(other.failures);
        self.prints.extend(other.prints);
    }

    /// `outcome` says whether the key was still there.
    fn note(&mut self, key: &[u8], outcome: Result<bool>) -> Result<()> {
        match outcome {
            Ok(is_copied) => self.copied += usize::from(is_copied),
            Err(error) if matches!(error.downcast_ref(), Some(Trouble::OfKey(_))) => {
                self.failures
                    .push(error.context(format!("cannot copy \"{:.200}\"", key.escape_ascii().to_string())));
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

struct Key<'a> {
    name: &'a [u8],
    /// As `TYPE` gives it.
    kind: String,
    /// See [`Print::ends`].
    ends: Option<[Instant; 2]>,
    /// The same in milliseconds by the target's clock, so that a write which is held up there lives no longer.
    ends_there: Option<u64>,
    database: i64,
}

impl Key<'_> {
    fn print(&self, value: u64) -> Print {
        Print {
            name: hash_of((self.database, self.name)),
            value: hash_of((&self.kind, value)),
            ends: self.ends,
        }
    }

    fn millis_left(&self) -> Option<u64> {
        self.ends.map(|[_, end]| end.saturating_duration_since(Instant::now()).as_millis() as u64 + 1)
    }

    /// Adds the commands of `write`, and the lifetime, as one transaction.
    fn at_once(&self, commands: &mut Pipeline, write: impl FnOnce(&mut Pipeline)) {
        write(commands.cmd("MULTI"));
        if let Some(millis) = self.ends_there {
            commands.cmd("PEXPIREAT").arg((self.name, millis));
        } else if let Some(millis) = self.millis_left() {
            commands.cmd("PEXPIRE").arg((self.name, millis));
        }
        commands.cmd("EXEC");
    }
}

/// Small keys that are to be written together.
#[derive(Default)]
struct Writes<'a> {
    commands: Pipeline,
    /// Each with the number of its commands.
    keys: Vec<(&'a [u8], usize)>,
    bytes: usize,
}

impl<'a> Writes<'a> {
    fn add(&mut self, key: &Key<'a>, kind: Kind, words: &[Word]) {
        let before = self.commands.len();
        if kind == Kind::String && key.ends.is_none() {
            kind.write(key.name, words, &mut self.commands);
        } else {
            key.at_once(&mut self.commands, |it| kind.write(key.name, words, it.cmd("DEL").arg(key.name)));
        }
        self.keys.push((key.name, self.commands.len() - before));
        self.bytes += bytes_of(words);
    }

    fn send(self, target: &mut Link, tally: &mut Tally) -> Result<()> {
        target.send(&self.commands)?;
        self.keys
            .into_iter()
            .try_for_each(|(key, commands)| tally.note(key, target.confirm(commands).map(|()| true)))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pass {
    Copy,
    /// The source is only read.
    Check,
}

pub struct Copier<'a> {
    source: Link<'a>,
    target: Link<'a>,
    database: Database,
    /// The large keys that any worker has begun. A scan can give a key twice.
    begun: &'a Mutex<BTreeSet<Word>>,
}

impl<'a> Copier<'a> {
    pub fn new(
        source: &'a Server,
        target: &'a Server,
        database: Database,
        begun: &'a Mutex<BTreeSet<Word>>,
    ) -> Self {
        Self { source: source.link(database.number), target: target.link(database.number), database, begun }
    }

    pub fn take(&mut self, names: &[Word], pass: Pass) -> Result<Tally> {
        let keys = patiently(|| self.describe(names))?;
        let (mut tally, large) = patiently(|| self.take_small(&keys, pass))?;
        for key in large {
            if !lock(self.begun).insert(key.name.to_vec()) {
                continue;
            }
            let value = match pass {
                Pass::Copy => self.copy_large(key),
                Pass::Check => patiently(|| self.read_large(key, None)),
            };
            tally.prints.extend(value.iter().flatten().map(|value| key.print(*value)));
            tally.note(key.name, value.map(|it| it.is_some()))?;
        }
        Ok(tally)
    }

    /// Leaves out those that have gone.
    fn describe<'k>(&mut self, names: &'k [Word]) -> Result<Vec<Key<'k>>> {
        let (mut questions, mut keys) = (Pipeline::new(), Vec::new());
        names.iter().for_each(|name| _ = questions.cmd("TYPE").arg(name).cmd("PTTL").arg(name));
        let asked = Instant::now();
        self.source.send(&questions)?;
        for name in names {
            let (kind, millis): (String, i64) = (self.source.receive()?, self.source.receive()?);
            let left = u64::try_from(millis).ok().map(Duration::from_millis);
            let (ends, database) =
                (left.map(|left| [asked + left, Instant::now() + left]), self.database.number);
            keys.extend((kind != "none" && millis >= -1).then_some(Key {
                name,
                kind,
                ends,
                ends_there: None,
                database,
            }));
        }
        if keys.iter().any(|key| key.ends.is_some())
            && let Some((asked, time)) = self.targets_time()
        {
            for key in &mut keys {
                let there = |end: Instant| {
                    (time + end.saturating_duration_since(asked))
                        .saturating_sub(asked.saturating_duration_since(end))
                };
                key.ends_there = key.ends.map(|[_, end]| there(end).as_millis() as u64 + 1);
            }
        }
        Ok(keys)
    }

    /// When the target was asked, and what its clock said. `None` if it will not tell, or is slow each time.
    fn targets_time(&mut self) -> Option<(Instant, Duration)> {
        for _ in 0..CLOCK_TRIES {
            let asked = Instant::now();
            match self.target.ask::<(u32, u32)>(&cmd("TIME")) {
                Ok(_) if asked.elapsed() > CLOCK_DOUBT => {}
                Ok((seconds, micros)) => {
                    return Some((
                        asked,
                        Duration::from_secs(seconds.into()) + Duration::from_micros(micros.into()),
                    ));
                }
                Err(_) => {}
            }
        }
        None
    }

    /// Takes the keys that fit in one page, and returns the others.
    fn take_small<'k>(&mut self, keys: &'k [Key<'k>], pass: Pass) -> Result<(Tally, Vec<&'k Key<'k>>)> {
        let (mut requests, mut asked, mut large) = (Pipeline::new(), Vec::new(), Vec::new());
        for key in keys {
            match Kind::named(&key.kind).filter(|kind| !self.may_have_expiring_fields(*kind)) {
                Some(kind) => {
                    requests.add_command(kind.request(key.name, 0, FIRST_PAGE_MEMBERS));
                    asked.push((key, kind));
                }
                None => large.push(key),
            }
        }
        self.source.send(&requests)?;
        let (mut writes, mut tally) = (Writes::default(), Tally::default());
        for (key, kind) in asked {
            match kind.receive(&mut self.source, 0, FIRST_PAGE_MEMBERS) {
                Ok(Page { words, next: None }) if words.is_empty() => {}
                Ok(Page { words, next: None }) if bytes_of(&words) <= PAGE_BYTES => {
                    tally.prints.push(key.print(Members::default().add(kind, &words).finish()));
                    if pass == Pass::Copy {
                        writes.add(key, kind, &words)
                    }
                }
                Err(error) if !matches!(error.downcast_ref(), Some(Trouble::OfKey(_))) => return Err(error),
                _ => large.push(key),
            }
            if writes.bytes >= PAGE_BYTES / 4 {
                std::mem::take(&mut writes).send(&mut self.target, &mut tally)?;
            }
        }
        writes.send(&mut self.target, &mut tally).map(|()| (tally, large))
    }

    fn copy_large(&mut self, key: &Key) -> Result<Option<u64>> {
        let mut drafts = Vec::new();
        for _ in 0..MAX_LOST_DRAFTS {
            let outcome = patiently(|| {
                self.remove(&drafts)?;
                let draft = format!("{DRAFT_PREFIX}{:016x}", RandomState::new().hash_one(key.name));
                drafts.push(draft.clone());
                self.copy_by(key, draft.as_bytes())
            });
            match outcome {
                Ok(Some(_)) if drafts.len() == 1 => {}
                Ok(_) => patiently(|| self.remove(&drafts))?,
                Err(_) => _ = self.remove(&drafts),
            }
            if !outcome.as_ref().is_err_and(|error| error.is::<LostDraft>()) {
                return outcome;
            }
        }
        bail!(Trouble::OfKey(LostDraft.to_string()))
    }

    fn remove(&mut self, drafts: &[String]) -> Result<()> {
        if drafts.is_empty() { Ok(()) } else { self.target.ask(cmd("DEL").arg(drafts)) }
    }

    fn copy_by(&mut self, key: &Key, draft: &[u8]) -> Result<Option<u64>> {
        let Some(value) = self.read_large(key, Some(draft))? else { return Ok(None) };
        let mut commands = Pipeline::new();
        key.at_once(&mut commands, |it| _ = it.cmd("RENAME").arg((draft, key.name)));
        self.target.run(&commands).map(|()| Some(value))
    }

    /// Reads a key, into a `draft` if there is one. Gives the hash of its value, unless it has gone.
    fn read_large(&mut self, key: &Key, draft: Option<&[u8]>) -> Result<Option<u64>> {
        let value = match Kind::named(&key.kind) {
            Some(kind) => self.read_members(key.name, kind, draft),
            None if key.kind == "stream" => stream::print(&mut self.source, key.name).and_then(|value| {
                draft.map_or(Ok(()), |it| stream::copy(&mut self.source, key.name, &mut self.target, it))?;
                Ok(Some(value))
            }),
            None => bail!(Trouble::OfKey(format!("Keelbox has no type like {:?}", key.kind))),
        };
        // The pages of a key that expires just stop, and a stream's give an error.
        let may_have_gone =
            value.as_ref().err().is_none_or(|error| matches!(error.downcast_ref(), Some(Trouble::OfKey(_))));
        if may_have_gone && !self.source.ask::<bool>(cmd("EXISTS").arg(key.name))? { Ok(None) } else { value }
    }

    fn read_members(&mut self, key: &[u8], kind: Kind, draft: Option<&[u8]>) -> Result<Option<u64>> {
        let (mut next, mut pager, mut members, mut added) = (Some(0), Pager::FIRST, Members::default(), 0);
        while let Some(from) = next {
            let page = pager.next(|members| {
                self.source.send(Pipeline::new().add_command(kind.request(key, from, members)))?;
                let page = kind.receive(&mut self.source, from, members)?;
                let bytes = bytes_of(&page.words);
                Ok((page, bytes))
            })?;
            if self.may_have_expiring_fields(kind) && !page.words.is_empty() {
                let fields = Vec::from_iter(page.words.iter().step_by(2));
                let left: Vec<i64> =
                    self.source.ask(cmd("HPTTL").arg((key, "FIELDS", fields.len(), fields)))?;
                if left.iter().any(|millis| *millis != -1) {
                    bail!(Trouble::OfKey(
                        "its fields have lifetimes of their own, which Keelbox lacks".into()
                    ));
                }
            }
            next = page.next;
            members.add(kind, &page.words);
            added += draft.map_or(Ok(page.words.len()), |it| kind.add(it, &page.words, &mut self.target))?;
        }
        draft.map_or(Ok(()), |it| require_count(&mut self.target, kind.counter(), it, added))?;
        Ok((added > 0).then(|| members.finish()))
    }

    fn may_have_expiring_fields(&self, kind: Kind) -> bool {
        kind == Kind::Hash && self.database.has_expiring_fields
    }
}

//! Commands about the server and the connection, most of which stock clients send unasked.

use std::{fmt::Display, time::Duration};

use bytes::Bytes;
use keelbox_chain::TenantName;
pub use keelbox_script::{REDIS_VERSION, VALKEY_VERSION};
use tokio::time::Instant;

use super::{
    keys::database,
    table::{self, Keys, MAX_KEY_BYTES, Spec, is, wrong_arity},
};
use crate::{
    conversation::astray::Astray,
    glob,
    message::{Scope, Subscriptions},
    reply::{Dialect, Reply, quote},
    stay::roll::Card,
};

const SETTINGS: [(&str, &str); 5] = [
    ("appendfsync", "always"),
    ("appendonly", "yes"),
    ("databases", "16"),
    ("maxmemory-policy", "noeviction"),
    ("save", ""),
];
/// The most settings, sections or commands that one request may ask about.
pub const MAX_NAMES: usize = 128;
const MAX_SETTING_PATTERN_BYTES: usize = 256;

/// What a client has said about itself.
pub struct Profile {
    pub id: i64,
    pub name: Option<Bytes>,
    /// Its library's name and version.
    pub library: [Option<Bytes>; 2],
    pub logs_in_like_go_redis: bool,
    pub database: u8,
    pub astray: Astray,
    pub subscriptions: Subscriptions,
    began: Instant,
}

impl Profile {
    pub fn new(id: i64, began: Instant) -> Self {
        Self {
            id,
            name: None,
            library: Default::default(),
            logs_in_like_go_redis: false,
            database: 0,
            astray: Astray::default(),
            subscriptions: Subscriptions::default(),
            began,
        }
    }

    /// Answers one of this module's commands.
    pub fn answer(
        &mut self,
        name: &str,
        arguments: &[Bytes],
        tenant: &TenantName,
        dialect: Dialect,
        now: Instant,
    ) -> Result<Reply, Reply> {
        Ok(match (name, arguments) {
            ("ping", []) => Reply::Status("PONG"),
            ("ping" | "echo", [text]) => Reply::string(text.clone()),
            ("select", [index]) => {
                self.database = database(index)?;
                Reply::OK
            }
            ("readonly", _) => Reply::OK,
            ("client", [verb]) if is(verb, "id") => Reply::Integer(self.id),
            ("client", [verb]) if is(verb, "getname") => Reply::String(self.name.clone()),
            ("client", [verb, name]) if is(verb, "setname") => {
                self.name = client_name(name)?;
                Reply::OK
            }
            ("client", [verb, field, text]) if is(verb, "setinfo") => {
                let index = ["lib-name", "lib-ver"].iter().position(|name| is(field, name));
                let unknown = || Reply::error(format_args!("ERR Unrecognized option '{}'", quote(field)));
                let index = index.ok_or_else(unknown)?;
                self.library[index] = label(text, quote(field))?;
                Reply::OK
            }
            ("client", [verb]) if is(verb, "info") => {
                Reply::Text(self.card(dialect, now).line(tenant, "client|info", Duration::ZERO))
            }
            ("client", [verb, ..]) if is(verb, "tracking") => Reply::error(
                "ERR unknown subcommand 'tracking' of 'client': a host could keep a client's cache stale, so turn that cache off",
            ),
            ("config", [verb, patterns @ ..]) if is(verb, "get") => config(patterns)?,
            ("command", []) => Reply::Array(table::all().map(describe).collect()),
            ("command", [verb]) if is(verb, "count") => Reply::count(table::all().count()),
            ("command", [verb, names @ ..]) if is(verb, "docs") => docs(names)?,
            ("client" | "config" | "command", [verb, ..]) => Reply::error(format_args!(
                "ERR unknown subcommand '{}' of '{name}', or wrong arguments for it",
                quote(verb)
            )),
            _ => wrong_arity(name),
        })
    }

    pub fn card(&self, dialect: Dialect, now: Instant) -> Card {
        Card {
            id: self.id,
            age_secs: (now - self.began).as_secs() as u32,
            names: [&self.name, &self.library[0], &self.library[1]].map(|it| it.clone().unwrap_or_default()),
            database: self.database,
            subscriptions: Scope::ALL.map(|scope| self.subscriptions.of(scope).len()),
            dialect,
            is_eager: false,
            pipelines: false,
            has_left: false,
        }
    }

    pub fn greeting(&self, dialect: Dialect) -> Reply {
        Reply::Map(vec![
            ("server", Reply::string("keelbox")),
            ("version", Reply::string(REDIS_VERSION)),
            ("proto", Reply::Integer(dialect as i64)),
            ("id", Reply::Integer(self.id)),
            ("mode", Reply::string("standalone")),
            ("role", Reply::string("master")),
            ("modules", Reply::Array(Vec::new())),
        ])
    }
}

/// An empty name removes the name.
pub fn client_name(name: &Bytes) -> Result<Option<Bytes>, Reply> {
    label(name, "Client names")
}

fn label(text: &Bytes, what: impl Display) -> Result<Option<Bytes>, Reply> {
    if text.len() > MAX_KEY_BYTES {
        return Err(Reply::error(format_args!("ERR the name is over its limit of {MAX_KEY_BYTES} bytes")));
    }
    if !text.iter().all(u8::is_ascii_graphic) {
        return Err(Reply::error(format_args!(
            "ERR {what} cannot contain spaces, newlines or special characters."
        )));
    }
    Ok((!text.is_empty()).then(|| text.clone()))
}

fn config(patterns: &[Bytes]) -> Result<Reply, Reply> {
    if !(1..=MAX_NAMES).contains(&patterns.len()) {
        return Err(wrong_arity("config|get"));
    }
    if patterns.iter().any(|pattern| pattern.len() > MAX_SETTING_PATTERN_BYTES) {
        return Err(Reply::error(format_args!(
            "ERR a pattern is over its limit of {MAX_SETTING_PATTERN_BYTES} bytes"
        )));
    }
    let patterns: Vec<_> = patterns.iter().map(|pattern| pattern.to_ascii_lowercase()).collect();
    let is_wanted = |name: &str| patterns.iter().any(|pattern| glob::matches(pattern, name.as_bytes()).0);
    let chosen = SETTINGS.into_iter().filter(|(name, _)| is_wanted(name));
    Ok(Reply::Map(chosen.map(|(name, value)| (name, Reply::string(value))).collect()))
}

fn describe(spec: &Spec) -> Reply {
    let (first, last, step) = match spec.keys {
        Keys::None | Keys::Counted | Keys::CountedSecond | Keys::Streams => (0, 0, 0),
        Keys::First | Keys::FirstAndCounted => (1, 1, 1),
        Keys::FirstTwo => (1, 2, 1),
        Keys::Second => (2, 2, 1),
        Keys::All => (1, -1, 1),
        Keys::AllButLast => (1, -2, 1),
        Keys::EveryOther => (1, -1, 2),
    };
    let head = [Reply::string(spec.name), Reply::Integer(spec.arity.into()), Reply::Array(Vec::new())];
    let unused_lists = std::iter::repeat_n(Reply::Array(Vec::new()), 4);
    Reply::Array(
        head.into_iter().chain([first, last, step].map(Reply::Integer)).chain(unused_lists).collect(),
    )
}

fn docs(names: &[Bytes]) -> Result<Reply, Reply> {
    if names.len() > MAX_NAMES {
        return Err(wrong_arity("command|docs"));
    }
    let named: Vec<_> = names.iter().filter_map(|name| table::named(name)).map(|spec| spec.name).collect();
    let entry = |spec: &Spec| {
        let fields = vec![("summary", Reply::string(spec.summary)), ("group", Reply::string("keelbox"))];
        (spec.name, Reply::Map(fields))
    };
    let chosen = table::all().filter(|spec| names.is_empty() || named.contains(&spec.name));
    Ok(Reply::Map(chosen.map(entry).collect()))
}

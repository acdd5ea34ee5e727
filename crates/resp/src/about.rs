//! Commands about the server and the connection, most of which stock clients send unasked.

use bytes::Bytes;

use crate::{
    glob,
    records::number,
    reply::{Dialect, Reply, quote},
    table::{self, COMMANDS, Keys, MAX_KEY_BYTES, Spec, is, wrong_arity},
};

/// Clients choose their features by these, so they name the releases whose replies are matched.
const REDIS_VERSION: &str = "7.2.4";
const VALKEY_VERSION: &str = "8.1.0";
const SETTINGS: [(&str, &str); 5] = [
    ("appendfsync", "always"),
    ("appendonly", "yes"),
    ("databases", "1"),
    ("maxmemory-policy", "noeviction"),
    ("save", ""),
];
const MAX_SETTING_PATTERNS: usize = 64;

/// What a client has said about itself.
pub struct Client {
    pub id: i64,
    pub name: Option<Bytes>,
}

impl Client {
    /// Answers one of this module's commands.
    pub fn answer(&mut self, name: &str, arguments: &[Bytes]) -> Result<Reply, Reply> {
        Ok(match (name, arguments) {
            ("ping", []) => Reply::Status("PONG"),
            ("ping" | "echo", [text]) => Reply::string(text.clone()),
            ("select", [index]) if number(index)? == 0 => Reply::OK,
            ("select", _) => Reply::error("ERR DB index is out of range"),
            ("readonly", _) => Reply::OK,
            ("info", sections) => info(sections),
            ("client", [verb]) if is(verb, "id") => Reply::Integer(self.id),
            ("client", [verb]) if is(verb, "getname") => Reply::String(self.name.clone()),
            ("client", [verb, name]) if is(verb, "setname") => {
                self.name = client_name(name)?;
                Reply::OK
            }
            ("client", [verb, field, _])
                if is(verb, "setinfo") && (is(field, "lib-name") || is(field, "lib-ver")) =>
            {
                Reply::OK
            }
            ("config", [verb, patterns @ ..]) if is(verb, "get") => config(patterns)?,
            ("command", []) => Reply::Array(COMMANDS.iter().map(describe).collect()),
            ("command", [verb]) if is(verb, "count") => Reply::count(COMMANDS.len()),
            ("command", [verb, names @ ..]) if is(verb, "docs") => docs(names),
            ("client" | "config" | "command", [verb, ..]) => Reply::error(format_args!(
                "ERR unknown subcommand '{}' of '{name}', or wrong arguments for it",
                quote(verb)
            )),
            _ => wrong_arity(name),
        })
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
    if name.len() > MAX_KEY_BYTES {
        return Err(Reply::error(format_args!(
            "ERR a client name is over its limit of {MAX_KEY_BYTES} bytes"
        )));
    }
    if !name.iter().all(u8::is_ascii_graphic) {
        return Err(Reply::error("ERR Client names cannot contain spaces, newlines or special characters."));
    }
    Ok((!name.is_empty()).then(|| name.clone()))
}

/// Nothing here depends on the tenant's data, so it need not wait for the ledger.
fn info(wanted: &[Bytes]) -> Reply {
    let server = format!(
        "redis_version:{REDIS_VERSION}\r\nvalkey_version:{VALKEY_VERSION}\r\nserver_name:keelbox\r\n\
         keelbox_version:{}\r\nredis_mode:standalone\r\nserver_mode:standalone",
        env!("CARGO_PKG_VERSION")
    );
    let sections = [
        ("Server", &*server),
        ("Memory", "maxmemory_policy:noeviction"),
        ("Persistence", "loading:0"),
        ("Replication", "role:master"),
        ("Cluster", "cluster_enabled:0"),
    ];
    let is_wanted = |name| {
        wanted.iter().any(|word| [name, "all", "default", "everything"].iter().any(|name| is(word, name)))
    };
    let chosen = sections.iter().filter(|(name, _)| wanted.is_empty() || is_wanted(name));
    Reply::Text(
        chosen.map(|(name, lines)| format!("# {name}\r\n{lines}\r\n")).collect::<Vec<_>>().join("\r\n"),
    )
}

fn config(patterns: &[Bytes]) -> Result<Reply, Reply> {
    if !(1..=MAX_SETTING_PATTERNS).contains(&patterns.len()) {
        return Err(wrong_arity("config|get"));
    }
    let patterns: Vec<_> = patterns.iter().map(|pattern| pattern.to_ascii_lowercase()).collect();
    let is_wanted = |name: &str| patterns.iter().any(|pattern| glob::matches(pattern, name.as_bytes()));
    let chosen = SETTINGS.into_iter().filter(|(name, _)| is_wanted(name));
    Ok(Reply::Map(chosen.map(|(name, value)| (name, Reply::string(value))).collect()))
}

fn describe(spec: &Spec) -> Reply {
    let (first, last, step) = match spec.keys {
        Keys::None => (0, 0, 0),
        Keys::First => (1, 1, 1),
        Keys::All => (1, -1, 1),
        Keys::EveryOther => (1, -1, 2),
    };
    let head = [Reply::string(spec.name), Reply::Integer(spec.arity.into()), Reply::Array(Vec::new())];
    let unused_lists = std::iter::repeat_n(Reply::Array(Vec::new()), 4);
    Reply::Array(
        head.into_iter().chain([first, last, step].map(Reply::Integer)).chain(unused_lists).collect(),
    )
}

fn docs(names: &[Bytes]) -> Reply {
    let named: Vec<_> = names.iter().filter_map(|name| table::named(name)).map(|spec| spec.name).collect();
    let entry = |spec: &Spec| {
        let fields = vec![("summary", Reply::string(spec.summary)), ("group", Reply::string("keelbox"))];
        (spec.name, Reply::Map(fields))
    };
    Reply::Map(
        COMMANDS.iter().filter(|spec| names.is_empty() || named.contains(&spec.name)).map(entry).collect(),
    )
}

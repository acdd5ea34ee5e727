//! The commands that exist, and the checks that apply before one runs or is queued.

use std::sync::LazyLock;

use bytes::Bytes;

use super::{
    Call, combining, expiry, hashes, info, keys, listing, lists, pubsub, scripts, sets, sort, sorted,
    streams, strings,
};
use crate::{
    keyspace::Result,
    message::Scope,
    parser::integer,
    reply::{Reply, quote},
};

pub const MAX_KEY_BYTES: usize = 1 << 10;

/// Which arguments are keys.
#[derive(Clone, Copy)]
pub enum Keys {
    None,
    First,
    FirstTwo,
    Second,
    All,
    AllButLast,
    EveryOther,
    /// A count, and so many keys.
    Counted,
    FirstAndCounted,
    /// One other word, a count, and so many keys.
    CountedSecond,
    /// The first half of what follows `STREAMS`.
    Streams,
}

impl Keys {
    /// The keys among a request's words.
    pub fn of(self, words: &[Bytes]) -> impl Iterator<Item = &Bytes> + Clone {
        let counted_at = |at: usize| {
            (at + 1, words.get(at).and_then(|count| integer(count)).unwrap_or(0).max(0) as usize, 1)
        };
        let (first, count, step) = match self {
            Self::None => (1, 0, 1),
            Self::First => (1, 1, 1),
            Self::FirstTwo => (1, 2, 1),
            Self::Second => (2, 1, 1),
            Self::All => (1, usize::MAX, 1),
            Self::EveryOther => (1, usize::MAX, 2),
            Self::Counted => counted_at(1),
            Self::CountedSecond => counted_at(2),
            Self::AllButLast => (1, words.len().saturating_sub(2), 1),
            // The count is short, and passes for one more key.
            Self::FirstAndCounted => (1, counted_at(2).1 + 2, 1),
            Self::Streams => {
                let (first, count) = streams::reading::keys_among(words);
                (first, count, 1)
            }
        };
        words.iter().skip(first).step_by(step).take(count)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Reads,
    /// If a key that it took to be alive had expired, what it wrote because of that has expired too.
    WritesInPlace,
    Writes,
}

/// What a command will read of each of its keys, so that the disk can be asked for a pipeline's at once.
#[derive(Clone, Copy)]
pub enum Fetch {
    /// Whether it exists, and its kind and expiry.
    Entry,
    /// Only its kind and expiry, if this says that the request replaces it whatever it holds. Otherwise its entry.
    MetaIf(fn(&[Bytes]) -> bool),
    Value,
    /// Every `step`th word from the third may be a member, and this gives the name of its entry.
    Members {
        step: usize,
        entry: fn(&Bytes) -> Bytes,
    },
}

/// What a conversation does with a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// The owner runs it in a transaction.
    Keys,
    /// The client's own host answers it.
    About,
    Select,
    Login,
    Quit,
    Multi,
    Exec,
    Discard,
    Watch,
    Unwatch,
    Subscription {
        scope: Scope,
        is_on: bool,
    },
    Receipt,
    Volumes,
}

type Run = fn(&mut Call, &[Bytes]) -> Result<Reply>;

pub struct Spec {
    pub name: &'static str,
    /// The number of words, the name included; negative for "at least".
    pub arity: i8,
    pub keys: Keys,
    pub effect: Effect,
    pub fetch: Fetch,
    /// What it does depends on the database that the client has chosen.
    pub touches_keys: bool,
    pub role: Role,
    /// Whether a request may have to wait for another client.
    pub may_block: fn(&[Bytes]) -> bool,
    /// `None` if the connection answers it without a transaction.
    pub run: Option<Run>,
    pub summary: &'static str,
}

impl Spec {
    const fn fetching(self, fetch: Fetch) -> Self {
        Self { fetch, ..self }
    }

    pub const fn fetching_members(self, step: usize, entry: fn(&Bytes) -> Bytes) -> Self {
        self.fetching(Fetch::Members { step, entry })
    }

    /// Whether a conversation can refuse it without looking at its words. It keeps the scripts that it refuses.
    pub fn is_plain(&self) -> bool {
        self.role == Role::Keys && self.name != "script" && !scripts::has(self)
    }

    pub const fn blocking(self) -> Self {
        Self { may_block: |_| true, ..self }
    }

    pub const fn about_the_server(self) -> Self {
        Self { touches_keys: false, ..self }
    }
}

pub const fn other(name: &'static str, arity: i8, keys: Keys, role: Role, summary: &'static str) -> Spec {
    Spec {
        name,
        arity,
        keys,
        role,
        may_block: |_| false,
        effect: Effect::Reads,
        fetch: Fetch::Entry,
        touches_keys: !matches!(keys, Keys::None),
        run: None,
        summary,
    }
}

pub const fn reads(name: &'static str, arity: i8, keys: Keys, run: Run, summary: &'static str) -> Spec {
    Spec { run: Some(run), touches_keys: true, ..other(name, arity, keys, Role::Keys, summary) }
}

pub const fn in_place(name: &'static str, arity: i8, keys: Keys, run: Run, summary: &'static str) -> Spec {
    Spec { effect: Effect::WritesInPlace, ..reads(name, arity, keys, run, summary) }
}

pub const fn writes(name: &'static str, arity: i8, keys: Keys, run: Run, summary: &'static str) -> Spec {
    Spec { effect: Effect::Writes, ..reads(name, arity, keys, run, summary) }
}

pub fn all() -> impl Iterator<Item = &'static Spec> {
    let groups = [
        COMMANDS,
        lists::COMMANDS,
        sets::COMMANDS,
        sorted::COMMANDS,
        sorted::ranges::COMMANDS,
        combining::COMMANDS,
        sort::COMMANDS,
        scripts::COMMANDS,
        pubsub::COMMANDS,
        streams::COMMANDS,
        streams::reading::COMMANDS,
        streams::groups::COMMANDS,
        streams::claims::COMMANDS,
        streams::info::COMMANDS,
    ];
    groups.into_iter().flatten()
}

/// Those on strings, hashes, keys and the connection.
#[rustfmt::skip]
static COMMANDS: &[Spec] = &[
    in_place("set", -3, Keys::First, strings::set, "Stores a value, perhaps on a condition or for a time.").fetching(Fetch::MetaIf(strings::only_replaces)),
    reads("get", 2, Keys::First, strings::get, "Reads a value.").fetching(Fetch::Value),
    in_place("del", -2, Keys::All, keys::del, "Deletes keys."),
    in_place("incr", 2, Keys::First, strings::incr, "Adds one to a number.").fetching(Fetch::Value),
    reads("mget", -2, Keys::All, strings::mget, "Reads several values at one instant.").fetching(Fetch::Value),
    writes("mset", -3, Keys::EveryOther, strings::mset, "Stores several values, all or none.").fetching(Fetch::MetaIf(|_| true)),
    in_place("hset", -4, Keys::First, hashes::hset, "Stores fields of a hash.").fetching_members(2, Bytes::clone),
    reads("hget", 3, Keys::First, hashes::hget, "Reads a field of a hash.").fetching_members(1, Bytes::clone),
    writes("setex", 4, Keys::First, strings::setex, "Stores a value for some seconds.").fetching(Fetch::MetaIf(|_| true)),
    in_place("expire", -3, Keys::First, expiry::expire, "Gives a key some seconds to live."),
    other("multi", 1, Keys::None, Role::Multi, "Begins a transaction."),
    other("exec", 1, Keys::None, Role::Exec, "Runs the transaction, all or none of it."),
    other("watch", -2, Keys::All, Role::Watch, "Makes the next transaction depend on keys staying as they are."),
    other("unwatch", 1, Keys::None, Role::Unwatch, "Forgets the watched keys."),
    other("discard", 1, Keys::None, Role::Discard, "Drops the transaction."),
    reads("exists", -2, Keys::All, keys::exists, "Counts how many of the keys exist."),
    in_place("unlink", -2, Keys::All, keys::del, "Deletes keys."),
    in_place("setnx", 3, Keys::First, strings::setnx, "Stores a value if the key has none."),
    writes("psetex", 4, Keys::First, strings::setex, "Stores a value for some milliseconds.").fetching(Fetch::MetaIf(|_| true)),
    writes("msetnx", -3, Keys::EveryOther, strings::msetnx, "Stores several values if none of the keys exists."),
    in_place("getset", 3, Keys::First, strings::getset, "Stores a value and gives the old one.").fetching(Fetch::Value),
    in_place("getex", -2, Keys::First, strings::getex, "Reads a value and changes when it expires.").fetching(Fetch::Value),
    in_place("getdel", 2, Keys::First, strings::getdel, "Reads a value and deletes it.").fetching(Fetch::Value),
    in_place("delifeq", 3, Keys::First, strings::delifeq, "Deletes a key if it has this value."),
    in_place("append", 3, Keys::First, strings::append, "Adds bytes to the end of a value.").fetching(Fetch::Value),
    reads("strlen", 2, Keys::First, strings::strlen, "Gives a value's length."),
    reads("getrange", 4, Keys::First, strings::getrange, "Reads a part of a value."),
    reads("substr", 4, Keys::First, strings::getrange, "Reads a part of a value."),
    in_place("setrange", 4, Keys::First, strings::setrange, "Overwrites a part of a value."),
    in_place("incrby", 3, Keys::First, strings::incr, "Adds to a number.").fetching(Fetch::Value),
    in_place("decr", 2, Keys::First, strings::decr, "Takes one from a number."),
    in_place("decrby", 3, Keys::First, strings::decr, "Subtracts from a number."),
    in_place("incrbyfloat", 3, Keys::First, strings::incrbyfloat, "Adds to a decimal number."),
    in_place("hmset", -4, Keys::First, hashes::hset, "Stores fields of a hash."),
    in_place("hsetnx", 4, Keys::First, hashes::hsetnx, "Stores a field that a hash does not have."),
    reads("hmget", -3, Keys::First, hashes::hmget, "Reads several fields of a hash.").fetching_members(1, Bytes::clone),
    reads("hgetall", 2, Keys::First, hashes::hgetall, "Reads a whole hash."),
    reads("hkeys", 2, Keys::First, hashes::hgetall, "Lists the fields of a hash."),
    reads("hvals", 2, Keys::First, hashes::hgetall, "Lists the values of a hash."),
    reads("hlen", 2, Keys::First, hashes::hlen, "Counts the fields of a hash."),
    reads("hexists", 3, Keys::First, hashes::hexists, "Says whether a hash has a field."),
    reads("hstrlen", 3, Keys::First, hashes::hstrlen, "Gives the length of a field's value."),
    in_place("hdel", -3, Keys::First, hashes::hdel, "Deletes fields of a hash.").fetching_members(1, Bytes::clone),
    in_place("hgetdel", -5, Keys::First, hashes::hgetdel, "Reads fields of a hash and deletes them."),
    in_place("hincrby", 4, Keys::First, hashes::hincrby, "Adds to a number in a hash.").fetching_members(2, Bytes::clone),
    in_place("hincrbyfloat", 4, Keys::First, hashes::hincrbyfloat, "Adds to a decimal number in a hash."),
    reads("hscan", -3, Keys::First, listing::hscan, "Lists a hash in order, a page at a time."),
    reads("hrandfield", -2, Keys::First, listing::hrandfield, "Picks fields of a hash."),
    in_place("pexpire", -3, Keys::First, expiry::expire, "Gives a key some milliseconds to live."),
    in_place("expireat", -3, Keys::First, expiry::expire, "Makes a key expire at a time in seconds."),
    in_place("pexpireat", -3, Keys::First, expiry::expire, "Makes a key expire at a time in milliseconds."),
    writes("persist", 2, Keys::First, expiry::persist, "Stops a key from expiring."),
    reads("ttl", 2, Keys::First, expiry::ttl, "Gives the seconds that a key has left."),
    reads("pttl", 2, Keys::First, expiry::ttl, "Gives the milliseconds that a key has left."),
    reads("expiretime", 2, Keys::First, expiry::ttl, "Gives the second at which a key expires."),
    reads("pexpiretime", 2, Keys::First, expiry::ttl, "Gives the millisecond at which a key expires."),
    reads("time", 1, Keys::None, expiry::time, "Gives the ledger's time.").about_the_server(),
    reads("type", 2, Keys::First, keys::type_of, "Gives a key's type."),
    reads("touch", -2, Keys::All, keys::exists, "Counts how many of the keys exist."),
    writes("rename", 3, Keys::FirstTwo, keys::rename, "Moves a value to another key."),
    writes("renamenx", 3, Keys::FirstTwo, keys::rename, "Moves a value to a key that has none."),
    writes("copy", -3, Keys::FirstTwo, keys::copy, "Copies a value to another key."),
    reads("scan", -2, Keys::None, listing::scan, "Lists keys in order, a page at a time."),
    reads("keys", 2, Keys::None, listing::keys, "Lists all the keys that match a pattern."),
    reads("randomkey", 1, Keys::None, listing::randomkey, "Picks a key."),
    reads("dbsize", 1, Keys::None, keys::dbsize, "Counts the tenant's keys."),
    writes("move", 3, Keys::First, keys::move_key, "Moves a key to another database."),
    writes("swapdb", 3, Keys::None, keys::swapdb, "Exchanges the keys of two databases."),
    writes("flushdb", -1, Keys::None, keys::flush, "Deletes all the keys of a database."),
    writes("flushall", -1, Keys::None, keys::flush, "Deletes all the tenant's keys."),
    reads("info", -1, Keys::None, info::info, "Describes the server and the tenant.").about_the_server(),
    other("keelbox.receipt", 1, Keys::None, Role::Receipt, "Gives the signed record that covers the writes so far."),
    other("keelbox.volumes", 2, Keys::None, Role::Volumes, "Turns the connection over to the protocol of `keelbox run`."),
    other("ping", -1, Keys::None, Role::About, "Tests the connection."),
    other("echo", 2, Keys::None, Role::About, "Repeats its argument."),
    other("auth", -2, Keys::None, Role::Login, "Binds the connection to a tenant."),
    other("hello", -1, Keys::None, Role::Login, "Chooses RESP2 or RESP3, and may log in."),
    other("quit", -1, Keys::None, Role::Quit, "Closes the connection after its last reply."),
    other("client", -2, Keys::None, Role::About, "Names and describes the connection, or lists the tenant's."),
    other("select", 2, Keys::None, Role::Select, "Selects a database."),
    other("readonly", 1, Keys::None, Role::About, "Changes nothing: only the owner serves reads."),
    other("command", -1, Keys::None, Role::About, "Describes the commands."),
    other("config", -2, Keys::None, Role::About, "Reads the settings that tools ask for."),
];

pub fn named(name: &[u8]) -> Option<&'static Spec> {
    /// Few names share their length and their first letter.
    fn shape(name: &[u8]) -> usize {
        usize::from(name.first().map_or(0, |letter| letter % 32)) * 8 + name.len() % 8
    }
    static BY_SHAPE: LazyLock<[Vec<&Spec>; 256]> = LazyLock::new(|| {
        std::array::from_fn(|index| all().filter(|spec| shape(spec.name.as_bytes()) == index).collect())
    });
    BY_SHAPE[shape(name)].iter().copied().find(|spec| is(name, spec.name))
}

/// Finds the request's command, and checks its number of arguments and the length of its keys.
pub fn find(words: &[Bytes]) -> Result<&'static Spec, Reply> {
    let spec = named(&words[0]).ok_or_else(|| unknown(words))?;
    if !fits_arity(spec.arity, words) {
        return Err(wrong_arity(spec.name));
    }
    if spec.role == Role::About && spec.name == "client" && is(&words[1], "list") {
        return Ok(&super::clients::LIST);
    }
    spec.keys.of(words).try_for_each(check_key).map(|()| spec)
}

pub fn fits_arity(arity: i8, words: &[Bytes]) -> bool {
    let least = usize::from(arity.unsigned_abs());
    words.len() == least || arity < 0 && words.len() > least
}

pub fn check_key(key: &Bytes) -> Result<(), Reply> {
    if key.len() > MAX_KEY_BYTES {
        return Err(Reply::error(format_args!("ERR a key is over its limit of {MAX_KEY_BYTES} bytes")));
    }
    Ok(())
}

pub fn wrong_arity(name: &str) -> Reply {
    Reply::error(format_args!("ERR wrong number of arguments for '{name}' command"))
}

pub fn syntax_error() -> Reply {
    Reply::error("ERR syntax error")
}

/// Whether `word` is the option or subcommand `name`, in any case.
pub fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

fn unknown(words: &[Bytes]) -> Reply {
    if ["fcall", "fcall_ro", "function"].iter().any(|name| is(&words[0], name)) {
        return Reply::error(format_args!(
            "ERR unknown command '{}': this port has no functions. For that, run Valkey \
             itself under `keelbox run`, which keeps the same promise",
            quote(&words[0])
        ));
    }
    let mut arguments = String::new();
    for word in &words[1..] {
        let Some(room @ 1..) = 128_usize.checked_sub(arguments.len()) else { break };
        arguments += &format!("'{}' ", quote(&word[..word.len().min(room)]));
    }
    Reply::error(format_args!(
        "ERR unknown command '{}', with args beginning with: {arguments}",
        quote(&words[0])
    ))
}

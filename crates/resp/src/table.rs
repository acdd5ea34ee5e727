//! The commands that exist, and the checks that apply before one runs or is queued.

use bytes::Bytes;

use crate::reply::{Reply, quote};

pub const MAX_KEY_BYTES: usize = 1 << 10;

/// Which arguments are keys.
#[derive(Clone, Copy)]
pub enum Keys {
    None,
    First,
    All,
    EveryOther,
}

pub struct Spec {
    pub name: &'static str,
    /// The number of words, the name included; negative for "at least".
    pub arity: i8,
    pub keys: Keys,
    pub summary: &'static str,
}

const fn spec(name: &'static str, arity: i8, keys: Keys, summary: &'static str) -> Spec {
    Spec { name, arity, keys, summary }
}

/// The busiest come first, as this is searched in order.
pub static COMMANDS: &[Spec] = &[
    spec("set", -3, Keys::First, "Stores a value, perhaps on a condition."),
    spec("get", 2, Keys::First, "Reads a value."),
    spec("del", -2, Keys::All, "Deletes keys."),
    spec("incr", 2, Keys::First, "Adds one to a number."),
    spec("mget", -2, Keys::All, "Reads several values at one instant."),
    spec("mset", -3, Keys::EveryOther, "Stores several values, all or none."),
    spec("multi", 1, Keys::None, "Begins a transaction."),
    spec("exec", 1, Keys::None, "Runs the transaction, all or none of it."),
    spec("watch", -2, Keys::All, "Makes the next transaction depend on keys staying as they are."),
    spec("unwatch", 1, Keys::None, "Forgets the watched keys."),
    spec("discard", 1, Keys::None, "Drops the transaction."),
    spec("exists", -2, Keys::All, "Counts how many of the keys exist."),
    spec("unlink", -2, Keys::All, "Deletes keys."),
    spec("setnx", 3, Keys::First, "Stores a value if the key has none."),
    spec("getdel", 2, Keys::First, "Reads a value and deletes it."),
    spec("append", 3, Keys::First, "Adds bytes to the end of a value."),
    spec("strlen", 2, Keys::First, "Gives a value's length."),
    spec("incrby", 3, Keys::First, "Adds to a number."),
    spec("decr", 2, Keys::First, "Takes one from a number."),
    spec("decrby", 3, Keys::First, "Subtracts from a number."),
    spec("scan", -2, Keys::None, "Lists keys in order, a page at a time."),
    spec("dbsize", 1, Keys::None, "Counts the tenant's keys."),
    spec("type", 2, Keys::First, "Gives a key's type."),
    spec("keelbox.receipt", 1, Keys::None, "Gives the signed record that covers the writes so far."),
    spec("keelbox.volumes", 2, Keys::None, "Turns the connection over to the protocol of `keelbox run`."),
    spec("ping", -1, Keys::None, "Tests the connection."),
    spec("echo", 2, Keys::None, "Repeats its argument."),
    spec("auth", -2, Keys::None, "Binds the connection to a tenant."),
    spec("hello", -1, Keys::None, "Chooses RESP2 or RESP3, and may log in."),
    spec("quit", -1, Keys::None, "Closes the connection after its last reply."),
    spec("info", -1, Keys::None, "Describes the server."),
    spec("client", -2, Keys::None, "Names the connection."),
    spec("select", 2, Keys::None, "Selects database 0, the only one."),
    spec("readonly", 1, Keys::None, "Changes nothing: only the owner serves reads."),
    spec("command", -1, Keys::None, "Describes the commands."),
    spec("config", -2, Keys::None, "Reads the settings that tools ask for."),
];

pub fn named(name: &[u8]) -> Option<&'static Spec> {
    COMMANDS.iter().find(|spec| spec.name.as_bytes().eq_ignore_ascii_case(name))
}

/// Finds the request's command, and checks its number of arguments and the length of its keys.
pub fn find(words: &[Bytes]) -> Result<&'static Spec, Reply> {
    let spec = named(&words[0]).ok_or_else(|| unknown(words))?;
    let least = usize::from(spec.arity.unsigned_abs());
    if words.len() < least || (spec.arity > 0 && words.len() > least) {
        return Err(wrong_arity(spec.name));
    }
    let (count, step) = match spec.keys {
        Keys::None => (0, 1),
        Keys::First => (1, 1),
        Keys::All => (usize::MAX, 1),
        Keys::EveryOther => (usize::MAX, 2),
    };
    if words[1..].iter().step_by(step).take(count).any(|key| key.len() > MAX_KEY_BYTES) {
        return Err(Reply::error(format_args!("ERR a key is over its limit of {MAX_KEY_BYTES} bytes")));
    }
    Ok(spec)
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

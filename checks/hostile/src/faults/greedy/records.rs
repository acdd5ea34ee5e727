//! Abuse of the Redis protocol.

use super::abuse::{Abuse, Login, Then, up_to};
use crate::client::Dialler;
use crate::client::records::{Connection, Frame, show};
use anyhow::{Result, ensure};
use rand::{Rng, RngCore, rngs::StdRng, seq::IndexedRandom};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const LARGE_VALUES: usize = 60;
const LONG_KEYS: usize = 100;
/// Every connection sends the same bytes, so this bounds our own memory.
const MAX_REQUEST_BYTES: usize = 60 * MIB;

/// Commands to fill in at random: `k` is a key, `v` a value, `n` a number and `p` a pattern. A word that ends
/// in `...` is repeated.
const FORMS: &[&str] = &[
    "GET k",
    "SET k v GET",
    "SET k v PX n",
    "APPEND k v",
    "GETDEL k",
    "GETRANGE k 0 n",
    "SETRANGE k n v",
    "INCRBYFLOAT k n",
    "MGET k...",
    "MSET kv...",
    "EXISTS k...",
    "DEL k...",
    "WATCH k...",
    "COPY k k REPLACE",
    "RENAME k k",
    "HSET hash kv...",
    "HGETALL hash",
    "HRANDFIELD hash -n WITHVALUES",
    "HSCAN hash 0 MATCH p COUNT n",
    "RPUSH list v...",
    "LRANGE list 0 n",
    "LREM list 0 v",
    "SORT list BY * GET * ALPHA",
    "SADD set k...",
    "SADD set v...",
    "SRANDMEMBER set -n",
    "SSCAN set 0 MATCH p COUNT n",
    "ZADD zset nk...",
    "ZRANDMEMBER zset -n WITHSCORES",
    "ZUNIONSTORE k 2 zset set",
    "XADD stream * k v",
    "XREVRANGE stream + -",
    "EVAL repeat\tuntil(false) 0",
    "EVAL repeat\tredis.call('incr','n')until(false) 0",
    "EVAL ARGV[1]:find('.-.-.-b') 0 v",
    "EVAL return(ARGV[1]:rep(ARGV[2])) 0 v n",
    "EVAL return(redis.call('mget',unpack(ARGV))) 0 k...",
    "SCAN 0 MATCH p COUNT n",
    "KEYS p",
    "CONFIG GET p...",
    "ECHO v",
    "CLIENT SETNAME v",
    "DBSIZE",
    "INFO",
    "COMMAND DOCS",
    "KEELBOX.RECEIPT",
];

fn large(index: usize) -> String {
    format!("large-{}", index % LARGE_VALUES)
}

fn long_key(index: usize) -> String {
    format!("{:a>KIB$}", index % LONG_KEYS)
}

/// Matches nothing, and makes a backtracking matcher try every place.
fn hard_pattern(bytes: usize) -> String {
    format!("*{}b", "a".repeat(bytes))
}

fn encode(words: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let (mut body, mut count) = (Vec::new(), 0);
    for word in words {
        let word = word.as_ref();
        body.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
        count += 1;
    }
    [format!("*{count}\r\n").into_bytes(), body].concat()
}

fn transaction(commands: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    [encode(["MULTI"]), commands.into_iter().flatten().collect(), encode(["EXEC"])].concat()
}

/// Stores what makes small requests costly: large values, and long keys.
pub async fn stock(dialler: &Dialler, address: &str, login: &Login) -> Result<()> {
    let (mut connection, _) = Connection::login(dialler, address, &login.name, &login.secret).await?;
    let value = "v".repeat(MIB - 64 * KIB);
    let keys = (0..LARGE_VALUES).map(|index| (large(index), value.as_str()));
    let pairs: Vec<_> = keys.chain((0..LONG_KEYS).map(|index| (long_key(index), "v"))).collect();
    for pairs in pairs.chunks(10) {
        let words: Vec<_> = pairs.iter().flat_map(|(key, value)| [key.as_str(), value]).collect();
        let reply = connection.say(&[&["MSET"], &words[..]].concat()).await?;
        ensure!(matches!(reply, Frame::SimpleString(_)), "{}", show(&reply));
    }
    Ok(())
}

pub fn draw(rng: &mut StdRng, address: &str, login: &Login) -> Abuse {
    let kind = rng.random_range(0..16);
    if kind == 0 {
        return stranger(rng, address);
    }
    let every_large = || (0..LARGE_VALUES).map(large);
    let (name, connections, request) = match kind {
        1 => {
            let scan = encode(["SCAN", "0", "MATCH", &hard_pattern(500), "COUNT", "1000"]);
            ("a transaction of costly SCANs".into(), 16, transaction(vec![scan; 600]))
        }
        2 => ("CONFIG GET of a huge pattern".into(), 16, encode(["CONFIG", "GET", &hard_pattern(MIB - 2)])),
        3 => {
            let appends = every_large().map(|key| encode(["APPEND", &key, "x"]));
            ("a transaction of APPENDs to large values".into(), 300, transaction(appends))
        }
        4 => ("MGET of large values".into(), 300, encode(["MGET".into()].into_iter().chain(every_large()))),
        5 => {
            let write = encode(["MSET", "tiny", "x", &large(0), &"v".repeat(MIB)]);
            ("small reads out of large commits".into(), 100, [write, encode(["GET", "tiny"])].concat())
        }
        6 => {
            let mut request = encode(["MSET".into()].into_iter().chain(vec!["v".repeat(KIB); 50_000]));
            request.pop();
            ("a large request that never ends".into(), 100, request)
        }
        7 => ("idle connections".into(), 3000, encode(["PING"])),
        _ => {
            let (form, times) = (FORMS.choose(rng).expect("not empty"), up_to(rng, 2000));
            let command = fill_in(rng, form);
            let times = times.min(MAX_REQUEST_BYTES / command.len()).max(1);
            let name = format!("{times} x `{form}` of {} bytes", command.len());
            match rng.random() {
                true => (format!("a transaction of {name}"), 200, transaction(vec![command; times])),
                false => (name, 200, command.repeat(times)),
            }
        }
    };
    let abuse = Abuse::new(rng, name, address, connections, request);
    let then = match kind {
        6 | 7 => Then::Stalls,
        _ if rng.random_ratio(1, 6) => Then::HangsUp,
        _ => Then::Repeats,
    };
    Abuse { opening: encode(["AUTH", &login.name, &login.secret]).into(), then, ..abuse }
}

fn fill_in(rng: &mut StdRng, form: &str) -> Vec<u8> {
    let (keys, value, pattern) = (rng.random_range(0..3), up_to(rng, MIB), up_to(rng, 64 * KIB));
    let word = |rng: &mut StdRng, kind: char| match (kind, keys) {
        ('k', 0) => large(rng.next_u32() as usize),
        ('k', 1) => long_key(rng.next_u32() as usize),
        ('k', _) => format!("{:x}", rng.next_u64()),
        ('v', _) => "v".repeat(value),
        ('p', _) => hard_pattern(pattern),
        _ => up_to(rng, MIB).to_string(),
    };
    let mut words: Vec<String> = Vec::new();
    for part in form.split(' ') {
        match (part, part.strip_suffix("...")) {
            ("k" | "v" | "p" | "n", _) => words.extend(part.chars().map(|kind| word(rng, kind))),
            ("-n", _) => words.push(format!("-{}", word(rng, 'n'))),
            (_, Some(kinds)) => {
                let mut bytes = 0;
                for _ in 0..up_to(rng, 100_000) {
                    let more: Vec<_> = kinds.chars().map(|kind| word(rng, kind)).collect();
                    bytes += more.iter().map(String::len).sum::<usize>();
                    words.extend(more);
                    if bytes > MAX_REQUEST_BYTES {
                        break;
                    }
                }
            }
            _ => words.push(part.into()),
        }
    }
    encode(words)
}

fn stranger(rng: &mut StdRng, address: &str) -> Abuse {
    let unfinished = encode(vec!["w".repeat(4 * KIB); 10])[..39 * KIB].to_vec();
    let (name, tls, request, then) = match rng.random_range(0..4) {
        0 => ("strangers with unfinished logins", true, unfinished, Then::Stalls),
        1 => ("strangers that guess secrets", true, encode(["AUTH", "t00000", "guess"]), Then::Repeats),
        2 => ("strangers that only shake hands", true, Vec::new(), Then::HangsUp),
        _ => ("strangers with unfinished handshakes", false, unfinished_handshake(), Then::Stalls),
    };
    Abuse { tls, then, ..Abuse::new(rng, name.into(), address, 4000, request) }
}

/// Three full TLS records of a ClientHello that says it needs four.
fn unfinished_handshake() -> Vec<u8> {
    let mut hello = vec![0; 48 * KIB];
    hello[..4].copy_from_slice(&[1, 0, 0xff, 0]);
    hello.chunks(16 * KIB).flat_map(|record| [&[22, 3, 1, 0x40, 0], record].concat()).collect()
}

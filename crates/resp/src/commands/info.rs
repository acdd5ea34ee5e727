//! `INFO`: this host's uptime and this tenant's figures, and nothing of its neighbours'.

use bytes::Bytes;
use keelbox_enclave::Space;

use super::{
    Call,
    about::{MAX_NAMES, REDIS_VERSION, VALKEY_VERSION},
    table::is,
};
use crate::{keyspace::Result, reply::Reply};

const SECTIONS: [&str; 7] =
    ["Server", "Clients", "Memory", "Persistence", "Replication", "Cluster", "Keyspace"];

pub fn info(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let asks_for = |name| words[1..].iter().take(MAX_NAMES).any(|word| is(word, name));
    let wants_all = words.len() == 1 || ["all", "default", "everything"].into_iter().any(asks_for);
    let mut sections = Vec::new();
    for name in SECTIONS.into_iter().filter(|name| wants_all || asks_for(name)) {
        let lines: String = lines(call, name)?.iter().map(|line| format!("{line}\r\n")).collect();
        sections.push(format!("# {name}\r\n{lines}"));
    }
    call.room.take(Reply::Text(sections.join("\r\n")))
}

fn lines(call: &mut Call, section: &str) -> Result<Vec<String>> {
    Ok(match section {
        "Server" => {
            let uptime = call.server_began.elapsed().as_secs();
            vec![
                format!("redis_version:{REDIS_VERSION}"),
                format!("valkey_version:{VALKEY_VERSION}"),
                "server_name:keelbox".into(),
                format!("keelbox_version:{}", env!("CARGO_PKG_VERSION")),
                "redis_mode:standalone".into(),
                "server_mode:standalone".into(),
                format!("uptime_in_seconds:{uptime}"),
                format!("uptime_in_days:{}", uptime / (24 * 3600)),
            ]
        }
        "Clients" => vec![format!("connected_clients:{}", call.room.share().connections())],
        "Memory" => vec![
            format!("used_memory:{}", call.keys.txn.used_bytes()?),
            format!("maxmemory:{}", call.keys.txn.quota_bytes()),
            "maxmemory_policy:noeviction".into(),
        ],
        "Persistence" => vec!["loading:0".into()],
        "Replication" => vec!["role:master".into()],
        "Cluster" => vec!["cluster_enabled:0".into()],
        _ => {
            let mut lines = Vec::new();
            for database in call.keys.txn.databases_with(Space::Records) {
                let (keys, expiring) = call.keys.within(database, |keys| keys.count())?;
                lines.extend(
                    (keys > 0).then(|| format!("db{database}:keys={keys},expires={expiring},avg_ttl=0")),
                );
            }
            lines
        }
    })
}

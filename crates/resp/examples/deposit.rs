//! Adds to a balance exactly once, however often the request is repeated: `deposit ID AMOUNT`

use std::{env, fs, thread, time::Duration};

use anyhow::{Context, Result};
use redis::{
    Client, Commands, Connection, IntoConnectionInfo, RedisConnectionInfo, RedisError, TlsCertificates,
};

fn client() -> Result<Client> {
    let address = format!("rediss://{}:{}", env::var("KEELBOX_HOST")?, env::var("KEELBOX_PORT")?);
    let login = RedisConnectionInfo::default()
        .set_username(env::var("KEELBOX_TENANT")?)
        .set_password(env::var("KEELBOX_SECRET")?);
    let tls = TlsCertificates { client_tls: None, root_cert: Some(fs::read(env::var("KEELBOX_CA")?)?) };
    Ok(Client::build_with_tls(address.into_connection_info()?.set_redis_settings(login), tls)?)
}

/// The account holds the balance and the last deposit's id. Each earlier id has a key of its own.
fn deposit(connection: &mut Connection, id: &str, amount: i64) -> Result<i64> {
    loop {
        let (old, is_paid): (Option<String>, bool) = connection.mget(&["account", &format!("paid:{id}")])?;
        let (balance, last_id) = old.as_deref().and_then(|old| old.split_once(' ')).unwrap_or(("0", ""));
        let balance: i64 = balance.parse()?;
        if is_paid || last_id == id {
            return Ok(balance);
        }
        if !last_id.is_empty() {
            let () = connection.set(format!("paid:{last_id}"), 1)?;
        }
        let new = format!("{} {id}", balance + amount);
        let condition = old.as_deref().map_or(vec!["NX"], |old| vec!["IFEQ", old]);
        if redis::cmd("SET").arg("account").arg(new).arg(condition).query::<bool>(connection)? {
            return Ok(balance + amount);
        }
    }
}

fn is_passing(error: &RedisError) -> bool {
    let is_refused = error.detail().is_some_and(|rest| rest.starts_with("REFUSED "));
    error.is_io_error()
        || !is_refused && matches!(error.code(), Some("LOADING" | "TRYAGAIN" | "FENCED" | "UNKNOWN"))
}

fn main() -> Result<()> {
    let argument = |index| env::args().nth(index).context("usage: deposit ID AMOUNT");
    let (client, id, amount) = (client()?, argument(1)?, argument(2)?.parse()?);
    let attempt = || deposit(&mut client.get_connection()?, &id, amount);
    for _ in 0..30 {
        match attempt() {
            Err(error) if error.downcast_ref().is_some_and(is_passing) => {
                thread::sleep(Duration::from_millis(500))
            }
            outcome => return outcome.map(|balance| println!("{balance}")),
        }
    }
    anyhow::bail!("the tenant is out of reach: run this again with the same id")
}

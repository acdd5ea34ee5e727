//! `AUTH` and `HELLO`.

use bytes::Bytes;
use keelbox_chain::TenantName;
use keelbox_enclave::{Client, Error, Session};
use tokio::time::{Instant, sleep};

use crate::{
    Server,
    commands::{
        about::{Profile, client_name},
        table::{is, syntax_error},
    },
    library::GO_REDIS_LOGIN,
    parser::integer,
    relay::{Found, SEARCH_LIMIT, SEARCH_PAUSE, Script, Search, Upstream},
    reply::{Dialect, Reply, quote},
};

#[derive(Default)]
pub struct Login {
    /// A tenant's name and secret.
    pub credentials: Option<(Bytes, Bytes)>,
    pub dialect: Option<Dialect>,
    pub client_name: Option<Option<Bytes>>,
    is_like_go_redis: bool,
}

impl Login {
    pub fn is_one(command: &[u8]) -> bool {
        is(command, "auth") || is(command, "hello")
    }

    /// `words` are those of an `AUTH` or a `HELLO`.
    pub fn parse(words: &[Bytes]) -> Result<Self, Reply> {
        let login = if is(&words[0], "hello") { Self::hello(&words[1..]) } else { Self::auth(&words[1..]) }?;
        let is_like_go_redis = words.iter().step_by(2).take(2).eq(&GO_REDIS_LOGIN);
        Ok(Self { is_like_go_redis, ..login })
    }

    /// Gives a connection what a login that has been accepted asks for.
    pub fn apply(self, dialect: &mut Dialect, profile: &mut Profile) {
        *dialect = self.dialect.unwrap_or(*dialect);
        profile.name = self.client_name.unwrap_or(profile.name.take());
        profile.logs_in_like_go_redis |= self.is_like_go_redis;
    }

    fn auth(arguments: &[Bytes]) -> Result<Self, Reply> {
        match arguments {
            [name, secret] => {
                Ok(Self { credentials: Some((name.clone(), secret.clone())), ..Self::default() })
            }
            [_] => {
                Err(Reply::error("WRONGPASS give the tenant's name as the user name: AUTH <tenant> <secret>"))
            }
            _ => Err(syntax_error()),
        }
    }

    fn hello(arguments: &[Bytes]) -> Result<Self, Reply> {
        let Some((version, mut options)) = arguments.split_first() else { return Ok(Self::default()) };
        let dialect = match integer(version) {
            Some(2) => Dialect::Resp2,
            Some(3) => Dialect::Resp3,
            Some(_) => return Err(Reply::error("NOPROTO unsupported protocol version")),
            None => return Err(Reply::error("ERR Protocol version is not an integer or out of range")),
        };
        let mut login = Self { dialect: Some(dialect), ..Self::default() };
        loop {
            options = match options {
                [] => return Ok(login),
                [option, name, secret, rest @ ..] if is(option, "auth") => {
                    login.credentials = Some((name.clone(), secret.clone()));
                    rest
                }
                [option, name, rest @ ..] if is(option, "setname") => {
                    login.client_name = Some(client_name(name)?);
                    rest
                }
                [option, ..] => {
                    return Err(Reply::error(format_args!(
                        "ERR Syntax error in HELLO option '{}'",
                        quote(option)
                    )));
                }
            };
        }
    }
}

pub enum Admitted {
    Here(Session),
    Relayed(TenantName, Box<Upstream>),
}

/// Checks the credentials, here or at the owner. `request` is the whole command that carried them, or `None` if
/// this connection must not be relayed.
pub async fn admit(
    server: &Server,
    client: &Client,
    name: &[u8],
    secret: &[u8],
    request: Option<&[Bytes]>,
) -> Result<Admitted, Reply> {
    let failure = |error| Reply::failure(&error, false);
    let name: Option<TenantName> = str::from_utf8(name).ok().and_then(|name| name.parse().ok());
    let name = name.ok_or(Error::NoSuchTenant).map_err(failure)?;
    let Some(request) = request else {
        let tenant = server.enclave.tenant(&name).await.map_err(failure)?;
        return tenant.login(secret).await.map(Admitted::Here).map_err(failure);
    };
    let (login, began) = (&Script::of(request), Instant::now());
    loop {
        let tenant = match (Search { server, client, name: &name, login, billed: None }).run(None).await? {
            Found::Here(tenant) => tenant,
            Found::Relayed(upstream) => return Ok(Admitted::Relayed(name, upstream)),
        };
        match tenant.login(secret).await {
            // An idle owner may learn only from this login that it has been replaced.
            Err(Error::Fenced(_)) if !tenant.is_dead_end() && began.elapsed() < SEARCH_LIMIT => {
                sleep(SEARCH_PAUSE).await
            }
            session => return session.map(Admitted::Here).map_err(failure),
        }
    }
}

//! `CLIENT LIST`, the one subcommand of `CLIENT` that the tenant's owner answers.

use bytes::Bytes;
use keelbox_enclave::KEY_WORK;

use super::{
    Call,
    about::MAX_NAMES,
    error,
    table::{Keys, Spec, is, reads, syntax_error},
};
use crate::{
    keyspace::Result,
    parser::integer,
    reply::{Reply, quote},
    stay::roll::Card,
};

pub static LIST: Spec =
    reads("client", -2, Keys::None, list, "Lists the tenant's connections.").about_the_server();

enum Filter {
    All,
    Subscribers(bool),
    Ids(Vec<i64>),
}

impl Filter {
    fn parse(words: &[Bytes]) -> Result<Self, Reply> {
        match words {
            [] => Ok(Self::All),
            [option, kind] if is(option, "type") => match () {
                () if is(kind, "normal") || is(kind, "pubsub") => Ok(Self::Subscribers(is(kind, "pubsub"))),
                () if ["master", "primary", "replica", "slave"].iter().any(|it| is(kind, it)) => {
                    Ok(Self::Ids(Vec::new()))
                }
                () => Err(Reply::error(format_args!("ERR Unknown client type '{}'", quote(kind)))),
            },
            [option, ids @ ..] if is(option, "id") && (1..=MAX_NAMES).contains(&ids.len()) => {
                let ids = ids.iter().map(|id| integer(id)).collect::<Option<_>>();
                ids.map(Self::Ids).ok_or_else(|| Reply::error("ERR Invalid client ID"))
            }
            _ => Err(syntax_error()),
        }
    }

    fn takes(&self, card: &Card) -> bool {
        match self {
            Self::All => true,
            Self::Subscribers(is_wanted) => card.is_subscriber() == *is_wanted,
            Self::Ids(ids) => ids.contains(&card.id),
        }
    }
}

fn list(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    if call.is_in_script {
        return error("ERR This Valkey command is not allowed from script");
    }
    let (filter, roll, mut text) = (Filter::parse(&words[2..])?, &call.stay.roll, String::new());
    for (card, came) in roll.cards() {
        call.keys.txn.spend(KEY_WORK)?;
        if filter.takes(&card) {
            let line = card.line(&roll.tenant, "NULL", came.elapsed());
            call.hold(line.len())?;
            text += &line;
        }
    }
    Ok(Reply::Text(text))
}

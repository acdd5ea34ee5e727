//! A request that is turned away unrun, and the short request that stands in for it.
//!
//! The stand-in keeps the request's place in its pipeline, and does to a `WATCH` or a transaction what the refusal must.
//! So a refusal means the same whether the owner or a relay has decided on it, and follows the tenant like any request.

use bytes::Bytes;
use keelbox_enclave::{Error, Exhausted};

use crate::{
    commands::table::is,
    parser::{Excess, Limits},
    reply::Reply,
};

pub const COMMAND: &str = "KEELBOX.REFUSE";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    TooLarge(Excess),
    Overloaded,
    /// Its client may have given it up.
    Late,
    /// It is a `WATCH` that an earlier owner has turned away.
    Earlier,
}

const CAUSES: [(Cause, &str); 6] = [
    (Cause::TooLarge(Excess::Arguments), "words"),
    (Cause::TooLarge(Excess::ArgumentBytes), "value"),
    (Cause::TooLarge(Excess::RequestBytes), "bytes"),
    (Cause::Overloaded, "overloaded"),
    (Cause::Late, "late"),
    (Cause::Earlier, "earlier"),
];

impl Cause {
    pub fn reply(self) -> Reply {
        match self {
            Self::TooLarge(excess) => Reply::error(format_args!("ERR {}", excess.of(&Limits::AFTER_AUTH))),
            Self::Overloaded => Reply::failure(&Exhausted.into(), false),
            Self::Late => Reply::failure(
                &Error::try_again("it has waited too long, behind an earlier request or for a paused host"),
                false,
            ),
            Self::Earlier => Reply::error("ERR the tenant's previous owner turned it away"),
        }
    }
}

/// Besides dooming an open transaction, a refused `WATCH` dooms the next, a refused `EXEC` ends its own, and a refused
/// `SELECT` leaves its client [astray](crate::astray).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refused {
    Watch,
    Exec,
    Select,
    Other,
}

const REFUSED: [(Refused, &str); 4] = [
    (Refused::Watch, "watch"),
    (Refused::Exec, "exec"),
    (Refused::Select, "select"),
    (Refused::Other, "other"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal(pub Refused, pub Cause);

impl Refusal {
    /// For a request of which the name may have come.
    pub fn of(name: Option<&Bytes>, cause: Cause) -> Self {
        Self(name.and_then(|name| named(&REFUSED, name)).unwrap_or(Refused::Other), cause)
    }

    pub fn words(self) -> Vec<Bytes> {
        [COMMAND, name_of(&REFUSED, self.0), name_of(&CAUSES, self.1)].map(Bytes::from).into()
    }

    pub fn from_words(words: &[Bytes]) -> Option<Self> {
        let [command, refused, cause] = words else { return None };
        (command == COMMAND).then_some(Self(named(&REFUSED, refused)?, named(&CAUSES, cause)?))
    }
}

/// Says whether a request is a client's imitation of a stand-in, and if so makes it an unknown command. This host has put
/// so many `stand_ins` in the input.
pub fn disarm(words: &mut [Bytes], stand_ins: &mut usize) -> bool {
    if Refusal::from_words(words).is_none() {
        return false;
    }
    let is_imitation = *stand_ins == 0;
    *stand_ins = stand_ins.saturating_sub(1);
    if is_imitation {
        words[0] = words[0].to_ascii_lowercase().into();
    }
    is_imitation
}

fn named<T: Copy>(table: &[(T, &str)], word: &[u8]) -> Option<T> {
    table.iter().find(|(_, name)| is(word, name)).map(|(value, _)| *value)
}

fn name_of<T: PartialEq>(table: &[(T, &'static str)], value: T) -> &'static str {
    table.iter().find(|(it, _)| *it == value).expect("each has a name").1
}

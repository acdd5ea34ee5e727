//! Publishing, and asking who has subscribed.

use std::sync::Arc;

use bytes::Bytes;
use keelbox_enclave::KEY_WORK;

use super::{
    Call, error,
    table::{Keys, MAX_KEY_BYTES, Role, Spec, is, other, reads, writes},
};
use crate::{
    glob,
    keyspace::{Result, Stop},
    message::{
        MESSAGE_BYTES, Message,
        Scope::{self, Channel, Pattern, Shard},
    },
    reply::{Reply, quote},
    stay::hub,
};

const fn subscription(name: &'static str, scope: Scope, is_on: bool, summary: &'static str) -> Spec {
    let (arity, role) = (if is_on { -2 } else { -1 }, Role::Subscription { scope, is_on });
    Spec { touches_keys: is_on, ..other(name, arity, Keys::None, role, summary) }
}

/// Publishing counts as writing, so that it is never sent to a second owner.
#[rustfmt::skip]
pub static COMMANDS: &[Spec] = &[
    writes("publish", 3, Keys::None, |call, words| publish(call, words, Channel), "Sends a message to a channel's subscribers."),
    writes("spublish", 3, Keys::None, |call, words| publish(call, words, Shard), "Sends a message to a shard channel's subscribers."),
    reads("pubsub", -2, Keys::None, pubsub, "Lists channels, or counts subscribers."),
    subscription("subscribe", Channel, true, "Listens to channels."),
    subscription("psubscribe", Pattern, true, "Listens to the channels that match patterns."),
    subscription("ssubscribe", Shard, true, "Listens to shard channels."),
    subscription("unsubscribe", Channel, false, "Stops listening to channels."),
    subscription("punsubscribe", Pattern, false, "Stops listening by patterns."),
    subscription("sunsubscribe", Shard, false, "Stops listening to shard channels."),
];

/// The work of putting a message in one mailbox, and of looking at one name besides its bytes.
const DELIVERY_WORK: u64 = KEY_WORK / 2;
const NAME_WORK: u64 = KEY_WORK / 32;

pub fn check_channel(name: &Bytes) -> Result<(), Reply> {
    if name.len() > MAX_KEY_BYTES {
        return Err(Reply::error(format_args!(
            "ERR a channel or pattern is over its limit of {MAX_KEY_BYTES} bytes"
        )));
    }
    Ok(())
}

fn matches(call: &mut Call, pattern: &[u8], channel: &[u8]) -> Result<bool> {
    let (fits, steps) = glob::matches(pattern, channel);
    Ok(call.keys.txn.spend(NAME_WORK + steps).map(|()| fits)?)
}

/// Has `word` carry the charge for a message that holds so many `bytes` of its own.
fn charged(call: &mut Call, word: Bytes, bytes: usize) -> Result<Bytes> {
    let charge = call.room.charge_message(MESSAGE_BYTES + bytes);
    if let Err(Stop::Wait(_)) = charge {
        call.stay.forget_kept_messages();
    }
    Ok(charge?.attach(word))
}

fn publish(call: &mut Call, words: &[Bytes], scope: Scope) -> Result<Reply> {
    check_channel(&words[1])?;
    // Copies, since a word can hold its connection's whole buffer.
    let [channel, payload] = [&words[1], &words[2]].map(|word| Bytes::copy_from_slice(word));
    let payload = charged(call, payload, words[1].len() + words[2].len())?;
    let message = Message { scope, pattern: Bytes::new(), channel, payload };
    // Whoever subscribes too late for this message must find the writes of its transaction.
    call.keys.txn.exclude_others();
    let takes_place = call.keys.published.is_empty() && !call.keys.txn.is_dry();
    let (mut publication, patterns) = call.stay.hub.address(message, takes_place);
    for (pattern, audience) in patterns.iter().take_while(|_| scope == Channel) {
        if matches(call, pattern, &words[1])? {
            let pattern = charged(call, pattern.clone(), pattern.len())?;
            let message = Message { scope: Pattern, pattern, ..Message::clone(&publication.message) };
            publication.deliveries.push((Arc::new(message), audience.clone()));
        }
    }
    let receivers = publication.deliveries.iter().map(|(_, it)| receivers(call, it)).sum::<Result<_>>()?;
    call.keys.published.push(publication);
    Ok(Reply::count(receivers))
}

fn receivers(call: &mut Call, audience: &hub::Audience) -> Result<usize> {
    call.keys.txn.spend(audience.len() as u64 * DELIVERY_WORK)?;
    Ok(hub::count(audience))
}

/// Those that have a subscriber.
fn names(audiences: &hub::Audiences) -> impl Iterator<Item = &Bytes> {
    audiences.iter().filter(|(_, audience)| hub::count(audience) > 0).map(|(name, _)| name)
}

fn pubsub(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    match &words[1..] {
        [verb, pattern @ ..] if is(verb, "channels") && pattern.len() < 2 => {
            list(call, Channel, pattern.first())
        }
        [verb, pattern @ ..] if is(verb, "shardchannels") && pattern.len() < 2 => {
            list(call, Shard, pattern.first())
        }
        [verb, channels @ ..] if is(verb, "numsub") => count(call, Channel, channels),
        [verb, channels @ ..] if is(verb, "shardnumsub") => count(call, Shard, channels),
        [verb] if is(verb, "numpat") => Ok(Reply::count(names(&call.stay.hub.audiences(Pattern)).count())),
        _ => error(format_args!(
            "ERR unknown subcommand '{}' of 'pubsub', or wrong arguments for it",
            quote(&words[1])
        )),
    }
}

fn list(call: &mut Call, scope: Scope, pattern: Option<&Bytes>) -> Result<Reply> {
    pattern.map(check_channel).transpose()?;
    let mut items = Vec::new();
    for channel in names(&call.stay.hub.audiences(scope)) {
        if matches(call, pattern.map_or(b"*", |pattern| pattern), channel)? {
            items.push(call.string(channel.clone())?);
        }
    }
    Ok(Reply::Array(items))
}

fn count(call: &mut Call, scope: Scope, channels: &[Bytes]) -> Result<Reply> {
    let (audiences, mut items) = (call.stay.hub.audiences(scope), Vec::new());
    for channel in channels {
        items.extend([
            call.string(channel.clone())?,
            Reply::count(audiences.get(channel).map_or(0, hub::count)),
        ]);
    }
    Ok(Reply::Array(items))
}

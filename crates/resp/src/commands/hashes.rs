//! Commands on hashes. Fields come in byte order.

use bytes::Bytes;
use keelbox_enclave::Blob;

use super::{
    Call, add, count, error,
    float::Float,
    name, number,
    table::{MAX_KEY_BYTES, is, syntax_error, wrong_arity},
};
use crate::{
    keyspace::{Hash, ROUND_MEMBERS, Result, after},
    parser::integer,
    reply::Reply,
};

fn check_field(field: &[u8]) -> Result<()> {
    if field.len() > MAX_KEY_BYTES {
        return error(format_args!("ERR a field is over its limit of {MAX_KEY_BYTES} bytes"));
    }
    Ok(())
}

fn set_one(call: &mut Call, words: &[Bytes], mut hash: Hash, value: Bytes) -> Result<()> {
    check_field(&words[2])?;
    hash.set(call.keys.txn, &words[2], value)?;
    call.keys.save(&words[1], hash.0)
}

/// The hash that a command names first, and the field that it names second.
fn field(call: &mut Call, words: &[Bytes]) -> Result<(Hash, Option<Blob>)> {
    let hash = Hash::open(&mut call.keys, &words[1])?;
    Ok((hash, hash.get(call.keys.txn, &words[2])?))
}

fn text(call: &mut Call, value: Option<Blob>) -> Result<Bytes> {
    Ok(value.map_or(Ok(Bytes::from_static(b"0")), |value| call.keys.txn.read(&value))?)
}

/// `HSET` and `HMSET`.
pub fn hset(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (pairs, []) = words[2..].as_chunks() else { return Err(wrong_arity(&name(words)).into()) };
    pairs.iter().try_for_each(|[field, _]| check_field(field))?;
    call.keys.txn.expect_write();
    let mut hash = Hash::open(&mut call.keys, &words[1])?;
    let before = hash.0.len;
    for [field, value] in pairs {
        hash.set(call.keys.txn, field, value.clone())?;
    }
    call.keys.save(&words[1], hash.0)?;
    Ok(if is(&words[0], "hmset") { Reply::OK } else { Reply::Integer((hash.0.len - before) as i64) })
}

pub fn hsetnx(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (hash, old) = field(call, words)?;
    if old.is_none() {
        set_one(call, words, hash, words[3].clone())?;
    }
    Ok(Reply::truth(old.is_none()))
}

pub fn hget(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (_, value) = field(call, words)?;
    call.reply_with(value)
}

pub fn hmget(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let hash = Hash::open(&mut call.keys, &words[1])?;
    let value = |field: &Bytes| hash.get(call.keys.txn, field).and_then(|value| call.read(value.as_ref()));
    words[2..].iter().map(value).collect::<Result<_>>().map(Reply::Array)
}

pub fn hexists(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    Ok(Reply::truth(field(call, words)?.1.is_some()))
}

pub fn hstrlen(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    Ok(Reply::count(field(call, words)?.1.map_or(0, |value| value.len())))
}

pub fn hlen(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    Ok(Hash::open(&mut call.keys, &words[1])?.0.len.into())
}

fn delete(call: &mut Call, key: &[u8], mut hash: Hash, fields: &[Bytes]) -> Result<Reply> {
    let before = hash.0.len;
    let deleted = count(fields, |field| hash.delete(call.keys.txn, field))?;
    if hash.0.len < before {
        call.keys.save(key, hash.0)?;
    }
    Ok(deleted)
}

pub fn hdel(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let hash = Hash::open(&mut call.keys, &words[1])?;
    delete(call, &words[1], hash, &words[2..])
}

pub fn hgetdel(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let fields = &words[4..];
    if number(&words[3])? != fields.len() as i64 {
        return error("ERR numfields should be greater than 0 and match the provided number of fields");
    } else if !is(&words[2], "fields") {
        return Err(syntax_error().into());
    }
    let (hash, mut seen) = (Hash::open(&mut call.keys, &words[1])?, std::collections::BTreeSet::new());
    let value = |field| {
        let value = hash.get(call.keys.txn, field)?.filter(|_| seen.insert(field));
        call.read(value.as_ref())
    };
    let values = fields.iter().map(|field| &field[..]).map(value).collect::<Result<_>>()?;
    delete(call, &words[1], hash, fields).map(|_| Reply::Array(values))
}

pub fn hincrby(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let amount = number(&words[3])?;
    let (hash, old) = field(call, words)?;
    let Some(old) = integer(&text(call, old)?) else { return error("ERR hash value is not an integer") };
    let (new, text) = add(old, amount)?;
    set_one(call, words, hash, text).map(|()| Reply::Integer(new))
}

pub fn hincrbyfloat(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let amount = Float::parse(call, &words[3], "ERR value is not a valid float")?;
    if !amount.is_finite() {
        return error("ERR value is NaN or Infinity");
    }
    let (hash, old) = field(call, words)?;
    let old = text(call, old)?;
    let text = Float::parse(call, &old, "ERR hash value is not a float")?.plus(amount)?;
    let reply = call.room.take(Reply::string(text.clone()))?;
    set_one(call, words, hash, text).map(|()| reply)
}

/// `HGETALL`, `HKEYS` and `HVALS`.
pub fn hgetall(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (wants_fields, wants_values) = (!is(&words[0], "hvals"), !is(&words[0], "hkeys"));
    let hash = Hash::open(&mut call.keys, &words[1])?;
    let (mut items, mut from, mut left) = (Vec::new(), Bytes::new(), hash.0.len as usize);
    while left > 0 {
        let fields = hash.scan(call.keys.txn, &from, None, left.min(ROUND_MEMBERS as usize))?;
        let Some((last, _)) = fields.last() else { break };
        (from, left) = (after(last), left - fields.len());
        for (field, value) in fields {
            if wants_fields {
                items.push(call.room.take(Reply::string(field))?);
            }
            if wants_values {
                items.push(call.read(Some(&value))?);
            }
        }
    }
    Ok(if wants_fields && wants_values { Reply::Pairs(items) } else { Reply::Array(items) })
}

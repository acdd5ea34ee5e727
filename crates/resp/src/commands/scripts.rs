//! `EVAL`, `EVALSHA` and `SCRIPT`.

mod calls;
mod running;

use bytes::Bytes;
use keelbox_enclave::Blob;
use keelbox_script::{End, Sha};

use self::running::{Text, run};
use super::{
    Call, Command, error, number, read_only,
    table::{Keys, Spec, fits_arity, is, reads, writes, wrong_arity},
};
use crate::{
    keyspace::{Origin, Result, SCRIPT_BYTES, Script, Stop},
    reply::{Reply, quote},
};

#[rustfmt::skip]
pub static COMMANDS: &[Spec] = &[
    writes("evalsha", -3, Keys::CountedSecond, evalsha, "Runs a script that has been loaded, as one transaction."),
    writes("eval", -3, Keys::CountedSecond, eval, "Runs a Lua script as one transaction."),
    reads("evalsha_ro", -3, Keys::CountedSecond, evalsha, "Runs a script that has been loaded, and lets it only read."),
    reads("eval_ro", -3, Keys::CountedSecond, eval, "Runs a Lua script, and lets it only read."),
    writes("script", -2, Keys::None, script, "Loads, finds, shows or forgets scripts."),
];

/// What takes the place of an `EVALSHA`, and of an `EVALSHA_RO`, whose text its connection has kept. No client can name them.
/// Their last word is the count of flushes at which it was kept.
static STAND_INS: [Spec; 2] = [
    writes("eval", -4, Keys::CountedSecond, eval_kept, ""),
    reads("eval_ro", -4, Keys::CountedSecond, eval_kept, ""),
];

/// Hashing a byte takes about as long as reading so many.
const HASH_WORK: u64 = 2;

pub fn has(spec: &Spec) -> bool {
    COMMANDS.iter().any(|own| own.name == spec.name)
}

impl Command {
    /// An `EVAL` or `EVAL_RO` with these words, which loads nothing if there have been more `flushes`.
    pub fn stand_in(mut words: Vec<Bytes>, flushes: u64) -> Option<Self> {
        words.push(Bytes::copy_from_slice(&flushes.to_be_bytes()));
        let spec = STAND_INS.iter().find(|spec| words[0] == spec.name && fits_arity(spec.arity, &words))?;
        Some(Self::Keys(spec, words))
    }

    /// The arguments from which a [stand-in](Self::stand_in) was made.
    pub fn as_stand_in(&self) -> Option<(&[Bytes], u64)> {
        match self {
            Self::Keys(spec, words) if STAND_INS.iter().any(|it| std::ptr::eq(it, *spec)) => {
                split_flushes(words)
            }
            _ => None,
        }
    }
}

fn split_flushes(words: &[Bytes]) -> Option<(&[Bytes], u64)> {
    let (flushes, words) = words.split_last()?;
    Some((words, u64::from_be_bytes(*flushes.first_chunk()?)))
}

fn eval_kept(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (words, flushes) = split_flushes(words).expect("it is a stand-in");
    if flushes >= call.keys.script_flushes()? {
        return eval(call, words);
    }
    // Somebody may have loaded it again.
    let sha = hash(call, &words[1])?;
    evaluate_loaded(call, sha, words)
}

fn eval(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (text, keys) = (&words[1], key_count(words)?);
    let sha = hash(call, text)?;
    evaluate(call, sha, text, keys, words)
}

fn evaluate(call: &mut Call, sha: Sha, text: &Bytes, keys: usize, words: &[Bytes]) -> Result<Reply> {
    let ran = run(call, sha, Text::Given(text), Some((keys, words)));
    let (end, reply) = ran.inspect_err(|_| call.has_unstored_script = true)?;
    if end != End::Uncompiled && find_for_use(call, sha)?.is_none() {
        keep(call, Origin::Evaluated, sha, text)?;
    }
    Ok(reply)
}

fn evalsha(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    evaluate_loaded(call, Sha::from_hex(&words[1]).ok_or_else(no_script)?, words)
}

fn evaluate_loaded(call: &mut Call, sha: Sha, words: &[Bytes]) -> Result<Reply> {
    let keys = key_count(words)?;
    if let Some(text) = unstored(call, sha)? {
        return evaluate(call, sha, &text, keys, words);
    }
    let text = find_for_use(call, sha)?.ok_or_else(no_script)?;
    Ok(run(call, sha, Text::Stored(&text), Some((keys, words)))?.1)
}

fn script(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let verb = ["load", "exists", "show", "flush", "kill"].into_iter().find(|verb| is(&words[1], verb));
    let find =
        |call: &mut Call, sha: &Bytes| Sha::from_hex(sha).map_or(Ok(None), |sha| call.keys.script(sha));
    let find_unstored =
        |call: &mut Call, sha: &Bytes| Sha::from_hex(sha).map_or(Ok(None), |sha| unstored(call, sha));
    match (verb, &words[2..]) {
        (Some("load"), [text]) => load(call, text),
        (Some("exists"), shas @ [_, ..]) => {
            let found = shas
                .iter()
                .map(|sha| {
                    Ok(Reply::truth(find(call, sha)?.is_some() || find_unstored(call, sha)?.is_some()))
                })
                .collect::<Result<_>>()?;
            call.room.take(Reply::Array(found))
        }
        (Some("show"), [sha]) if let Some(text) = find_unstored(call, sha)? => call.string(text),
        (Some("flush"), _) if call.is_read_only => read_only(),
        (Some("show"), [sha]) => {
            let (_, text) = find(call, sha)?.ok_or_else(no_script)?;
            call.read(Some(&text))
        }
        (Some("flush"), how @ ([] | [_])) if how.iter().all(|how| is(how, "sync") || is(how, "async")) => {
            call.stay.put_off_scripts.clear();
            call.keys.forget_scripts().map(|()| Reply::OK)
        }
        (Some("flush"), _) => error("ERR SCRIPT FLUSH only support SYNC|ASYNC option"),
        (Some("kill"), []) => error("NOTBUSY No scripts in execution right now."),
        (Some(verb), _) => Err(wrong_arity(&format!("script|{verb}")).into()),
        (None, _) => error(format_args!(
            "ERR unknown subcommand '{}'. Try LOAD, EXISTS, SHOW, FLUSH or KILL.",
            quote(&words[1])
        )),
    }
}

fn load(call: &mut Call, text: &Bytes) -> Result<Reply> {
    let sha = hash(call, text)?;
    let origin = call.keys.script(sha)?.map(|(origin, _)| origin);
    if origin.is_none()
        && let (_, error @ Reply::Error(_)) = run(call, sha, Text::Given(text), None)?
    {
        return Err(error.into());
    }
    if origin != Some(Origin::Loaded) {
        keep(call, Origin::Loaded, sha, text)?;
    }
    call.string(sha.to_string())
}

/// Libraries take the scripts of a transaction for loaded though it has not run. They are stored, since a `SCRIPT FLUSH`
/// would not reach them in their connection.
pub fn keep_unrun(call: &mut Call, commands: &[Command]) -> Result<()> {
    for (command, text) in commands.iter().filter_map(|it| Some((it, it.script_text()?))) {
        if let Some((_, flushes)) = command.as_stand_in()
            && flushes < call.keys.script_flushes()?
        {
            continue;
        }
        let sha = hash(call, text)?;
        if find_for_use(call, sha)?.is_none() {
            match run(call, sha, Text::Given(text), None) {
                Ok((End::Uncompiled, _)) => {}
                Ok(_) => keep(call, Origin::Evaluated, sha, text)?,
                Err(Stop::Reply(_)) => call.has_unstored_script = true,
                Err(stop) => return Err(stop),
            }
        }
    }
    Ok(())
}

/// A stored script, which is then the last to be forgotten.
fn find_for_use(call: &mut Call, sha: Sha) -> Result<Option<Blob>> {
    let Some((origin, text)) = call.keys.script(sha)? else { return Ok(None) };
    if origin == Origin::Evaluated {
        call.stay.scripts_in_use.note(sha);
    }
    Ok(Some(text))
}

fn keep(call: &mut Call, origin: Origin, sha: Sha, text: &Bytes) -> Result<()> {
    let unstored = match origin {
        _ if call.is_read_only => &call.stay.scripts,
        Origin::Evaluated if must_put_off(call, text) => &call.stay.put_off_scripts,
        _ => {
            let in_use = call.stay.scripts_in_use.clone();
            if origin == Origin::Evaluated {
                in_use.note(sha);
            }
            return call.keys.keep_script(Script { origin, sha, text: text.clone(), in_use });
        }
    };
    unstored.keep(sha, text, call.keys.script_flushes()?, call.room.share());
    call.has_unstored_script = true;
    Ok(())
}

/// An `EVAL` must not fail, or void a restore's token, only because its script is stored.
fn must_put_off(call: &mut Call, text: &[u8]) -> bool {
    let txn = &mut *call.keys.txn;
    let writes_anyway = txn.has_effect() && !call.has_raised;
    txn.is_still() || txn.is_held() && !writes_anyway || !txn.has_room_for(text.len() as u64 + SCRIPT_BYTES)
}

/// Other clients do not see those of read-only ones, or they would not load them for good.
fn unstored(call: &mut Call, sha: Sha) -> Result<Option<Bytes>> {
    let own = call.is_read_only.then(|| call.stay.scripts.get(sha)).flatten();
    let newest =
        own.into_iter().chain(call.stay.put_off_scripts.get(sha)).max_by_key(|(_, flushes)| *flushes);
    let Some((text, flushes)) = newest else { return Ok(None) };
    Ok((flushes >= call.keys.script_flushes()?).then_some(text))
}

fn hash(call: &mut Call, text: &[u8]) -> Result<Sha> {
    call.keys.txn.spend(text.len() as u64 * HASH_WORK)?;
    Ok(Sha::of(text))
}

fn key_count(words: &[Bytes]) -> Result<usize> {
    match usize::try_from(number(&words[2])?) {
        Err(_) => error("ERR Number of keys can't be negative"),
        Ok(count) if count > words.len() - 3 => {
            error("ERR Number of keys can't be greater than number of args")
        }
        Ok(count) => Ok(count),
    }
}

fn no_script() -> Reply {
    Reply::error("NOSCRIPT No matching script.")
}

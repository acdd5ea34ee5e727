//! Running a script in a sandbox, within its transaction's allowance.
//!
//! Waiting for the sandbox counts as the transaction's work. So a script holds a request's thread, and its tenant's lock, for one
//! slice at most. After that it starts again as long work, which holds neither.

use std::time::{Duration, Instant};

use bytes::Bytes;
use keelbox_enclave::{Blob, KEY_WORK};
use keelbox_script::{End, Event, Halt, Run, STACK_BYTES, Sha, Start, raised};

use super::calls;
use crate::{
    commands::{
        Call,
        table::{self, Effect},
    },
    keyspace::{Result, Stop, Wait},
    reply::{Dialect, Reply},
};

/// A script's own time, without its commands'. It is well within the longest transaction, so that the script gets the error.
const MAX_TIME: Duration = Duration::from_secs(1);
/// Waiting for a microsecond is the work of a lookup.
const WORK_PER_NANO: u64 = KEY_WORK / 1000;
const MAX_ERROR_BYTES: usize = 4 << 10;

#[derive(Clone, Copy)]
pub enum Text<'a> {
    Given(&'a Bytes),
    Stored(&'a Blob),
}

enum Interruption {
    Stop(Stop),
    Halt(Halt),
}

impl<T: Into<Stop>> From<T> for Interruption {
    fn from(stop: T) -> Self {
        Self::Stop(stop.into())
    }
}

/// Without a `request`, which is its number of keys and its words, the script is only compiled.
pub fn run(
    call: &mut Call,
    sha: Sha,
    text: Text,
    request: Option<(usize, &[Bytes])>,
) -> Result<(End, Reply)> {
    // A script that another overtook would run twice. This also leaves a tenant in need of one sandbox at a time.
    call.keys.txn.exclude_others();
    call.keys.txn.spend(KEY_WORK)?;
    call.keys.homes.get_or_insert_default();
    let database = call.keys.txn.database();
    (call.is_in_script, call.has_run_script) = (true, true);
    let ending = converse(call, sha, text, request);
    call.is_in_script = false;
    let (end, said) = match ending {
        Ok(ending) => ending,
        Err(Interruption::Stop(stop)) => return Err(stop),
        Err(Interruption::Halt(halt)) => match halt {
            Halt::Late => return Err(call.keys.txn.lack_patience().into()),
            Halt::Lost => return Err(Wait::Nothing.into()),
            Halt::NoRoom(bytes) => return Err(Wait::Room(bytes).into()),
            Halt::NoProcess => return Err(Wait::Sandbox.into()),
            Halt::TooLarge(bytes) => (
                End::Raised,
                format!(
                    "ERR the script is over its limit of {} MiB of memory, or of {} MiB of stack",
                    bytes >> 20,
                    STACK_BYTES >> 20
                )
                .into(),
            ),
            Halt::Disabled => {
                (End::Uncompiled, "ERR this enclave's program has not called enable_scripts".into())
            }
        },
    };
    call.keys.select(database)?;
    call.has_raised = end == End::Raised;
    let reply = match end {
        End::Returned => Reply::Encoded(said),
        _ => Reply::error(String::from_utf8_lossy(&said[..said.len().min(MAX_ERROR_BYTES)])),
    };
    call.hold(reply.bytes()).map(|()| (end, reply))
}

#[allow(clippy::disallowed_methods, reason = "a sandbox runs on the real clock")]
fn converse(
    call: &mut Call,
    sha: Sha,
    text: Text,
    request: Option<(usize, &[Bytes])>,
) -> Result<(End, Bytes), Interruption> {
    let (keys, words) = request.unzip();
    let may_write =
        words.and_then(|words| table::named(&words[0])).is_some_and(|spec| spec.effect != Effect::Reads);
    let start = Start { sha, keys, is_resp3: call.dialect == Dialect::Resp3, seed: call.seed() };
    let (arguments, margin_millis) = (words.map_or(&[][..], |words| &words[3..]), call.keys.margin_millis);
    call.keys.txn.spend(arguments.iter().map(|word| word.len() as u64).sum())?;
    let mut run =
        Run::start(call.sandboxes, start, arguments, call.keys.txn.is_alone()).map_err(Interruption::Halt)?;
    let mut time_left = MAX_TIME;
    loop {
        let (began, allowed) =
            (Instant::now(), Duration::from_nanos(call.keys.txn.work_left() / WORK_PER_NANO));
        let event = match run.next(began + allowed.min(time_left)) {
            Err(Halt::Late) if time_left <= allowed => {
                call.keys.txn.spend(time_left.as_nanos() as u64 * WORK_PER_NANO)?;
                return Ok((
                    End::Raised,
                    format!("ERR the script is over its limit of {} s", MAX_TIME.as_secs()).into(),
                ));
            }
            event => event.map_err(Interruption::Halt)?,
        };
        let waited = began.elapsed();
        if waited > allowed {
            return Err(Interruption::Halt(Halt::Late));
        }
        time_left = time_left.saturating_sub(waited);
        call.keys.txn.spend(waited.as_nanos() as u64 * WORK_PER_NANO)?;
        let is_awaited = !matches!(&event, Event::Call(asked, _) if asked.unawaited_on.is_some());
        let counted = call.keys.txn.work();
        let answer = match (event, text) {
            (Event::End(end, said), _) => return Ok((end, said)),
            (Event::NeedsText, Text::Given(text)) => text.clone(),
            (Event::NeedsText, Text::Stored(text)) => call.keys.txn.read(text)?,
            (Event::Call(asked, words), _) => {
                call.keys.margin_millis = margin_millis;
                let dialect = if asked.is_resp3 { Dialect::Resp3 } else { Dialect::Resp2 };
                match (calls::run(call, words, dialect, may_write && asked.may_write)?, asked.unawaited_on) {
                    (reply, None) => reply.encode(dialect),
                    (Reply::Error(error), Some(line)) => {
                        return Ok((End::Raised, raised(&error, line).into()));
                    }
                    (_, Some(_)) => Bytes::new(),
                }
            }
        };
        // Long work lets go of the tenant's lock here, before it waits.
        call.keys.txn.spend(answer.len() as u64)?;
        // A reply can take far longer to make than its rows count for, and a script can ask for any number of them.
        let clocked = (began.elapsed() - waited).as_nanos() as u64 * WORK_PER_NANO;
        call.keys.txn.spend_if_long(clocked.saturating_sub(call.keys.txn.work() - counted))?;
        if is_awaited {
            run.answer(&answer).map_err(Interruption::Halt)?;
        }
    }
}

//! One run of a script, as its transaction sees it.

use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::{
    Sha, Tenant,
    link::Fault,
    message::{self, Call, End, Order, Report, Start},
    pool::Sandbox,
};

/// As many as a client's request may have.
pub const MAX_CALL_WORDS: usize = 200_001;
/// A script stops within microseconds of being told to, unless it is amid one long step such as a match.
const CANCEL_PATIENCE: Duration = Duration::from_micros(250);
/// What long work gives it before it is killed: several times what a new sandbox costs.
const LAST_PATIENCE: Duration = Duration::from_millis(100);

/// Dropping it cancels the script.
pub struct Run<'a> {
    tenant: &'a Tenant,
    sha: Sha,
    sandbox: Option<Sandbox>,
    has_ended: bool,
}

pub enum Event {
    /// It must be [answered](Run::answer) with the script's text.
    NeedsText,
    /// It must be answered with the command's reply in RESP, if that is awaited. There is at least one word.
    Call(Call, Vec<Bytes>),
    End(End, Bytes),
}

/// Why a run cannot go on. What it has done must be undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halt {
    /// Run it again with more time.
    Late,
    /// Its sandbox has died. Run it again, and it gets a fresh one with more memory.
    Lost,
    /// That one has died too. It had so many bytes.
    TooLarge(usize),
    /// Run it again when the tenant's share has room for so many bytes.
    NoRoom(usize),
    /// The log says why none has started.
    NoProcess,
    /// The program has not called [`enable_scripts`](crate::enable_scripts).
    Disabled,
}

impl<'a> Run<'a> {
    /// Unless the caller `is_long` work, this takes well under a millisecond.
    pub fn start(tenant: &'a Tenant, start: Start, words: &[Bytes], is_long: bool) -> Result<Self, Halt> {
        let sandbox = loop {
            let mut sandbox = tenant.borrow(start.sha, is_long)?;
            match sandbox.process.settle(if is_long { LAST_PATIENCE } else { CANCEL_PATIENCE }) {
                Ok(()) => break sandbox,
                Err(Fault::Late) if !is_long => {
                    tenant.give_back(sandbox);
                    return Err(Halt::Late);
                }
                Err(_) => tenant.lose(sandbox, None),
            }
        };
        let mut run = Self { tenant, sha: start.sha, sandbox: Some(sandbox), has_ended: false };
        run.send(Order::Start { tenant: tenant.number, start }, words.iter().map(|word| &word[..]))?;
        Ok(run)
    }

    pub fn answer(&mut self, bytes: &[u8]) -> Result<(), Halt> {
        self.send(Order::Answer, [bytes].into_iter())
    }

    pub fn next(&mut self, deadline: Instant) -> Result<Event, Halt> {
        let link = &mut self.sandbox.as_mut().ok_or(Halt::Lost)?.process.link;
        let event = link.receive(Some(deadline)).and_then(|said| event(said).ok_or(Fault::Broken));
        self.has_ended = matches!(event, Ok(Event::End(..)));
        event.map_err(|fault| self.halt(fault))
    }

    fn send<'w>(&mut self, order: Order, words: impl Iterator<Item = &'w [u8]> + Clone) -> Result<(), Halt> {
        self.sandbox.as_mut().ok_or(Halt::Lost)?.process.send(order, words).map_err(|fault| self.halt(fault))
    }

    fn halt(&mut self, fault: Fault) -> Halt {
        match self.sandbox.take_if(|_| fault == Fault::Broken) {
            None => Halt::Late,
            Some(sandbox) if sandbox.is_trial => {
                let halt = self.tenant.verdict(sandbox.process.memory_bytes);
                self.tenant.lose(sandbox, None);
                self.tenant.end_trial(self.sha);
                halt
            }
            Some(sandbox) => {
                self.tenant.lose(sandbox, Some(self.sha));
                Halt::Lost
            }
        }
    }
}

fn event(said: &[u8]) -> Option<Event> {
    let (report, words) = message::decode(said)?;
    let mut words = words.map(Bytes::copy_from_slice);
    let event = match report {
        Report::Ready => return None,
        Report::NeedsText => Event::NeedsText,
        Report::Call(call) => Event::Call(
            call,
            Some(Vec::from_iter(words.by_ref().take(MAX_CALL_WORDS))).filter(|words| !words.is_empty())?,
        ),
        Report::End(end) => Event::End(end, words.next()?),
    };
    words.next().is_none().then_some(event)
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let Some(mut sandbox) = self.sandbox.take() else { return };
        match (self.has_ended, sandbox.is_trial) {
            (true, true) => self.tenant.end_trial(self.sha),
            (false, false) => {
                sandbox.process.cancel();
                if sandbox.process.settle(CANCEL_PATIENCE) == Err(Fault::Broken) {
                    return self.tenant.lose(sandbox, Some(self.sha));
                }
            }
            _ => {}
        }
        self.tenant.give_back(sandbox);
    }
}

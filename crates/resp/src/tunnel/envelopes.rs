//! The envelopes of a tunnel's batches. Most follow from the one before, and take two bytes.

use std::io;

use keelbox_enclave::docket::Envelope;

use super::ToOwner;

/// No session gets so far, and nothing that is added to it overflows.
const MAX_NUMBER: u64 = 1 << 62;

/// The envelope that both ends expect next.
#[derive(Default)]
pub struct Envelopes(Option<Envelope>);

impl Envelopes {
    /// The frame for a batch of so many `requests`.
    pub fn frame(&mut self, envelope: Envelope, requests: usize) -> ToOwner {
        let follows = self.0.is_some_and(|it| Envelope { settled: envelope.settled, ..it } == envelope);
        self.pass(envelope, requests);
        if follows {
            ToOwner::NextEnvelope(envelope.number - envelope.settled)
        } else {
            ToOwner::Envelope(envelope)
        }
    }

    /// The next, when the relay lacks the replies to so many requests before it.
    pub fn next(&self, unsettled: u64) -> io::Result<Envelope> {
        let next = self.0.and_then(|it| Some(Envelope { settled: it.number.checked_sub(unsettled)?, ..it }));
        next.ok_or(io::ErrorKind::InvalidData.into())
    }

    pub fn pass(&mut self, envelope: Envelope, requests: usize) {
        self.0 = Some(Envelope { number: envelope.number.saturating_add(requests as u64), ..envelope });
    }
}

/// A run's lane is no more trusted than any client.
pub fn is_well_formed(envelope: &Envelope) -> bool {
    envelope.settled <= envelope.number && envelope.number.max(envelope.date) < MAX_NUMBER
}

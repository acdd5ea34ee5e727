//! What brings one host's questions to the witness loop, and takes its answers back.
//!
//! A line takes and gives whole messages. It may lose, repeat, delay and reorder them.

use std::{
    io,
    pin::pin,
    task::{Context, Poll},
};

use keelbox_ledger_client::witness_protocol::{MAX_QUESTION_BYTES, Question, Testified};
use keelbox_wire::{Link, Receiver, Sender};

pub(crate) trait Line: Send {
    /// An error closes the line.
    fn poll_question(&mut self, context: &mut Context) -> Poll<io::Result<Question>>;

    /// Adds to what the next flush sends.
    fn feed(&mut self, answer: &Testified);

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>>;

    fn unsent_bytes(&self) -> usize;
}

struct Stream(Sender<Testified>, Receiver<Question>);

impl From<Link> for Box<dyn Line> {
    fn from(link: Link) -> Self {
        let (sender, receiver) = link.receiving_at_most(MAX_QUESTION_BYTES).split();
        Box::new(Stream(sender, receiver))
    }
}

impl Line for Stream {
    fn poll_question(&mut self, context: &mut Context) -> Poll<io::Result<Question>> {
        pin!(self.1.recv()).poll(context)
    }

    fn feed(&mut self, answer: &Testified) {
        self.0.feed(answer).expect("an answer fits in a frame");
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        pin!(self.0.flush()).poll(context)
    }

    fn unsent_bytes(&self) -> usize {
        self.0.buffered_bytes()
    }
}

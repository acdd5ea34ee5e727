//! What an enclave and a witness say to each other, on a link of their own.
//!
//! The link has no probes. An enclave sends [`Question`]s, and the witness answers each once, in
//! any order. A question may be sent several times and on several links, each time with another [id](crate::tally).
//! A question with no claims is answered like any other, and keeps a quiet link alive.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Claims, protocol::Testimony};

/// The service that carries questions to a witness, after a [`Greeting`](crate::Greeting).
pub const WITNESS_SERVICE: &str = "ledger-greeted-witness";

/// The most claims in one question, and the most bytes.
pub const MAX_CLAIMS: usize = 1024;
pub const MAX_QUESTION_BYTES: usize = 1 << 20;
/// The most questions that one link may have unanswered.
pub const MAX_QUESTIONS: usize = 256;
/// The most pipes that an enclave has, and the most links that each has to one witness.
pub const MAX_PIPES: usize = 4;
pub const MAX_LINKS: usize = 32;
/// An enclave asks something at least this often, and a witness closes a link that is silent ten times as long.
pub const WITNESS_KEEPALIVE: Duration = Duration::from_secs(1);

/// Anchors to be synced, words, and generations to be confirmed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    pub id: u64,
    pub claims: Claims,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testified {
    pub id: u64,
    /// `None` while the replica witnesses nothing.
    pub testimony: Option<Testimony>,
    /// For how long the replica had the question.
    pub held: Duration,
    /// The least that it asks a busy enclave to leave between questions.
    pub gap: Duration,
    /// Otherwise it asks for bare anchors, since it may soon decline others.
    pub has_room_for_cargo: bool,
}

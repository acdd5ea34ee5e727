//! What the enclave and a sandbox say. Both are the same program, so there are no versions.
//!
//! ```text
//! message   an order or a report, in postcard │ words
//! word      length 4 │ bytes
//! ```

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Sha;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    /// With the keys, and then the arguments.
    Start { tenant: u64, start: Start },
    /// With the script's text, or a call's reply in RESP.
    Answer,
    /// It may come at any time, and is always answered with [`Report::Ready`].
    Cancel,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Start {
    pub sha: Sha,
    /// How many of the words are keys. With `None` the script is only compiled.
    pub keys: Option<usize>,
    /// What the client speaks.
    pub is_resp3: bool,
    /// For `math.random`.
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Report {
    Ready,
    NeedsText,
    /// With the command's words.
    Call(Call),
    /// With one word.
    End(End),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Call {
    /// How the script wants its reply.
    pub is_resp3: bool,
    /// The script has not declared `no-writes`.
    pub may_write: bool,
    /// The script has gone on without the reply. An error must end it, as if raised on this line.
    pub unawaited_on: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// With its reply in RESP.
    Returned,
    /// This and the rest come with the error's text.
    ReturnedError,
    Raised,
    Uncompiled,
}

pub fn encode<'a>(head: &impl Serialize, words: impl IntoIterator<Item = &'a [u8]>, out: &mut Vec<u8>) {
    postcard::to_io(head, &mut *out).expect("a vector takes any bytes");
    for word in words {
        out.extend_from_slice(&(word.len() as u32).to_le_bytes());
        out.extend_from_slice(word);
    }
}

/// The words end at the first that is cut short.
pub fn decode<Head: DeserializeOwned>(message: &[u8]) -> Option<(Head, impl Iterator<Item = &[u8]>)> {
    let (head, mut rest) = postcard::take_from_bytes(message).ok()?;
    let next = move || {
        let (len, after) = rest.split_first_chunk()?;
        let word;
        (word, rest) = after.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        Some(word)
    };
    Some((head, std::iter::from_fn(next)))
}

/// The bytes in the words of what a sandbox has sent.
#[cfg(feature = "fuzz")]
pub fn decode_report(message: &[u8]) -> Option<usize> {
    decode::<Report>(message).map(|(_, words)| words.map(<[u8]>::len).sum())
}

//! Finding out whether a client has read as far as some reply.
//!
//! TLS 1.3 lets a server ask for new keys. The client's library sees that only when its program reads, and must then
//! answer ahead of any more data (RFC 8446, 4.6.3). So what comes before that **echo** was sent without having read the reply.

const HEADER_BYTES: usize = 5;
/// A `KeyUpdate`, with its content type and tag. Five bytes of data look the same, which only ends the wait early.
const ECHO_BYTES: usize = 5 + 1 + 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Echo {
    None,
    Wanted,
    Awaited,
}

/// Follows the bounds of a client's TLS records, since rustls does not tell of new keys.
#[derive(Default)]
pub(crate) struct Records {
    header: [u8; HEADER_BYTES],
    header_bytes: usize,
    /// What has yet to come of the body.
    body_bytes: usize,
}

impl Records {
    /// Takes the next bytes, and says whether an echo begins in them.
    pub fn has_echo(&mut self, mut bytes: &[u8]) -> bool {
        let mut has_echo = false;
        loop {
            let skipped = self.body_bytes.min(bytes.len());
            self.body_bytes -= skipped;
            let [next, rest @ ..] = &bytes[skipped..] else { return has_echo };
            (self.header[self.header_bytes], bytes) = (*next, rest);
            self.header_bytes = (self.header_bytes + 1) % HEADER_BYTES;
            if self.header_bytes == 0 {
                self.body_bytes = u16::from_be_bytes([self.header[3], self.header[4]]).into();
                has_echo |= self.body_bytes == ECHO_BYTES;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_echo_is_found_once_however_the_bytes_are_cut_and_never_within_a_record() {
        let record = |body: &[u8]| [&[23, 3, 3, 0, body.len() as u8], body].concat();
        let echo = record(&[0; ECHO_BYTES]);
        let bytes = [record(&echo), record(&[]), echo.clone(), record(&echo)].concat();
        for piece in 1..=bytes.len() {
            let mut records = Records::default();
            assert_eq!(bytes.chunks(piece).filter(|it| records.has_echo(it)).count(), 1);
        }
    }
}

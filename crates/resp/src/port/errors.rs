//! Finds the errors in a stream of replies, whoever has encoded them and however deep they lie.

/// Where the stream stands.
#[derive(Clone, Copy, Default)]
pub enum Errors {
    #[default]
    BetweenLines,
    InLine,
    InLength(usize),
    /// With what is left of it, but for its line's end.
    InString(usize),
}

impl Errors {
    /// How many begin in the stream's next bytes.
    pub fn count(&mut self, mut bytes: &[u8]) -> u64 {
        let mut errors = 0;
        while let [byte, ..] = bytes {
            let mut length = 1;
            errors += u64::from(matches!((*self, byte), (Self::BetweenLines, b'-' | b'!')));
            *self = match (*self, byte) {
                (Self::BetweenLines, b'$' | b'=' | b'!') => Self::InLength(0),
                (Self::InLength(so_far), b'0'..=b'9') => {
                    Self::InLength(so_far.saturating_mul(10).saturating_add(usize::from(byte - b'0')))
                }
                (Self::InLength(all), b'\r') => Self::InLength(all),
                (Self::InLength(all), b'\n') => Self::InString(all),
                (Self::InString(left @ 1..), _) => {
                    length = left.min(bytes.len());
                    Self::InString(left - length)
                }
                (Self::InLine, b'\n') => Self::BetweenLines,
                _ => Self::InLine,
            };
            bytes = &bytes[length..];
        }
        errors
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_errors_count_wherever_the_stream_is_split() {
        let replies =
            b"+OK\r\n-A\r\n:-1\r\n$-1\r\n$0\r\n\r\n$6\r\n\r\n-B\r\n\r\n*2\r\n-C\r\n!2\r\n-D\r\n_\r\n";
        for piece_bytes in 1..=replies.len() {
            let mut errors = Errors::default();
            assert_eq!(replies.chunks(piece_bytes).map(|it| errors.count(it)).sum::<u64>(), 3);
        }
    }
}

//! Keeps the chunks of an `aws-chunked` body small.
//!
//! `s3s` holds each chunk in memory until it is whole, and some clients send a whole object as one. Unsigned
//! chunks are therefore cut up as they arrive. Signed ones cannot be, so their size is limited.

use std::io;

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, stream};

const MAX_SIGNED_CHUNK_BYTES: u64 = 16 << 20;
const MAX_LINE_BYTES: usize = 256;

pub fn bounded(body: impl Stream<Item = io::Result<Bytes>>) -> impl Stream<Item = io::Result<Bytes>> {
    let mut cutter = Cutter::default();
    body.flat_map(move |piece| {
        let mut output = Vec::new();
        let failure = piece.and_then(|piece| cutter.feed(piece, &mut output)).err();
        stream::iter(output.into_iter().map(Ok).chain(failure.map(Err)))
    })
}

#[derive(Clone, Copy, Default)]
enum Expecting {
    #[default]
    SizeLine,
    Data {
        left_bytes: u64,
        is_signed: bool,
    },
    EndOfData {
        is_signed: bool,
    },
    Trailers,
}

#[derive(Default)]
struct Cutter {
    expecting: Expecting,
    line: BytesMut,
}

impl Cutter {
    fn feed(&mut self, mut input: Bytes, output: &mut Vec<Bytes>) -> io::Result<()> {
        while !input.is_empty() {
            self.expecting = match self.expecting {
                Expecting::SizeLine => {
                    let Some(line) = self.take_line(&mut input)? else { break };
                    let next = after_size_line(&line)?;
                    if !matches!(next, Expecting::Data { is_signed: false, .. }) {
                        output.push(line);
                    }
                    next
                }
                Expecting::Data { left_bytes, is_signed } => {
                    let data = input.split_to(left_bytes.min(input.len() as u64) as usize);
                    let left_bytes = left_bytes - data.len() as u64;
                    if is_signed {
                        output.push(data);
                    } else {
                        output.extend([
                            format!("{:x}\r\n", data.len()).into(),
                            data,
                            Bytes::from_static(b"\r\n"),
                        ]);
                    }
                    match left_bytes {
                        0 => Expecting::EndOfData { is_signed },
                        _ => Expecting::Data { left_bytes, is_signed },
                    }
                }
                Expecting::EndOfData { is_signed } => {
                    let Some(line) = self.take_line(&mut input)? else { break };
                    if line != "\r\n" {
                        return Err(io::Error::other("a chunk is longer than it declares"));
                    }
                    output.extend(is_signed.then_some(line));
                    Expecting::SizeLine
                }
                Expecting::Trailers => {
                    output.push(std::mem::take(&mut input));
                    Expecting::Trailers
                }
            };
        }
        Ok(())
    }

    /// The next line with its ending, once all of it has arrived.
    fn take_line(&mut self, input: &mut Bytes) -> io::Result<Option<Bytes>> {
        let end = input.iter().position(|byte| *byte == b'\n');
        let len = end.map_or(input.len(), |end| end + 1);
        if self.line.len() + len > MAX_LINE_BYTES {
            return Err(io::Error::other("the body is not in aws-chunked form"));
        }
        self.line.extend_from_slice(&input.split_to(len));
        Ok(end.map(|_| self.line.split().freeze()))
    }
}

fn after_size_line(line: &[u8]) -> io::Result<Expecting> {
    let line = String::from_utf8_lossy(line);
    let (size, is_signed) = line.split_once(';').map_or((line.trim_end(), false), |(size, _)| (size, true));
    match u64::from_str_radix(size, 16) {
        Err(_) => Err(io::Error::other("a chunk's size is not a number")),
        Ok(0) => Ok(Expecting::Trailers),
        Ok(size) if is_signed && size > MAX_SIGNED_CHUNK_BYTES => {
            Err(io::Error::other(format!("a signed chunk is limited to {MAX_SIGNED_CHUNK_BYTES} bytes")))
        }
        Ok(left_bytes) => Ok(Expecting::Data { left_bytes, is_signed }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(body: &'static str, piece_bytes: usize) -> io::Result<String> {
        let (mut cutter, mut output) = (Cutter::default(), Vec::new());
        for piece in body.as_bytes().chunks(piece_bytes) {
            cutter.feed(Bytes::from_static(piece), &mut output)?;
        }
        Ok(String::from_utf8(output.concat()).unwrap())
    }

    #[test]
    fn an_unsigned_chunk_is_passed_on_as_it_arrives() {
        let cut = cut("a\r\n0123456789\r\n0\r\nx:y\r\n\r\n", 6).unwrap();
        assert_eq!(cut, "3\r\n012\r\n6\r\n345678\r\n1\r\n9\r\n0\r\nx:y\r\n\r\n");
    }

    #[test]
    fn signed_chunks_are_unchanged_however_they_arrive() {
        let body = "3;chunk-signature=aa\r\na\nc\r\n0;chunk-signature=bb\r\n\r\n";
        for piece_bytes in 1..body.len() {
            assert_eq!(cut(body, piece_bytes).unwrap(), body);
        }
    }

    #[test]
    fn bad_framing_and_huge_signed_chunks_are_refused() {
        for body in ["zz\r\n", "2\r\nabc\r\n", "1000001;chunk-signature=aa\r\n"] {
            assert!(cut(body, 4).is_err(), "{body:?}");
        }
    }
}

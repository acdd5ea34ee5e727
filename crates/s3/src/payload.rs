//! Takes a body's data out of its framing, and checks it against the request's signature.
//!
//! Data is passed on as it arrives, before the chunk that it is in has been checked. That is safe because nothing
//! names it until the whole body has been, and it keeps memory small whatever the size of a chunk.

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;

use crate::{
    error::{Result, refuse},
    form::File,
    request::Request,
    signature::ChunkVerifier,
};

const MAX_LINE_BYTES: usize = 256;
/// A checksum, a signature, and the empty lines that clients put around them.
const MAX_TRAILER_LINES: usize = 8;

/// Names in small letters, and values.
pub type Trailers = Vec<(String, String)>;

pub struct Decoder {
    /// How much data the request says that it has. A form may have less.
    pub len: Option<u64>,
    received_bytes: u64,
    framing: Framing,
}

enum Framing {
    /// With the SHA-256 that it must have, if any.
    Plain(Option<(Vec<u8>, Context)>),
    Chunked(Box<Chunks>),
    Form(Box<File>),
}

impl Decoder {
    pub fn new(request: &Request, verifier: Option<ChunkVerifier>) -> Result<Self> {
        if let Some(form) = &request.form {
            let (len, framing) =
                (Some(form.file.max_len(form.rest_bytes)?), Framing::Form(form.file.clone().into()));
            return Ok(Self { len, received_bytes: 0, framing });
        }
        let chunked = |verifier| Framing::Chunked(Box::new(Chunks { verifier, ..Chunks::default() }));
        let framing = match request.header("x-amz-content-sha256")? {
            None | Some("UNSIGNED-PAYLOAD") => Framing::Plain(None),
            Some("STREAMING-UNSIGNED-PAYLOAD-TRAILER") => chunked(None),
            Some("STREAMING-AWS4-HMAC-SHA256-PAYLOAD" | "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER")
                if verifier.is_some() =>
            {
                chunked(verifier)
            }
            Some(hash) => match hex::decode(hash) {
                Ok(hash) if hash.len() == 32 => Framing::Plain(Some((hash, Context::new(&SHA256)))),
                _ => refuse!(InvalidArgument, "x-amz-content-sha256 is neither a SHA-256 nor a known word"),
            },
        };
        let is_chunked = matches!(framing, Framing::Chunked(_));
        let mut encodings = request.headers.get_all("content-encoding").iter();
        let says_chunked = encodings.any(|value| value.to_str().is_ok_and(|it| it.contains("aws-chunked")));
        if says_chunked
            && !is_chunked
            && request.header_number("content-length")? != Some(0)
            && !request.method.is_safe()
        {
            refuse!(InvalidRequest, "an aws-chunked body needs a STREAMING x-amz-content-sha256");
        }
        let len = request.header_number(if is_chunked {
            "x-amz-decoded-content-length"
        } else {
            "content-length"
        })?;
        Ok(Self { len, received_bytes: 0, framing })
    }

    /// Takes the next data out of `input`. `None` means that `input` is used up.
    pub fn next(&mut self, input: &mut Bytes) -> Result<Option<Bytes>> {
        let data = match &mut self.framing {
            Framing::Chunked(chunks) => chunks.next(input)?,
            Framing::Form(file) => return file.next(input),
            Framing::Plain(hash) => {
                hash.iter_mut().for_each(|(_, hasher)| hasher.update(input));
                Some(std::mem::take(input)).filter(|data| !data.is_empty())
            }
        };
        self.received_bytes += data.as_ref().map_or(0, Bytes::len) as u64;
        if let Some(len) = self.len.filter(|len| self.received_bytes > *len) {
            refuse!(InvalidRequest, "the body is longer than the {len} bytes that it declares");
        }
        Ok(data)
    }

    /// Succeeds only if the body was whole, and all of it was as signed.
    pub fn finish(self) -> Result<Trailers> {
        let is_exact = !matches!(self.framing, Framing::Form(_));
        if let Some(len) = self.len.filter(|len| is_exact && self.received_bytes < *len) {
            refuse!(IncompleteBody, "the body ended after {} of {len} bytes", self.received_bytes);
        }
        match self.framing {
            Framing::Chunked(chunks) => chunks.finish(),
            Framing::Form(file) => file.finish().map(|()| Trailers::new()),
            Framing::Plain(None) => Ok(Trailers::new()),
            Framing::Plain(Some((claimed, hasher))) => {
                if hasher.finish().as_ref() == claimed {
                    return Ok(Trailers::new());
                }
                refuse!(XAmzContentSHA256Mismatch, "the data does not match its x-amz-content-sha256")
            }
        }
    }
}

/// The `aws-chunked` framing.
#[derive(Default)]
struct Chunks {
    expecting: Expecting,
    line: Vec<u8>,
    verifier: Option<ChunkVerifier>,
    /// The current chunk's signature and the hash of its data so far, if chunks are signed.
    signed: Option<(String, Context)>,
    trailers: Trailers,
}

#[derive(Clone, Copy, Default)]
enum Expecting {
    #[default]
    Size,
    Data {
        left_bytes: u64,
    },
    EndOfData,
    Trailers {
        lines: usize,
    },
}

impl Chunks {
    fn next(&mut self, input: &mut Bytes) -> Result<Option<Bytes>> {
        while !input.is_empty() {
            if let Expecting::Data { left_bytes } = self.expecting {
                let data = input.split_to(left_bytes.min(input.len() as u64) as usize);
                self.signed.iter_mut().for_each(|(_, hasher)| hasher.update(&data));
                self.expecting = match left_bytes - data.len() as u64 {
                    0 => Expecting::EndOfData,
                    left_bytes => Expecting::Data { left_bytes },
                };
                return Ok(Some(data));
            }
            let end = input.iter().take(MAX_LINE_BYTES).position(|byte| *byte == b'\n');
            let len = end.map_or(input.len(), |end| end + 1);
            if self.line.len() + len > MAX_LINE_BYTES {
                return malformed();
            }
            self.line.extend_from_slice(&input.split_to(len));
            if end.is_some() {
                self.end_line()?;
            }
        }
        Ok(None)
    }

    fn end_line(&mut self) -> Result<()> {
        let Ok(line) = String::from_utf8(std::mem::take(&mut self.line)) else { return malformed() };
        let line = line.trim_ascii_end();
        self.expecting = match self.expecting {
            Expecting::Size => {
                let (size, signature) = line.split_once(";chunk-signature=").unwrap_or((line, ""));
                self.signed = self.verifier.as_ref().map(|_| (signature.to_owned(), Context::new(&SHA256)));
                match u64::from_str_radix(size, 16) {
                    Ok(0) => self.end_chunk().map(|()| Expecting::Trailers { lines: 0 })?,
                    Ok(left_bytes) => Expecting::Data { left_bytes },
                    Err(_) => return malformed(),
                }
            }
            Expecting::EndOfData if line.is_empty() => self.end_chunk().map(|()| Expecting::Size)?,
            Expecting::Trailers { lines } if lines < MAX_TRAILER_LINES => {
                match line.split_once(':') {
                    Some((name, value)) => {
                        self.trailers.push((name.to_ascii_lowercase(), value.trim().into()))
                    }
                    None if line.is_empty() => {}
                    None => return malformed(),
                }
                Expecting::Trailers { lines: lines + 1 }
            }
            _ => return malformed(),
        };
        Ok(())
    }

    fn end_chunk(&mut self) -> Result<()> {
        match (&mut self.verifier, self.signed.take()) {
            (Some(verifier), Some((signature, hasher))) => {
                verifier.chunk(hasher.finish().as_ref(), &signature)
            }
            _ => Ok(()),
        }
    }

    fn finish(mut self) -> Result<Trailers> {
        if !matches!(self.expecting, Expecting::Trailers { .. }) {
            refuse!(IncompleteBody, "the body ended before its last chunk");
        }
        if !self.line.is_empty() {
            self.end_line()?;
        }
        if let Some(verifier) = self.verifier.as_mut().filter(|_| !self.trailers.is_empty()) {
            let signature = self.trailers.pop_if(|(name, _)| name == "x-amz-trailer-signature");
            let lines: String =
                self.trailers.iter().map(|(name, value)| format!("{name}:{value}\n")).collect();
            verifier.trailers(&lines, &signature.unwrap_or_default().1)?;
        }
        Ok(self.trailers)
    }
}

fn malformed<T>() -> Result<T> {
    refuse!(IncompleteBody, "the body is not in aws-chunked form")
}

//! Shows a client that its upload is still being read.
//!
//! Sockets hold several MiB, so a client can finish sending, and start its time-out for the answer, long before a tenant's limit lets
//! the last byte in. It is therefore sent one byte of a `100 Continue` now and then, and the rest of that ahead of the answer.

use std::{
    convert::Infallible,
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use hyper::{Request, Version, header::EXPECT};
use tokio::{io::AsyncWrite, time::sleep};

use super::{backlog::QUEUED_BYTES, body::Progress};

const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
const LOOK: Duration = Duration::from_secs(1);
/// A sign is due after so many looks that find the client waiting for this host. The Java SDK waits for 30 s, and boto3 for 60.
const LOOKS_PER_SIGN: u32 = 20;

/// Only a client that has asked for a `100 Continue` is sent more. Node's `fetch` fails on one, although its upload is stored.
pub fn are_understood<B>(request: &Request<B>) -> bool {
    request.version() == Version::HTTP_11 && request.headers().contains_key(EXPECT)
}

/// Whether a connection owes a sign. Cheap to clone.
#[derive(Clone, Default)]
pub struct Signs(Arc<AtomicBool>);

impl Signs {
    /// Poll it from the connection's own task, for as long as a request with a body of `len` bytes has no answer.
    pub async fn give(&self, progress: &Progress, len: u64) -> Infallible {
        loop {
            let mut looks = 0;
            while looks < LOOKS_PER_SIGN {
                sleep(LOOK).await;
                let may_be_sent = len.saturating_sub(progress.received_bytes()) <= QUEUED_BYTES as u64;
                looks += u32::from(may_be_sent && progress.was_asked_for() && !progress.awaits_client());
            }
            self.0.store(true, Relaxed);
        }
    }
}

/// A connection's output. hyper flushes that whenever its task runs and it has nothing left to write.
pub struct Signed<W> {
    output: W,
    signs: Signs,
    /// What is left of the response that has been begun.
    rest: &'static [u8],
}

impl<W: AsyncWrite + Unpin> Signed<W> {
    pub fn new(output: W, signs: Signs) -> Self {
        Self { output, signs, rest: &[] }
    }

    fn poll_send(&mut self, context: &mut Context, bytes: usize) -> Poll<io::Result<()>> {
        match ready!(Pin::new(&mut self.output).poll_write(context, &self.rest[..bytes]))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            count => self.rest = &self.rest[count..],
        }
        Poll::Ready(Ok(()))
    }
}

impl<W: AsyncWrite + Unpin> AsyncWrite for Signed<W> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        this.signs.0.store(false, Relaxed);
        while !this.rest.is_empty() {
            ready!(this.poll_send(context, this.rest.len()))?;
        }
        Pin::new(&mut this.output).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.output.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.signs.0.load(Relaxed) {
            if this.rest.is_empty() {
                this.rest = CONTINUE;
            }
            ready!(this.poll_send(context, 1))?;
            this.signs.0.store(false, Relaxed);
        }
        Pin::new(&mut this.output).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().output).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use hyper::{body::Incoming, server::conn::http1, service::service_fn};
    use hyper_util::rt::TokioIo;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt, duplex, join, split},
        time::Instant,
    };

    use super::{super::RequestBody, *};

    const PIECE: [u8; 8 << 10] = [0; 8 << 10];

    /// A client sends so many `pieces`, and a host reads them, each with its own pause after each. Returns what the client hears, and its
    /// longest wait for any of that once it has sent all.
    async fn upload(pieces: usize, sending: Duration, reading: Duration) -> (String, Duration) {
        let ((mut client, host), signs, len) = (duplex(8 << 20), Signs::default(), pieces * PIECE.len());
        let (input, output) = split(host);
        let stream = TokioIo::new(join(input, Signed::new(output, signs.clone())));
        let service = service_fn(move |request: hyper::Request<Incoming>| {
            let (mut body, signs) = (RequestBody::new(request.into_body(), false, None), signs.clone());
            async move {
                let progress = body.progress();
                let read = async {
                    while let Ok(Some(data)) = body.data().await {
                        sleep(reading * data.len() as u32 / PIECE.len() as u32).await;
                    }
                };
                tokio::select! {
                    () = read => Ok::<_, Infallible>(hyper::Response::new(String::new())),
                    never = signs.give(&progress, len as u64) => match never {},
                }
            }
        });
        tokio::spawn(http1::Builder::new().keep_alive(false).serve_connection(stream, service));
        client
            .write_all(format!("PUT / HTTP/1.1\r\nContent-Length: {len}\r\n\r\n").as_bytes())
            .await
            .unwrap();
        for _ in 0..pieces {
            sleep(sending).await;
            client.write_all(&PIECE).await.unwrap();
        }
        let (mut heard, mut longest_wait) = (Vec::new(), Duration::ZERO);
        loop {
            let began = Instant::now();
            if client.read_buf(&mut heard).await.unwrap() == 0 {
                return (String::from_utf8(heard).unwrap(), longest_wait);
            }
            longest_wait = longest_wait.max(began.elapsed());
        }
    }

    /// B2443
    #[tokio::test(start_paused = true)]
    async fn a_client_that_has_sent_all_hears_something_while_its_upload_is_read_slowly() {
        for (pieces, continues) in [(10, 0), (80, 1), (600, 2)] {
            let (heard, longest_wait) = upload(pieces, Duration::ZERO, LOOK).await;
            assert!(
                heard.starts_with(
                    &("HTTP/1.1 100 Continue\r\n\r\n".repeat(continues) + "HTTP/1.1 200 OK\r\n")
                ),
                "{heard}"
            );
            assert!(longest_wait < Duration::from_secs(30), "{longest_wait:?}");
        }
    }

    /// B2801
    #[test]
    fn only_a_client_that_asks_to_continue_is_given_signs() {
        let asking = || Request::put("/").header(EXPECT, "100-continue");
        let requests = [asking(), Request::put("/"), asking().version(Version::HTTP_10)];
        assert_eq!(requests.map(|it| are_understood(&it.body(()).unwrap())), [true, false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_is_slow_itself_hears_only_its_answer() {
        let (heard, _) = upload(300, LOOK * 7 / 9, Duration::ZERO).await;
        assert!(heard.starts_with("HTTP/1.1 200 OK\r\n"), "{heard}");
    }
}

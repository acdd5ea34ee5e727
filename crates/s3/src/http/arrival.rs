//! Tells a request that may have lain in its socket through a long pause of this host.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use keelbox_enclave::{Enclave, Relayer, Vigil};
use keelbox_machine::Stream;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::Instant,
};

use super::parting::Parting;

/// The earliest time at which a connection's newest input can have come.
#[derive(Clone)]
pub struct Arrival(Arc<Mutex<Instant>>);

impl Arrival {
    pub fn at(time: Instant) -> Self {
        Self(Arc::new(time.into()))
    }

    pub fn earliest(&self) -> Instant {
        *self.0.lock()
    }

    /// For the write whose head has just been read.
    pub fn of_write(&self, enclave: &Enclave, parting: &Parting) -> Age {
        Age::Direct(Arc::new((self.earliest(), enclave.clone(), parting.clone())))
    }
}

/// What shows that a write is not an old one.
#[derive(Clone)]
pub enum Age {
    /// When it can have come, at which host, and in which input.
    Direct(Arc<(Instant, Enclave, Parting)>),
    /// A relay sees to the age of its own clients' writes, for as long as it is there.
    Relayed(Relayer),
}

impl Age {
    pub fn note_last_byte(&self) {
        if let Self::Direct(arrival) = self {
            arrival.2.note_request(true);
        }
    }

    /// A client may have given up a write that has waited through a long pause, and have written again at another host.
    pub fn require_awaited(&self) -> io::Result<()> {
        match self {
            Self::Direct(arrival) if arrival.0 < arrival.1.env().pulse().woke() => {
                Err(io::Error::other("the request has waited through a pause of this host"))
            }
            Self::Direct(arrival) if arrival.2.is_over() => {
                Err(io::Error::other("the client seems to have left"))
            }
            Self::Relayed(relayer) if !relayer.has_stayed() => {
                Err(io::Error::other("the host that relays the request has been silent"))
            }
            _ => Ok(()),
        }
    }
}

/// A client's stream, whose input is dated as it is read.
pub struct Dated {
    stream: Stream,
    vigil: Vigil,
    /// The socket has been found empty since the last input.
    is_listening: bool,
    arrival: Arrival,
}

impl Dated {
    /// For a connection that `began` then.
    pub fn new(stream: Stream, vigil: Vigil, began: Instant) -> (Self, Arrival) {
        let arrival = Arrival::at(began);
        (Self { stream, vigil, is_listening: false, arrival: arrival.clone() }, arrival)
    }
}

impl AsyncRead for Dated {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        if read.is_ready() {
            if std::mem::take(&mut self.is_listening) {
                *self.arrival.0.lock() = self.vigil.earliest_arrival();
            }
        } else if self.vigil.note_silence(context) {
            self.is_listening = true;
        }
        read
    }
}

impl AsyncWrite for Dated {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

//! Holding one stream's bytes behind barriers.

use super::room::{Permit, Room, Window};
use super::source::{CHUNK_BYTES, Source};
use crate::volume::{Barrier, Lost, Volume};
use futures::FutureExt;
use std::sync::Arc;
use tokio::sync::mpsc;
use tokio::task::coop::unconstrained;
use tokio_util::task::AbortOnDropHandle;

/// What a chunk counts for beyond its bytes, so that tiny ones are bounded too.
const CHUNK_OVERHEAD_BYTES: usize = 256;

#[derive(Clone)]
pub struct Gate {
    volume: Volume,
    room: Room,
}

/// What the command did with a stream.
pub enum Output {
    Bytes(Vec<u8>),
    Closed,
    /// It reset a connection.
    Aborted,
}

struct Chunk {
    output: Output,
    barrier: Barrier,
    _room: Permit,
}

/// The only way to a stream's bytes. Reading stops when this is dropped.
pub struct Held {
    /// Bounded by the room that each chunk holds.
    chunks: mpsc::UnboundedReceiver<Chunk>,
    waiting: Option<Chunk>,
    window: Arc<Window>,
    _reader: AbortOnDropHandle<()>,
}

impl Gate {
    pub fn new(volume: Volume) -> Self {
        Self { volume, room: Room::default() }
    }

    /// Waits until whatever has been seen of the command so far may be revealed.
    pub fn pass(&self) -> Barrier {
        self.volume.barrier()
    }

    pub fn hold(&self, source: Arc<Source>) -> Held {
        let (queue, chunks) = mpsc::unbounded_channel();
        let window = self.room.window();
        let reader = tokio::spawn(self.clone().read_all(source, window.clone(), queue));
        Held { chunks, waiting: None, window, _reader: AbortOnDropHandle::new(reader) }
    }

    async fn read_all(self, source: Arc<Source>, window: Arc<Window>, queue: mpsc::UnboundedSender<Chunk>) {
        loop {
            let (output, bytes) = match source.read().await {
                Ok(bytes) if bytes.is_empty() => (Output::Closed, 0),
                Ok(bytes) => {
                    let length = bytes.len();
                    (Output::Bytes(bytes), length)
                }
                Err(_) => (Output::Aborted, 0),
            };
            let barrier = self.pass();
            let _room = window.acquire(bytes + CHUNK_OVERHEAD_BYTES).await;
            if queue.send(Chunk { output, barrier, _room }).is_err() || bytes == 0 {
                return;
            }
        }
    }
}

impl Held {
    /// The next output, once it may leave. Small chunks that have passed together are joined.
    pub async fn release(&mut self) -> Result<Output, Lost> {
        let mut chunk = match self.waiting.take() {
            Some(chunk) => chunk,
            None => self.chunks.recv().await.ok_or_else(|| Lost("keelbox run is ending".into()))?,
        };
        // A task that has used up its turn is told to wait even by a barrier that has passed.
        match unconstrained(&mut chunk.barrier).now_or_never() {
            Some(passed) => passed?,
            None => {
                self.window.note_reader_waits();
                chunk.barrier.await?;
            }
        }
        let Output::Bytes(mut bytes) = chunk.output else { return Ok(chunk.output) };
        while bytes.len() < CHUNK_BYTES
            && let Ok(mut next) = self.chunks.try_recv()
        {
            if let Output::Bytes(more) = &next.output
                && let Some(passed) = (&mut next.barrier).now_or_never()
            {
                passed?;
                bytes.extend(more);
            } else {
                self.waiting = Some(next);
                break;
            }
        }
        Ok(Output::Bytes(bytes))
    }
}

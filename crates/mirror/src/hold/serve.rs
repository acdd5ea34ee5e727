//! The mirror's end of the bulk link.

use std::{future::ready, sync::Arc};

use futures::FutureExt;
use keelbox_machine::level::Level;
use keelbox_store::Error;
use keelbox_wire::{Link, rpc};

use super::Holder;
use crate::{
    protocol::{PIECE_BYTES, Request, Response},
    ship::Shipping,
};

impl Holder {
    pub async fn serve_bulk(self: Arc<Self>, shipping: Arc<Shipping>, link: Link) {
        self.host.log.first_replay().await;
        let reply_bytes = |request: &Request| match request {
            Request::Read { max_bytes, .. } => PIECE_BYTES.min(*max_bytes) as usize,
            _ => 0,
        };
        rpc::serve_large(link, reply_bytes, |request| match request {
            Request::IsWhole(tenant, generation) if shipping.is_whole(tenant, generation) => {
                ready(Response::Whole).left_future()
            }
            request => self.clone().answer_fully(request).right_future(),
        })
        .await;
    }

    /// Denies having bytes only once the log of every other process on this disk has been looked through too.
    async fn answer_fully(self: Arc<Self>, request: Request) -> Response {
        let again = matches!(request, Request::Read { .. }).then(|| request.clone());
        match (self.clone().answer_in_turn(request).await, again) {
            (Response::Absent, Some(request)) if self.host.log.replay().await => {
                self.answer_in_turn(request).await
            }
            (Response::Absent, _) => Response::Failed,
            (response, _) => response,
        }
    }

    async fn answer_in_turn(self: Arc<Self>, request: Request) -> Response {
        let queued = match &request {
            Request::Put { .. } if self.backlog.is_full() => return Response::Failed,
            Request::Put { chunks, .. } => Some(self.backlog.queue(chunks)),
            _ => None,
        };
        let _turn = match &request {
            Request::Put { chunks, is_refill: true, .. } => {
                Some(self.host.turn_to_take(chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum()).await)
            }
            _ => None,
        };
        let copy = match &request {
            Request::Put { ticket, .. } => self.tickets.lock().get(ticket).cloned(),
            Request::Read { head, .. } | Request::Seed { head, .. } | Request::Unseed { head, .. } => {
                self.copy(head.tenant())
            }
            Request::IsWhole(..) => None,
        };
        let (machine, answer) = (self.host.machine.clone(), move || (self.answer(request), queued).0);
        match copy {
            Some(copy) => copy.bulk_threads.run(&machine, answer).await.unwrap_or(Response::Failed),
            None => machine.blocking(answer).await,
        }
    }

    /// Blocking.
    fn answer(&self, request: Request) -> Response {
        match request {
            Request::Put { ticket, chunks, .. } => {
                let Some(copy) = self.tickets.lock().get(&ticket).cloned() else { return Response::Failed };
                let stored = copy.store(ticket, &chunks).inspect_err(|error| copy.fault(error));
                // A claim's end is told on another link, which the owner's host can hold back.
                if stored.is_ok() && copy.is_claimed_by(ticket) {
                    Response::Stored(self.host.log.store().headroom().room_for_mirrors())
                } else {
                    Response::Failed
                }
            }
            Request::Read { head, segment, offset, max_bytes } => {
                let Some(folder) = self.host.folder(&head) else { return Response::Absent };
                match folder.read(segment, offset, max_bytes.min(PIECE_BYTES) as usize) {
                    Ok(chunk) => Response::Chunk(chunk),
                    Err(Error::Mismatch(_)) => Response::Absent,
                    Err(_) => Response::Failed,
                }
            }
            Request::IsWhole(..) => Response::Absent,
            Request::Unseed { head, mut segments } => {
                // A draft speaks for nothing once another creation of its tenant has been published.
                let known = self.host.heads.seen.at_least();
                let seen = known.of_tenant(&head.descriptor().name, head.tenant());
                if head.slot().0 == 0 && self.host.heads.seen.whole().is_err() {
                    return Response::Failed;
                }
                if head.slot().0 == 0 && seen.iter().any(|it| it.has(&head.fence) != Some(true)) {
                    return Response::Synced;
                }
                segments.retain(|segment| segment.generation > head.generation().number);
                let removed = self.host.folder(&head).and_then(|folder| folder.remove(&segments).ok());
                // Its note would be left.
                if self
                    .host
                    .folder(&head)
                    .is_some_and(|it| it.strays(u64::MAX, &[]).is_ok_and(|it| it.is_empty()))
                    && seen.is_empty()
                {
                    let _ = self.host.log.store().destroy(&head.descriptor().name, head.tenant());
                }
                removed.map_or(Response::Failed, |()| Response::Synced)
            }
            Request::Seed { head, chunk } => {
                let Some(folder) = self.host.folder(&head) else { return Response::Failed };
                // A folder goes on failing until it has been compared, and a refused tenant has no owner to ask for
                // that. Any claim ends first, as it may have lost bytes and would no longer hear of it.
                if chunk.offset == 0
                    && let Err(error) = folder.sync()
                {
                    let copy = self.copy(head.tenant());
                    copy.inspect(|copy| copy.fault(&error));
                    if folder.holdings().is_err() {
                        return Response::Failed;
                    }
                }
                let failed_syncs = folder.failed_syncs();
                let is_stored = folder.put(&chunk).and_then(|()| folder.sync()).is_ok();
                // Its sender may die, and never say what has become of the restore.
                if let Some(copy) = self.copy(head.tenant()).filter(|_| chunk.offset == 0) {
                    copy.note_restores([chunk.segment]);
                }
                if head.slot().0 == 0
                    && self.host.machine.levels.allow(Level::NINE)
                    && self.copy(head.tenant()).is_none()
                {
                    self.host.suspect(&head.descriptor().name, head.tenant());
                }
                if is_stored && folder.failed_syncs() == failed_syncs {
                    Response::Synced
                } else {
                    Response::Failed
                }
            }
        }
    }
}

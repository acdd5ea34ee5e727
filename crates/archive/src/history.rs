//! All of one tenant's pages, taken together.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::Extent;

use crate::{
    Fault,
    format::{Entry, Key, PackId, Page, Piece, Span},
    packs::Packs,
};

/// Histories that are in memory at once. Tenants of neighbouring names have their pages side by side.
pub(crate) const HISTORIES_AT_ONCE: usize = 64;

#[derive(Default)]
pub(crate) struct History {
    /// As one page. Its pieces are in order.
    pub whole: Page,
    /// Where it was read from, newest first.
    pub pages: Vec<Span>,
}

impl History {
    /// Every pack that may have a byte of the tenant.
    pub fn traces(&self) -> BTreeSet<PackId> {
        self.spans().map(|span| span.pack).chain(self.whole.traces.iter().copied()).collect()
    }

    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        self.whole.pieces.iter().map(|piece| &piece.span).chain(&self.pages)
    }
}

/// Those of the pieces that have a byte of one of the extents.
pub(crate) fn needed<'a>(pieces: &[Piece], extents: impl IntoIterator<Item = &'a Extent>) -> Vec<Piece> {
    let mut lens = BTreeMap::new();
    for extent in extents {
        let len = lens.entry(extent.segment).or_insert(0);
        *len = extent.len.max(*len);
    }
    pieces
        .iter()
        .filter(|piece| lens.get(&piece.segment).is_some_and(|len| piece.offset < *len))
        .copied()
        .collect()
}

impl Packs {
    /// The tenants go back a page at a time together, so that one request can serve them all.
    pub async fn histories(&self, tenants: &[(Key, Entry)]) -> Vec<Result<History, Fault>> {
        let mut histories = Vec::from_iter(tenants.iter().map(|_| Ok(History::default())));
        let mut next = Vec::from_iter(tenants.iter().map(|(_, entry)| entry.page).zip(0..));
        while !next.is_empty() {
            let (spans, places): (Vec<_>, Vec<usize>) = std::mem::take(&mut next).into_iter().unzip();
            for ((page, span), place) in
                self.read_values::<Page>(&spans).await.into_iter().zip(spans).zip(places)
            {
                let ((name, id), _) = &tenants[place];
                let is_sound = |page: &Page| {
                    page.previous.is_none_or(|previous| previous.pack.manifest < span.pack.manifest)
                        && page
                            .points
                            .iter()
                            .all(|it| it.head.tenant() == *id && it.head.descriptor().name == *name)
                };
                match (page, &mut histories[place]) {
                    (Ok(page), Ok(History { whole, pages })) if is_sound(&page) => {
                        if pages.is_empty() {
                            whole.part = page.part;
                        }
                        pages.push(span);
                        whole.points.extend(page.points.into_iter().rev());
                        whole.pieces.extend(page.pieces);
                        whole.traces.extend(page.traces);
                        next.extend(page.previous.map(|previous| (previous, place)));
                    }
                    (page, history) => *history = Err(page.err().unwrap_or_else(|| self.damaged(&span))),
                }
            }
        }
        for history in histories.iter_mut().flatten() {
            history.whole.points.reverse();
            history.whole.pieces.sort_unstable();
        }
        histories
    }
}

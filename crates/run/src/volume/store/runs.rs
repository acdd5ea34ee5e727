//! Runs of a file's bytes that do not overlap.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;

#[derive(Clone, Default)]
pub struct Runs(BTreeMap<u64, Bytes>);

impl Runs {
    /// Replaces whatever was at that place.
    pub fn insert(&mut self, offset: u64, bytes: Bytes) {
        self.remove(offset..offset + bytes.len() as u64);
        self.0.insert(offset, bytes);
    }

    pub fn remove(&mut self, range: Range<u64>) {
        while let Some((&start, bytes)) = self.0.range(..range.end).next_back()
            && start + bytes.len() as u64 > range.start
        {
            let bytes = self.0.remove(&start).expect("it was just found");
            if start + bytes.len() as u64 > range.end {
                self.0.insert(range.end, bytes.slice((range.end - start) as usize..));
            }
            if start < range.start {
                self.0.insert(start, bytes.slice(..(range.start - start) as usize));
            }
        }
    }

    /// The bytes at the start of `range`, as far as one run has them.
    pub fn first(&self, range: &Range<u64>) -> Option<Bytes> {
        let (&start, bytes) = self.0.range(..=range.start).next_back()?;
        let end = range.end.min(start + bytes.len() as u64);
        (range.start < end).then(|| bytes.slice((range.start - start) as usize..(end - start) as usize))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each run in order, with its neighbours joined to it up to `limit_bytes`.
    pub fn joined(self, limit_bytes: usize) -> impl Iterator<Item = (u64, Bytes)> {
        let mut runs = self.0.into_iter().peekable();
        std::iter::from_fn(move || {
            let (start, first) = runs.next()?;
            let (mut len, mut parts) = (first.len(), vec![first]);
            while let Some((_, next)) =
                runs.next_if(|(at, next)| *at == start + len as u64 && len + next.len() <= limit_bytes)
            {
                len += next.len();
                parts.push(next);
            }
            Some((start, if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() }))
        })
    }
}

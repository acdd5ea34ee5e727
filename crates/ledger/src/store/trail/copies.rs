//! Copies of peers' parts, which stand in for a trail that went with a disk.
//!
//! A copy has the bytes of its original, and expires with it. Its **id** is their digest, so a replica keeps a part once,
//! however many peers offer it. Copies are read apart from the replica's own parts, since it has vouched for none of their anchors.

use std::{collections::BTreeMap, io, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use keelbox_chain::Digest;
use keelbox_machine::Open;
use serde::{Deserialize, Serialize};

use super::{Part, Trail, part_in};
use crate::store::{
    FETCH_BYTES,
    folder::{Folder, is_lost},
    indexed,
};

/// An empty file, which is there from the loss of a disk until the copies are made.
pub(super) const LACKING: &str = "lacks-trail";

/// The most parts in one offer, which keeps its reply small and the job that stores them short.
const OFFERED_PARTS: usize = 128;

/// Where a replica has a part. They are offered in this order, so the open part comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Source {
    Copy(u64),
    Own(u64),
}

/// What a replica says of a part before it sends the bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub source: Source,
    pub id: u64,
    pub bytes: u64,
    /// `None` if it has not been dated.
    pub expires_with: Option<u64>,
    original: u64,
}

pub(super) fn name(id: u64, original: &str) -> String {
    format!("copy-{id:016x}-{original}")
}

/// It has 63 bits, so that a reading can always go on past it.
fn id_of(file: &[u8]) -> u64 {
    u64::from_le_bytes(*Digest::of(file).0.first_chunk().expect("a digest has 32 bytes")) >> 1
}

pub(super) fn found(folder: &Folder, names: &[String]) -> BTreeMap<u64, Part> {
    let copy = |name: &String| {
        let (id, original) = name.strip_prefix("copy-")?.split_once('-')?;
        let (id, (original, expires_with)) = (u64::from_str_radix(id, 16).ok()?, part_in(original)?);
        let part = Part::copy(original, expires_with?, folder.size(name).unwrap_or(0));
        (id < 1 << 63 && part.file_name(id) == *name).then_some((id, part))
    };
    names.iter().filter_map(copy).collect()
}

impl Part {
    fn copy(original: u64, expires_with: u64, bytes: u64) -> Self {
        Self {
            is_file: true,
            bytes,
            unwritten: Vec::new(),
            expires_with: Some(expires_with),
            original: Some(original),
        }
    }
}

impl Trail {
    pub fn lacks_copies(&self) -> bool {
        self.lacks_copies.load(Relaxed)
    }

    /// Durably.
    pub fn set_lacks_copies(&self, lacks_copies: bool) -> io::Result<()> {
        match lacks_copies {
            true => self.folder.open(LACKING, Open::OrCreate)?.sync()?,
            false => self.folder.remove(LACKING)?,
        }
        self.folder.sync().map(|()| self.lacks_copies.store(lacks_copies, Relaxed))
    }

    /// The next parts, and their files end to end: as many as fit in one piece, or one that is larger.
    pub fn offer(&self, mut after: Option<Source>) -> io::Result<(Vec<Offer>, Bytes)> {
        let (mut offers, mut files) = (Vec::new(), Vec::new());
        while offers.len() < OFFERED_PARTS
            && (files.len() as u64) < FETCH_BYTES
            && let Some((offer, file)) = self.offer_one(after)?
        {
            match offers.is_empty() {
                true => files = file,
                false if files.len() as u64 + offer.bytes > FETCH_BYTES => break,
                false => files.extend(file),
            }
            after = Some(offer.source);
            offers.push(offer);
        }
        Ok((offers, files.into()))
    }

    /// The next part that is whole here, as a file. One that is still in memory is given as far as it has come.
    fn offer_one(&self, mut after: Option<Source>) -> io::Result<Option<(Offer, Vec<u8>)>> {
        // No file is renamed meanwhile.
        let _settled = self.moving.lock();
        while let Some((source, part)) = self.part_after(after) {
            let (Source::Copy(number) | Source::Own(number)) = *after.insert(source);
            let verified = |file: Vec<u8>| {
                indexed::verify(&self.folder, &part.frames_name(number), &file).map(|()| file)
            };
            let file = match part.is_file {
                true => self.folder.read(&part.file_name(number)).and_then(verified),
                false => Ok(self.encode(number, &part)),
            };
            let file = match file {
                Err(error) if is_lost(&error) => continue,
                file => file?,
            };
            let (id, bytes, original) = (id_of(&file), file.len() as u64, part.original.unwrap_or(number));
            return Ok(Some((Offer { source, id, bytes, expires_with: part.expires_with, original }, file)));
        }
        Ok(None)
    }

    fn part_after(&self, after: Option<Source>) -> Option<(Source, Part)> {
        [(&self.copies, Source::Copy as fn(u64) -> Source), (&self.parts, Source::Own)].into_iter().find_map(
            |(parts, source)| {
                let parts = parts.lock();
                let (&number, part) =
                    parts.iter().find(|(number, part)| Some(source(**number)) > after && part.bytes > 0)?;
                Some((source(number), part.clone()))
            },
        )
    }

    pub fn has_copy(&self, offer: &Offer) -> bool {
        self.copies.lock().contains_key(&offer.id)
    }

    /// Durably keeps the `file` that was offered, until the group lets this volume expire.
    pub fn keep_copy(&self, offer: &Offer, expires_with: u64, file: &[u8]) -> io::Result<()> {
        let part = Part::copy(offer.original, expires_with, offer.bytes);
        if id_of(file) != offer.id {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the peer's part is not the one that it offered",
            ));
        }
        self.folder.replace(&part.file_name(offer.id), file)?;
        self.copies.lock().insert(offer.id, part);
        Ok(())
    }

    pub(super) fn expire_copies(&self, first: u64) -> io::Result<()> {
        let mut expired = self.copies.lock().clone();
        expired.retain(|_, part| part.expires_with < Some(first));
        for (id, part) in expired {
            let _moving = self.moving.lock();
            self.folder.remove(&part.file_name(id))?;
            self.copies.lock().remove(&id);
        }
        Ok(())
    }
}

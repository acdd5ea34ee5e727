//! Taking a backup, and reading one back.
//!
//! A backup file is [`MAGIC`], then the enclave's [`Piece`]s in the frames of a link. It holds only ciphertext
//! and signed records, and the tenant's key signs its digest, so anybody can check it and nobody can read it.
//! One from a fleet that was made with `--new-ledger` begins with [`MAGIC_2`] instead, and then its ledger's id and a digest of that.

use std::io::ErrorKind;

use anyhow::{Context, Result, anyhow, bail, ensure};
use keelbox_chain::{Digest, Head};
use keelbox_enclave::{
    Error,
    admin::{BACKUP_SERVICE, Piece, Tally},
};
use keelbox_machine::{Stream, level::Level};
use keelbox_region::Chunk;
use keelbox_seal::{LedgerId, Power};
use keelbox_wire::{Link, Receiver};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::{Admin, Named, Place};

const MAGIC: &[u8; 17] = b"keelbox backup 1\n";
/// From level 10 on.
const MAGIC_2: &[u8; 17] = b"keelbox backup 2\n";

/// Checks a backup's pieces as they go by.
pub(crate) struct Check {
    pub head: Head,
    pub bytes: u64,
    tally: Tally,
}

impl Check {
    pub fn start(first: &Piece) -> Result<Self> {
        let Piece::Start { head, bytes } = first else { bail!("its header is missing") };
        head.verify().context("its header is not authentic")?;
        Ok(Self { head: head.clone(), bytes: *bytes, tally: Tally::new(head, *bytes) })
    }

    /// The piece's chunk, or `None` for an end that vouches for all the pieces before it.
    pub fn take<'a>(&mut self, piece: &'a Piece) -> Result<Option<&'a Chunk>> {
        match piece {
            Piece::Start { .. } => bail!("it has a second header"),
            Piece::Chunk(chunk) => {
                self.tally.add(chunk);
                Ok(Some(chunk))
            }
            Piece::End { signature } => {
                let signed = self.head.descriptor().public_key.signed_backup(self.tally.digest(), signature);
                ensure!(signed, "its bytes are not the ones that the tenant's enclave signed");
                Ok(None)
            }
        }
    }
}

/// A backup file that is being read. Nothing in it is vouched for until [`next`](Self::next) gives `None`.
pub struct Backup {
    pieces: Receiver<Piece>,
    check: Check,
    ledger: Option<LedgerId>,
}

impl Backup {
    pub async fn open(mut file: Stream) -> Result<Self> {
        let mut magic = [0; MAGIC.len()];
        let is_backup = file.read_exact(&mut magic).await.is_ok() && [MAGIC, MAGIC_2].contains(&&magic);
        ensure!(is_backup, "it is not a Keelbox backup, or is of a newer format");
        let mut ledger = (magic == *MAGIC_2).then(LedgerId::default);
        if let Some(LedgerId(id)) = &mut ledger {
            let mut digest = Digest::ZERO;
            let is_whole = file.read_exact(id).await.is_ok() && file.read_exact(&mut digest.0).await.is_ok();
            ensure!(is_whole && digest == Digest::of(id), "its header is damaged");
        }
        let (_, mut pieces) = Link::new(file).split::<(), Piece>();
        Ok(Self { check: Check::start(&read(&mut pieces).await?)?, pieces, ledger })
    }

    /// That of the fleet in which it was taken, if it says.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.ledger
    }

    /// The head of the tenant's chain when the backup was taken.
    pub fn head(&self) -> &Head {
        &self.check.head
    }

    /// The size of all its chunks.
    pub fn bytes(&self) -> u64 {
        self.check.bytes
    }

    pub async fn next(&mut self) -> Result<Option<Chunk>> {
        Ok(self.check.take(&read(&mut self.pieces).await?)?.cloned())
    }

    /// Reads the rest, and calls `progress` with each chunk's size.
    pub async fn verify(&mut self, progress: impl Fn(u64)) -> Result<()> {
        while let Some(chunk) = self.next().await? {
            progress(chunk.bytes.len() as u64);
        }
        Ok(())
    }

    /// After [`verify`](Self::verify).
    pub async fn require_end(&mut self) -> Result<()> {
        let has_ended = self.pieces.recv().await.is_err() && self.pieces.buffered_bytes() == 0;
        ensure!(has_ended, "it has bytes after its end, which a restore would ignore");
        Ok(())
    }
}

async fn read(pieces: &mut Receiver<Piece>) -> Result<Piece> {
    pieces.recv().await.map_err(|error| match error.kind() {
        ErrorKind::UnexpectedEof => anyhow!("it is cut short"),
        ErrorKind::InvalidData => anyhow!("it is damaged: {error}"),
        _ => error.into(),
    })
}

impl Admin {
    /// Writes a version that holds every write acknowledged before this call to `file`, and returns its head.
    /// `progress` is told the bytes so far and in all.
    pub async fn back_up(
        &self,
        tenant: impl Into<Named>,
        mut file: Stream,
        progress: impl Fn(u64, u64),
    ) -> Result<Head> {
        self.require(Power::Operate)?;
        let (mut piece, mut pieces) = self.start_backup(tenant.into()).await?;
        let mut check = Check::start(&piece)?;
        let start = match self.ledger_id() {
            ledger if ledger.is_first() || !self.allows(Level::TEN) => MAGIC.to_vec(),
            LedgerId(id) => [&MAGIC_2[..], &id, &Digest::of(&id).0].concat(),
        };
        file.write_all(&start).await?;
        let (mut file, _) = Link::new(file).split::<Piece, ()>();
        let mut done = 0;
        loop {
            file.send(&piece).await.context("cannot write the backup")?;
            if matches!(piece, Piece::End { .. }) {
                return Ok(check.head);
            }
            piece = self.receive(&mut pieces).await.context("the backup broke off; run the command again")?;
            done += check.take(&piece)?.map_or(0, |chunk| chunk.bytes.len() as u64);
            progress(done, check.bytes);
        }
    }

    /// The first piece, and the link for the rest.
    pub(crate) async fn start_backup(
        &self,
        mut tenant: Named,
    ) -> Result<(Piece, Receiver<Result<Piece, Error>>)> {
        let deadline = self.deadline();
        loop {
            let head = self.head(tenant).await?;
            tenant = Named::from(&head);
            match self.begin_backup(&head).await {
                Ok(begun) => return Ok(begun),
                Err(error) if matches!(error.downcast_ref(), Some(Error::Refused(_))) => {
                    return Err(error.context("the tenant is refused, so there is no version to back up"));
                }
                Err(setback) => deadline.retry_after(setback).await?,
            }
        }
    }

    async fn begin_backup(&self, head: &Head) -> Result<(Piece, Receiver<Result<Piece, Error>>)> {
        let (name, owner) = (&head.descriptor().name, Place::from(&head.descriptor().owner));
        let (mut request, mut pieces) =
            self.node.connect(&owner.address, &owner.peer(), BACKUP_SERVICE).await?.split();
        request.send(name).await?;
        let first = self.receive(&mut pieces).await?;
        // The host goes by the name.
        ensure!(Check::start(&first)?.head.tenant() == head.tenant(), "{} has another {name}", owner.host);
        Ok((first, pieces))
    }

    pub(crate) async fn receive(&self, pieces: &mut Receiver<Result<Piece, Error>>) -> Result<Piece> {
        Ok(timeout(self.patience, pieces.recv()).await.context("the host has gone silent")???)
    }
}

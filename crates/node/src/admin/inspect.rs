//! Whether this host's copy holds a version.

use std::time::Duration;

use keelbox_chain::Head;
use keelbox_enclave::{
    Env, Error,
    admin::{CopyState, Outcome, Unread},
};
use keelbox_region::{Error as RegionError, Extent, Folder, Mismatch, MismatchKind};
use tokio::time::Instant;

use super::unsealable;

/// How long a copy is read before the administrator hears of the progress, and how much of it at a time.
const STEP: Duration = Duration::from_millis(500);
const PIECE_BYTES: u64 = 1 << 20;

pub(super) async fn inspect(env: &Env, head: Head) -> Result<Outcome, Error> {
    let needs = open(env, folder_of(env, &head)?, head).await?;
    Ok(needs.map_or_else(fault, |_| Outcome::Copy(CopyState::Whole)))
}

/// The host keeps nothing between two steps, so a command that is interrupted leaves no reading behind.
pub(super) async fn verify(env: &Env, head: Head, unread: Option<Unread>) -> Result<Outcome, Error> {
    let folder = folder_of(env, &head)?;
    let outcome = match unread {
        // This process may have another disk, whose missing segments would pass for cleaned ones.
        Some(unread) if unread.run != env.me.run => return Err(Error::try_again("the host has restarted")),
        Some(unread) => read_on(env, folder, unread).await,
        None => open(env, folder, head).await?.map(|mut needs| {
            needs.sort_by_key(|it| it.segment);
            Outcome::Verified {
                read_bytes: 0,
                unread: Some(Unread { needs, cursor: Default::default(), run: env.me.run }),
            }
        }),
    };
    Ok(outcome.unwrap_or_else(fault))
}

async fn read_on(env: &Env, folder: Folder, mut unread: Unread) -> Result<Outcome, RegionError> {
    let (began, mut read_bytes, mut last_bytes) = (Instant::now(), 0, 0);
    while began.elapsed() < STEP {
        let files = folder.files();
        let read = move || {
            // A segment that has gone since the version opened may have been cleaned away. The caller tells, by
            // opening the newest version here afterwards.
            let judge = |damage: Mismatch| match files.read(damage.wants[0].segment, 0, 0) {
                Err(keelbox_store::Error::Mismatch(it)) if it.kind == MismatchKind::Missing => Ok(()),
                _ => Err(RegionError::Mismatch(damage)),
            };
            files.scrub_extents(&unread.needs, &mut unread.cursor, PIECE_BYTES, judge).map(|it| (it, unread))
        };
        let piece;
        let _turn = env.mirrors.turn_to_read(last_bytes).await;
        (piece, unread) = env.machine.blocking(read).await?;
        last_bytes = piece.bytes;
        read_bytes += piece.bytes;
        if piece.done {
            return Ok(Outcome::Verified { read_bytes, unread: None });
        }
    }
    Ok(Outcome::Verified { read_bytes, unread: Some(unread) })
}

/// The outer error is no fault of the copy.
async fn open(env: &Env, folder: Folder, head: Head) -> Result<Result<Vec<Extent>, RegionError>, Error> {
    let look = || {
        let (folder, version) = (folder.clone(), head.version());
        env.machine.blocking(move || Ok(folder.open(&version)?.needs()))
    };
    let needs = look().await;
    // The newest commits reach the ledger before they reach a holder.
    let has_more = matches!(needs, Err(RegionError::Mismatch(_)))
        && env.stow(&env.cargo(&head).await?, &folder).await.is_ok();
    Ok(if has_more { look().await } else { needs })
}

fn folder_of(env: &Env, head: &Head) -> Result<Folder, Error> {
    let descriptor = head.descriptor();
    let key = env.mirrors.key_of(head).map_err(unsealable)?;
    // The region trusts a version's numbers. A head names its own public key, so that must be the tenant's too.
    if key.signing_key().public_key() != descriptor.public_key || head.verify().is_err() {
        return Err(Error::Refused(format!("that head of {} was not made by this fleet", descriptor.name)));
    }
    Ok(env.store.folder(&descriptor.name, head.tenant(), &key))
}

fn fault(error: RegionError) -> Outcome {
    Outcome::Copy(match error {
        RegionError::Mismatch(mismatch) => CopyState::Differs(mismatch),
        error => CopyState::Unreadable(error.to_string()),
    })
}

//! Listing and deleting a tenant's volumes.

use std::time::Duration;

use keelbox_machine::Machine;
use keelbox_volume::protocol::{Reply, Request, check_name};
use tokio::time::{sleep, timeout};

use super::{
    Login, Lost,
    dial::{Connection, Dialer, End},
    unexpected,
};

const COLLECT_POLL: Duration = Duration::from_millis(100);

/// The names of the tenant's volumes, in order.
pub async fn list(login: Login) -> Result<Vec<String>, Lost> {
    match Dialer::new(Machine::os(), login)?.connect(|_| Request::List).await? {
        (_, Reply::Volumes(names)) => Ok(names),
        _ => Err(unexpected()),
    }
}

/// Deletes a volume, waits until its space is free, and says whether there was one. A program that is running on it
/// is ended.
pub async fn delete(login: Login, name: &str) -> Result<bool, Lost> {
    delete_on(Machine::os(), login, name).await
}

pub async fn delete_on(machine: Machine, login: Login, name: &str) -> Result<bool, Lost> {
    check_name(name)?;
    let mut dialer = Dialer::new(machine, login)?;
    // It is sent once: a second would delete a volume that somebody has made since.
    let (mut connection, _) = dialer.connect(|_| Request::List).await?;
    let request = Request::Delete { name: name.into() };
    let existed = match timeout(10 * dialer.patience(), connection.ask(&request)).await {
        Ok(Ok(Reply::Deleted(existed))) => existed,
        Ok(Ok(_)) => return Err(unexpected()),
        failed => {
            let why = dialer.note_end(failed.ok().and_then(Result::err).unwrap_or(End::Silent))?;
            return Err(Lost(format!("the volume may or may not have been deleted: {why}")));
        }
    };
    let collected = wait_until_collected(dialer, connection).await;
    collected.map_err(|why| Lost(format!("the volume is gone, but its space may not be free yet: {why}")))?;
    Ok(existed)
}

/// However long that takes, as long as some owner answers. Asking also sets a new owner to work.
async fn wait_until_collected(mut dialer: Dialer, mut connection: Connection) -> Result<(), Lost> {
    loop {
        let asked = timeout(dialer.patience(), connection.ask(&Request::Collect)).await;
        let reply = match asked.unwrap_or(Err(End::Silent)) {
            Ok(reply) => reply,
            Err(end) => {
                dialer.note_end(end)?;
                let reply;
                (connection, reply) = dialer.connect(|_| Request::Collect).await?;
                reply
            }
        };
        match reply {
            Reply::Collected(true) => return Ok(()),
            Reply::Collected(false) => sleep(COLLECT_POLL).await,
            _ => return Err(unexpected()),
        }
    }
}

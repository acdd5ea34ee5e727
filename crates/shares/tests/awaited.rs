//! A tenant's work that its caller waits for.

use std::{future::pending, sync::Arc};

use keelbox_machine::Machine;
use keelbox_shares::Shares;
use tokio::runtime::Handle;

/// A task of the runtime's would wake one of its threads, and that one another.
#[tokio::test]
async fn it_takes_no_task_of_the_runtimes_and_ends_with_its_caller() {
    let (share, held) = (Shares::new(Machine::os(), 1 << 20).of("tenant"), Arc::new(()));
    let tasks = || Handle::current().metrics().num_alive_tasks();
    let (before, owned) = (tasks(), held.clone());
    let endless = share.run(async move { (pending::<()>().await, owned) });
    assert_eq!(share.run(async move { tasks() }).await, Ok(before));
    assert_eq!(share.spawn(async move { tasks() }).await.unwrap(), Ok(before + 1));
    drop(endless);
    assert_eq!(Arc::strong_count(&held), 1);
}

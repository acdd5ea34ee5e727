//! How a process ends. This has a program to itself, since it sets the hook for panics.
#![allow(clippy::disallowed_methods)]

use std::{sync::mpsc, time::Duration};

use keelbox_machine::in_crew;
use keelbox_node::process::block_on;

/// B1283.
#[test]
fn a_task_that_outlives_the_runtime_does_not_abort_the_process() {
    std::panic::set_hook(Box::new(|_| std::process::abort()));
    let ((began, has_begun), (ended, has_ended)) = (tokio::sync::oneshot::channel(), mpsc::channel());
    let straggler = async move {
        began.send(()).unwrap();
        has_ended.recv().unwrap();
        tokio::time::sleep(Duration::from_secs(60)).await;
    };
    block_on(2, async {
        tokio::spawn(in_crew(straggler));
        Ok(has_begun.await?)
    })
    .unwrap();
    std::thread::sleep(Duration::from_millis(300));
    ended.send(()).unwrap();
    std::thread::sleep(Duration::from_millis(300));
}

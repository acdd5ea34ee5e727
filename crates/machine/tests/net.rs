//! The real network.

use std::{sync::mpsc, time::Duration};

use keelbox_machine::Machine;
use tokio::{runtime::Builder, time::timeout};

#[test]
fn a_name_is_looked_up_while_the_disk_holds_every_blocking_thread() {
    let runtime = Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap();
    runtime.block_on(async {
        let machine = Machine::os();
        let (_release, released) = mpsc::channel::<()>();
        let _hung = machine.blocking(move || released.recv());
        let connect = async {
            let listener = machine.net.listen("localhost:0").await.unwrap();
            let port = listener.address().rsplit_once(':').unwrap().1.to_owned();
            machine.net.connect(&format!("localhost:{port}")).await.unwrap();
        };
        timeout(Duration::from_secs(60), connect).await.expect("it waits for the disk");
    });
}

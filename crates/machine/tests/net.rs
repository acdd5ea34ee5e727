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

#[tokio::test]
async fn both_ends_of_a_quiet_connection_probe_it() {
    let machine = Machine::os();
    let listener = machine.net.listen("127.0.0.1:0").await.unwrap();
    let _ends = (machine.net.connect(&listener.address()).await.unwrap(), listener.accept().await.unwrap());
    let port: u16 = listener.address().rsplit_once(':').unwrap().1.parse().unwrap();
    // A row of the kernel's table has the two addresses, the state, the queues, and the timer that is running.
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|row| Vec::from_iter(row.split_whitespace()));
    let ours =
        rows.filter(|row| row[3] == "01" && row[1..3].iter().any(|it| it.ends_with(&format!(":{port:04X}"))));
    let keep_alive = "02";
    assert_eq!(Vec::from_iter(ours.map(|row| row[5][..2].to_owned())), [keep_alive; 2]);
}

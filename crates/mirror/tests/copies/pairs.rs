//! The one link between two processes.

use std::time::Duration;

use futures::future::join_all;
use keelbox_mirror::Heartbeats;
use keelbox_region::Config;
use tokio::time::{sleep, timeout};

use crate::support::{Fleet, PATIENCE, name};

/// Long enough for a link that is silent or unused to be closed.
const SETTLING: Duration = Duration::from_secs(5);

async fn listen(fleet: &Fleet, from: usize, to: usize) -> Heartbeats {
    fleet.host(from).mirrors.listen_to(&name(to), name(to).as_str()).await.unwrap()
}

async fn hears(heartbeats: &mut Heartbeats, wanted: u32) {
    let heard = async { while heartbeats.next::<u32>().await.unwrap() != wanted {} };
    timeout(PATIENCE, heard).await.unwrap();
}

fn links(fleet: &Fleet) -> [u64; 3] {
    [0, 1, 2].map(|host| fleet.host(host).gauge("links"))
}

#[tokio::test(start_paused = true)]
async fn hosts_that_dial_each_other_at_once_settle_on_one_link_and_never_lose_it() {
    let fleet = Fleet::start(Config::default()).await;
    let pairs = [(0, 1), (1, 0), (0, 2), (2, 0), (2, 1), (1, 2)];
    let mut listeners = join_all(pairs.map(|(from, to)| listen(&fleet, from, to))).await;
    sleep(SETTLING).await;
    assert_eq!(links(&fleet), [2, 2, 2]);
    (0..3).for_each(|host| fleet.host(host).mirrors.beat(&(host as u32)));
    for (heartbeats, (_, to)) in listeners.iter_mut().zip(pairs) {
        hears(heartbeats, to as u32).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_lasts_while_either_end_uses_it() {
    let fleet = Fleet::start(Config::default()).await;
    let dialler = listen(&fleet, 1, 0).await;
    let mut joiner = listen(&fleet, 0, 1).await;
    drop(dialler);
    sleep(SETTLING).await;
    assert_eq!(links(&fleet), [1, 1, 0]);
    fleet.host(1).mirrors.beat(&7u32);
    hears(&mut joiner, 7).await;
    drop(joiner);
    sleep(SETTLING).await;
    assert_eq!(links(&fleet), [0, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_clone_that_has_a_link_already_is_not_taken_for_the_process_at_its_address() {
    let mut fleet = Fleet::start(Config::default()).await;
    let clone = fleet.boot_clone(1).await;
    let _from_clone = clone.mirrors.listen_to(&name(0), name(0).as_str()).await.unwrap();
    let mut heartbeats = listen(&fleet, 0, 1).await;
    clone.mirrors.beat(&1u32);
    sleep(SETTLING).await;
    fleet.host(1).mirrors.beat(&2u32);
    assert_eq!(heartbeats.next::<u32>().await.unwrap(), 2);

    let writer = fleet.begin();
    writer.until(|progress| progress.whole.len() == 2).await;
    fleet.write(&writer, 0, 100).await;
    sleep(SETTLING).await;
    assert!(fleet.survives_on(1));
    assert!(clone.mirrors.held(&fleet.head.descriptor().name).iter().all(|held| !held.was_claimed));
}

#[tokio::test(start_paused = true)]
async fn the_end_of_a_link_ends_the_tickets_of_an_owner_that_did_not_dial_it() {
    let mut fleet = Fleet::start(Config::default()).await;
    let _dialler = listen(&fleet, 1, 0).await;
    let writer = fleet.begin();
    writer.until(|progress| progress.whole.len() == 2).await;
    sleep(SETTLING).await;
    assert_eq!(links(&fleet), [2, 1, 1]);
    fleet.cut_power(1).await;
    assert_eq!(writer.shipper.progress().borrow().whole, [name(2)]);
    fleet.boot(1).await;
    writer.until(|progress| progress.whole.len() == 2).await;
}

#[tokio::test(start_paused = true)]
async fn heartbeats_and_heads_cost_a_busy_link_no_messages_of_their_own() {
    const COMMITS: u32 = 200;
    let mut fleet = Fleet::start(Config::default()).await;
    let writer = fleet.begin();
    writer.until(|progress| progress.whole.len() == 2).await;
    fleet.write(&writer, 0, 10).await;
    let mut heartbeats = listen(&fleet, 1, 0).await;
    writer.put(0, 10);
    writer.ship();
    sleep(Duration::from_millis(2)).await;
    let (owner, mirror) = (fleet.host(0), name(1));
    let before = owner.counter("messages");
    for number in 0..COMMITS {
        owner.mirrors.beat(&number);
        let commit = async {
            writer.put(number, 10);
            writer.ship();
            sleep(Duration::from_millis(2)).await;
        };
        let (shown, ()) =
            tokio::join!(biased; owner.mirrors.compare_heads(&mirror, vec![fleet.head.clone()]), commit);
        assert_eq!(shown, Some(Vec::new()));
    }
    assert_eq!(owner.counter("messages") - before, 2 * u64::from(COMMITS));
    hears(&mut heartbeats, COMMITS - 1).await;
}

//! Publishers and subscribers on every host. A subscriber must hear each message that is sent after its subscription has been
//! confirmed, and is acknowledged, unless it is closed first.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rand::Rng;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt},
    time::sleep,
};

use super::{Dialler, FAULTS, exchange, keep_up, owner, stage, stall};
use crate::shape::pick;

const PAUSE: Duration = Duration::from_millis(15);

#[derive(Debug, Default)]
pub struct Heard {
    pub messages: usize,
    pub closes: usize,
    pub wrongs: Vec<String>,
    pub story: Vec<String>,
}

/// Messages are numbered as they are sent, so their count serves as a clock.
#[derive(Default)]
struct Record {
    sent: usize,
    /// With how many had been sent by then.
    acknowledged: BTreeMap<usize, usize>,
    subscriptions: Vec<Subscription>,
    is_over: bool,
}

#[derive(Default)]
struct Subscription {
    since: usize,
    heard: Vec<usize>,
    is_closed: bool,
}

async fn publish(dialler: &Dialler, host: usize, record: &Mutex<Record>) -> io::Result<()> {
    let (mut link, verdict) = dialler.connect(host).await?;
    while verdict == "+OK" && !record.lock().is_over {
        let number = record.lock().sent;
        record.lock().sent += 1;
        if exchange(&mut link, &[format!("PUBLISH news #{number}")], usize::MAX).await?[0].starts_with(':') {
            let record = &mut *record.lock();
            record.acknowledged.insert(number, record.sent);
        }
        sleep(PAUSE).await;
    }
    Ok(())
}

async fn listen(dialler: &Dialler, host: usize, record: &Mutex<Record>) -> io::Result<()> {
    let (mut link, verdict) = dialler.connect(host).await?;
    link.write_all(b"SUBSCRIBE news\r\n").await?;
    link.flush().await?;
    let (mut lines, mut own) = (link.lines(), None);
    while verdict == "+OK"
        && let Ok(Some(line)) = lines.next_line().await
    {
        let Record { sent, subscriptions, .. } = &mut *record.lock();
        if line == "subscribe" {
            own = Some(subscriptions.len());
            subscriptions.push(Subscription { since: *sent, ..Subscription::default() });
        } else if let Some((own, number)) = own.zip(line.strip_prefix('#')) {
            subscriptions[own].heard.push(number.parse().expect("messages are numbers"));
        }
    }
    own.into_iter().for_each(|own| record.lock().subscriptions[own].is_closed = true);
    Ok(())
}

/// Plays one seed: of moves alone, or also of stops, stalls and kills.
pub fn run(seed: u64, has_faults: bool) -> Heard {
    let (mut fleet, site, dialler, open_port) = stage(seed);
    let (record, mut story) = (Arc::new(Mutex::new(Record::default())), Vec::new());
    for (host, listens) in (0..fleet.hosts.len()).flat_map(|host| [(host, true), (host, false)]) {
        let (dialler, record) = (dialler.clone(), record.clone());
        fleet.world.spawn(site, async move {
            while !record.lock().is_over {
                let _ = match listens {
                    true => listen(&dialler, host, &record).await,
                    false => publish(&dialler, host, &record).await,
                };
                sleep(PAUSE).await;
            }
        });
    }
    for _ in 0..FAULTS {
        let calm = fleet.world.rng.random_range(300..1500);
        fleet.run_for(calm);
        story.push(match if has_faults { fleet.world.rng.random_range(0..4) } else { 0 } {
            0 => {
                let to = pick(&mut fleet.world.rng, &fleet.hosts);
                let (name, to) = (fleet.names[0].clone(), fleet.host_name(to));
                let moved = fleet.administer(async move |admin| admin.move_tenant(&name, &to).await.is_ok());
                format!("a move: {:?}", fleet.wait(moved))
            }
            1 => keep_up(&mut fleet, &open_port),
            2 => stall(&mut fleet),
            _ => {
                let owner = owner(&mut fleet);
                fleet.world.kill(owner);
                fleet.run_for(6000);
                fleet.restart(owner);
                open_port(&mut fleet, owner);
                fleet.run_for(3000);
                "the owner is killed".to_owned()
            }
        });
    }
    fleet.run_for(3000);
    record.lock().is_over = true;
    fleet.run_for(12_000);
    let record = record.lock();
    Heard {
        messages: record.subscriptions.iter().map(|it| it.heard.len()).sum(),
        closes: record.subscriptions.iter().filter(|it| it.is_closed).count(),
        wrongs: record.subscriptions.iter().filter_map(|it| it.fault(&record.acknowledged)).collect(),
        story,
    }
}

impl Subscription {
    fn fault(&self, acknowledged: &BTreeMap<usize, usize>) -> Option<String> {
        let heard = BTreeSet::from_iter(&self.heard);
        if heard.len() < self.heard.len() {
            return Some("a message came twice".to_owned());
        }
        let newest = self.heard.iter().copied().max().unwrap_or(0);
        // Even one that is closed hears nothing from beyond a gap.
        let mut owed =
            acknowledged.range(self.since..).filter(|(_, sent)| !self.is_closed || **sent <= newest);
        owed.find(|(number, _)| !heard.contains(number)).map(|(number, _)| format!("{number} was missed"))
    }
}

//! A generator thread's run: connect, preload, load, read back.

use std::{
    cell::RefCell,
    collections::VecDeque,
    ops::Range,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use keelbox_machine::Machine;
use tokio::{task::spawn_local, time::sleep};

use crate::{
    Run,
    arrivals::Arrivals,
    link::{self, Dialler},
    measure::{Measurements, Pass},
    plan::ThreadPlan,
    worker::{Kind, Purpose, Request, Worker},
};

const SWEEP_PERIOD: Duration = Duration::from_millis(25);
const POLL_PERIOD: Duration = Duration::from_millis(1);
/// Under a heavy load, requests that fall due within this time share a wake-up. It counts in their waits.
const SHORTEST_NAP: Duration = Duration::from_micros(100);
/// What a pass keeps under way on one thread, and how many keys it takes from a tenant at a turn.
const PASS_WINDOW_REQUESTS: usize = 16_384;
const PASS_WINDOW_BYTES: usize = 16 << 20;
const PASS_TURN_KEYS: usize = 64;

type Shared = Rc<RefCell<Worker>>;

pub async fn run(run: Arc<Run>, plan: ThreadPlan, seed: u64) -> Result<Measurements> {
    let arrivals = Arrivals::new(&plan, !seed);
    let window = PASS_WINDOW_REQUESTS.min(PASS_WINDOW_BYTES / plan.mix.value_size.unwrap_or(1));
    let worker = Rc::new(RefCell::new(Worker::new(run.clone(), plan, seed)));
    connect(&worker, &run).await?;

    if run.args.preload.is_some() {
        let keys = worker.borrow().tenants.iter().map(|tenant| tenant.plan.preloaded_keys).collect();
        let set = |worker: &mut Worker, tenant: usize, _| {
            (worker.tenants[tenant].oracle.add_key(), worker.draw_set(tenant))
        };
        pass(&worker, keys, window, set, |measurements| &mut measurements.preload).await;
    }

    let start = run.start().await?;
    worker.borrow_mut().measured_from = Some(start + run.args.warmup);
    load(&worker, arrivals, start, &run).await;
    worker.borrow_mut().end_load(Instant::now());

    let limit = run.args.read_back.unwrap_or(usize::MAX);
    let keys = worker.borrow().tenants.iter().map(|tenant| tenant.oracle.keys().min(limit)).collect();
    let get = |worker: &mut Worker, tenant: usize, turn: usize| {
        let keys = worker.tenants[tenant].oracle.keys();
        (turn * keys / keys.min(limit), Kind::Get)
    };
    pass(&worker, keys, window, get, |measurements| &mut measurements.read_back).await;
    Ok(std::mem::take(&mut worker.borrow_mut().measurements))
}

/// Waits until `remaining` is zero, or has not fallen for as long as the generator's patience lasts.
async fn wait_for_zero(
    worker: &Shared,
    period: Duration,
    mut remaining: impl FnMut(&mut Worker) -> usize,
) -> usize {
    let (mut least, mut since) = (usize::MAX, Instant::now());
    loop {
        let now = remaining(&mut worker.borrow_mut());
        if now < least {
            (least, since) = (now, Instant::now());
        }
        if now == 0 || since.elapsed() > worker.borrow().run.args.patience {
            return now;
        }
        sleep(period).await;
    }
}

async fn connect(worker: &Shared, run: &Arc<Run>) -> Result<()> {
    let dialler = Rc::new(Dialler::new(run.clone()));
    let links = worker.borrow().links.iter().filter(|link| !link.rests).count();
    for link in 0..worker.borrow().links.len() {
        spawn_local(link::keep_connected(worker.clone(), dialler.clone(), link));
    }
    let swept = worker.clone();
    spawn_local(async move {
        loop {
            sleep(SWEEP_PERIOD).await;
            swept.borrow_mut().sweep(Instant::now());
        }
    });
    let unconnected =
        |worker: &mut Worker| worker.links.iter().filter(|link| !link.has_connected && !link.rests).count();
    let missing = wait_for_zero(worker, SWEEP_PERIOD, unconnected).await;
    let complaint = format!("{missing} of {links} connections did not open; {}", worker.borrow().last_error);
    ensure!(missing < links, complaint);
    if missing > 0 {
        eprintln!("{complaint}");
    }
    Ok(())
}

async fn load(worker: &Shared, arrivals: Option<Arrivals>, start: Instant, run: &Run) {
    let (machine, length) = (Machine::os(), run.args.warmup + run.args.duration);
    let mut arrivals = arrivals.into_iter().flatten().take_while(|(at, _)| *at < length).peekable();
    let (mut now, mut looked, mut end) = (Instant::now(), start, start + length);
    while let Some((at, _)) = arrivals.peek() {
        if let Some(file) = run.args.stop_file.as_ref().filter(|_| now > looked + SWEEP_PERIOD) {
            looked = now;
            if file.exists() {
                end = now;
                break;
            }
        }
        machine.sleep_exact((start + *at).max(now + SHORTEST_NAP).into()).await;
        // Links get their turn even when the generator is behind and never sleeps.
        tokio::task::coop::consume_budget().await;
        now = Instant::now();
        let worker = &mut *worker.borrow_mut();
        while let Some((at, tenant)) = arrivals.next_if(|(at, _)| start + *at <= now) {
            worker.arrive_at_seat(tenant, start, at);
            if at >= run.args.warmup {
                worker.measurements.lag.record(now - (start + at));
            }
        }
    }
    tokio::time::sleep_until(end.into()).await;
    worker.borrow_mut().measurements.seconds = (end - (start + run.args.warmup)).as_secs_f64();
    // Every request is answered, timed out or given up on in the end.
    while worker.borrow().unfinished > 0 {
        sleep(POLL_PERIOD).await;
    }
}

/// Makes `counts[tenant]` requests for each tenant, as fast as they are answered.
async fn pass(
    worker: &Shared,
    counts: Vec<usize>,
    window: usize,
    make: impl Fn(&mut Worker, usize, usize) -> (usize, Kind),
    figures: fn(&mut Measurements) -> &mut Pass,
) {
    let (began, total) = (Instant::now(), counts.iter().sum::<usize>());
    let mut turns: VecDeque<(usize, Range<usize>)> =
        counts.into_iter().map(|count| 0..count).enumerate().collect();
    let mut repeated = began;
    let top_up = |worker: &mut Worker| {
        let due = Instant::now();
        if due - repeated > SWEEP_PERIOD {
            repeated = due;
            std::mem::take(&mut worker.to_repeat)
                .into_iter()
                .for_each(|request| worker.queue(Request { due, ..request }));
        }
        while worker.unfinished + worker.to_repeat.len() < window
            && let Some((tenant, mut rest)) = turns.pop_front()
        {
            for turn in rest.by_ref().take(PASS_TURN_KEYS.min(window)) {
                let (key, kind) = make(worker, tenant, turn);
                worker.queue(Request { tenant, key, kind, purpose: Purpose::Pass, due });
            }
            turns.extend((!rest.is_empty()).then_some((tenant, rest)));
        }
        total - figures(&mut worker.measurements).keys as usize
    };
    let abandoned = wait_for_zero(worker, POLL_PERIOD, top_up).await;
    let worker = &mut *worker.borrow_mut();
    worker.abandon_pass();
    let figures = figures(&mut worker.measurements);
    (figures.seconds, figures.abandoned) = (began.elapsed().as_secs_f64(), abandoned as u64);
}

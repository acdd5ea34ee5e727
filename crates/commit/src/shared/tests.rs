//! Requests and committers on threads, in many interleavings. A lost wake-up shows as a deadlock.
#![allow(clippy::disallowed_methods, reason = "any instant will do")]

use std::{
    future::poll_fn,
    sync::{Arc, LazyLock},
};

use keelbox_chain::{Head, SigningKey};
use shuttle::{
    future::block_on,
    sync::Mutex,
    thread::{self, JoinHandle},
};

use super::*;
use crate::{
    AfterTurn, Answer, Durable, Leave, Signals, Turn, Verdict,
    pipeline::tests::{commit, fence, key, next_anchor},
    sync::TAKINGS,
};

const SCHEDULES: usize = 1000;
static TENANT: LazyLock<(SigningKey, Head, Instant)> =
    LazyLock::new(|| (key(), fence(&key()), Instant::now()));

fn now() -> Instant {
    TENANT.2
}

/// Even chances seldom keep one thread back while another takes many steps, so the second search has priorities.
fn explore(story: fn()) {
    shuttle::check_random(story, SCHEDULES);
    shuttle::check_pct(story, SCHEDULES, 3);
}

/// One generation, whose holders and ledger answer at once.
struct Stage {
    shared: Shared<(), &'static str>,
    signals: Arc<Signals>,
    /// The region: the number of its open commit, and how many writes that has.
    open: Mutex<(u64, u32)>,
}

impl Stage {
    fn set() -> Arc<Self> {
        let signals = Arc::new(Signals::default());
        let shared = Shared::new(Pipeline::new(TENANT.1.clone(), 0), signals.issue(), now);
        Arc::new(Self { shared, signals, open: Mutex::new((1, 0)) })
    }

    fn spawn<T: Send + 'static>(self: &Arc<Self>, part: fn(&Self) -> T) -> JoinHandle<T> {
        let stage = self.clone();
        thread::spawn(move || part(&stage))
    }

    /// The version that it wrote into, if it ran and was acknowledged.
    fn write(&self) -> Option<u64> {
        let running = self.shared.enter(false).ok()?;
        let mut open = self.open.lock().unwrap();
        open.1 += 1;
        let saw = open.0;
        drop(open);
        self.reply(running.wrote(saw, ())).ok().map(|()| saw)
    }

    fn read(&self) -> Option<()> {
        self.reply(self.shared.enter(false).ok()?.read(0, None)).ok()
    }

    fn reply(&self, ticket: Ticket) -> Result<(), Denial<&'static str>> {
        block_on(poll_fn(|context| self.shared.poll_reply(ticket, context.waker()))).map(drop)
    }

    /// Sleeps until there is news, and lowers it.
    fn hear(&self, committer: usize) -> Vec<News> {
        let mut news = Vec::new();
        block_on(poll_fn(|context| {
            self.signals.take(committer, &mut news);
            if !news.is_empty() {
                return Poll::Ready(());
            }
            self.signals.listen(committer, News::Check, context.waker());
            Poll::Pending
        }));
        news.into_iter().map(|(_, news)| news).collect()
    }

    /// True once the generation has ended.
    fn act(&self, news: News) -> bool {
        self.shared.signal.lower(news);
        let mut has_turn = news == News::Work;
        loop {
            if has_turn && self.turn() {
                self.shared.abandon("ended");
                return true;
            }
            let (has_spoken, is_held_up) =
                self.shared.change(|pipeline| (speak(pipeline), pipeline.is_held_up()));
            has_turn = has_spoken && is_held_up;
            if !has_turn {
                return false;
            }
        }
    }

    fn turn(&self) -> bool {
        match self.shared.change(|pipeline| pipeline.begin_turn(now())) {
            Turn::Seal(_) => {}
            Turn::TooSlow => self.shared.change(Pipeline::seal_elsewhere),
            Turn::Nothing => return false,
            Turn::End => return true,
        }
        let mut open = self.open.lock().unwrap();
        let sealed = (open.1 > 0).then(|| std::mem::take(&mut *open).0);
        sealed.into_iter().for_each(|number| open.0 = number + 1);
        drop(open);
        self.shared.change(|pipeline| {
            if let Some(number) = sealed.filter(|_| pipeline.gate().is_live()) {
                pipeline.sealed(commit(number, now()));
                pipeline.note_durable(Durable::assumed(number), |_| {});
            }
            pipeline.end_turn() == AfterTurn::End
        })
    }

    /// Serves until the generation ends, or until it has been given to `successor`.
    fn serve(&self, committer: usize, successor: Option<usize>) -> bool {
        let mut news = vec![News::Check, News::Work];
        loop {
            if news.into_iter().any(|news| self.act(news)) {
                return false;
            }
            if let Some(successor) = successor.filter(|_| self.shared.look().may_leave(now()) == Leave::Now) {
                self.shared.signal.redirect(successor);
                return true;
            }
            news = self.hear(committer);
        }
    }
}

/// Sends what is ready, and takes the answers. True if anything was.
fn speak(pipeline: &mut Pipeline<()>) -> bool {
    let answer = match next_anchor(pipeline, None, &TENANT.0, now()) {
        Some(_) => Answer::Anchor(Verdict::Published),
        None if pipeline.check(now()) => Answer::Check(true),
        None => return false,
    };
    pipeline.answer(answer, 0, now());
    pipeline.release(|_| {});
    speak(pipeline);
    true
}

#[test]
fn every_request_is_answered_while_its_generation_changes_committers() {
    let story = || {
        let stage = Stage::set();
        let committers = stage.spawn(|it| it.serve(0, Some(1)) && it.serve(1, Some(0)) && it.serve(0, None));
        let writes = [(); 2].map(|()| stage.spawn(|it| it.write().and(it.write())));
        let read = stage.spawn(Stage::read);
        assert!(writes.into_iter().all(|it| it.join().unwrap().is_some()) && read.join().unwrap().is_some());
        stage.shared.drain();
        committers.join().unwrap();
    };
    explore(story);
}

/// B1328
#[test]
fn a_drain_misses_no_transaction_and_the_last_wakes_the_committer() {
    let story = || {
        let stage = Stage::set();
        let committer = stage.spawn(|it| it.serve(0, None));
        let turned_away = stage.spawn(|it| drop(it.shared.enter(false)));
        let write = stage.spawn(Stage::write);
        stage.shared.drain();
        committer.join().unwrap();
        turned_away.join().unwrap();
        let has_run = *stage.open.lock().unwrap() != (1, 0);
        assert_eq!(write.join().unwrap().is_some(), has_run);
    };
    explore(story);
}

/// B1328
#[test]
fn the_last_transaction_before_a_pause_wakes_the_committer() {
    let story = || {
        let stage = Stage::set();
        let turned_away = stage.spawn(|it| drop(it.shared.enter(false)));
        stage.shared.pause();
        while !stage.shared.look().is_at_rest() {
            assert!(!stage.hear(0).into_iter().any(|news| stage.act(news)));
        }
        turned_away.join().unwrap();
    };
    explore(story);
}

#[test]
fn a_write_that_races_a_failure_is_acknowledged_only_if_it_was_anchored() {
    let story = || {
        let stage = Stage::set();
        let committer = stage.spawn(|it| it.serve(0, None));
        let voiding = stage.spawn(|Stage { shared, .. }| {
            while let Some(failed) = block_on(poll_fn(|context| shared.poll_to_void(context.waker()))) {
                shared.change(|pipeline| pipeline.voided(&failed, true));
            }
        });
        let write = stage.spawn(Stage::write);
        thread::yield_now();
        stage.shared.close("failed");
        stage.shared.drain();
        committer.join().unwrap();
        voiding.join().unwrap();
        assert_eq!(write.join().unwrap().unwrap_or(0), stage.shared.look().tip().version().number);
    };
    explore(story);
}

#[test]
fn a_long_transaction_gets_its_turn_and_runs_alone() {
    let story = || {
        let stage = Stage::set();
        let committer = stage.spawn(|it| it.serve(0, None));
        let write = stage.spawn(Stage::write);
        block_on(poll_fn(|context| stage.shared.poll_alone(context.waker())));
        thread::yield_now();
        assert!(stage.shared.look().is_still());
        stage.shared.change(Pipeline::end_long);
        write.join().unwrap();
        stage.shared.drain();
        committer.join().unwrap();
    };
    explore(story);
}

#[test]
fn a_write_that_joins_a_commit_takes_one_lock_four_times() {
    let story = || {
        let stage = Stage::set();
        let write = || {
            let ticket = stage.shared.enter(false).unwrap().wrote(1, ());
            assert!(stage.shared.poll_reply(ticket, Waker::noop()).is_pending());
            ticket
        };
        write();
        let before = TAKINGS.get();
        let ticket = write();
        let until_it_waits = TAKINGS.get() - before;
        stage.open.lock().unwrap().1 = 2;
        stage.act(News::Work);
        let before = TAKINGS.get();
        assert_eq!((stage.reply(ticket), until_it_waits + TAKINGS.get() - before), (Ok(()), 4));
    };
    shuttle::check_random(story, 1);
}

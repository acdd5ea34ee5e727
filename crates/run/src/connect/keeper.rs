//! Keeps one spur to the tenant's owner, whoever that is now, and by the shortest way.
//!
//! It has no link to the ledger. So when a spur falls silent, or a client has waited for long, it logs in again through another
//! host, beside that spur. Only if that leads to another owner, or the spur stays silent, is the spur replaced. None of this
//! decides an answer.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use keelbox_machine::Machine;
use keelbox_resp::{Bearings, Error, Outpost, Spur};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    caller::{Caller, End},
    search::{ATTEMPT_LIMIT, Found, Search},
    volume::{FIRST_CONTACT_LIMIT, Login, Lost},
};

/// Silences are counted in these, so that a pause of this process is none.
const TICK: Duration = Duration::from_millis(100);
/// While the spur rests, no silence counts, and a doubt is looked for only this often.
const RESTING_TICK: Duration = Duration::from_secs(1);
/// An owner beats twice a second, unless the spur rests.
const SILENCE: Duration = Duration::from_millis(700);
/// An owner that is in doubt, and has been silent for this long, is asked whether it is there. One that has been replaced then has
/// no last answers to give.
const QUIET: Duration = Duration::from_millis(200);
/// In so many ticks requests may still fail while an old spur is left. An owner that does not know that it has been replaced is
/// never silent, and its refusals would never end.
const REFUSING_TICKS: u32 = 10;
/// How long a successor is looked for beside an owner that is heard.
const SCOUT_LIMIT: Duration = Duration::from_secs(2);
/// The pause between two logins that only find the same owner, and between two tries of its own address. Each doubles.
const SCOUT_PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(8));
const STRAIGHT_PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// A shorter outage is not worth a word.
const LONG_OUTAGE: Duration = Duration::from_secs(2);
/// A spur that ends at once is replaced no more often than this.
const LEAST_LIFE: Duration = Duration::from_millis(20);

pub struct Keeper {
    search: Search,
    outpost: Arc<Outpost>,
    goes_straight: bool,
    say: Box<dyn Fn(String) + Send + Sync>,
}

/// Counts a spur's silence.
struct Listener {
    spur: Arc<Spur>,
    reads: u64,
    silence: Duration,
}

impl Listener {
    async fn tick(&mut self) {
        let _ = timeout(RESTING_TICK, self.spur.rested()).await;
        sleep(TICK).await;
        let is_silent = std::mem::replace(&mut self.reads, self.spur.reads()) == self.reads;
        self.silence =
            if is_silent && !self.spur.is_resting() { self.silence + TICK } else { Duration::ZERO };
    }

    /// Says whether the owner accepts a tunnel in time, which takes it no work.
    async fn probe(&self, patience: Duration) -> bool {
        timeout(patience, self.spur.open()).await.is_ok()
    }

    async fn until_heard(&mut self) {
        while !self.silence.is_zero() {
            self.tick().await;
        }
    }

    /// Leaves the spur to its tunnels, for as long as it is never silent for longer than `patience`, and requests do not keep failing.
    fn retire(mut self, patience: Duration, outpost: Arc<Outpost>) {
        tokio::spawn(async move {
            let mut refusing_ticks = 0;
            while self.silence < patience
                && refusing_ticks < REFUSING_TICKS
                && Arc::strong_count(&self.spur) > 1
            {
                let setbacks = outpost.setbacks();
                self.tick().await;
                refusing_ticks += u32::from(outpost.setbacks() > setbacks);
            }
            self.spur.cut();
        });
    }
}

impl Keeper {
    /// `say` takes what its user may want to know.
    pub fn new(
        machine: Machine,
        login: Login,
        goes_straight: bool,
        say: impl Fn(String) + Send + Sync + 'static,
    ) -> Result<Self, Lost> {
        let outpost = Outpost::new(machine.clone(), &login.tenant);
        let outpost = outpost.map_err(|_| Lost(format!("{:?} cannot be a tenant's name", login.tenant)))?;
        Ok(Self {
            search: Search::new(Caller::new(machine, login)?),
            outpost,
            goes_straight,
            say: Box::new(say),
        })
    }

    pub fn outpost(&self) -> &Arc<Outpost> {
        &self.outpost
    }

    /// Fails if the first login does, or if the secret has ended and no file can bring another.
    pub async fn run(&self) -> Result<Infallible, Lost> {
        let mut found = self.first_contact().await?;
        self.search.caller.name_tag.get_or_init(|| self.outpost.name_tag());
        loop {
            let Found { stream, host, dialled, admission, owner } = found;
            let spur = self.outpost.attach(stream, admission.secret.into(), dialled).await;
            let way = if owner.is_relayed { "through" } else { "straight, at" };
            (self.say)(format!("reached the tenant's owner {way} {}", host.escape_debug()));
            let began = Instant::now();
            let mut listener = Listener { spur: spur.clone(), reads: 0, silence: Duration::ZERO };
            let (next, patience) = tokio::select! {
                biased;
                () = spur.ending().cancelled() => (None, SILENCE),
                next = self.watch(&mut listener, &owner) => (Some(next), QUIET),
                next = self.go_straight(&owner) => (Some(next), SILENCE),
            };
            drop(spur);
            listener.retire(patience, self.outpost.clone());
            found = match next {
                Some(next) => next,
                None => {
                    self.outpost.detach(None);
                    sleep_until(began + LEAST_LIFE).await;
                    self.find_again().await?
                }
            };
        }
    }

    async fn first_contact(&self) -> Result<Found, Lost> {
        let (addresses, mut unfit) = (self.search.caller.login.addresses.len(), 0);
        let mut last = End::Silent.why().to_owned();
        let search = self.search.by_any_host(|(address, _), end| {
            last = format!("{address}: {}", end.why());
            // One host may be at fault, or may not have heard of the fleet's level.
            unfit += usize::from(matches!(end, End::Untrusted(_) | End::Lost(_)));
            match end {
                End::Denied(_, why) => Err(why),
                End::Lost(why) if unfit >= addresses => Err(why),
                End::Untrusted(_) if unfit >= addresses => {
                    Err(Lost(format!("{last}; check the certificate authority and the host's name")))
                }
                _ => Ok(()),
            }
        });
        let found = timeout(FIRST_CONTACT_LIMIT, search).await;
        found.unwrap_or_else(|_| Err(Lost(format!("the fleet is out of reach: {last}"))))
    }

    async fn find_again(&self) -> Result<Found, Lost> {
        let (began, mut said) = (Instant::now(), None);
        let search = self.search.by_any_host(|(address, dialled), end| {
            let refusal = if let End::Denied(error, _) = &end { Some(error.clone()) } else { None };
            let is_final =
                refusal == Some(Error::WrongSecret) && self.search.caller.login.secret_file.is_none();
            // A host that is down says nothing of the tenant.
            if let Some(error) = refusal.clone() {
                self.outpost.detach(Some((error, (!is_final).then_some(dialled))));
            }
            if is_final {
                return Err(Lost(end.why().into()));
            } else if refusal.is_some() && said.replace(refusal.clone()) != Some(refusal.clone()) {
                (self.say)(format!("{}; still trying", end.why()));
            } else if said.is_none() && began.elapsed() > LONG_OUTAGE {
                said = Some(None);
                (self.say)(format!("the fleet is out of reach: {address}: {}; still trying", end.why()));
            }
            Ok(())
        });
        search.await
    }

    /// Returns a better way than the `listener`'s spur, which leads to this `owner`.
    ///
    /// An owner that is only slow puts all its tenants in doubt at once, and their handshakes would make it slower. So each false
    /// alarm makes the next wait longer.
    async fn watch(&self, listener: &mut Listener, owner: &Bearings) -> Found {
        let scout = || self.search.by_any_host(|_, _| Ok::<_, Infallible>(()));
        let (mut false_alarms, mut next_scout) = (0, Instant::now());
        loop {
            listener.tick().await;
            if next_scout.elapsed() > SCOUT_PAUSE.1 {
                false_alarms = 0;
            }
            let (has_doubt, factor) = (self.outpost.take_doubt(), 1 << false_alarms.min(3));
            let is_silent = listener.silence >= SILENCE
                || has_doubt && listener.silence >= QUIET && !listener.probe(TICK * factor).await;
            let found = match () {
                () if is_silent => tokio::select! {
                    biased;
                    Ok(found) = scout() => Some(found),
                    () = listener.until_heard() => None,
                },
                () if has_doubt && Instant::now() >= next_scout => {
                    timeout(SCOUT_LIMIT, scout()).await.ok().and_then(Result::ok)
                }
                () => continue,
            };
            // If the same owner answers by another way, something on this one hangs.
            let is_stuck = is_silent && listener.spur.reads() == listener.reads;
            if let Some(found) = found.filter(|found| is_stuck || found.owner.process != owner.process) {
                return found;
            }
            false_alarms += 1;
            next_scout =
                Instant::now() + self.search.caller.machine.jitter(SCOUT_PAUSE.1.min(SCOUT_PAUSE.0 * factor));
        }
    }

    /// Returns a way that needs no relay, if the present one to this `owner` does. Meanwhile that one serves.
    async fn go_straight(&self, owner: &Bearings) -> Found {
        let Some(doorway) = owner.doorway.as_ref().filter(|_| owner.is_relayed && self.goes_straight) else {
            return pending().await;
        };
        let mut pause = STRAIGHT_PAUSE.0;
        loop {
            if let Some(found) = self.search.straight(doorway, ATTEMPT_LIMIT).await {
                return found;
            }
            sleep(pause).await;
            pause = STRAIGHT_PAUSE.1.min(2 * pause);
        }
    }
}

//! The faults, and what is checked around each.
//!
//! Each fault is one episode: inject it, hold it, repair what an operator would have to repair, and wait
//! until the fleet is whole. So only one disk is ever lost at a time, unless the fault says otherwise.

mod clones;
mod disks;
mod hosts;
mod ledger;
mod links;
mod stage;
mod tenants;

pub use stage::Stage;

use crate::load::millis;
use anyhow::Result;
use clap::ValueEnum;
use keelbox_history::{Expect, Promise};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use stage::Episode;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Fault {
    Kill,
    Pause,
    Drain,
    KillDuringBoot,
    RestartEverything,
    Rewind,
    Damage,
    EmptyDisk,
    SwapRegions,
    RewindEveryCopy,
    FillDisk,
    CloneOnCopiedDisk,
    CloneOnSameDisk,
    CutOffHost,
    CutLinks,
    DelayLinks,
    ReplayTraffic,
    CutOffLedger,
    OtherLedger,
    ReplicaOutage,
    ReplicaDiskLoss,
    RestartLedger,
    Move,
    RotateSecret,
    DeleteTenant,
    Restore,
}

impl Fault {
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().into()
    }

    /// Whether a fault of the ledger may run at the same time without making its checks unfair.
    fn bears_company(self) -> bool {
        use Fault::*;
        matches!(
            self,
            Kill | Pause
                | KillDuringBoot
                | Rewind
                | EmptyDisk
                | CloneOnCopiedDisk
                | CloneOnSameDisk
                | CutOffHost
        )
    }

    async fn inject(self, episode: &mut Episode<'_>) -> Result<()> {
        match self {
            Fault::Kill => hosts::kill(episode).await,
            Fault::Pause => hosts::pause(episode).await,
            Fault::Drain => hosts::drain(episode).await,
            Fault::KillDuringBoot => hosts::kill_during_boot(episode).await,
            Fault::RestartEverything => hosts::restart_everything(episode).await,
            Fault::Rewind | Fault::Damage | Fault::EmptyDisk | Fault::SwapRegions => {
                disks::tamper(episode).await
            }
            Fault::RewindEveryCopy => disks::rewind_every_copy(episode).await,
            Fault::FillDisk => disks::fill(episode).await,
            Fault::CloneOnCopiedDisk => clones::on_copied_disk(episode).await,
            Fault::CloneOnSameDisk => clones::on_same_disk(episode).await,
            Fault::CutOffHost => links::cut_off_host(episode).await,
            Fault::CutLinks => links::cut(episode).await,
            Fault::DelayLinks => links::delay(episode).await,
            Fault::ReplayTraffic => links::replay(episode).await,
            Fault::CutOffLedger => links::cut_off_ledger(episode).await,
            Fault::OtherLedger => links::other_ledger(episode).await,
            Fault::ReplicaOutage => ledger::outage(episode).await,
            Fault::ReplicaDiskLoss => ledger::lose_disk(episode).await,
            Fault::RestartLedger => ledger::restart_all(episode).await,
            Fault::Move => tenants::relocate(episode).await,
            Fault::RotateSecret => tenants::rotate_secret(episode).await,
            Fault::DeleteTenant => tenants::delete(episode).await,
            Fault::Restore => tenants::restore(episode).await,
        }
    }

    /// Plays one episode. Gives false if the fleet did not become whole again, which is then a violation.
    pub async fn play(self, stage: &Stage, seed: u64) -> Result<bool> {
        let rng = &mut StdRng::seed_from_u64(seed);
        let start = stage.recorder.now();
        let company =
            [Fault::ReplicaOutage, Fault::ReplicaDiskLoss, Fault::RestartLedger].choose(rng).copied();
        let company = company.filter(|_| self.bears_company() && rng.random_ratio(1, 3));
        let delay = millis(rng, 0..1500);
        let (mut main, mut side) =
            (Episode::new(stage, self, rng), company.map(|fault| Episode::new(stage, fault, rng)));
        let accompany = async {
            let Some(side) = &mut side else { return Ok(()) };
            // The other fault may be keeping some tenants from being served.
            side.demands_service = false;
            tokio::time::sleep(delay).await;
            side.fault.inject(side).await
        };
        tokio::try_join!(self.inject(&mut main), accompany)?;

        let cause = format!("after {}", self.name());
        let whole = stage.settle(&cause).await;
        let mut tenants = stage.recorder.tenants();
        tenants.retain(|tenant| !main.may_be_refused.contains(tenant));
        stage.recorder.expect(&tenants, start, Expect::NotRefused, &format!("during {}", self.name()));
        for node in stage.fleet.nodes() {
            let ended = node.ended();
            let what =
                || format!("{} ended by itself {cause} ({ended:?}):\n{}", node.name(), node.last_words());
            stage.recorder.verify(Promise::Interface, ended.is_none(), what);
        }
        Ok(whole)
    }
}

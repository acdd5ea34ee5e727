//! The faults, and what is checked around each.
//!
//! Each fault is one episode: inject it, hold it, repair what an operator would have to repair, and wait
//! until the fleet is whole. So only one disk is ever lost at a time, unless the fault says otherwise.

mod absences;
mod administrators;
mod clocks;
mod clones;
mod disks;
mod failover;
mod grants;
mod greedy;
mod hosts;
mod ledger;
mod links;
mod programs;
mod space;
mod stage;
mod tenants;

pub use stage::{Notes, Stage};

use crate::load::millis;
use anyhow::Result;
use clap::ValueEnum;
use keelbox_history::Expect;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use stage::Episode;
use tokio::time::sleep;

const STORM_LANES: usize = 3;
const STORM_FAULTS_PER_LANE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Fault {
    Kill,
    Pause,
    Terminate,
    LoseHost,
    KillDuringBoot,
    RestartEverything,
    Rewind,
    Damage,
    EmptyDisk,
    SwapRegions,
    Litter,
    HangRegion,
    RewindEveryCopy,
    KeepOneCopy,
    FillDisk,
    LowerQuota,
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
    DrainHost,
    RotateSecret,
    DeleteTenant,
    Restore,
    Storm,
    WrongClock,
    Greedy,
    KillProgram,
    CloneProgram,
    StrandHost,
    HangWithClone,
    RollingRestart,
    CutSingleReplicas,
    OutrunMirrors,
    ForceLedger,
    ExcuseReplica,
    GiveUpReplica,
    ReplaceReplica,
    RevokeAdministrator,
    RevokeCredential,
    Suspend,
    Rekey,
}

impl Fault {
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().into()
    }

    /// With one copy, a lost disk's tenants are lost too, and no mirror takes over.
    pub fn applies(self, copies: usize) -> bool {
        copies > 1
            || !matches!(
                self,
                Fault::LoseHost
                    | Fault::KeepOneCopy
                    | Fault::StrandHost
                    | Fault::HangWithClone
                    | Fault::OutrunMirrors
            )
    }

    /// A fault to run at the same time. None of these loses an enclave's disk, so all promises still hold.
    fn company(self, copies: usize, rng: &mut StdRng) -> Option<Fault> {
        use Fault::*;
        let processes =
            matches!(self, Kill | Pause | KillDuringBoot | CloneOnCopiedDisk | CloneOnSameDisk | CutOffHost);
        let data = matches!(self, Rewind | Damage | EmptyDisk | OutrunMirrors | Move | RotateSecret | Rekey);
        let program = matches!(self, KillProgram | CloneProgram);
        let others = [
            ReplicaOutage,
            ReplicaDiskLoss,
            RestartLedger,
            Kill,
            Pause,
            CutOffHost,
            CutLinks,
            DelayLinks,
            ReplayTraffic,
            Move,
        ];
        // With one copy, undoing a fault needs the tenant to stay where it is.
        let other = others.choose(rng).copied().filter(|&other| copies > 1 || other != Move);
        other.filter(|&other| (processes || data || program) && other != self && rng.random_ratio(2, 3))
    }

    async fn inject(self, episode: &mut Episode<'_>) -> Result<()> {
        match self {
            Fault::Kill => hosts::kill(episode).await,
            Fault::Pause => hosts::pause(episode).await,
            Fault::Terminate => hosts::terminate(episode).await,
            Fault::LoseHost => hosts::lose(episode).await,
            Fault::KillDuringBoot => hosts::kill_during_boot(episode).await,
            Fault::RestartEverything => hosts::restart_everything(episode).await,
            Fault::Rewind | Fault::Damage | Fault::EmptyDisk | Fault::SwapRegions => {
                disks::tamper(episode).await
            }
            Fault::OutrunMirrors => disks::outrun_mirrors(episode).await,
            Fault::Litter => disks::litter(episode).await,
            Fault::HangRegion => disks::hang_region(episode).await,
            Fault::RewindEveryCopy => disks::rewind_every_copy(episode).await,
            Fault::FillDisk => space::fill_disk(episode).await,
            Fault::LowerQuota => space::lower_quota(episode).await,
            Fault::KeepOneCopy => disks::keep_one_copy(episode).await,
            Fault::CloneOnCopiedDisk => clones::on_copied_disk(episode).await,
            Fault::CloneOnSameDisk => clones::on_same_disk(episode).await,
            Fault::CutOffHost => links::cut_off_host(episode).await,
            Fault::CutLinks => links::cut(episode).await,
            Fault::DelayLinks => links::delay(episode).await,
            Fault::ReplayTraffic => links::replay(episode).await,
            Fault::CutOffLedger => links::cut_off_ledger(episode).await,
            Fault::CutSingleReplicas => ledger::cut_single(episode).await,
            Fault::OtherLedger => links::other_ledger(episode).await,
            Fault::ReplicaOutage => ledger::outage(episode).await,
            Fault::ReplicaDiskLoss => ledger::lose_disk(episode).await,
            Fault::ReplaceReplica => ledger::replace(episode).await,
            Fault::ForceLedger => ledger::force(episode).await,
            Fault::ExcuseReplica => absences::excuse(episode).await,
            Fault::GiveUpReplica => absences::give_up(episode).await,
            Fault::RestartLedger => ledger::restart_all(episode).await,
            Fault::Move => tenants::relocate(episode).await,
            Fault::DrainHost => tenants::drain_host(episode).await,
            Fault::RotateSecret => tenants::rotate_secret(episode).await,
            Fault::Rekey => tenants::rekey(episode).await,
            Fault::DeleteTenant => tenants::delete(episode).await,
            Fault::RevokeAdministrator => administrators::revoke(episode).await,
            Fault::RevokeCredential => grants::revoke_credential(episode).await,
            Fault::Suspend => grants::suspend(episode).await,
            Fault::Storm => Box::pin(storm(episode)).await,
            Fault::WrongClock => clocks::set_wrong(episode).await,
            Fault::Greedy => greedy::play(episode).await,
            Fault::KillProgram => programs::kill(episode).await,
            Fault::CloneProgram => programs::clone(episode).await,
            Fault::StrandHost => failover::strand(episode).await,
            Fault::HangWithClone => failover::hang_with_clone(episode).await,
            Fault::RollingRestart => failover::restart_in_turn(episode).await,
            Fault::Restore => tenants::restore(episode).await,
        }
    }

    /// Plays one episode. Gives false if the fleet did not become whole again, which is then a violation.
    pub async fn play(self, stage: &Stage, seed: u64) -> Result<bool> {
        let rng = &mut StdRng::seed_from_u64(seed);
        let start = stage.recorder.now();
        stage.let_some_doze(rng);
        let (company, delay, company_leads) =
            (self.company(stage.copies, rng), millis(rng, 0..1500), rng.random::<bool>());
        let mut main = Episode { accompanied: company.is_some(), ..Episode::new(stage, self, rng) };
        let lead = async {
            sleep(delay * u32::from(main.accompanied && company_leads)).await;
            self.inject(&mut main).await
        };
        let accompany = async {
            let Some(fault) = company else { return Ok(()) };
            sleep(delay * u32::from(!company_leads)).await;
            fault.inject(&mut Episode::beside_others(stage, fault, rng)).await
        };
        tokio::try_join!(lead, accompany)?;

        let cause = format!("after {}", self.name());
        let whole = stage.settle(&cause).await;
        for &tenant in &main.may_be_refused {
            *stage.recorder.account(tenant).refusable_until.lock() = stage.recorder.now();
        }
        let mut tenants = stage.recorder.tenants();
        tenants.retain(|tenant| !main.may_be_refused.contains(tenant));
        stage.recorder.expect(&tenants, start, Expect::NotRefused, &format!("during {}", self.name()));
        stage.fleet.nodes().for_each(|node| stage.check_alive(node, &cause));
        Ok(whole)
    }
}

/// Several faults at a time, one after another, with no rest between them. None of them loses a disk.
async fn storm(episode: &mut Episode<'_>) -> Result<()> {
    use Fault::*;
    let faults = [
        Kill,
        Pause,
        KillDuringBoot,
        RestartEverything,
        CloneOnSameDisk,
        CutOffHost,
        CutLinks,
        DelayLinks,
        ReplayTraffic,
        ReplicaOutage,
        RestartLedger,
        CutSingleReplicas,
        Move,
        Move,
    ];
    let lane = |_| {
        let (stage, mut rng) = (episode.stage, StdRng::from_rng(&mut episode.rng));
        async move {
            for fault in faults.choose_multiple(&mut rng, STORM_FAULTS_PER_LANE).copied().collect::<Vec<_>>()
            {
                fault.inject(&mut Episode::beside_others(stage, fault, &mut rng)).await?;
            }
            anyhow::Ok(())
        }
    };
    futures::future::try_join_all((0..STORM_LANES).map(lane)).await.map(drop)
}

//! What each step does.

use super::{
    Flaw::*,
    MAX_RIDING, Riding, Setting, Step,
    state::{Boot, Row, State, Witness},
};
use crate::{require, within};

impl Riding {
    /// The state after `step`, if that can happen now.
    pub(super) fn apply(&self, mut s: State, step: Step) -> Option<State> {
        let (Setting { copies, commits, checkpoint, dated }, flaw) = (self.setting, self.flaw);
        let (newest, _) = s.head();
        match step {
            Step::Durable(g, quorum) => {
                let k = s.generations[g].durable + 1;
                require(g <= newest && k <= commits[g] && k <= s.generations[g].sent + 1)?;
                let needs = self.counted(&s, (g, k));
                quorum.iter().for_each(|&holder| s.disks[holder] |= needs);
                s.generations[g].durable = k;
            }
            Step::Send(g) => {
                let (me, k) = (s.generations[g], s.generations[g].sent + 1);
                require(g <= newest && k <= commits[g])?;
                if me.durable < k {
                    require(k - me.durable <= MAX_RIDING && (k > 1 || flaw == FirstAnchorRides))?;
                    require(checkpoint != Some((g, k)) || flaw == CheckpointRides)?;
                }
                let inherits = |(of, at)| of == g && at < k && me.published < at && flaw != OwnDeadlineOnly;
                if dated == Some((g, k)) || dated.is_some_and(inherits) {
                    s.dated |= self.commit((g, k));
                }
                s.generations[g].sent = k;
            }
            Step::RemoveSegments => {
                let (g, k) = checkpoint.filter(|&(g, k)| self.acknowledged(&s, g) >= k)?;
                let dropped = self.needs(&s, (g, k - 1));
                s.disks.iter_mut().for_each(|disk| *disk &= !dropped);
            }
            Step::LoseDisk(holder) => {
                require(copies > 1 && !s.has_lost_disk)?;
                (s.disks[holder], s.has_lost_disk) = (0, true);
            }
            Step::DeadlinePasses => s.is_late = dated.is_some(),
            Step::Hear { w, anchor, word, from } => {
                let Witness { generation, row: old, is_closed, .. } = s.witnesses[w];
                let g = usize::from(generation);
                let claim = self.claim(&mut s, (g, anchor), word, from)?;
                require(!is_closed && (!self.is_late(&s, (g, anchor)) || flaw == ReplayTakesDeclined))?;
                let mut row = if flaw == ResendLowersRow { claim } else { self.merge(g, old, claim) };
                let is_whole = self.commits(g, row.word + 1, row.anchor) == row.cargo;
                require(is_whole || matches!(flaw, RiderSkipsCargo | CheckpointRides))?;
                match flaw {
                    BareDropsLaterCargo if word == anchor => row.cargo = 0,
                    CargoInOwnFile => row.cargo &= old.cargo,
                    FilesAreHistory if anchor > old.anchor + 1 || from < anchor => return None,
                    FilesAreHistory => s.witnesses[w].files |= self.commit((g, anchor)),
                    _ => {}
                }
                s.witnesses[w].row = row;
            }
            Step::HearWord(w, (of, mut word)) => {
                let g = usize::from(s.witnesses[w].generation);
                require(word <= s.generations[of].durable.min(s.generations[of].sent))?;
                if of != g {
                    require(flaw == WordIgnoresGeneration)?;
                    word = s.slot((of, word)).checked_sub(s.slot((g, 0)))?.min(commits[g]);
                }
                s.witnesses[w].row = self.merge(g, s.witnesses[w].row, Row { word, ..Row::default() });
            }
            Step::Apply(w) => self.catch_up(&mut s, w),
            Step::ReuseFiles(w) => {
                let Witness { generation, row, .. } = s.witnesses[w];
                let is_cut = flaw == FileNeedsEarlierFile && row.word < s.raft.anchor;
                require(generation == s.newest && (self.merge(newest, s.raft, row) == s.raft || is_cut))?;
                s.witnesses[w].row = Row::default();
            }
            Step::ReplaceWitness(w) => {
                let mut new = Witness { generation: s.newest, ..Witness::default() };
                for mut peer in (1..3).map(|other| s.witnesses[(w + other) % 3]) {
                    peer.row.cargo &= if flaw == StartDropsCargo { 0 } else { !0 };
                    new.files |= peer.files;
                    if peer.generation == s.newest {
                        new.row = self.merge(newest, new.row, peer.row);
                    }
                }
                s.witnesses[w] = new;
                self.catch_up(&mut s, w);
            }
            Step::AskLeader(record @ (g, k)) => {
                self.claim(&mut s, record, if flaw == LeaderGetsItEarly { 0 } else { k }, k + 1)?;
                if !self.is_late(&s, record) && (flaw != FilesAreHistory || k == s.raft.anchor + 1) {
                    self.log(&mut s, g, Row { anchor: k, word: k, cargo: 0 });
                }
                let is_filed = s.witnesses.iter().any(|it| (it.generation.into(), it.row.anchor) == record);
                if s.slot(record) <= s.slot(s.head())
                    && (flaw == VerdictBySlot || flaw == VerdictFromFiles && is_filed)
                {
                    s.generations[g].published = s.generations[g].published.max(k);
                }
            }
            Step::Round(w) => self.collect(&mut s, &[w]),
            Step::StrayRow { anchor, word } => {
                let row = self.claim(&mut s, (newest, anchor), word, word + 1)?;
                require(flaw != FilesAreHistory && (s.came_in_time || !self.is_late(&s, (newest, anchor))))?;
                self.log(&mut s, newest, row);
            }
            Step::Bar(majority) => {
                self.close_and_collect(&mut s, &majority);
                s.barred_at = s.barred_at.or(Some(s.raft.anchor));
            }
            Step::TellHead => {
                require(s.boot == Boot::Idle)?;
                s.boot = Boot::Told(s.raft.anchor);
            }
            Step::VerifyAlone(holder) => {
                let Boot::Told(k) = s.boot else { return None };
                require(within(self.needs(&s, (newest, k)), s.disks[holder]))?;
                s.boot = Boot::Verified(k);
            }
            Step::ReadHead(majority) => {
                require(matches!(s.boot, Boot::Idle | Boot::Told(_)) || flaw == ReadCommitsNothing)?;
                let mut read = s;
                self.read_head(&mut read, majority);
                if flaw == ReadCommitsNothing {
                    s.generations[newest].reported = read.raft.anchor;
                } else {
                    s = read;
                }
                let first = match flaw {
                    BootSkipsLedger => 0,
                    BootAsksHoldersFirst => s.on_disks(),
                    _ => read.head_cargo(),
                };
                s.boot = match s.boot {
                    Boot::Idle => Boot::Read(read.raft.anchor, first),
                    Boot::Told(k) => Boot::Read(k, first),
                    other => other,
                };
            }
            Step::Verify(holder, majority) => {
                let Boot::Read(k, first) = s.boot else { return None };
                let second = if flaw == BootAsksHoldersFirst { s.head_cargo() } else { s.on_disks() };
                let needs = self.needs(&s, (newest, k));
                s.disks[holder] |= if flaw == BootLeavesCargoUnsynced { 0 } else { first };
                if needs & !(first | second) == 0 {
                    s.boot = Boot::Verified(k);
                } else {
                    // The version may be missing only because a live owner has moved on from it.
                    self.read_head(&mut s, majority);
                    s.boot = if s.raft.anchor == k { Boot::Refused } else { Boot::Idle };
                }
            }
            Step::Fence(majority) => {
                let Boot::Verified(k) = s.boot else { return None };
                self.close_and_collect(&mut s, &majority[..if flaw == FenceAsksOneWitness { 1 } else { 2 }]);
                if k == s.raft.anchor {
                    s.inherited = if flaw == FenceDropsCargo { 0 } else { s.head_cargo() };
                    (s.newest, s.raft, s.barred_at) = (s.newest + 1, Row::default(), None);
                }
                s.boot = Boot::Idle;
            }
            Step::GiveUpBoot => s.boot = Boot::Idle,
        }
        s.note_publications();
        let (newest, _) = s.head();
        // Nothing reads the words or cargo of a generation that has ended, so states that differ only there count as one.
        for Witness { row, is_closed, .. } in
            s.witnesses.iter_mut().filter(|it| usize::from(it.generation) < newest)
        {
            *row = if *is_closed {
                Row::default()
            } else {
                Row { anchor: row.anchor, word: row.anchor, cargo: 0 }
            };
        }
        Some(s)
    }
}

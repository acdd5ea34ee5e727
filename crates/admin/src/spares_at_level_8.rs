//! Ending a revoked operator's spares while an upgrade is unfinished. From level 9 on, no spare counts without a warrant.

use anyhow::Result;
use keelbox_machine::level::Level;
use keelbox_seal::{Act, Decree, Role, Roster};

use crate::Admin;

impl Admin {
    /// For an operator that was revoked while a group was down.
    pub(crate) async fn end_revoked_spares(&self) -> Result<()> {
        let (roster, deadline) = (self.roster().await?, self.deadline());
        let is_due = roster.administrators().iter().any(|it| it.is_revoked && it.role == Role::Administrator);
        if !is_due || self.machine.levels.allow(Level::NINE) {
            return Ok(());
        }
        while !self.try_to_end_spares(&roster).await? {
            deadline.retry_after("no replica of some group answers").await?;
        }
        self.decree(false, |_| Ok(None)).await
    }

    /// An operator keeps its copies of the spare bundles. So once any is revoked, a new machine needs an appointment.
    /// Only the first group is told. It gives false, and does nothing, unless each group says which machines it runs on.
    pub(crate) async fn try_to_end_spares(&self, roster: &Roster) -> Result<bool> {
        if roster.has_ended_spares() || self.machine.levels.allow(Level::NINE) {
            return Ok(true);
        }
        let Some(in_use) = self.ledger.unappointed_serials().await else { return Ok(false) };
        let decree = Decree::sign(&self.identity, Act::EndSpares { in_use })?;
        self.note_change();
        Ok(self.of_ledger(self.ledger.enact(decree, false)).await??)
    }
}

//! Brings back a ledger group that waits for replicas whose machines will not return.

use anyhow::{Result, ensure};
use keelbox_ledger_client::{
    Waiver, give_up_advice,
    protocol::{Members, lost_disks_advice},
};

use crate::{Admin, Code};

impl Admin {
    /// Has `group` go on without these members. It succeeds once the group serves, and has excused each that is still absent.
    pub async fn give_up(&self, group: usize, names: &[String]) -> Result<()> {
        let deadline = self.deadline();
        loop {
            let status = self.ledger.group_status(group).await;
            let absent: Members =
                status.absent().iter().filter(|&it| names.contains(&status.replicas[it].0)).collect();
            if status.leader.is_some()
                && status.is_majority(status.working())
                && (absent - status.excused()).is_empty()
            {
                return Ok(());
            }
            let lost = status
                .replicas
                .iter()
                .filter_map(|(_, it)| it.as_ref())
                .map(|it| &it.lost_disks)
                .max_by_key(|it| it.len());
            let lost = lost.map_or(&[][..], |it| it);
            ensure!(
                lost.is_empty(),
                Code::Unavailable.saying(format!(
                    "a replica that is given up counts as a lost disk, so {}",
                    lost_disks_advice(group, lost)
                ))
            );
            let others = status.to_give_up() - absent;
            let setback = if !status.is_majority(status.answering()) {
                format!("most of group {group} does not answer: start a majority of its replicas")
            } else {
                // An order dies with the starts that it names, and obeying it makes some of them start again.
                if !absent.is_empty() {
                    self.ledger.order(&status, Waiver::GiveUp(absent)).await?;
                }
                match others.is_empty() {
                    true => format!("group {group} does not serve yet"),
                    false => give_up_advice(group, &status.names(others)),
                }
            };
            deadline.retry_after(setback).await?;
        }
    }
}

//! How many copies the fleet keeps of a tenant.
//!
//! An administrator's file and each host's bundle have the number of the day on which `keelbox init` wrote them. A host may
//! keep an old bundle on purpose, so its word counts only if its bundle is the newer.

use anyhow::Result;
use futures::future::join_all;
use keelbox_enclave::admin::{Order, Outcome};
use keelbox_seal::Edition;

use crate::{Admin, Place, QUESTION};

impl Admin {
    /// Without this, the fleet is taken to have the most copies that any host's bundle names.
    pub fn with_copies(self, copies: Option<usize>, edition: Edition) -> Self {
        *self.copies.lock() = copies.map(|copies| (edition, copies));
        self
    }

    pub(crate) fn copies(&self) -> Option<usize> {
        self.copies.lock().map(|(_, copies)| copies)
    }

    /// Whether a running host's bundle is from a later fleet file than this `edition`.
    pub async fn has_later_edition(&self, edition: Edition) -> Result<bool> {
        let hosts = self.heard_hosts().await?;
        let answers =
            join_all(Vec::from_iter(hosts.iter().map(|it| self.order(it, Order::Copies, QUESTION)))).await;
        Ok(answers.iter().any(|it| matches!(it, Ok(Outcome::Copies(theirs, _)) if *theirs > edition)))
    }

    /// Takes the number of the host's bundle, if that is the newer. Nothing is asked if it has `said` the same.
    pub(crate) async fn compare_copies(&self, place: &Place, said: Option<usize>) {
        if self.copies().is_some_and(|own| Some(own) != said)
            && let Ok(Outcome::Copies(edition, copies)) = self.order(place, Order::Copies, QUESTION).await
            && let Some(own) = &mut *self.copies.lock()
            && edition > own.0
        {
            *own = (edition, copies);
        }
    }
}

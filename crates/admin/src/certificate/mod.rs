//! Asking for, installing and removing the fleet's public certificate.

pub mod chain;

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use keelbox_chain::HostName;
use keelbox_enclave::{
    Error,
    admin::{CERTIFICATE_SERVICE, CertificateOrder, CertificateReply, PublicCertificate, ShownCertificates},
};
use keelbox_seal::is_certificate_for;
use keelbox_wire::rpc;

use self::chain::Facts;
use crate::{Admin, Code, Failure, ORDER, Place, QUESTION, odd_reply};

/// What the hosts show their clients.
pub struct Showing {
    pub hosts: BTreeMap<Place, ShownCertificates>,
    /// Those that did not answer, and that the ledger does not hear either.
    pub stopped: Vec<HostName>,
}

impl Showing {
    pub fn newest(&self) -> &ShownCertificates {
        self.hosts.values().max_by_key(|shown| (&shown.public, shown.is_saved)).expect("a host has answered")
    }

    /// A handshake does not say which authority its client trusts, so one name cannot serve both kinds.
    fn require_free(&self, names: &[String]) -> Result<()> {
        for (Place { host, .. }, shown) in &self.hosts {
            if let Some(name) = names.iter().find(|name| is_certificate_for(&shown.own, name)) {
                bail!(Code::Refused.saying(format!(
                    "{name} is in {host}'s own certificate, and clients that trust only the fleet's ca.pem may dial it. \
                     Give browsers another name, or take this one out of the fleet file and give the hosts their new bundles"
                )));
            }
        }
        Ok(())
    }
}

impl Admin {
    pub async fn certificates(&self) -> Result<Showing> {
        self.order_of_all(CertificateOrder::Show).await
    }

    /// In DER, for the fleet's key of this number.
    pub async fn signing_request(&self, key: u8, names: Vec<String>) -> Result<Vec<u8>> {
        let showing = self.certificates().await?;
        showing.require_free(&names)?;
        let place = showing.hosts.keys().next().expect("a host has answered");
        match self.order_of(place, CertificateOrder::Request { key, names }, true).await? {
            CertificateReply::Request(request) => Ok(request),
            CertificateReply::Shown(_) => Err(odd_reply(place)),
        }
    }

    /// Returns once every running host shows `chain`, or no public certificate if it is empty. `now` is this machine's
    /// time in milliseconds.
    pub async fn install_certificate(&self, chain: Vec<Vec<u8>>, now: u64) -> Result<Showing> {
        let (before, facts) = (self.certificates().await?, chain.iter().map(|der| Facts::of(der)));
        let facts = facts.collect::<Result<Vec<_>>>()?;
        before.require_free(facts.first().map_or(&[], |it| &it.names))?;
        // The highest that hosts take is above any that only stopped hosts have. One clock that is ahead must not raise it.
        let time =
            self.ledger.heard_time(keelbox_ledger_client::protocol::FIRST_GROUP).get().as_millis().min(now);
        let number = (keelbox_enclave::admin::MAX_NUMBER_LEAD + time)
            .max(before.newest().public.number.saturating_add(1));
        let public = PublicCertificate {
            number,
            expires: facts.iter().map(|it| it.expires).min().unwrap_or(0),
            chain,
        };
        self.note_change();
        let after = self.order_of_all(CertificateOrder::Install(public.clone())).await?;
        ensure!(
            after.newest().public == public,
            Code::Refused.saying("another certificate was installed meanwhile")
        );
        ensure!(
            after.newest().is_saved,
            Code::Unavailable
                .saying("no host could save the change to its disk; it is safe to run the command again")
        );
        Ok(after)
    }

    /// Repeats the order until every host that the ledger hears has answered it.
    async fn order_of_all(&self, order: CertificateOrder) -> Result<Showing> {
        let (deadline, mut hosts) = (self.deadline(), BTreeMap::<Place, _>::new());
        loop {
            let heard = self.of_ledger(self.ledger.hosts()).await?;
            let runs =
                |place: &Place| heard.iter().any(|it| it.owner.host == place.host && it.silence < QUESTION);
            let mut places = self.places([].into_iter(), &heard);
            places.retain(|place| !hosts.contains_key(place));
            let replies =
                join_all(places.iter().map(|place| self.order_of(place, order.clone(), runs(place)))).await;
            let mut failures = Vec::new();
            for (place, reply) in places.into_iter().zip(replies) {
                match reply {
                    Ok(CertificateReply::Shown(shown)) => drop(hosts.insert(place, shown)),
                    Ok(CertificateReply::Request(_)) => return Err(odd_reply(&place)),
                    Err(Failure::Declined(_, Error::Refused(why))) => bail!(Code::Refused.saying(why)),
                    Err(failure) => failures.push((place, failure)),
                }
            }
            // A host may have moved from the address in the fleet file.
            failures.retain(|(failed, _)| hosts.keys().all(|place| place.host != failed.host));
            match failures.iter().find(|(place, _)| runs(place)) {
                Some((_, failure)) => deadline.retry_after(failure).await?,
                None if hosts.is_empty() => deadline.retry_after("no host is running").await?,
                None => {
                    let mut stopped: Vec<_> = failures.into_iter().map(|(place, _)| place.host).collect();
                    stopped.dedup();
                    return Ok(Showing { hosts, stopped });
                }
            }
        }
    }

    async fn order_of(
        &self,
        place: &Place,
        order: CertificateOrder,
        runs: bool,
    ) -> Result<CertificateReply, Failure> {
        let link = rpc::Client::new(&self.node, &place.address, &place.peer(), CERTIFICATE_SERVICE);
        let reply = link.call(order, if runs { ORDER } else { QUESTION }).await;
        let reply: Result<_, Error> = reply.map_err(|error| Failure::Silent(place.host.clone(), error))?;
        reply.map_err(|error| Failure::Declined(place.host.clone(), error))
    }
}

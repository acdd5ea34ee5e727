//! One tenant in detail: what each copy holds, and what to do next.

use anyhow::Result;
use futures::future::join_all;
use keelbox_chain::{Head, HostName, PublicKey, TenantId};
use keelbox_enclave::{
    HealError,
    admin::{CopyState, HostReport, Order, Outcome, TenantReport},
};
use keelbox_region::{Mismatch, MismatchKind};
use serde::Serialize;

use crate::{
    Admin, Named, ORDER, Place,
    rewind::{AWAITS_HOLDERS, LEDGER_WENT_BACK, WENT_BACK_ADVICE},
    survey::{Claim, State, TenantStatus, judge},
};

#[derive(Clone, Debug, Serialize)]
pub struct Diagnosis {
    #[serde(flatten)]
    pub status: TenantStatus,
    pub id: TenantId,
    pub public_key: PublicKey,
    /// The version that the newest anchor names, which every copy should hold.
    pub version: u64,
    pub quota_bytes: u64,
    /// Known while the tenant is served. It can be too high until the next checkpoint.
    pub used_bytes: Option<u64>,
    pub disk_bytes: Option<u64>,
    pub holders: Vec<Holder>,
    /// Empty when there is nothing to do.
    pub advice: String,
}

/// One host's copy.
#[derive(Clone, Debug, Serialize)]
pub struct Holder {
    pub host: HostName,
    /// `owner`, `mirror` or `former`.
    pub role: &'static str,
    /// `whole`, `behind`, `rewound`, `damaged`, `missing`, `unreadable` or `unreachable`.
    pub state: &'static str,
    pub expected_version: u64,
    pub found_version: Option<u64>,
    pub detail: String,
}

impl Admin {
    pub async fn diagnose(&self, tenant: impl Into<Named>) -> Result<Diagnosis> {
        let head = self.head(tenant).await?;
        let (descriptor, heard) = (head.descriptor(), self.of_ledger(self.ledger.hosts()).await?);
        let reports =
            self.reports([&head].into_iter(), &heard, |host| descriptor.holders().any(|it| it == host)).await;
        let (mut status, report) = judged(&head, &reports);
        status.wanted_copies = status.wanted_copies.max(self.wanted_copies(&reports));
        // The owner has asked every holder for these bytes, and none that answers has them.
        let is_lacking_everywhere =
            status.state == State::Refused || status.reason.contains(&HealError::Unreachable.to_string());
        let lacking = report.and_then(|it| it.mismatch.as_ref()).filter(|_| is_lacking_everywhere);
        let holders = descriptor
            .holders()
            .map(|host| self.holder(&head, host, answering(&reports, host), report, lacking));
        let holders = join_all(holders).await;
        let served = report.and_then(|report| report.served.as_ref());
        Ok(Diagnosis {
            advice: advice(&status, &holders),
            status,
            id: head.tenant(),
            public_key: descriptor.public_key,
            version: head.version().number,
            quota_bytes: descriptor.quota_bytes,
            used_bytes: served.map(|served| served.used_bytes),
            disk_bytes: served.map(|served| served.disk_bytes),
            holders,
        })
    }

    async fn holder(
        &self,
        head: &Head,
        host: &HostName,
        place: Option<Place>,
        owner: Option<&TenantReport>,
        lacking: Option<&Mismatch>,
    ) -> Holder {
        let (descriptor, expected_version) = (head.descriptor(), head.version().number);
        let is_owner = *host == descriptor.owner.host;
        let served = owner.and_then(|report| report.served.as_ref());
        // The owner knows more than a look at the root can tell, and a busy tenant's head is soon out of date.
        let copy = match (owner.and_then(|report| report.mismatch.clone()), place) {
            (Some(mismatch), _) if is_owner => Some(CopyState::Differs(mismatch)),
            (_, None) => None,
            _ if served.is_some_and(|it| is_owner || it.whole_mirrors.contains(host)) => {
                Some(CopyState::Whole)
            }
            (_, Some(place)) => match self.order(&place, Order::Inspect(head.clone()), ORDER).await {
                Ok(Outcome::Copy(CopyState::Whole)) => Some(lacking.map_or(CopyState::Whole, |it| {
                    CopyState::Differs(Mismatch { kind: MismatchKind::Damaged, found: None, ..it.clone() })
                })),
                Ok(Outcome::Copy(copy)) => Some(copy),
                _ => None,
            },
        };
        let (state, found_version, detail) = match copy {
            None => ("unreachable", None, "the host does not answer".to_owned()),
            Some(CopyState::Whole) => ("whole", Some(expected_version), String::new()),
            Some(CopyState::Unreadable(cause)) => ("unreadable", None, cause),
            Some(CopyState::Differs(mismatch)) => {
                let state = match mismatch.kind {
                    MismatchKind::Damaged => "damaged",
                    _ if served.is_some() => "behind",
                    MismatchKind::Rewound => "rewound",
                    MismatchKind::Missing => "missing",
                };
                (state, mismatch.found, mismatch.to_string())
            }
        };
        let role = match () {
            () if is_owner => "owner",
            () if descriptor.mirrors.contains(host) => "mirror",
            () => "former",
        };
        Holder { host: host.clone(), role, state, expected_version, found_version, detail }
    }
}

fn answering(reports: &[HostReport], host: &HostName) -> Option<Place> {
    reports.iter().map(|it| &it.me).find(|it| it.host == *host).map(Place::from)
}

fn judged<'a>(head: &Head, reports: &'a [HostReport]) -> (TenantStatus, Option<&'a TenantReport>) {
    let descriptor = head.descriptor();
    let claim = |it: &'a HostReport| Some((&it.me, it.tenants.iter().find(|it| it.name == descriptor.name)?));
    let claims: Vec<Claim> = reports.iter().filter_map(claim).collect();
    judge(head, &claims, answering(reports, &descriptor.owner.host).is_some())
}

fn advice(status: &TenantStatus, holders: &[Holder]) -> String {
    let TenantStatus { name, host, .. } = status;
    let hosts_that_are = |state| {
        let hosts: Vec<_> =
            holders.iter().filter(|it| it.state == state).map(|it| it.host.as_str()).collect();
        Some(hosts.join(" and ")).filter(|hosts| !hosts.is_empty())
    };
    match (status.state, hosts_that_are("unreachable")) {
        (State::Serving, _) if status.copies >= status.wanted_copies => String::new(),
        (State::Suspended, _) if status.copies >= status.wanted_copies => {
            format!("`keelbox tenant resume {name}` lets its clients in again.")
        }
        (State::Serving | State::Suspended, Some(silent)) => {
            format!("Start {silent}. A copy whose host stays down is rebuilt elsewhere.")
        }
        (State::Serving | State::Suspended, None) if holders.len() < status.wanted_copies => format!(
            "It has too few mirrors. If `keelbox status` says that {host} has an old bundle, give it the new one. \
             Otherwise they are added once enough hosts are up."
        ),
        (State::Serving | State::Suspended, None) => "Wait: the copies are catching up.".into(),
        (State::Booting, _) if status.reason.contains(AWAITS_HOLDERS) => format!(
            "Start that host. If it is gone for good, `keelbox reinstate {name} --without HOST` goes on without it."
        ),
        (State::Booting, _) => {
            format!("Wait. If it lasts, check the ledger in `keelbox status`, and the log of {host}.")
        }
        (State::Healing, Some(silent)) if status.copies > 0 => {
            format!("Start {silent}, or add a host. A write needs a second copy.")
        }
        (State::Healing, None) if status.copies > 0 => {
            "Wait: writes go on once a mirror has caught up.".into()
        }
        (State::Healing, Some(silent)) => format!("Start {silent}, which may hold the missing bytes."),
        (State::Healing, None) => "Wait: the missing bytes are being fetched from another copy.".into(),
        (State::Fenced, _) => {
            format!("A clone of {host} took the tenant. Stop every clone, then restart {host}.")
        }
        (State::Unreachable, _) => match hosts_that_are("whole") {
            Some(whole) => format!("Start {host}, or wait for {whole} to take over."),
            None => format!("Start {host}. No host that answers has a whole copy."),
        },
        (State::Refused, _) if status.reason.starts_with(LEDGER_WENT_BACK) => WENT_BACK_ADVICE.into(),
        (State::Refused, _) => format!(
            "No copy has the anchored version, so serving one would lose acknowledged writes. Put the newest \
             files of tenants/{name}/ back on the disk of {host}; the tenant then starts by itself. If they \
             are gone for good, `keelbox tenant restore {name} --from BACKUP` shows what a restore would lose."
        ),
    }
}

//! The sizes that go on bills.

use futures::future::join_all;
use keelbox_enclave::{
    Enclave, Error,
    admin::{HostReport, TenantReport},
};
use tokio::time::timeout;

/// A write need not look up what it replaces, so until the next checkpoint a report's size is only an upper bound. This
/// works the true ones out. A tenant whose size cannot be had in time is left without one.
pub(super) async fn with_exact_sizes(enclave: &Enclave, mut report: HostReport) -> HostReport {
    let settle = async |tenant: &mut TenantReport| {
        let Some(mut served) = tenant.served.take() else { return };
        let id = served.tenant;
        let exact = async {
            let known = enclave.known(&tenant.name).ok_or(Error::NoSuchTenant)?;
            let bytes = known.session_without_seat().await?.transact(|txn| txn.used_bytes()).await?;
            Ok::<_, Error>((known.served().await?.0.tenant() == id).then_some(bytes))
        };
        let now = enclave.report_of(&tenant.name).and_then(|it| it.served);
        let folded = now
            .filter(|it| it.head.tenant() == id && it.stats.unfolded_bytes + it.stats.unwritten_bytes == 0);
        let bytes = match folded {
            Some(it) => Some(it.stats.used_bytes),
            None => timeout(enclave.env().limits.stall, exact).await.ok().and_then(Result::ok).flatten(),
        };
        if let Some(bytes) = bytes {
            served.used_bytes = bytes;
            tenant.served = Some(served);
        }
    };
    join_all(Vec::from_iter(report.tenants.iter_mut().map(settle))).await;
    report
}

//! Changes to a tenant, during which the ledger goes back to a head that looks like their result.

use std::{path::Path, pin::pin, sync::Arc, time::Duration};

use futures::FutureExt;
use keelbox_admin::{Admin, rewind::LEDGER_WENT_BACK};
use keelbox_chain::TenantName;
use keelbox_sim::Fleet;

use crate::{
    play,
    rewound_ledger::{SAVED, copy_ledger, mirrored, put_back, reinstate_all},
};

/// The ledger loses `lost` after `command` has read the head.
fn assert_fails<L, C>(
    fleet: &mut Fleet,
    lost: fn(Arc<Admin>, TenantName) -> L,
    command: fn(Arc<Admin>, TenantName) -> C,
) where
    L: Future<Output = anyhow::Result<()>> + Send + 'static,
    C: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let (old, name) = (copy_ledger(fleet), fleet.names[0].clone());
    let changed = fleet.administer(|admin| lost(admin, name.clone()));
    fleet.wait(changed).unwrap().unwrap();
    let outcome = fleet.administer(async move |admin| {
        // It asks for the head, and then stalls.
        let mut command = pin!(command(admin, name));
        assert!(command.as_mut().now_or_never().is_none());
        tokio::time::sleep(Duration::from_millis(2 * SAVED)).await;
        command.await
    });
    fleet.run_for(SAVED);
    let newest = put_back(fleet, &old);
    let error = fleet.wait(outcome).unwrap().unwrap_err().to_string();
    assert!(error.contains(LEDGER_WENT_BACK), "{error}");
    put_back(fleet, &newest);
    // A tenant that had lost nothing has booted on the old ledger.
    fleet.run_for(SAVED);
    reinstate_all(fleet);
}

#[test]
fn a_rotation_does_not_take_an_ended_secret_for_its_own() {
    let rotate = |admin: Arc<Admin>, name| async move { admin.rotate_secret(&name).await.map(drop) };
    play(mirrored(), |fleet, _| assert_fails(fleet, rotate, rotate));
}

#[test]
fn a_credential_is_not_revoked_by_a_head_from_before_it() {
    play(mirrored(), |fleet, _| {
        assert_fails(
            fleet,
            |admin, name| async move { admin.add_credential(&name, &"app".parse()?, false).await.map(drop) },
            |admin, name| async move { admin.revoke_credential(&name, &"app".parse()?).await },
        )
    });
}

#[test]
fn a_tenant_that_the_ledger_loses_is_not_called_deleted() {
    play(mirrored(), |fleet, _| {
        assert_fails(
            fleet,
            |admin, _| async move { admin.create(&"late".parse()?, 1 << 30, None).await.map(drop) },
            |admin, _| async move { admin.suspend_tenant(&"late".parse::<keelbox_chain::TenantName>()?).await },
        )
    });
}

/// B710.
#[test]
fn a_rotation_does_not_take_the_secret_of_a_long_fork() {
    play(mirrored(), |fleet, _| {
        let (name, hosts) = (fleet.names[0].clone(), fleet.hosts.clone());
        let rotate = |fleet: &mut Fleet| {
            let name = fleet.names[0].clone();
            let rotated = fleet.administer(async move |admin| admin.rotate_secret(&name).await.map(drop));
            fleet.wait(rotated).unwrap().unwrap();
        };
        let (old, disks) =
            (copy_ledger(fleet), Vec::from_iter(hosts.iter().map(|&it| fleet.world.disk(it).snapshot())));
        rotate(fleet);
        let outcome = fleet.administer(async move |admin| {
            let mut command = pin!(admin.rotate_secret(&name));
            assert!(command.as_mut().now_or_never().is_none());
            tokio::time::sleep(Duration::from_secs(25)).await;
            command.await.map(drop)
        });
        fleet.run_for(SAVED);
        for (&host, disk) in hosts.iter().zip(&disks) {
            fleet.world.kill(host);
            fleet.world.disk(host).rewind(disk, Path::new("/"));
        }
        put_back(fleet, &old);
        fleet.start_all();
        fleet.run_for(SAVED);
        (0..7).for_each(|_| rotate(fleet));
        let error = fleet.wait(outcome).unwrap().unwrap_err().to_string();
        assert!(error.contains(LEDGER_WENT_BACK), "{error}");
    });
}

//! Logins that ask the ledger nothing themselves, at an owner that does not know that it has been replaced.

use keelbox_chain::FenceKind;
use keelbox_enclave::{Error, Session};

use crate::{one_host, play, take_over};

#[test]
fn a_replaced_owner_takes_no_read_of_another_generation_for_its_confirmation() {
    for has_read in [false, true] {
        play(one_host(), |fleet, host| {
            let name = fleet.names[0].clone();
            let found = fleet.in_enclave(host, async move |enclave| {
                let tenant = enclave.tenant(&name).await.unwrap();
                (tenant.session().await.unwrap().secret().clone(), tenant)
            });
            let (secret, tenant) = fleet.wait(found).flatten().unwrap();
            take_over(fleet, host);
            assert!(tenant.generation().is_some(), "it has not noticed");
            let newest = has_read.then(|| fleet.head(0).unwrap().generation());
            let login = fleet.in_enclave(host, async move |_| {
                tenant.login_after(secret.as_str().as_bytes(), newest).await.map(drop)
            });
            let answer = fleet.answer(login);
            assert!(matches!(answer, Err(Error::Fenced(_))), "{answer:?}");
        });
    }
}

#[test]
fn a_login_that_is_handed_on_to_a_replaced_owner_gets_no_answer_from_it() {
    for is_secret_right in [false, true] {
        play(one_host(), |fleet, host| {
            let name = fleet.names[0].clone();
            let found = fleet.in_enclave(host, async move |enclave| enclave.tenant(&name).await.unwrap());
            let tenant = fleet.wait(found).flatten().unwrap();
            take_over(fleet, host);
            assert!(tenant.generation().is_some(), "it has not noticed");
            let read = fleet.in_enclave(host, async move |_| {
                let secret = tenant.session().await?.secret().clone();
                let offered = if is_secret_right { secret.as_str().as_bytes() } else { b"wrong" };
                let session: Session = tenant.login_unconfirmed(offered).await?;
                session.transact(|_| Ok(())).await
            });
            let answer = fleet.answer(read);
            assert!(matches!(answer, Err(Error::Fenced(_))), "{answer:?}");
        });
    }
}

#[test]
fn a_fence_confirms_only_the_logins_that_came_before_it() {
    play(one_host(), |fleet, host| {
        let name = fleet.names[0].clone();
        let found = fleet.in_enclave(host, async move |enclave| {
            let (tenant, before) = (enclave.tenant(&name).await.unwrap(), enclave.env().fence_count());
            assert_eq!(tenant.fenced_since(before), None);
            let head = enclave.amend_for(None, &name, FenceKind::Boot, |_, _| Ok(())).await.unwrap();
            (tenant.fenced_since(before), tenant.fenced_since(enclave.env().fence_count()), head.generation())
        });
        let (before, after, generation) = fleet.wait(found).flatten().unwrap();
        assert_eq!((before, after), (Some(generation), None));
    });
}

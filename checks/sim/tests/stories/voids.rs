//! A write that is told "no effect" stays without one, whichever holders a reinstatement hears.

use keelbox_chain::Head;
use keelbox_enclave::Error;
use keelbox_machine::memory::Snapshot;
use keelbox_sim::{Fleet, Request, world::Site};

use crate::{
    forced_ledger::{lose_the_ledger, quiet, settle},
    gag, generation, is_fenced, play,
    rewound_ledger::{SAVED, assert_served, reinstate},
};

/// A write reaches the mirrors that run, and its anchor is held until one of them has taken over. Returns its answer.
fn fail_a_write(fleet: &mut Fleet, owner: Site, meanwhile: impl Fn(&mut Fleet, &Head)) -> Result<(), Error> {
    let head = fleet.head(0).unwrap();
    gag(fleet, owner);
    let write = fleet.send(owner, 0, Request::Put(1));
    fleet.run_for(100);
    fleet.world.pause(owner);
    assert!(fleet.run_until(|fleet| generation(fleet) > head.generation().number));
    meanwhile(fleet, &head);
    fleet.world.net.mend_all();
    fleet.world.resume(owner, false);
    fleet.answer(write)
}

/// B3042
#[test]
fn a_write_is_in_doubt_while_a_holder_has_its_commit_and_not_its_void() {
    play(quiet(), |fleet, owner| {
        settle(fleet);
        let answer = fail_a_write(fleet, owner, |fleet, _| fleet.world.kill(fleet.hosts[2]));
        assert!(matches!(answer, Err(Error::Unknown(_))), "{answer:?}");
        fleet.start_all();
    });
}

#[test]
fn a_mirror_that_was_never_sent_a_commit_leaves_it_in_no_doubt() {
    for is_down in [false, true] {
        play(quiet(), |fleet, owner| {
            settle(fleet);
            if is_down {
                fleet.world.kill(fleet.hosts[2]);
                fleet.run_for(1000);
            }
            let answer = fail_a_write(fleet, owner, |_, _| ());
            assert!(is_fenced(answer.clone()), "{answer:?}");
            fleet.start_all();
        });
    }
}

/// B2680
#[test]
fn a_write_is_in_doubt_once_a_mirror_has_shown_it_to_an_operator() {
    for restarts in [false, true] {
        play(quiet(), |fleet, owner| {
            settle(fleet);
            let answer = fail_a_write(fleet, owner, |fleet, head| {
                let (mirror, head) = (fleet.hosts[2], head.clone());
                let shown = fleet.in_enclave(mirror, async move |it| it.env().show_beyond(head, &[]).await);
                fleet.wait(shown).flatten().unwrap().unwrap();
                if restarts {
                    fleet.restart(mirror);
                    fleet.run_for(1000);
                }
            });
            assert!(matches!(answer, Err(Error::Unknown(_))), "{answer:?}");
        });
    }
}

/// B3041
#[test]
fn a_holder_that_hears_no_other_revives_no_commit_that_another_knows_to_be_void() {
    for is_ledger_empty in [false, true] {
        play(quiet(), |fleet, owner| {
            let (past, head, hosts) = (settle(fleet), fleet.head(0).unwrap(), fleet.hosts.clone());
            hosts.iter().for_each(|&host| gag(fleet, host));
            fleet.send(owner, 0, Request::Put(1));
            fleet.run_for(100);
            fleet.world.kill(owner);
            let base = head.clone();
            let voided = fleet.in_enclave(hosts[1], async move |enclave| {
                let (env, name) = (enclave.env(), base.descriptor().name.clone());
                let commit = env.look_beyond(base).await.unwrap().newest.unwrap();
                env.mirrors.void(&name, &[commit.digest]).await.unwrap();
            });
            fleet.wait(voided).flatten().unwrap();
            hosts[1..].iter().for_each(|&host| fleet.world.kill(host));
            fleet.world.net.mend_all();
            lose_the_ledger(fleet, &if is_ledger_empty { Snapshot::default() } else { past.ledger });
            for &mirror in &hosts[1..] {
                fleet.world.net.cut(owner, mirror);
            }
            fleet.start_all();
            fleet.run_for(SAVED);
            reinstate(fleet).unwrap();
            assert_eq!(fleet.head(0).unwrap().version(), head.version());
            fleet.world.net.mend_all();
            assert_served(fleet);
        });
    }
}

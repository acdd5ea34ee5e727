//! Nodes and commands of other releases. They are this release's code, which claims other levels.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelbox_admin::{Admin, Place};
use keelbox_ledger_client::Client;
use keelbox_machine::{
    Machine,
    level::{Level, Levels},
};
use keelbox_seal::{Identity, LedgerLayout};

use super::Fleet;
use crate::world::{Site, World};

/// A release, by how many it comes after this one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Release(pub u32);

impl Release {
    pub fn level(self) -> Level {
        Level(Level::NEWEST.0 + self.0)
    }

    pub(super) fn levels(self) -> Levels {
        self.0
            .checked_sub(1)
            .map_or_else(Levels::default, |it| Levels::speaking(Self(it).level(), self.level()))
    }
}

/// The administrator's machine.
#[derive(Clone)]
pub(super) struct Office {
    pub site: Site,
    pub machine: Machine,
    pub identity: Identity,
    pub layout: LedgerLayout,
    pub hosts: Vec<Place>,
    pub copies: usize,
    pub recovery: Option<keelbox_seal::RecoveryKey>,
}

impl Office {
    pub fn connect(&self, world: &mut World, release: Release) -> (Arc<Admin>, Client) {
        let Self { site, machine, identity, layout, hosts, copies, recovery } = self.clone();
        let machine = Machine { levels: release.levels(), ..machine };
        let links = world.spawn(site, async move {
            let node = keelbox_wire::Node::new(machine.clone(), &identity, BTreeMap::new())
                .expect("the identity is whole");
            let ledger = Client::start(machine.clone(), node, layout.clone(), Default::default());
            let admin = Admin::connect(machine, &identity, layout, hosts, Duration::from_secs(20));
            let admin = admin.expect("the identity is whole").with_recovery_key(move || Ok(recovery));
            (Arc::new(admin.with_copies(Some(copies), Default::default())), ledger)
        });
        world.tick();
        links.result().expect("connecting does not wait")
    }
}

impl Fleet {
    /// It takes effect at the node's next start.
    pub fn install(&mut self, site: Site, release: Release) {
        self.nodes.get_mut(&site).expect("the site is a node's").release = release;
    }

    /// From its next start on, a host has a bundle with a key of its own, or else one as 0.9.0 wrote them.
    pub fn give_bundle(&mut self, host: Site, has_own_key: bool) {
        let (machine, bundle) =
            (&self.office.machine, &mut self.nodes.get_mut(&host).expect("it is a host").bundle);
        let new =
            self.authority.bundle(machine, bundle.identity.peer.clone(), &bundle.ledger, bundle.copies, &[]);
        *bundle = new.expect("a bundle");
        if !has_own_key {
            self.authority.take_own_keys_from(machine, bundle);
        }
    }

    /// Whether the commands that follow find `authority.toml`, as they do at first.
    pub fn keep_recovery_key_at_hand(&mut self, is_at_hand: bool) {
        self.office.recovery = is_at_hand.then(|| self.authority.recovery_key());
        self.install_commands(Release::default());
    }

    /// What `keelbox can-stop` says.
    pub fn can_stop(&mut self, site: Site) -> Result<(), String> {
        let (name, is_host) = (self.host_name(site), self.hosts.contains(&site));
        let asked = self.administer(async move |admin| match is_host {
            true => admin.may_stop_hosts(&[name].into()).await,
            false => Ok(admin
                .may_stop_replicas(|_, member, _| member == name.as_str())
                .await
                .expect("it runs a group")),
        });
        self.wait(asked).expect("the administrator lives").expect("the ledger answers")
    }

    pub fn install_commands(&mut self, release: Release) {
        (self.admin, self.ledger) = self.office.connect(&mut self.world, release);
    }
}

//! Administrators other than the first.

use std::sync::Arc;

use keelbox_admin::Admin;
use keelbox_seal::{Identity, Peer, Role};

use super::{Fleet, Office, Release};

impl Fleet {
    /// The credential with which [`administer`](Self::administer) acts.
    pub fn credential(&self) -> Identity {
        self.office.identity.clone()
    }

    pub fn administer_as(&mut self, credential: &Identity) {
        self.office.identity = credential.clone();
        self.install_commands(Release::default());
    }

    /// A credential that the fleet has not been told of.
    pub fn nominate(&self, label: &str, role: Role) -> Identity {
        self.office.identity.nominate(&self.office.machine, Peer::new(role, label))
    }

    /// What `keelbox admin issue` does.
    pub fn issue(&mut self, label: &str, role: Role) -> Identity {
        let credential = self.nominate(label, role);
        let issued = self.administer(async move |admin| admin.issue(&credential).await.map(|()| credential));
        self.wait(issued).expect("the administrator lives").expect("the credential is issued")
    }

    /// A new command's connection, from the administrator's machine, and a bare one to the ledger.
    pub fn connect_as(&mut self, credential: &Identity) -> (Arc<Admin>, keelbox_ledger_client::Client) {
        let office = Office { identity: credential.clone(), ..self.office.clone() };
        office.connect(&mut self.world, Release::default())
    }

    /// For dialling hosts with none of a command's own checks.
    pub fn node_as(&self, credential: &Identity) -> keelbox_wire::Node {
        keelbox_wire::Node::new(self.office.machine.clone(), credential, [].into())
            .expect("the identity is whole")
    }
}

//! The sandbox's name server. It asks nobody, since a question would be output. So is our word that a name is unknown.

use super::Ports;
use crate::sandbox::Names;
use simple_dns::rdata::RData;
use simple_dns::{CLASS, Packet, PacketFlag, QTYPE, RCODE, ResourceRecord, TYPE};
use std::collections::BTreeSet;
use std::io;
use std::os::fd::OwnedFd;
use tokio::net::UdpSocket;
use tokio::task::spawn_blocking;

const MAX_QUERY_BYTES: usize = 4096;
/// Each is reported once, and any more are not.
const MAX_REPORTED_NAMES: usize = 100;
/// No answer changes while the run lasts.
const LIFETIME_SECONDS: u32 = 3600;

impl Ports {
    pub fn answer_lookups(&self, socket: OwnedFd, names: Names) -> io::Result<()> {
        let (socket, ports) = (UdpSocket::from_std(socket.into())?, self.clone());
        let serve = async move {
            let (mut query, mut reported) = (vec![0; MAX_QUERY_BYTES], BTreeSet::new());
            loop {
                let Ok((length, asker)) = socket.recv_from(&mut query).await else { continue };
                let Some((reply, unknown)) = answer(&query[..length], &names) else { continue };
                if let Some(name) = unknown
                    && reported.len() < MAX_REPORTED_NAMES
                    && reported.insert(name.clone())
                {
                    ports.report(name);
                }
                let _ = socket.send_to(&reply, asker).await;
            }
        };
        self.tasks.spawn(self.command.ended.clone().run_until_cancelled_owned(serve));
        Ok(())
    }

    fn report(&self, name: String) {
        let barrier = self.command.gate.pass();
        let message = format!("the command has looked up {name:?}, which no `--connect NAME:PORT` gives it");
        self.tasks.spawn(async move {
            if barrier.await.is_ok() {
                let _ = spawn_blocking(move || crate::say(&message)).await;
            }
        });
    }
}

/// Also gives the name, if it is unknown and its address was wanted.
fn answer(query: &[u8], names: &Names) -> Option<(Vec<u8>, Option<String>)> {
    let query = Packet::parse(query).ok()?;
    let question = query.questions.first()?;
    let mut reply = Packet::new_reply(query.id());
    reply.set_flags(
        PacketFlag::RECURSION_DESIRED | PacketFlag::RECURSION_AVAILABLE | PacketFlag::AUTHORITATIVE_ANSWER,
    );
    reply.questions.push(question.clone());
    let name = question.qname.to_string().to_ascii_lowercase();
    let address = names.address_of(&name);
    match address {
        Some(address) if question.qtype == TYPE::A.into() => {
            let data = RData::A(address.into());
            reply.answers.push(ResourceRecord::new(
                question.qname.clone(),
                CLASS::IN,
                LIFETIME_SECONDS,
                data,
            ));
        }
        Some(_) => {}
        None => *reply.rcode_mut() = RCODE::NameError,
    }
    let wants_address = matches!(question.qtype, QTYPE::TYPE(TYPE::A | TYPE::AAAA));
    Some((reply.build_bytes_vec().ok()?, (address.is_none() && wants_address).then_some(name)))
}

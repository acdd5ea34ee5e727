//! Answers a read from the state, once its round has proved that this replica still leads.

use keelbox_chain::Head;
use keelbox_ledger_client::ShortHeads;

use super::leader::Leader;
use crate::{
    protocol::{Answer, HostChanges, HostsVersion, MAX_PAGE_HEADS, Read},
    state::State,
};

pub(super) fn answer(state: &State, leader: &Leader, read: Read) -> Answer {
    let confirmable = |head: &Head| (!state.is_unchecked(head)).then(|| head.generation());
    match read {
        Read::Confirm(tenant, generation) => {
            Answer::Flag(state.chain(tenant).and_then(|chain| confirmable(&chain.head)) == Some(generation))
        }
        Read::Confirmable(name) => Answer::Generation(state.head(&name).and_then(confirmable)),
        Read::Lacks(milestone) => Answer::Flag(state.stored.timeline.lacks(milestone)),
        Read::HasChain(tenant) => Answer::Flag(state.chain(tenant).is_some()),
        Read::Build(tenant) => Answer::Build(state.stored.builds.get(tenant)),
        Read::Forerunners { after } => {
            Answer::Accounts(state.forerunners(after).take(MAX_PAGE_HEADS).map(Into::into).collect())
        }
        Read::HasOrigin(mark) => Answer::Flag(state.has_origin(mark)),
        Read::ArchiveBook => Answer::ArchiveBook(Box::new(state.stored.archives.clone())),
        Read::ArchiveRegister => Answer::ArchiveRegister(Box::new(state.stored.register.clone())),
        Read::Unnoted { archive, after } => {
            Answer::Unnoted(state.stored.unnoted.page(archive, after.as_ref()))
        }
        Read::ArchivesHolding(name) => Answer::Archives(state.stored.unnoted.holding(&name)),
        Read::LentKeys { host, after } => {
            let all = state.stored.loans.get(&host).into_iter().flatten().copied();
            Answer::LentKeys(all.filter(|key| Some(*key) > after).take(MAX_PAGE_HEADS).collect())
        }
        Read::HostBook => Answer::HostBook(Box::new(state.stored.hosts.clone())),
        Read::Head(name) => Answer::Head(state.head(&name).cloned()),
        Read::HeadWithCargo(name) => {
            Answer::HeadWithCargo(state.head(&name).map(|head| (head.clone(), state.cargo(head.tenant()))))
        }
        Read::Cargo(name, tenant) => {
            let head = state.head(&name).filter(|head| head.tenant() == tenant);
            Answer::Cargo(head.map(|_| state.cargo(tenant)).unwrap_or_default())
        }
        Read::Fate(anchor) => state.fate(&anchor).unwrap_or(Answer::Flag(false)),
        Read::Heads { host, after, limit } => {
            Answer::Heads(state.heads(host.as_ref(), after.as_ref(), limit.min(MAX_PAGE_HEADS)))
        }
        Read::ShortHead(name, known) => {
            Answer::ShortHeads(ShortHeads::new(state.head(&name).cloned(), &known))
        }
        Read::ShortHeads { host, after, limit, known } => {
            let page = state.heads(Some(&host), after.as_ref(), limit.min(MAX_PAGE_HEADS));
            Answer::ShortHeads(ShortHeads::new(page, &known))
        }
        Read::Unchecked { host, after } => Answer::Unchecked(state.unchecked(host.as_ref(), after.as_ref())),
        Read::Roll { about, asker } => Answer::Roll(Box::new(state.roll(&about, asker.as_ref()))),
        Read::Mustered(host) => Answer::Flag(state.stored.rewinds.muster.heard.contains(&host)),
        Read::Runs(runs) => {
            let presence = leader.presence.lock();
            Answer::Runs(runs.iter().map(|run| presence.run_state(run)).collect())
        }
        Read::HostSilence(hosts) => {
            let presence = leader.presence.lock();
            Answer::Silence(hosts.iter().map(|host| presence.host_silence(host)).collect())
        }
        Read::Hosts { known, mine } => {
            if let Some((owner, ties)) = mine.map(|mine| *mine) {
                leader.presence.lock().note_ties(&owner, ties);
            }
            let known = known.filter(|known| known.tenure == leader.tenure).map_or(0, |known| known.changes);
            let (changes, changed) = leader.presence.lock().hosts_since(known);
            let version = HostsVersion { tenure: leader.tenure, changes };
            Answer::Hosts(Box::new(HostChanges { version, changed, draining: state.stored.draining.clone() }))
        }
    }
}

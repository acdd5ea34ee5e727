//! The versions that the holders offer in place of a head's own. No I/O.

use std::collections::BTreeSet;

use keelbox_chain::{Digest, Head, HostName, Lineage, Version};
use keelbox_region::{Beyond, Line};

/// A version that no known anchor names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tail {
    /// The hash of the head that it belongs to.
    pub head: Digest,
    pub version: Version,
    pub kind: TailKind,
    /// The hosts that have it whole.
    pub hosts: BTreeSet<HostName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailKind {
    /// The head's own generation made it, by commits that are all there. It is the only kind that can be a default.
    Unbroken,
    /// Some commits between the head and it are gone, so it may be of another branch.
    Broken,
    /// It is of a later generation, whose fence nobody remembers.
    Unproved,
    /// It is older than the head, whose last commits rode with their anchors and were lost with the ledger.
    Earlier,
}

impl Tail {
    /// The ends of the lines that the holders have `answered` with. Those of the `others`' branches are left out.
    pub(super) fn all<'a>(
        head: &Head,
        answered: &[(HostName, Beyond)],
        others: impl Iterator<Item = &'a Lineage> + Clone,
    ) -> Vec<Self> {
        let own = head.generation().number;
        let lines =
            answered.iter().flat_map(|(host, beyond)| beyond.lines.iter().map(move |line| (host, line)));
        let lines = Vec::from_iter(
            lines.filter(|(_, it)| !others.clone().any(|other| is_of(other, head, &it.version))),
        );
        let is_passed =
            |line: &Line| lines.iter().any(|(_, it)| it.version != line.version && it.passes(&line.version));
        let mut tails = Vec::<Self>::new();
        for (host, line) in lines.iter().filter(|(_, line)| !is_passed(line)) {
            // One holder may have the start of a line, and another its end.
            let kind = match lines.iter().any(|(_, part)| part.is_unbroken && line.passes(&part.version)) {
                _ if line.version.segment.generation != own => TailKind::Unproved,
                true => TailKind::Unbroken,
                false => TailKind::Broken,
            };
            Self::add(&mut tails, head, line.version, kind, host);
        }
        tails
    }

    /// Whether some holder's newest commit is in no line, and on none of the `others`' branches.
    pub(super) fn leave_a_commit_out<'a>(
        head: &Head,
        answered: &[(HostName, Beyond)],
        others: impl Iterator<Item = &'a Lineage> + Clone,
    ) -> bool {
        let lines = || answered.iter().flat_map(|(_, beyond)| &beyond.lines);
        answered.iter().filter_map(|(_, it)| it.newest.filter(|_| !it.is_unread())).any(|newest| {
            !lines().any(|line| line.passes(&newest)) && !others.clone().any(|it| is_of(it, head, &newest))
        })
    }

    /// The newest version before the head's, if no holder has that one.
    pub(super) fn earlier(head: &Head, answered: &[(HostName, Beyond)]) -> Vec<Self> {
        let offers = || answered.iter().filter_map(|(host, beyond)| Some((host, beyond.earlier?)));
        let newest = offers().map(|(_, version)| version).max_by_key(|it| it.number);
        let mut tails = Vec::new();
        if answered.iter().all(|(_, beyond)| !beyond.has_head && beyond.newest.is_none()) {
            for (host, version) in offers().filter(|(_, version)| Some(*version) == newest) {
                Self::add(&mut tails, head, version, TailKind::Earlier, host);
            }
        }
        tails
    }

    fn add(tails: &mut Vec<Self>, head: &Head, version: Version, kind: TailKind, host: &HostName) {
        match tails.iter_mut().find(|tail| tail.version == version) {
            Some(tail) => drop(tail.hosts.insert(host.clone())),
            None => tails.push(Self { head: head.last.hash(), version, kind, hosts: [host.clone()].into() }),
        }
    }

    pub fn is_of(&self, lineage: &Lineage) -> bool {
        self.head == lineage.head().last.hash()
    }

    /// What the operator calls it by. Two heads with one version can have the same commits beyond them.
    pub fn hash(&self) -> Digest {
        Digest::of(&[self.head.0, self.version.digest.0].concat())
    }
}

/// Whether a commit beyond `head` is on the branch of `other`.
fn is_of(other: &Lineage, head: &Head, version: &Version) -> bool {
    let (number, theirs) = (version.segment.generation, other.head().version());
    // Beside a presumed head, a lost generation and one of the ledger's may have the same number.
    let has_its_number = !head.is_presumed() && other.spans().any(|span| span.generation.number == number);
    (number != head.generation().number && has_its_number)
        || (version.segment == theirs.segment && version.number <= theirs.number)
        || other.has_kept(head, *version)
}

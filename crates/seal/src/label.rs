//! `<disk>/label`, which says whose a disk is, so that a node which is given another's leaves it untouched.
//!
//! ```text
//! Keelbox disk, format 1
//! fleet: 32 hex digits of the digest of the fleet's authority and its ledger's id
//! node: enclave host-3
//! check: 16 hex digits of the digest of the lines above
//! ```
//!
//! It guards against slips, and not against the host, so it is plain text. A label that is missing or damaged says
//! nothing: the disk is then new, emptied or from an earlier release.

use std::{io, path::Path};

use keelbox_machine::{Disk, Open};

use crate::{Identity, Role};

const FILE: &str = "label";
const HEADING: &str = "Keelbox disk, format 1";
const MAX_BYTES: u64 = 4096;
const READ_TRIES: usize = 3;

/// The label of one node of one fleet. Every call may block.
#[derive(Clone, Debug)]
pub struct Label {
    role: Role,
    fleet: String,
    node: String,
}

impl Label {
    /// Its name in the disk's folder.
    pub const FILE: &str = FILE;

    pub fn of(identity: &Identity) -> Self {
        let fleet = blake3::hash(&identity.fleet().mark()).to_hex()[..32].into();
        Self { role: identity.peer.role, fleet, node: identity.peer.to_string() }
    }

    /// Whether the disk has this label. Fails, and says whose the disk is, if it is another node's. Changes nothing.
    pub fn is_on(&self, disk: &dyn Disk, dir: &Path) -> io::Result<bool> {
        let Some(lines) = (0..READ_TRIES).find_map(|_| read(disk, dir).ok()).flatten() else {
            return self.check_role(disk, dir).map(|()| false);
        };
        let field = |name| lines.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default();
        let (fleet, node) = (field("fleet: ").escape_debug(), field("node: ").escape_debug());
        if lines == self.lines() {
            Ok(true)
        } else if lines.lines().next() != Some(HEADING) {
            Err(self.refusal(dir, "a later release", ""))
        } else if field("fleet: ") != self.fleet {
            Err(self.refusal(dir, &format!("{node} of another fleet, {fleet}"), ""))
        } else {
            let how = format!(". To hand it over with its files, remove {}", dir.join(FILE).display());
            Err(self.refusal(dir, &format!("{node} of this fleet"), &how))
        }
    }

    /// Why this node does not start on the disk of `whom`.
    pub fn refusal(&self, dir: &Path, whom: &str, more: &str) -> io::Error {
        let (dir, Self { fleet, node, .. }) = (dir.display(), self);
        let cause = format!(
            "{dir} is the disk of {whom}, and has been left untouched. This is {node} of fleet {fleet}: give it its \
             own disk, or an empty one{more}"
        );
        io::Error::new(io::ErrorKind::Unsupported, cause)
    }

    /// Durably labels a disk that has no label. One that is cut short is damaged, and so is written again later.
    pub fn put_on(&self, disk: &dyn Disk, dir: &Path) -> io::Result<()> {
        let lines = self.lines();
        let text = format!("{lines}{}", check(&lines));
        disk.create_dir(dir)?;
        // The old file may have a bad block.
        drop(disk.remove(&dir.join(FILE)));
        let file = disk.open(&dir.join(FILE), Open::New)?;
        file.write_at(text.as_bytes(), 0)?;
        file.sync()?;
        disk.sync_dir(dir)
    }

    fn lines(&self) -> String {
        format!("{HEADING}\nfleet: {}\nnode: {}\n", self.fleet, self.node)
    }

    /// Even without a label, its folders tell a host's disk from a replica's.
    fn check_role(&self, disk: &dyn Disk, dir: &Path) -> io::Result<()> {
        let names = disk.list(dir).unwrap_or_default();
        let has = |start| names.iter().any(|name| name.starts_with(start));
        match (self.role, has("tenants"), has("group-")) {
            (Role::Ledger, true, false) => Err(self.refusal(dir, "a host", "")),
            (Role::Enclave, false, true) => Err(self.refusal(dir, "a ledger replica", "")),
            _ => Ok(()),
        }
    }
}

fn check(lines: &str) -> String {
    format!("check: {}\n", &blake3::hash(lines.as_bytes()).to_hex()[..16])
}

/// The lines before the check, if that fits them.
fn read(disk: &dyn Disk, dir: &Path) -> io::Result<Option<String>> {
    let path = dir.join(FILE);
    let mut bytes = match disk.size(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        size => vec![0; size?.min(MAX_BYTES) as usize],
    };
    disk.open(&path, Open::Existing)?.read_at(&mut bytes, 0)?;
    let text = String::from_utf8(bytes).unwrap_or_default();
    let (lines, last) = text.split_at(text.rfind("check: ").unwrap_or(0));
    Ok((last == check(lines)).then(|| lines.into()))
}

#[cfg(test)]
mod tests {
    use keelbox_machine::memory::{Loss, MemoryDisk};

    use super::*;
    use crate::Peer;

    fn label(fleet: u8, role: Role, name: &str) -> Label {
        let peer = Peer::new(role, name);
        Label::of(&Identity { peer, ca: vec![fleet], certificate: Vec::new(), key: Vec::new() })
    }

    #[test]
    fn only_its_own_node_takes_a_labelled_disk_and_any_takes_a_damaged_one() {
        let (disk, dir, own) = (MemoryDisk::new(0), Path::new("/"), label(1, Role::Enclave, "host-3"));
        assert!(!own.is_on(&disk, dir).unwrap());
        own.put_on(&disk, dir).unwrap();
        let disk = disk.copy_after_power_cut(Loss::All);
        assert!(own.is_on(&disk, dir).unwrap());
        let golden = include_bytes!("../tests/golden/label-v1");
        disk.tamper("/label".as_ref(), |bytes| {
            assert_eq!(bytes, golden, "{}", String::from_utf8_lossy(bytes))
        })
        .unwrap();
        let others = [
            (label(1, Role::Enclave, "host-30"), "of enclave host-3 of this fleet"),
            (label(1, Role::Ledger, "host-3"), "of enclave host-3 of this fleet"),
            (label(2, Role::Enclave, "host-3"), "of enclave host-3 of another fleet"),
        ];
        for (other, whose) in &others {
            assert!(other.is_on(&disk, dir).unwrap_err().to_string().contains(whose));
        }
        for at in 0..golden.len() {
            let (flipped, cut) = (disk.copy(), disk.copy());
            flipped.tamper("/label".as_ref(), |bytes| bytes[at] ^= 1).unwrap();
            cut.tamper("/label".as_ref(), |bytes| bytes.truncate(at)).unwrap();
            for damaged in [flipped, cut] {
                assert!(!own.is_on(&damaged, dir).unwrap());
                own.put_on(&damaged, dir).unwrap();
                assert!(own.is_on(&damaged, dir).unwrap());
            }
        }
    }

    #[test]
    fn a_disk_without_a_label_is_not_taken_for_the_other_role() {
        for (folder, own, other) in
            [("/tenants", Role::Enclave, Role::Ledger), ("/group-0", Role::Ledger, Role::Enclave)]
        {
            let disk = MemoryDisk::new(0);
            disk.create_dir(folder.as_ref()).unwrap();
            assert!(!label(1, own, "a").is_on(&disk, "/".as_ref()).unwrap());
            label(1, other, "a").is_on(&disk, "/".as_ref()).unwrap_err();
        }
    }
}

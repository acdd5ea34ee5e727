//! The names that the command can look up. Each has a loopback address of its own, where the gate listens for it.
//!
//! They are in its `/etc/hosts`, and the gate's name server has them too, for resolvers that skip that file.

use super::mounts::{self, READ_ONLY};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fs, io};

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 77, 0, 1);
/// A resolver with no settings asks here too.
const SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 53);

/// In lower case, and with no final dot.
#[derive(Clone, Default)]
pub struct Names(Vec<String>);

impl Names {
    pub fn add(&mut self, name: &str) -> Ipv4Addr {
        if self.address_of(name).is_none() {
            self.0.push(name.into());
        }
        self.address_of(name).expect("it has been added")
    }

    pub fn address_of(&self, name: &str) -> Option<Ipv4Addr> {
        self.all().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|(_, address)| address)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn all(&self) -> impl Iterator<Item = (&String, Ipv4Addr)> {
        self.0.iter().zip((FIRST_ADDRESS.to_bits()..).map(Ipv4Addr::from_bits))
    }

    /// The sandbox's own files in `/etc`, with their contents. They keep the loopback addresses among these `other_hosts`.
    fn files(&self, other_hosts: &str) -> [(&'static str, String); 2] {
        let mut hosts: String = self.all().map(|(name, address)| format!("{address} {name}\n")).collect();
        for line in other_hosts.lines() {
            let words = line.split('#').next().unwrap_or_default().split_whitespace();
            let kept: Vec<_> = words.filter(|word| self.address_of(word).is_none()).collect();
            // No other address can be reached, and the name server says so.
            if kept.len() > 1 && kept[0].parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback()) {
                hosts += &(kept.join(" ") + "\n");
            }
        }
        [("hosts", hosts), ("resolv.conf", format!("nameserver {}\nsearch .\n", SERVER.ip()))]
    }

    /// Writes them in the folder `workshop`, and mounts each over the machine's in `etc`, if that has one.
    pub(super) fn cover_files(&self, workshop: &Path, etc: &Path) -> io::Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let files = self.files(&String::from_utf8_lossy(&fs::read("/etc/hosts").unwrap_or_default()));
        for (name, contents) in
            files.into_iter().filter(|(name, _)| etc.join(name).symlink_metadata().is_ok())
        {
            write_for_all(&workshop.join(name), &contents)?;
            mounts::bind(&workshop.join(name), READ_ONLY, &etc.join(name))?;
        }
        Ok(())
    }

    /// An image counts on its engine for both files.
    pub(super) fn write_for_an_image(&self, etc: &Path) -> io::Result<()> {
        let system = rustix::system::uname();
        let own = format!("127.0.0.1 localhost {}\n::1 localhost", system.nodename().to_string_lossy());
        self.files(&own).iter().try_for_each(|(name, contents)| write_for_all(&etc.join(name), contents))
    }

    /// The name server's socket, if there are any names.
    pub(super) fn listen(&self) -> io::Result<Option<OwnedFd>> {
        if self.is_empty() {
            return Ok(None);
        }
        // With no address but 127.0.0.1, glibc gives none to a program that asks for IPv4 with `AI_ADDRCONFIG`.
        super::routes::add_address(FIRST_ADDRESS)?;
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = net::socket_with(AddressFamily::INET, SocketType::DGRAM, flags, None)?;
        net::bind(&socket, &SERVER)?;
        Ok(Some(socket))
    }
}

fn write_for_all(path: &Path, contents: &str) -> io::Result<()> {
    fs::write(path, contents)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o644))
}

//! The file that makes `tenant create` safe to repeat.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use keelbox_admin::Offers;
use keelbox_chain::TenantName;
use keelbox_fleet::files;
use keelbox_seal::Secret;

const HEADING: &str = "keelbox create 1";

/// A heading that names the tenant, and then each secret that was offered, a line each.
pub struct Attempts {
    path: PathBuf,
    heading: String,
    offered: Vec<Secret>,
}

impl Attempts {
    /// The file may be missing, or empty as `mktemp` leaves it.
    pub fn open(path: PathBuf, name: &TenantName) -> Result<Self> {
        let bytes = if path.exists() { files::read(&path)? } else { Vec::new() };
        let (text, heading) = (String::from_utf8_lossy(&bytes), format!("{HEADING} {name}"));
        let mut lines = text.lines();
        ensure!(
            lines.next().is_none_or(|first| first == heading),
            "{} is not a record of attempts to create {name}; give each new tenant a new file",
            path.display()
        );
        Ok(Self { offered: lines.map(|line| line.to_owned().into()).collect(), path, heading })
    }
}

impl Offers for Attempts {
    fn made(&self) -> &[Secret] {
        &self.offered
    }

    fn add(&mut self, secret: Secret) -> Result<()> {
        self.offered.push(secret);
        let lines = [self.heading.as_str()].into_iter().chain(self.offered.iter().map(Secret::as_str));
        let text: String = lines.flat_map(|line| [line, "\n"]).collect();
        files::write(&self.path, text.as_bytes()).context("cannot record the attempt")
    }
}

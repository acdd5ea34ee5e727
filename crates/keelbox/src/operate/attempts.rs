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
    name: TenantName,
}

impl Attempts {
    /// The file may be missing, or empty as `mktemp` leaves it.
    pub fn open(path: PathBuf, name: &TenantName) -> Result<Self> {
        let attempts = Self { path, name: name.clone() };
        attempts.made().map(|_| attempts)
    }

    fn heading(&self) -> String {
        format!("{HEADING} {}", self.name)
    }

    fn parse(&self, bytes: &[u8]) -> Result<Vec<Secret>> {
        let text = String::from_utf8_lossy(bytes);
        let mut lines = text.lines();
        ensure!(
            lines.next().is_none_or(|first| first == self.heading()),
            "{} is not a record of attempts to create {}; give each new tenant a new file",
            self.path.display(),
            self.name
        );
        Ok(lines.map(|line| line.to_owned().into()).collect())
    }
}

impl Offers for Attempts {
    fn made(&self) -> Result<Vec<Secret>> {
        self.parse(&files::read_updated(&self.path)?)
    }

    fn add(&mut self, secret: Secret) -> Result<()> {
        let added = files::update(&self.path, |bytes| {
            let (heading, offered) = (self.heading(), self.parse(bytes)?);
            let lines =
                [heading.as_str()].into_iter().chain(offered.iter().chain([&secret]).map(Secret::as_str));
            *bytes = lines.flat_map(|line| [line, "\n"]).collect::<String>().into();
            Ok(())
        });
        added.context("cannot record the attempt")
    }
}

//! The file that makes `tenant create`, `recover` and `clone` safe to repeat.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use keelbox_admin::Offers;
use keelbox_chain::TenantName;
use keelbox_fleet::files;
use keelbox_seal::Secret;

/// A heading that names the tenant and any source, and then each secret that was offered, a line each. After a recovery's
/// secret come a space and the time of its point, since a repeat may choose another.
pub struct Attempts {
    path: PathBuf,
    heading: String,
    /// What the file is for, as a message says it.
    purpose: String,
    /// Of this run's point.
    time: Option<String>,
}

impl Attempts {
    /// The file may be missing, or empty as `mktemp` leaves it.
    pub fn open(path: PathBuf, name: &TenantName) -> Result<Self> {
        let (heading, purpose) = (format!("keelbox create 1 {name}"), format!("create {name}"));
        Self { path, heading, purpose, time: None }.checked()
    }

    /// For a tenant that starts as a copy of `source`, as that was at `time`.
    pub fn open_for_copy(
        path: PathBuf,
        name: &TenantName,
        source: &TenantName,
        time: Option<String>,
    ) -> Result<Self> {
        let (heading, purpose) =
            (format!("keelbox copy 1 {name} {source}"), format!("make {name} from {source}"));
        Self { path, heading, purpose, time }.checked()
    }

    /// The time of the point from which the tenant with this secret was made.
    pub fn time_of(&self, secret: &Secret) -> Result<Option<String>> {
        let attempt =
            self.read()?.into_iter().find(|(offered, _)| offered.matches(secret.as_str().as_bytes()));
        Ok(attempt.and_then(|(_, time)| time))
    }

    fn checked(self) -> Result<Self> {
        self.read().map(|_| self)
    }

    fn read(&self) -> Result<Vec<(Secret, Option<String>)>> {
        let parse = |line: &String| match line.split_once(' ') {
            Some((secret, time)) => (secret.to_owned().into(), Some(time.into())),
            None => (line.clone().into(), None),
        };
        Ok(self.lines(&files::read_updated(&self.path)?)?.iter().map(parse).collect())
    }

    /// Those after the heading.
    fn lines(&self, bytes: &[u8]) -> Result<Vec<String>> {
        let text = String::from_utf8_lossy(bytes);
        let mut lines = text.lines();
        ensure!(
            lines.next().is_none_or(|first| first == self.heading),
            "{} is not a record of attempts to {}; give each new tenant a new file",
            self.path.display(),
            self.purpose
        );
        Ok(lines.map(str::to_owned).collect())
    }
}

impl Offers for Attempts {
    fn made(&self) -> Result<Vec<Secret>> {
        Ok(self.read()?.into_iter().map(|(secret, _)| secret).collect())
    }

    fn add(&mut self, secret: Secret) -> Result<()> {
        let line = Vec::from_iter([secret.as_str()].into_iter().chain(self.time.as_deref())).join(" ");
        let added = files::update(&self.path, |bytes| {
            let lines = [vec![self.heading.clone()], self.lines(bytes)?, vec![line.clone()]].concat();
            *bytes = (lines.join("\n") + "\n").into();
            Ok(())
        });
        added.context("cannot record the attempt")
    }
}

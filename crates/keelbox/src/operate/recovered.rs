//! The file in which `keelbox archive recover` hands over its tenants' secrets, and by which a repeat knows those tenants.
//!
//! A secret follows from a name and a run's seed. Each run draws its own seed, so no later run gives a secret out again,
//! in this fleet or another. The seed and a tenant's point are written down before that tenant is made.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Result, anyhow};
use keelbox_admin::Offers;
use keelbox_chain::{HostName, TenantId, TenantName};
use keelbox_fleet::files;
use keelbox_machine::Machine;
use keelbox_seal::Secret;
use serde::{Deserialize, Serialize};

/// As many as a secret that is made at random has.
const SECRET_BYTES: usize = 20;

#[derive(Serialize, Deserialize)]
pub struct RecoveryFile {
    #[serde(flatten)]
    secrets: Secrets,
    /// Of the listed tenants, whose secrets may since have been rotated.
    #[serde(default)]
    ids: BTreeMap<TenantName, TenantId>,
    #[serde(default)]
    runs: Vec<RecoveryRun>,
}

/// All that release 0.7.0 wrote.
#[derive(Serialize, Deserialize)]
struct Secrets {
    /// That release used it for all its runs. It makes no more tenants.
    recovery_seed: Secret,
    tenants: Vec<Made>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Made {
    pub name: TenantName,
    pub secret: Secret,
    pub host: HostName,
    /// Of its point. Only release 0.7.0 leaves it out.
    pub time: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct RecoveryRun {
    seed: Secret,
    /// The time of the point of each tenant that it may have made.
    times: BTreeMap<TenantName, String>,
}

impl RecoveryFile {
    /// Adds a run, which is the last in the result.
    pub fn begin_run(path: &Path) -> Result<Self> {
        let seed = Secret::generate(&Machine::os());
        Self::update(path, |secrets| secrets.runs.push(RecoveryRun { seed, times: BTreeMap::new() }))
    }

    /// Writes down the points from which this run is about to make tenants.
    pub fn note_times(&self, path: &Path, times: impl Iterator<Item = (TenantName, String)>) -> Result<()> {
        let note = |secrets: &mut Self| {
            if let Some(run) = secrets.runs.get_mut(self.runs.len() - 1) {
                run.times.extend(times);
            }
        };
        Self::update(path, note).map(drop)
    }

    /// The lines that the file has now.
    pub fn listed_in(path: &Path) -> Result<Vec<Made>> {
        Ok(Self::parse(path, &files::read_updated(path)?)?.secrets.tenants)
    }

    pub fn listed(&self) -> &[Made] {
        &self.secrets.tenants
    }

    pub fn id_of(&self, made: &Made) -> Option<TenantId> {
        self.ids.get(&made.name).copied()
    }

    /// Lists the tenants that were `made`, and drops the `outdated` lines. Those that another run has added meanwhile stay.
    pub fn hand_over(path: &Path, outdated: &[Made], made: Vec<(Made, TenantId)>) -> Result<Self> {
        let outdated = BTreeMap::from_iter(outdated.iter().map(|it| (&it.name, &it.secret)));
        let replaced = BTreeSet::from_iter(made.iter().map(|(it, _)| it.name.clone()));
        Self::update(path, |Self { secrets, ids, .. }| {
            secrets
                .tenants
                .retain(|it| !replaced.contains(&it.name) && outdated.get(&it.name) != Some(&&it.secret));
            for (tenant, id) in made {
                ids.insert(tenant.name.clone(), id);
                secrets.tenants.push(tenant);
            }
            secrets.tenants.sort_by(|a, b| a.name.cmp(&b.name));
        })
    }

    fn parse(path: &Path, bytes: &[u8]) -> Result<Self> {
        if bytes.is_empty() {
            let secrets = Secrets { recovery_seed: Secret::generate(&Machine::os()), tenants: Vec::new() };
            return Ok(Self { secrets, ids: BTreeMap::new(), runs: Vec::new() });
        }
        serde_json::from_slice(bytes)
            .map_err(|_| anyhow!("{} was not written by this command; name a new file", path.display()))
    }

    fn update(path: &Path, edit: impl FnOnce(&mut Self)) -> Result<Self> {
        files::update(path, |bytes| {
            let mut secrets = Self::parse(path, bytes)?;
            edit(&mut secrets);
            *bytes = serde_json::to_vec_pretty(&secrets)?;
            Ok(secrets)
        })
    }

    pub fn offers(&self, name: &TenantName) -> Derived {
        let seeds = [&self.secrets.recovery_seed].into_iter().chain(self.runs.iter().map(|run| &run.seed));
        Derived(seeds.map(|seed| derive(seed, name)).collect())
    }

    /// The time of the point from which the tenant with this secret was made. It is `own` if this run made it.
    pub fn time_of(&self, name: &TenantName, secret: &Secret, own: String) -> Option<String> {
        let run = self.runs.iter().position(|run| derive(&run.seed, name) == *secret)?;
        if run + 1 == self.runs.len() { Some(own) } else { self.runs[run].times.get(name).cloned() }
    }
}

fn derive(seed: &Secret, name: &TenantName) -> Secret {
    hex::encode(&seed.authorise(name.as_str().as_bytes())[..SECRET_BYTES]).into()
}

/// Each run's secret for one name. The last is this run's.
pub struct Derived(pub Vec<Secret>);

impl Offers for Derived {
    fn made(&self) -> Result<Vec<Secret>> {
        Ok(self.0.clone())
    }

    fn add(&mut self, _: Secret) -> Result<()> {
        Ok(())
    }

    fn fixed(&self) -> Option<Secret> {
        self.0.last().cloned()
    }
}

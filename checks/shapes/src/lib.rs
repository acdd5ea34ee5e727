//! Checks that no message or stored format changes within a level.
//!
//! A **shape** is one line: a type that serde reads or writes, the messages of a link, the digest of a function that lays
//! bytes out, or a constant or alias that one of those names. They are found by reading all of `crates/*/src`, so a new one
//! needs no registering. `levels/N.txt` has those of level N.

// It runs on a developer's machine, outside the simulator.
#![allow(clippy::disallowed_methods)]

mod scan;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use keelbox_machine::level::Level;
use syn::visit::Visit;
use walkdir::WalkDir;

use crate::scan::Scan;

/// Their bytes pass only between the processes of one program.
const WITHIN_A_PROGRAM: [&str; 3] = ["script", "run/src/sandbox", "machine/src/memory"];
/// It speaks JSON to its callers, and its OpenAPI document holds it to that.
const API: [&str; 2] = ["api", "keelbox/src/api"];
const PRINTING_JSON: [&str; 2] = ["admin", "keelbox"];
/// Replicas send each other its types.
const RAFT: &str = "name = \"openraft\"\nversion = ";
const FROZEN: &str = "# Frozen: fleets may run this level.";
const OPEN: &str = "# Open: no fleet may be rolled from this level yet.";

type Shapes = BTreeSet<String>;

/// A checkout, and its own level.
pub struct Tree {
    pub root: PathBuf,
    pub level: Level,
}

#[derive(Default)]
struct Recorded {
    is_frozen: bool,
    shapes: Shapes,
}

fn name_of(shape: &str) -> &str {
    shape.split(' ').next().unwrap_or_default()
}

/// Whether the next level must have it too. Code and constants may change there, behind a test of the level.
fn must_stay(shape: &&String) -> bool {
    !matches!(shape.split(' ').nth(1), Some("code" | "const"))
}

fn listed<'a>(sign: char, shapes: impl Iterator<Item = &'a String>) -> String {
    shapes.map(|shape| format!("{sign} {shape}\n")).collect()
}

impl Tree {
    pub fn this() -> Self {
        Self { root: Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), level: Level::NEWEST }
    }

    fn shapes(&self) -> Result<Shapes> {
        let (crates, mut scans) = (self.root.join("crates"), BTreeMap::new());
        for entry in WalkDir::new(&crates) {
            let file = entry?.into_path();
            let path = file.strip_prefix(&crates)?;
            let parts = Vec::from_iter(path.iter().map(|part| part.to_string_lossy()));
            let is_product = parts.get(1).is_some_and(|folder| folder == "src")
                && path.extension().is_some_and(|it| it == "rs")
                && !parts.iter().any(|part| part == "tests" || part == "tests.rs")
                && !WITHIN_A_PROGRAM.iter().chain(&API).any(|folder| path.starts_with(folder));
            if is_product {
                let source =
                    syn::parse_file(&fs::read_to_string(&file)?).with_context(|| format!("{path:?}"))?;
                let new = || Scan::new(&parts[0], PRINTING_JSON.contains(&&*parts[0]));
                scans.entry(parts[0].to_string()).or_insert_with(new).visit_file(&source);
            }
        }
        let lock = fs::read_to_string(self.root.join("Cargo.lock"))?;
        let raft =
            lock.split(RAFT).nth(1).and_then(|rest| rest.lines().next()).context("openraft is gone")?;
        Ok(scans.into_values().flat_map(Scan::finish).chain([format!("openraft version {raft}")]).collect())
    }

    fn file(&self, level: Level) -> PathBuf {
        self.root.join(format!("checks/shapes/levels/{level}.txt"))
    }

    fn read(&self, level: Level) -> Result<Recorded> {
        if !self.file(level).exists() {
            return Ok(Recorded::default());
        }
        let text = fs::read_to_string(self.file(level))?;
        let shapes = text.lines().skip(1).map(str::to_owned).collect();
        Ok(Recorded { is_frozen: !text.starts_with(OPEN), shapes })
    }

    fn write(&self, level: Level, Recorded { is_frozen, shapes }: &Recorded) -> Result<()> {
        let lines =
            [if *is_frozen { FROZEN } else { OPEN }].into_iter().chain(shapes.iter().map(String::as_str));
        Ok(fs::write(self.file(level), String::from_iter(lines.map(|line| format!("{line}\n"))))?)
    }

    fn level_before(&self) -> Option<Level> {
        (self.level > Level::FIRST).then(|| Level(self.level.0 - 1))
    }

    /// Fails if the source differs from its level's record, or lacks what the level before has.
    pub fn check(&self) -> Result<()> {
        let (level, found, recorded) = (self.level, self.shapes()?, self.read(self.level)?);
        if let Some(before) = self.level_before() {
            let Recorded { is_frozen, shapes } = self.read(before)?;
            ensure!(is_frozen, "level {before} is not frozen, so it needs no level after it");
            let lost = listed('-', shapes.difference(&found).filter(must_stay));
            ensure!(
                lost.is_empty(),
                "{lost}This release still speaks level {before}, which has those. Add a variant or a type beside them \
                 instead. CONTRIBUTING.md says how."
            );
        }
        let changes = listed('-', recorded.shapes.difference(&found))
            + &listed('+', found.difference(&recorded.shapes));
        match recorded.is_frozen {
            _ if changes.is_empty() => Ok(()),
            true => bail!(
                "{changes}Level {level} is frozen, so a changed message or format needs a new level: CONTRIBUTING.md says \
                 how. If no byte changes, run `scripts/shapes same-bytes NAME...` with the lines' first words."
            ),
            false => bail!(
                "{changes}Level {level} is still open. Run `scripts/shapes record`, and commit its file."
            ),
        }
    }

    /// Records an open level anew, and may freeze it.
    pub fn record(&self, is_frozen: bool) -> Result<()> {
        if !self.read(self.level)?.is_frozen {
            self.write(self.level, &Recorded { is_frozen, shapes: self.shapes()? })?;
        }
        self.check()
    }

    /// Takes the developer's word that the changes to these names alter nothing that the levels send or store.
    pub fn same_bytes(&self, names: &[String]) -> Result<()> {
        let is_named = |shape: &String| names.iter().any(|name| name == name_of(shape));
        let (found, mut recorded) = (self.shapes()?, self.read(self.level)?);
        recorded.shapes.retain(|shape| !is_named(shape));
        recorded.shapes.extend(found.iter().filter(|shape| is_named(shape)).cloned());
        self.write(self.level, &recorded)?;
        if let Some(before) = self.level_before() {
            let mut recorded = self.read(before)?;
            recorded.shapes.retain(|shape| !is_named(shape) || found.contains(shape));
            self.write(before, &recorded)?;
        }
        self.check()
    }
}

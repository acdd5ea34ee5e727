//! Makes sure of the descriptors and processes that a start still needs once it has taken the volume over.

use anyhow::{Context, Result};
use parking_lot::RwLock;
use std::{io, thread};

/// Each is about twice what a start takes, with the command and the threads of the sandbox's first process.
const PIPES: usize = 8;
const THREADS: usize = 32;

/// It takes them all at once, and gives them back.
pub fn check() -> Result<()> {
    let pipes: io::Result<Vec<_>> = (0..PIPES).map(|_| io::pipe()).collect();
    pipes.context("it may open too few files")?;
    let until_all_are_there = RwLock::new(());
    let started = thread::scope(|scope| {
        let starting = until_all_are_there.write();
        let start = |_| thread::Builder::new().spawn_scoped(scope, || drop(until_all_are_there.read()));
        let threads: io::Result<Vec<_>> = (0..THREADS).map(start).collect();
        drop(starting);
        threads.map(|threads| threads.into_iter().for_each(|thread| drop(thread.join())))
    });
    started.context("it may start too few processes")
}

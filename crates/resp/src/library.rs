//! The stock clients whose habits call for more than the rules that suit all. Each names itself in `CLIENT SETINFO`.

use crate::{commands::about::Profile, parser::integer};

impl Profile {
    fn is_library(&self, name: &str) -> bool {
        self.library[0].as_ref().is_some_and(|library| library.starts_with(name.as_bytes()))
    }

    /// go-redis gives all of a pipeline's replies one time-out together, where other clients start afresh with each.
    pub fn has_one_time_out(&self) -> bool {
        self.is_library("go-redis")
    }

    /// node-redis goes on writing for a moment after a close, and rejects what it wrote. After an error that it has not
    /// asked for, it keeps new commands for its next connection. Releases before 5 would throw that error.
    pub fn needs_last_word(&self) -> bool {
        let major =
            self.library[1].as_ref().and_then(|version| integer(version.split(|it| *it == b'.').next()?));
        self.is_library("node-redis") && major >= Some(5)
    }
}

//! Bugs that tests switch on, to show that the checks catch them.
//!
//! A release build has no switch: [`is_on`] is the constant `false` there, so the compiler removes every
//! planted branch.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    AckBeforePublication,
    AnchorBeforeSync,
    ReplyByWrongAnchor,
    ReadSkipsFence,
    FenceIgnoresHead,
    DeleteBeforePublication,
    RollTailForward,
    ReplicaTrustsItsDisk,
}

#[cfg(debug_assertions)]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Switches a bug on for this thread, which is the whole of a simulated fleet.
#[cfg(debug_assertions)]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

#[cfg(debug_assertions)]
pub fn is_on(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

#[cfg(not(debug_assertions))]
pub const fn is_on(_: Bug) -> bool {
    false
}

//! A hostile host for real processes, and the history checker.

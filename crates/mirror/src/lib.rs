//! Copies of a region on other hosts.

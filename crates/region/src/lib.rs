//! One tenant's encrypted copy-on-write store.

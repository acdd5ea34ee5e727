//! The replicated write-once store and its client.

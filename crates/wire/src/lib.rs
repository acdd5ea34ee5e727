//! Framed, mutually authenticated TLS links.

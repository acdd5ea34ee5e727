//! Keys, sealing and certificates.

//! The Redis protocol over the tenant API.

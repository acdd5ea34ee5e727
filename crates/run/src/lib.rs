//! `keelbox run`: the mount, the sandbox and the output gate. It runs in the customer's own enclave.

pub mod volume;

//! What the enclave's own program is made of.

use std::process::Command;

/// All the crates of this workspace that run inside an enclave.
const TRUSTED: &str = "chain commit enclave ledger-client machine mirror node placement region resp s3 script seal shares store volume wire";
/// All the outside crates that it is built from, macros included. Each is trusted with every key, so add one with care.
const ALLOWED: &str = "
    ahash anstream anstyle anstyle-parse anstyle-query anyhow arrayvec async-task atomic-waker aws-lc-rs
    aws-lc-sys base64 bitflags blake3 block-buffer bytes bytesize cfg-if clap clap_builder clap_derive
    clap_lex cobs colorchoice constant_time_eq cpufeatures crc-fast crossbeam-utils crypto-common deranged
    digest dtoa equivalent errno fnv foldhash futures futures-channel futures-core futures-executor
    futures-io futures-macro futures-sink futures-task futures-util generic-array getrandom h2 hashbrown
    heck hex http http-body http-body-util httparse httpdate humantime hybrid-array hyper hyper-util
    indexmap is_terminal_polyfill itoa lazy_static libc libm linux-raw-sys lock_api log md-5 memchr mio
    num-bigint num-conv num-integer num-traits once_cell parking_lot parking_lot_core percent-encoding
    pin-project-lite postcard powerfmt ppv-lite86 proc-macro2 prometheus-client
    prometheus-client-derive-encode quick-xml quick_cache quote rand rand_chacha rand_core rangemap rilua
    rmp rustc_apfloat rustix rustls rustls-pki-types rustls-webpki scopeguard seccompiler serde serde_core
    serde_derive serde_json sharded-slab signal-hook signal-hook-registry slab smallvec socket2 spin strsim
    subtle syn terminal_size thiserror thiserror-impl thread_local tikv-jemalloc-sys tikv-jemallocator time
    time-core time-macros tokio tokio-io-timeout tokio-macros tokio-rustls tokio-util tracing
    tracing-attributes tracing-core tracing-serde tracing-subscriber try-lock typenum unicode-ident
    untrusted utf8parse want xxhash-rust yasna zerocopy zeroize zmij
";
/// The Raft server, the certificate issuer, the DNS client, and the features that tests use.
const UNWANTED: [&str; 5] = ["openraft", "rcgen", "hickory-resolver", "issuer", "planted-bugs"];

#[test]
fn it_holds_only_the_listed_crates() {
    let arguments = "tree --offline --package keelbox-node --edges normal --prefix none --format {p},{f}";
    let listed = Command::new(env!("CARGO")).args(arguments.split(' ')).output().unwrap();
    let tree = String::from_utf8(listed.stdout).unwrap();
    assert!(tree.contains("keelbox-enclave "), "{}", String::from_utf8_lossy(&listed.stderr));
    for line in tree.lines() {
        let name = line.split(' ').next().unwrap_or_default();
        let is_trusted = |ours| TRUSTED.split(' ').any(|trusted| trusted == ours);
        assert!(name.strip_prefix("keelbox-").is_none_or(is_trusted), "the enclave links {line}");
        let is_allowed = name.starts_with("keelbox-") || ALLOWED.split_whitespace().any(|it| it == name);
        assert!(is_allowed, "the enclave links {line}, which is not in ALLOWED");
        assert!(!line.split([' ', ',']).any(|word| UNWANTED.contains(&word)), "the enclave links {line}");
    }
}

#[test]
fn it_has_the_release_s_version() {
    let printed =
        Command::new(env!("CARGO_BIN_EXE_keelbox-enclave")).arg("--version").output().unwrap().stdout;
    assert_eq!(printed, concat!("keelbox-enclave ", env!("CARGO_PKG_VERSION"), "\n").as_bytes());
}

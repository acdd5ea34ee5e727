//! What the enclave's own program is made of.

use std::process::Command;

/// All the crates of this workspace that run inside an enclave.
const TRUSTED: &str = "chain commit enclave ledger-client machine mirror node placement region resp s3 script seal shares store volume wire";
/// The Raft server, the certificate issuer, the DNS client, and the features that tests use.
const UNWANTED: [&str; 5] = ["openraft", "rcgen", "hickory-resolver", "issuer", "planted-bugs"];

#[test]
fn it_holds_no_harness_raft_server_or_certificate_issuer() {
    let arguments = "tree --offline --package keelbox-node --edges normal --prefix none --format {p},{f}";
    let listed = Command::new(env!("CARGO")).args(arguments.split(' ')).output().unwrap();
    let tree = String::from_utf8(listed.stdout).unwrap();
    assert!(tree.contains("keelbox-enclave "), "{}", String::from_utf8_lossy(&listed.stderr));
    for line in tree.lines() {
        let name = line.split(' ').next().unwrap_or_default();
        let is_trusted = |ours| TRUSTED.split(' ').any(|trusted| trusted == ours);
        assert!(name.strip_prefix("keelbox-").is_none_or(is_trusted), "the enclave links {line}");
        assert!(!line.split([' ', ',']).any(|word| UNWANTED.contains(&word)), "the enclave links {line}");
    }
}

#[test]
fn it_has_the_release_s_version() {
    let printed =
        Command::new(env!("CARGO_BIN_EXE_keelbox-enclave")).arg("--version").output().unwrap().stdout;
    assert_eq!(printed, concat!("keelbox-enclave ", env!("CARGO_PKG_VERSION"), "\n").as_bytes());
}

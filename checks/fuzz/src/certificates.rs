//! The files of a certificate authority: a chain is made only of certificates that they hold, whatever their order.

use keelbox_admin::certificate::chain::{Facts, assemble, certificates_in};

/// A server's certificate, its issuer and their root, from OpenSSL.
const PEM: &[u8] = include_bytes!("../samples/chain.pem");
const PKCS7: &[u8] = include_bytes!("../samples/chain.p7b");
/// The start of 2040, when all are valid.
const NOW: i64 = 2_208_988_800;

pub fn examples() -> Vec<Vec<u8>> {
    let [chain, same] = [PEM, PKCS7].map(|file| assemble(certificates_in(file).unwrap(), NOW).unwrap());
    assert!(chain == same && chain.len() == 2);
    [PEM, PKCS7, &chain[0]].map(Vec::from).into()
}

pub fn check(input: &[u8]) {
    keelbox_seal::is_certificate_for(input, "files.example.com");
    let Ok(found) = certificates_in(input) else { return };
    let chain = assemble(found.clone(), NOW).ok();
    assert_eq!(chain, assemble(found.iter().rev().chain(&found).cloned().collect(), NOW).ok());
    let Some(chain) = chain else { return };
    assert!(chain.iter().all(|it| found.contains(it)));
    assert!(Facts::of(&chain[0]).is_ok_and(|facts| facts.expires >= NOW && !facts.names.is_empty()));
}

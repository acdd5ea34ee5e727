//! The file that `--secret-file` names.

use std::{fs::File, io::Read, path::Path};

use anyhow::{Context, Result, ensure};

const MAX_FILE_BYTES: u64 = 1 << 10;

#[allow(clippy::disallowed_methods, reason = "the simulator names no such file")]
pub fn read(path: &Path) -> Result<String> {
    let read = || {
        // A pipe could not be read again.
        ensure!(path.metadata()?.is_file(), "it is not a regular file");
        let mut text = String::new();
        File::open(path)?.take(MAX_FILE_BYTES).read_to_string(&mut text)?;
        let secret = text.trim_start_matches('\u{feff}').trim();
        let is_one_word = !secret.is_empty() && secret.bytes().all(|byte| byte.is_ascii_alphanumeric());
        ensure!(is_one_word, "it must hold the secret and nothing else");
        Ok(secret.to_owned())
    };
    read().with_context(|| format!("cannot take the secret from {}", path.display()))
}

# B359: With `--json`, a failure printed only text

## How it showed

A failed `tenant recover --json` or `tenant clone --json` printed nothing on standard output, where the interface has `{"error": {"code", "message"}}`. No command printed that object.

## Fix

`crates/keelbox/src/failure.rs` prints it for every command, from `main`, and for a command line that does not parse. An error gets its `Code` where it is made, or from its type.
Codes are not guessed from a message's words, which hold names and paths that users choose. An error with no code is `failed`.

The text stays on standard error, where scripts for 0.5.0 read it. Two tests asked that a second creator's output be empty, and now ask that it be only the error.

## Test

`tests/clients/test_json_failures.py`. It does not provoke `refused`, or a bucket's `forbidden`.

# B1890: with no CAA record, a host could get its own public certificate

## Found by

The model that listed the known bugs of 0.8.0, among the manual's caveats.

## How it showed

By reading. A host answers at the browsers' name, so it can pass an authority's challenge by HTTP. With that certificate it can pose as the fleet, read secrets and forge acknowledgements. The manual advised a CAA record, and nothing checked for one.

## Cause

A client that trusts the public authorities trusts whoever they sign for.

## Fix

`certificate install` looks up the CAA records of each name, or of its nearest ancestor that has any, as an authority would. It refuses unless there is an `issue` record, and each one forbids issuing, names an `accounturi`, or allows only validation by DNS.
A record that only names an authority is not enough, since the host can use that authority too. A failed look-up refuses as well. `--skip-caa-check` installs anyway.

The look-up is by `hickory-resolver`, in the operator's program alone. `crates/node/tests/program.rs` fails if the enclave links it.

## Test

`pytest tests/clients -k B1890`, against a mock DNS server on loopback. No test uses the machine's resolver, so that default has none.

## Cost

An operator needs the record before the first installation, and before the next renewal.

## What is left

The check is made once, and is not validated by DNSSEC. A record can be removed later, a host may have got a certificate before it existed, and an authority may ignore its parameters. `docs/promises.md` says so.

# B651: a public certificate with the highest number blocks every renewal

**Open.** It affects only clients that rely on the public certificate, such as browsers. No data is at risk.

## Found by

A model that read `crates/node/src/certificate.rs`. It has not been reproduced.

## Cause

Of two certificates, a host keeps the one with the higher number, and then the later expiry. It believes both figures, from an operator or from another host.
So either could give the highest of each. `certificate install` then fails with `another certificate was installed meanwhile`, even after the culprit has been revoked.

## The way out

Revoke the culprit, stop every host, delete the file `certificate` on each one's disk, start them and install again. One host that keeps its copy hands it back to all. This has not been tried.

## A possible fix

A host could refuse a number that is far past the ledger's time, which always leaves a higher one. But the time that it has heard is only a lower bound, and is zero at its start, just when it fetches the certificate.
A wrong refusal would show browsers the wrong certificate, and the simulator does not run this service, so the rule needs a test on real nodes.

## Test

None.

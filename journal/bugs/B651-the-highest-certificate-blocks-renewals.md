# B651: a public certificate with the highest number blocks every renewal

## Found by

A model that read `crates/node/src/certificate.rs`.

## Cause

Of two certificates, a host keeps the one with the higher number, and then the later expiry. It believed both figures, from an operator or from another host.
So either could give the highest of each. `certificate install` then failed with `another certificate was installed meanwhile`, even after the culprit had been revoked.

## Fix

A host takes no number that is more than 2^62 past the ledger's time in milliseconds. So a millisecond later there is a higher one, and the command takes the ceiling itself. That also beats a certificate which only a stopped host has.

| Option | Verdict |
|---|---|
| A number of any length | It still has a top, since a message has |
| Numbers that wrap around | Three of them can each beat another, so the hosts would never agree |
| The chain in the ledger | A new entry, snapshot field and notice |
| A ceiling just past the ledger's time | A host that starts has heard no time, and an operator's clock may be wrong. Both would refuse an honest certificate |
| A ceiling far past the ledger's time | Chosen. It only has to rise, and no honest fleet comes near it |

A chain that nearly filled a message could have done the same harm, since the host could no longer report it. Only the command limited its size, and now hosts do too.

## What remains

If the ledger's time was too late when the culprit chose its number, a host that has since heard the right time takes no renewal until the clock has caught up.

## Test

`the_highest_number_that_a_host_takes_blocks_no_later_change` searches for that number on real nodes, and then runs the command. It fails without the fix. `a_certificate_that_only_a_stopped_host_has_does_not_return_with_it` has the stopped host.

## Cost

None that was measured.

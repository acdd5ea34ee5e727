# B595: a cut-off owner took an old secret after a forced ledger had lost the rotation

## Found by

[A review](../review-of-logins-and-forcing.md).

## How it showed

A relayed login got `OK` from a generation that the forcing had ended. No request of that session was answered.

## Cause

The relay's read of the head stood for a confirmation. But a forced ledger still gives the head of a generation that it will not confirm.

## Fix

The relay asks which generation the ledger would confirm, at the same time as it reads the head. That question needs level 7. At level 6 the owner asks the ledger itself, which costs such a login one more round trip.

A second read that only says whether the chain is unchecked would not do, since a forcing or a reinstatement can come between the two.

## Test

`a_relay_vouches_for_no_login_at_an_owner_from_before_the_forcing`.

# B280: a tenant erased its bill

## Found by

The model that tested 0.5.0's answers.

## How it showed

A client that sent `KEELBOX.REFUSE other late` 60,000 times was billed for 0.4% of its bytes.

## Cause

A relay sent that request in place of one that it had turned away, and the owner left it out of the bill. Any client could send it too. The credit was for the long spelling, so the
short one earned credit for other requests.

## Fix

A host counts the stand-ins that it has put in a client's input itself. Any other is an unknown command, whether the host serves the client or relays it.

## Test

`test_a_client_cannot_say_what_relays_say_and_is_billed_for_trying`, in `tests/clients/test_relays.py`.

## Cost

None.

## What failed

Nothing.

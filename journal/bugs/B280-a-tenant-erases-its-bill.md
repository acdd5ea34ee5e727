# B280: a tenant erased its bill

## Found by

The model that tested 0.5.0's answers.

## How it showed

A client that sent `KEELBOX.REFUSE other late` 60,000 times was billed for 0.4% of its bytes.

## Cause

A relay sent that request in place of one that it had turned away, and the owner left it out of the bill. Any client could send it too. The credit was for the long spelling, so the
short one earned credit for other requests.

## Fix

A relay and an owner exchange [typed messages](../one-conversation.md), of which a client's words are only the payload. `KEELBOX.REFUSE` is an unknown command.

## Test

`test_a_client_cannot_say_what_relays_say_and_is_billed_for_trying`, in `tests/clients/test_relays.py`.

## Cost

None.

## What failed

The first fix had a host count the stand-ins that it had put in a client's input itself. It worked, but the count had to follow the connection through five files.

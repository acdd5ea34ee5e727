# B1801: a script that wrote was told "no effect"

## Found by

A model that tested the clients.

## How it showed

A script counted a rejection and returned `REFUSED over the limit`. redis-py got `?UNKNOWN this request had no effect, ...`, which is not RESP.

## Cause

The conversation took it for django-redis's increment, by its first newline and by one line that it contained. It then judged the script's own error as it would a failure of Keelbox's.

The deeper cause was that the two could not be told apart. The owner put one failure of its own among the replies, for a key that expired while the ledger answered.
So the conversation looked for that sentence in a script's error. A script could return the sentence. And the failure of an `EVAL_RO` never had it, so that
passed for the script's own `TRYAGAIN`, even with a write behind it. That last case was found by reading.

## Fix

The owner answers a void reply as a failure, so whatever a script's reply says is the script's. The conversation passes that on untouched.
Django's two scripts are known by their whole text. They return no error, so any that they get has undone them.

## Test

`pytest tests/clients -k B1801`, and `a_scripts_own_error_is_never_reworded` in `crates/resp/src/conversation/tests.rs`.

## Cost

A release of django-redis that changes a word of its scripts needs a new row. The tests of Django would show that.

## What failed

Leaving Django's scripts out of the rule was rejected: one that passes a script's limit must still get `LOADING`, or the library loses increments.

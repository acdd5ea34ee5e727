# B3024: A job exited 0 though its peer died without its bytes

## Found by

A model, testing programs and volumes.

## How it showed

A job sent 1.5 MB to a `--connect` or `--link` port and closed. The receiver died after 1,000 bytes.

## Cause

Only the errors that were marked as undelivered failed a job, and a peer's reset was not.

## Fix

A connection now fails the job unless its end is one of [the few that prove delivery](../ends-that-prove-delivery.md). Over a link, a job also waits until the other run has read its bytes, and not only received them.

## Test

`pytest tests/clients -k B3024`.

## Cost

A connection of the program's that ends so also fails the jobs that run meanwhile.

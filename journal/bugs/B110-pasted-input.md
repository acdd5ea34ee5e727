# B110: a pasted token and a `ca.pem` with a byte order mark were refused

## Found by

The model that tried Keelbox as a new user.

## How it showed

Both were refused with no useful cause.

## Cause

The token was parsed as it came, and the PEM reader takes the mark for part of the first line.

## Fix

The token is trimmed, and its error says what a token is. The mark is skipped.

## Test

`test_a_pasted_token_may_end_with_a_line_break`, and `test_a_certificate_may_begin_with_a_byte_order_mark`.

## Cost

None.

## What failed

Nothing.

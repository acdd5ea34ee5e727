# B2760: a reply of many short items gets no preview

`FENCED` is a true answer, so no promise about data was broken.

## Found by

Clients of `keelbox connect` that each pipelined one kind of read and an `INCR`, while the owner was killed six times.

## How it showed

The manual said that only a reply of over 16 KiB gets `FENCED`.

| The read | Its reply | Kills that gave `FENCED` | With the fix |
|---|---|---|---|
| `LRANGE` of 200 numbers | 2 KB | 0 of 6 | 0 |
| `LRANGE` of 400 | 3.5 KB | **6** | 0 |
| `LRANGE` of 1,000 | 9 KB | **6** | 0 |
| `HGETALL` of 300 fields | 5 KB | **6** | 0 |
| `GET` of 16,000 bytes | | 0 | 0 |
| `GET` of exactly 16 KiB | | **6** | 0 |

## Cause

The limit on [a preview](../previews.md) was compared with the reply's memory, in which each item takes dozens of bytes more than its text.

## Fix

A reply whose memory is past the limit, and whose encoding may not be, is encoded at once and judged by that. Other replies are still encoded only if a write runs behind them.

A scan's page and a pipeline with over 256 KiB of such replies still get `FENCED`, as designed. The manual now says so.

## Test

`a_reply_is_measured_as_its_client_gets_it`, in `crates/resp/src/runner/previews.rs`.

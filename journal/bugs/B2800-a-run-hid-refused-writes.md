# B2800: a run ended well although writes that it never heard of had been refused

No release has this form of it. A run's status should be 125 if its program closes a connection to the records with replies unread, after a failed write.

## Found by

Reading which refusals add to the conversation's `failed_writes`. Then six runs each sent `INCR`s for 3 s without reading, to a host of two threads whose 133 other tenants were offered 100,000 writes a second.

| Sent | Stored | Status |
|---|---|---|
| 2,920 to 17,520, in four runs | All | 0 |
| 11,680 | 7,580 | **0** |
| 29,200 | 19,158 | 125 |

## Cause

The count had only the failures that an owner reports, or that stand in for its answer. Refusal by age is the conversation's own, and was not counted. So the status was right only if the owner had refused some too.

## Fix

Both ways of refusing a backlog count their writes. So does the refusal of a pipeline that has overflowed. That keeps no words, so each of its requests counts as a write.

## Test

`a_write_that_is_refused_for_its_age_counts_as_failed`, in `crates/resp/src/conversation/tests/backlog.rs`.

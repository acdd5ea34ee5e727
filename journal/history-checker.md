# Checking a history of millions of operations

## The problem

Three minutes of the hostile host give about a million operations. Between 5% and 10% have no known outcome,
because each fault is timed to meet thousands of writes in flight. Some span three keys. The checker must say
whether one order explains them all, and if not, show few enough operations for a person to read.

A plain search over orders keeps every unanswered write open for ever, and each one doubles the states. With tens
of thousands of them that cannot finish, so it was not tried.

## Options

Only the last was built. The others were set aside by argument, not by measurement.

| Option | Why not, or why |
|---|---|
| A general library search (`porcupine-rs`) | It knows nothing of unique values, so it has the doubling above. It also has no notion of a connection's order |
| Zones around each value, in O(n log n) | Exact for one key with unique writes. No transactions, no deletes, no pipelined order |
| A dependency graph, with every write also reading the old value | Linear, and spans keys. But the workload could then never send a blind `SET`, which is the main job and has a path of its own in the region |
| A depth-first search that uses unique values to prune | Takes blind writes, deletes, transactions and pipelined order alike |

Unique values remove most of the branching. An unanswered write that nobody read is dropped, and one that
somebody read is certain. A value cannot be overwritten while a read of it is still to be placed. A write whose
readers all fit at once needs no alternative.

## Wrong first guesses

Both were found on paper, while working out why the pruning is sound.

- **"A failed condition is a read of 'not this value'."** Then an unread write can matter, since it may be why a
  condition failed, and none of the pruning holds. The workload sends `SET ... IFEQ ... GET` instead, whose
  failure returns the value. A failed condition is then an ordinary read.
- **"An unanswered delete can be placed just before the read that needs it."** True for one key. A delete of two
  keys may have to come before a write to the other. The checker treats each key of such a delete alone, which
  is the one place where it is more lenient than the definition.

## The shortest offending history

Dropping operations from a bad history can make a good one look bad: drop a write, and its readers have no
source. So an excerpt also forgets each read that a dropped operation could explain. Any excerpt that still has
no order is then a proof about the whole, and halving cuts it down. A rollback behind 5,000 writes comes out as
three operations. If the search gives up, the run fails; it never passes by default.

## Evidence

The verdict equals a brute-force search's on 30,000 random histories of 8 operations, of which more than 3,000
are bad. Another test hides one stale read among a million operations, and requires it back in at most five.

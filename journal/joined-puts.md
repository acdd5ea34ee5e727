# Cheaper mirroring: what is left to gain

## The problem

A trial in which mirrors only appended bytes to a file saved about 8% of a host's processor time at 15,000 writes a second. That is the bound for any change here.

## Where it goes

One profile of 0.8.0 at 10,000 writes a second, on a busy machine, as shares of a host's time:

| Work | Share |
|---|---|
| The pair's link in all, as owner and as mirror | 10.8% |
| Of that, authenticating a chunk | 1.6% |
| Taking it into the folder's buffer, and the claim's bookkeeping | 2.1% |
| Decoding frames | 0.7% |
| The owner's tally of answers | 1.1% |
| Encoding, TLS and sending | 2.3% |
| Besides, the owner's queueing of a commit | 1.0% |

Messages and wake-ups are already paid for each batch. What is paid for each commit is spread thin.

## What was tried

| Option | Verdict |
|---|---|
| Join a tenant's commits in one batch into one chunk, so that they take one check, one entry in the log and one answer | No gain. 179, 168 and 179 µs with it, and 168, 168 and 185 without, [at 15,000](guided-builds-and-huge-pages.md#what-each-gains-by-itself). [The patch](joined-puts.patch) needs no new message |
| Authenticate after the answer | Not built. It could save 1.6%, and a copy would count before R18 allows |
| Decode a chunk without copying it | Not built. It could save under 0.7%, and one small commit would keep a whole read buffer uncounted |

The guess was that a batch has about five ticks, and so several commits of each busy tenant. But a bare commit sends the batch off at once, and bursts at this rate have many. How many puts were joined was not counted.
The patch is worth another try once nearly every commit rides.

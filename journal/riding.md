# Commits that ride with their anchors

## The problem

A write waits first for two holders' disks and then for the ledger. On virtual machines that lose time to their neighbours, the first of those sets the tail.
The bare skeleton showed it on 72 hosts, in one sitting, with a tick of 4 ms:

| Skeleton | p50 | p99 |
|---|---|---|
| Holders, then witnesses | 34.8 | 50.3 |
| No holders at all | 32.9 | 37.5 |
| The commit rides with its anchor, and the holders get it every 5 ms | 33.2 | 38.2 |

In a noisier sitting the first and the last were 39.8 / 84.0 and 37.7 / 62.1. So no tuning of [the tick](tick.md) reaches 40 on such machines, and riding might.

An anchor that outruns every disk turns an honest crash into a refusal (R7). So the ledger would have to hold the commit's ciphertext until the holders have it.

## The trial

[This patch](riding-trial.patch) to `0b228bc` is for timing only, and is not safe. With `RIDE=6000`, an anchor leaves at its tick with its commit's bytes. Each witness hashes,
writes and syncs those with the anchor, and cannot read them back. The holders get a batch every 6 ms, and the reply waits for both. It leaves out the word that lets a witness
drop the bytes, which would be one more claim for each anchor.

72 hosts, one group and the mix, with the period held at 4 ms. Each figure is one run of 10 s. The machines were very noisy: a bare echo had a p99 of 42 to 55 meanwhile.

| Threads a host | Riding | p50 | p99 | The median machine's p99 | A witness's sync | A replica's cores |
|---|---|---|---|---|---|---|
| 2 | No | 51.5 | 184 | 77.5 | 1.0 ms | 1.4 to 1.6 |
| 2 | Yes | 47.4 | 127 | 71.4 | 1.5 ms | 1.5 to 1.7 |
| 1 | No | 48.6 | 92.9 | 73.4 | 0.8 ms | 1.2 to 1.4 |
| 1 | Yes | 46.8 | 94.5 | 88.3 | 1.7 ms | 1.5 to 1.8 |

It takes 6 ms of waiting for the holders off a write, and gives 2 to 5 of them back at the witnesses, which now take five times the bytes. The median gains 2 to 4 ms. The p99 shows
nothing above the noise.

## The decision

Not built. The witness loop is the busiest thread of the fleet, and riding adds to exactly that. The skeleton hides this, since its replica does nothing with a byte.
Against a small gain stand tenants' ciphertext in the ledger, a third source for a boot, and writes that end as `UNKNOWN` where they now end as `TRYAGAIN`.

Try again if the loop falls to about a third of a core, or on disks whose syncs take 2 ms. The trial has not run on quiet machines.

## What was worked out for a safe form

- Each anchor carries only the commits since the anchor before. A copy with no bytes means that its version is durable, so collections from different witnesses merge slot by slot.
- The leader proposes only anchors whose word has come. Bytes then enter Raft only through a collection, and leave with the chain's next bare anchor.
- A generation's first anchor never rides, since nothing has yet shown its fence's version to be on two holders.
- The tally can pass a commit because a later one drops its segment. So the word may be given only when every commit up to it rode.

## Options that were dropped on paper

- **Anchor after the owner's own sync.** Losing that one disk would then refuse the tenant for good.
- **Name the last durable version as a fallback.** Hosts that all withhold the newer one could then make an acknowledged write vanish.
- **Mirrors forward the anchor after their sync.** It saves one hop of three, and triples a witness's claims.

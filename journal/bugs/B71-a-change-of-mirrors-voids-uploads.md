# B71: a change of mirrors voids uploads

## Found by

The model that tested disks. The model that tested clients' records under faults. The model that tested S3.

## How it showed

Replacing a dead mirror fails uploads and breaks `WATCH`es. A move or SIGTERM cuts downloads.

## Cause

Every fence began a new region. That knew neither the watches nor the staged values of the one before, and removed their files as strays. A download also asked for the
serving generation before each read, so it ended when its tenant left, and a stopping host did not wait for it.

## Fix

- A generation that was drained for a fence that names other holders hands its watches on.
- When a generation retires, the files of its uploads and downloads are kept open, and so outlast their names.
- A transaction that names an earlier generation's values has them staged again first. So they reach the new holders as any upload does, and no generation appends to another's segment.
- A download needs no generation. If its tenant has left, it asks the ledger twice a second whether its secret still stands. A stopping host waits for it as for a Redis client.

An upload still fails if its tenant moves to another host, and a `WATCH` if its tenant boots for any other reason.

## Test

- `test_a_download_outlasts_a_planned_change_of_owner` in `tests/clients/test_s3_transfers.py`
- `test_replacing_a_dead_mirror_voids_no_upload_or_watch` in `tests/clients/test_disks_failing.py`
- `tests/clients/test_s3_generations.py`, with boots at seeded places in an upload
- Expected to fail: `test_a_long_download_outlasts_its_hosts_stop` in `tests/clients/test_s3_transfers.py`

## Cost

What was uploaded before the fence is written twice, and the upload's answer waits for that. Files that are kept open take room until their transfer ends.
A stop can take up to 19 s longer while a download is slow, and then cuts it off.

## What failed

An open file was at first not enough: a removed file is shortened a piece at a time, to spare the disk. That now leaves alone a file that is open for reading.

Carrying the staged segments into the next generation was ruled out by reasoning: a mirror could report one as held, and then remove it as a stray.

Still open: a stop cuts a download that needs over 19 s more. No fix was built. The client's TLS ends in that process, so no other host can take the download over, and the service's unit kills the
process after 30 s. Waiting without a limit would let any tenant hold up a restart for as long as it liked.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: MinIO cuts a download at its stop too, and a shorter stop would repeat writes. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

## Open again

A move still fails an upload with 503.
`test_a_relayed_upload_outlasts_a_move_or_its_relays_pause` shows it, and is expected to fail.

Short uploads meet it too, and so does a host's return, since its tenants are then handed back. These loads were half reads, on three hosts with the ledger 30 ms away. Each ran once:

| Build | Event | With records only | With objects too |
|---|---|---|---|
| 0.8.0 | About 25 moves | No failure | 10 `FENCED`, beside 2,148 uploads that worked |
| 0.8.0 | No move | Not run | No failure |
| 0.8.0 | 30 tenants are handed back | No failure | 19 `FENCED`, 12 `TRYAGAIN` and 3 `UNKNOWN`, beside 7,263 |
| 0.9.0, before its release | The same | No failure | 4 `FENCED`, beside 7,186 |

In 20 moves of 0.8.0 under plain S3 clients, 3 of 545 `PUT`s of 1,000 bytes got `FENCED the tenant has left this host`, and none of 1,118 `GET`s and `DELETE`s failed.
A host sends a request on to the new owner only if its body is empty or unread (`copy_if_empty`, in `crates/s3/src/http/mod.rs`). An upload's has by then gone into the old generation. Stock clients send it again, and the load generator does not.

Keeping a copy of each short body until its answer would mend the common case. It is not built: the copy must be charged to the tenant's share, and a relay needs one too.

## Short uploads, in 0.9.0

A reload already gave a tenant's uploads a second to finish, while new ones waited with their bodies unread and then followed the tenant. That wait is now part of every release of a tenant, so a move,
a drain and a hand-back have it too. A host that is stopping does not wait, since all its tenants share one deadline. So what stays open is an upload that needs over a second more, or whose owner stops.

Six tenants were moved in turn for 37 s, under 300 writes a second of which half were objects, and as many reads. The two debug builds ran side by side on a busy machine, twice.

| | Moves | Uploads that worked | `FENCED` |
|---|---|---|---|
| Before | 63, 45 | 6,039, 5,882 | 21, 27 |
| After | 57, 42 | 6,067, 5,945 | 0, 0 |

`a_move_waits_for_a_short_upload_and_not_for_a_long_one`, in `checks/sim/tests/trips.rs`, tests the wait.

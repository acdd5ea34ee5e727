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

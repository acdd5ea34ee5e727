# B76: uploads overran the mirrors

## Found by

The model that tested disks.

## How it showed

Uploads filled the mirrors' disks, and then stalled reads nine tenths of the time. The owner's folder grew to five times the quota meanwhile.

## Cause

The owner learned its mirrors' room only between chores, up to 10 s apart, and a new generation began without it. It did not count what it had sent since.

## Fix

Each piece of an upload is booked on the owner and against its mirrors before it is admitted, and a mirror reports its room with each piece that it has stored.
A write goes by a figure that is at most 20 ms older than the mirror's last report.

## Test

`tests/clients/test_disks_mirror_room.py`, and the two tests marked B76 in `test_failover_reads.py`.

## Cost

Bytes that a mirror has written and not yet reported count twice, so writes may be turned away up to 20 MiB early. Links 5 has two more fields in a heartbeat, and a new reply.

## What failed

The scripts had come to pass because each piece happened to wake the chores. The mirrors were still filled to the last byte, and a large `MSET` after a boot still got `UNKNOWN`.

Owners do not see one another's pieces until the mirror has them, so each other owner can take up to 20 MiB of a mirror's reserve.

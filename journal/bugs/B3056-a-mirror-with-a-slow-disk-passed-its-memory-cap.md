# B3056: a mirror with a slow disk passed its memory cap

## Found by

A model, testing the archive.

## How it showed

Three hosts with `--cache 16MiB --memory 400MiB` each took 300 writes of 32 KiB a second. One's disk fell to 4 MB a second. It handed its tenants over, and still grew to 554 MiB.

## Cause

A mirror had no limit of its own. The owners' windows do not know its memory, and open again when an owner gives an attachment up, though the mirror still has the bytes.

## Fix

A mirror counts its folders' buffers and the chunks that wait for a thread. Past a limit that follows `--memory`, it ends the attachments that bring more, and takes no new one. The same load then peaked at 374 MiB, in one run.

Keeping the bytes in the owner's window was dropped on paper: the owner never hears when a mirror that it has let go is done with them. Nor can the mirror stop reading the link, which carries heartbeats.

## Test

`a_mirror_with_a_slow_disk_holds_no_more_than_its_limit_and_catches_up_later`, in `crates/mirror/tests/copies/races.rs`.

## Cost

Such a mirror stops counting sooner, and is compared again. With the least `--memory` the limit is 192 MiB, which is less than the buffers and two full windows. So if every disk of such a cell is overrun at once, writes can get `TRYAGAIN` where they waited.
The limit overlaps the tenants' pool, so a host that has filled both can still pass its cap. Neither case was run.

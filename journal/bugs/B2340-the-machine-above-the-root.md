# B2340: the machine's root lay above the sandbox's

## Found by

The first test of `--rootfs`. A link of the image's, `../../var/lib`, led to the machine's `/var/lib`.

## How it showed

In a run of root's, on a machine that had something mounted over `/`, the path `/..` was the machine's own root, and writable. On 0.8.0, after `mount -t tmpfs none /`, a program's `mkdir` there worked.
Landlock refused a write to a file, where it has its ninth version. A program could so change the machine before its anchor.

## Cause

`pivot_root(".", ".")` leaves the old root on top of the new, and the sandbox unmounted `.` once. That takes away only the topmost mount. Ordinary paths start below the rest, so nothing looked wrong. Only `..` steps onto them.
An image's root is built in a tmpfs over `/`, so it would have met this at every run.

## Fix

The sandbox unmounts until `/..` and `/` are the same mount, and does not start if it cannot (`run/src/sandbox/root.rs`).

## Test

`pytest tests/clients -k B2340`, which fails on 0.8.0. The tests of images list `/..` too.

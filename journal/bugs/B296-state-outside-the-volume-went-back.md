# B296: State outside the volume went back at each run

## Found by

A model that reviewed 0.5.0, in plain use.

## How it showed

A counter in `$HOME`, or in a project that lay under `/tmp`, gave out the same number in two runs, and both exited 0.

## Cause

Those folders were private copies of the machine's: overlays whose changes stayed in memory. The manual said so, but a program chooses where it keeps its state, and
its user seldom knows.

## Fix

`HOME` is a second root of the volume's filesystem. All that is the machine's is read-only, and only what is newly made directly in `/tmp` or `/dev/shm` is scratch.
[The design](../home-and-scratch.md) has the options.

## Test

`test_each_volume_has_a_lasting_home_outside_it`, in `tests/clients/test_run_home.py`. `test_the_machine_is_readable_and_never_changed` and
`test_only_what_is_new_in_a_scratch_folder_can_be_changed`, in `tests/clients/test_run_sandbox.py`.

## Cost

Settings in the user's own home folder must be copied in once. Each of the machine's entries in `/tmp` takes a mount at the start.

# B454: One sandbox in 200 died at its start

## How it showed

Twice in 150 s of faults, a script got `TRYAGAIN the host cannot start a process for scripts`, and the log blamed seccomp. Started by itself 3,000 times, a small sandbox aborted 18 times
on an allocation of a few hundred bytes. A sandbox ends after 30 s without a script, so a healthy host would do this to about one in 200 of its first scripts after a lull.

## Cause

With a higher limit, 2,987 of 3,000 sandboxes had 8,716 KiB of data when they were ready, and 13 had 14,860 KiB. The limit is 12,288 KiB. All 13 lay across a 1 GiB boundary of the address space,
where the kernel had placed them at random. That fits jemalloc's map of addresses, which takes another leaf for each GiB that it touches.

## Fix

A sandbox that ends at once is started again, up to five times in all, and each start is placed afresh. Raising the limit would charge every sandbox 6 MiB for one in 200.
A heap that grows across a boundary later is treated like any script that outgrows its sandbox, and runs again in a large one.

## Test

`test_a_sandbox_starts_wherever_the_kernel_places_it` starts 600 small sandboxes, so it would miss the fault in about one run of 20.

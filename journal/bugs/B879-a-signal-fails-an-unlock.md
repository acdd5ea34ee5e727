# B879: a signal fails an unlock

## Found by

The model that tested programs.

## How it showed

With a timer whose handler lacks `SA_RESTART`, about one `flock(LOCK_UN)` or `LOCK_NB` call in some hundreds fails with `EINTR`, even on the volume.

## Cause

[B321](B321-locks-pass-the-gate.md)'s fix stops every `flock` for the seccomp listener, since a filter cannot tell which file a descriptor is. Linux lets a signal end that wait until the listener has received the call, and then does not say whose it was.

## Fix

It is a limit. The error is true, and the manual says to use `SA_RESTART`, or to try again. With a plain bind of the machine's files, these three cannot all hold:

1. A lock on one of them excludes processes outside. So it is on the machine's own inode.
2. Its end waits for the gate (R25). So `LOCK_UN` is stopped, and so is the `LOCK_NB` that takes it, or the run would have no copy to outlast a `close`.
3. No signal fails those calls. But a filter sees only a descriptor's number, and Linux ends a stopped call for any signal that comes before the listener has it, or that is pending already.

Only another way of stopping calls escapes this: tracing every thread, a security module, or serving the machine's files through FUSE.

## Test

`pytest tests/clients -k B879`. It asserts that no call fails with `SA_RESTART`, and that the only error without it is `EINTR`.

## What failed

The last attempt was to close the window before the listener has the call. [A small program](B879-listener.c) stops `flock` as the sandbox does, and unlocks in a loop under a timer of 1 ms. These are three runs each of 2,000 signals, on Linux 7.3 with a load of three times its cores:

| The listener | Calls that failed |
|---|---|
| Plain | 632, 967, 760 |
| With `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`, as the sandbox has it | 685, 436, 430 |
| That, and woken on the caller's processor (`SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`) | 630, 432, 392 |
| That flag, and never sleeping | 754, 976, 1,725 |
| That flag, and a handler with `SA_RESTART` | 0, 0, 0 |

The flag protects only a call that has been received. A signal that comes between the call's entry and then ends it with `ERESTARTSYS`, however quick the listener is, and the listener is not told whose call it was. The guess that a quicker wake-up would make it rare was wrong too.

These were weighed, and not built:

| Way out | Its price |
|---|---|
| Let those two calls pass | A job's unlock of one of the machine's files shows before the gate, which weakens R25 |
| Hold the lock on a file of the run's own, and let unlocks pass | The run never learns of an unlock, so a waiter outside hangs |
| Stop the call with `ptrace`, which no signal ends | Every thread must be traced for ever, so no debugger works |
| Trap the call with SIGSYS, and repeat it in a handler | The handler would have to be put into every program, static ones too |
| Add `SA_RESTART` to each handler by stopping `sigaction` | A timer would no longer end a `read` or a waiting `flock`, as `flock -w` needs |
| Overlays everywhere | B265 returns |
| Let unlocks pass, and queue a waiter of the run's behind the program's lock | Linux gives a freed lock to whoever asks first, so a process outside can still get it |

## Cost

None, since nothing was changed.

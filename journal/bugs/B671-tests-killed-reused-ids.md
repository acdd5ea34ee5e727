# B671: the tests killed strangers that had got their nodes' process ids

## Found by

CI. Three processes that three workers had just started died of SIGKILL at the same moment, with no shortage of memory.

## Cause

A lab's end sent SIGKILL to each node's last id, if `/proc` had it. But every restarted node has been killed and reaped by then, as has any that ended by itself. One run of the client tests that do not flood had 537 such ids, in 186 tests.
With `pid_max` at 32,768, ids came round in about half a minute. A thread's id counts too, and a signal to it kills its whole process.

No id was reused in that run, so it is inferred that CI failed this way. The test below forces it.

The product was ruled out by reading. `keelbox dev` and the script sandboxes signal only children that they have not reaped. `keelbox run` uses a pidfd, and its bare ids are those of the sandbox's own namespace.

## Fix

`Pid`, in `tests/clients/processes.py`, notes the process's start time when its id is learnt. To signal or wait, it opens a pidfd and then checks that time. Unlike a pidfd that is held open, it needs no closing and can be saved in a file.
Ruff refuses `os.kill`. The testbed's shell scripts check the start time too, and Rust's `DevFleet` holds pidfds. A process group is signalled only while its leader is unreaped.

## Test

`test_the_end_of_a_lab_spares_those_that_have_got_its_nodes_ids`. In a namespace of its own, it gives two dead hosts' ids to a process and a thread. It fails without the fix.

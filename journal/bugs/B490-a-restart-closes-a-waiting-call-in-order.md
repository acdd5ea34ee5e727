# B490: a restart closed a waiting outgoing connection in order

## Found by

The model that wrote `keelbox restart`, by reading.

## How it showed

A `--connect` port is at its limit of connections. A process of the old command connects, sends half a message, and is killed by a restart. Its peer reads that half, and then an orderly close. `--link` shares the code.

## Cause

Confirmed. A connection was judged only by the kills that came after the gate had accepted it.

## Fix

Each listener remembers when its backlog was last empty, and a connection is also judged by the kills since then. It is cut if the kernel's table had it after the kill, with no owner at either end,
and had not shown it closed before. So a later connection with the same ports is reset only if the backlog has not once been empty in between.

Two more of the kind were closed, and neither has a test. A connection's place in the chain of kills is now taken before the accept or connect, and not after. And Linux forgets a closed end after a minute,
so a whole message that had waited longer in a backlog was reset at the run's end. The gate's own end now shows that the close came.

## Test

`test_a_restart_resets_what_it_cuts_in_a_backlog` in `tests/clients/test_run_beside.py`.

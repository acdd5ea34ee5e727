# B494: a job that the program's end killed could lose its status

## Found by

The model that tested early answers and `keelbox exec`, by reading.

## How it showed

Eight jobs run as the program ends. Some `keelbox exec` exit with 125 in place of 137. A job that had just ended by itself could lose its status in the same way.

## Cause

Confirmed. The sandbox's first process reaped the jobs and exited, without waiting for the threads that send their statuses.

## Fix

It waits until each status has been sent.

## Test

`test_every_job_that_a_programs_end_kills_gives_137` in `tests/clients/test_run_beside.py`.

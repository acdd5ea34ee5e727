# B913: job workers take the errors of a failover for fatal

## Found by

The models that tested against specifications, and as a user would.

## How it showed

Celery's and RQ's workers exited, and BullMQ filed finished jobs as failed.

## Cause

They ride out only a broken connection. A relay keeps the connection open, and answers `UNKNOWN` or `TRYAGAIN`.

## Fix

From level 9, [a relayed write runs once](../sessions.md) through a failover. So a killed or hung owner gives a worker at another host no error, and all four libraries live on with their defaults.

**The bug is open for an outage of over four seconds,** such as the ledger's. For that, the guide gives each library a set-up with which it lives on, and the Django page uses RQ's.

## Test

`pytest tests/clients -k B913` kills and hangs owners under each library's defaults, and runs the set-ups in an outage of the ledger. Celery with its defaults is expected to fail in that.
It runs six of the 16 pairings of library, fault and way. All 16 have passed, in one run each.

## Cost

In such an outage RQ can still lose the job that its worker had taken.

## What failed

At first nothing in the product was changed. Closing the connection, or saying `LOADING`, makes these clients send a write again that may have run. To learn a write's fate from the next owner, each commit would have to store its clients' request numbers. That would not be enough: the workers end on `TRYAGAIN` too, and a failover can outlast the 5 s after which clients send again.

## More of the same kind

The model that tested clients found two more, which are open. The guide names both.

- A busy Celery worker exits in a ledger outage of 8 s even with the guide's setting. An acknowledgement gets `UNKNOWN`, and an error then escapes from the clean-up.
- Dramatiq does not run a job whose fetch took effect and was answered `UNKNOWN`. It takes jobs back only from workers that have died.

`test_dramatiq_runs_a_job_that_it_fetched_in_an_outage` and `test_a_busy_celery_worker_lives_on` are expected to fail. Celery exited in 4 runs of 8.

## Why an outage can still lose a job

Take a fetch whose commit has been sent to the ledger, and a ledger that then stays silent for over 5 s. The owner cannot tell whether the commit was taken, so it has three answers.

| Answer | What goes wrong |
|---|---|
| The job | If the commit was not taken, an acknowledged write has disappeared, and another worker gets the job too |
| `TRYAGAIN` or `UNKNOWN` | If it was taken, the job is marked as fetched, and the worker has never seen it |
| None | The client gives up after 5 s, which is the row above |

A request's number does not help, since the worker never asks again about that request: its next fetch is a new one. Nor can the owner put the job back afterwards. A fetch is a script, which has no inverse, and other clients may have seen its effect.
So only the library can recover the job, by taking back what a live worker never received. A blocking pop that is still waiting is in no such doubt, and `BLMOVE` keeps its element.

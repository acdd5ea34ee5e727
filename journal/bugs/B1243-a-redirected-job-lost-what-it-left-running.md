# B1243: a redirected job lost what it had left running

## Found by

The model that tested the clients. It was in no release.

## How it showed

Typed at a terminal, `keelbox exec -- sh -c 'work &' >file` exited 0, and `work` died of SIGHUP. A daemon that had closed its outputs made it hang.

## Cause

Since B1120's fix such a job leads a session with a terminal, so its end hung its group up. That terminal also counted as an output, which a daemon held open as its input.

## Fix

The job's shepherd leads the session, and lasts as long as any of its processes. The terminal's output ends once the job has ended and nobody has it open but as input. A job of a background `keelbox exec` is treated alike.

## Test

`pytest tests/clients -k B1243`.

## Cost

A shepherd stays for as long as anything that its job has left running. It was not timed.

## What failed

At first such a job stayed stopped if it sent itself SIGTSTP, since its group was no longer an orphan. The model that reviewed the fixes hung its terminal with Ctrl-Z in `vi`. Now the shepherd resumes the group when the job's first process stops so.

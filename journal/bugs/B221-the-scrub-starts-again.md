# B221: the scrub started again after each restart or move

## Found by

The models that listed the known bugs, as a lead. The model that fixed it showed it on a real fleet.

## How it showed

With both hosts restarted every 80 s, a flipped bit at the end of an owner's 12 MiB, or of a mirror's 80 MiB, was never healed. At full size a pass takes 45 minutes, so any
restart or move could break the promise of an hour.

## Cause

Three things. The place was kept only in memory. An owner and a mirror each kept their own, and a mirror went through its copies one after another, always from the first.
An owner that finished a pass which an earlier generation had begun then rested as if it had only just begun it, so the first bytes waited up to 90 minutes.

## Fix

A host has one place for each folder, whatever its role, and saves them in `<disk>/scrubbed`. Owners and mirrors keep the same pace, in `ScrubPace`, and a mirror takes its
copies' steps in turn. A pass that was taken over is followed by the next at once.

## Test

`checks/sim/tests/stories/scrub.rs`. No test runs for a real hour, and none moves a tenant that is large enough for a mirror's pass to take that long.

## Cost

One small write every 5 s, with no sync, while a pass is over 30 s old. A host that never runs for a minute still gets no further, and the time for which it is down is added to a pass.

## What failed

Working the place out from the time needs no file, but restarts that keep step with the period would skip the same bytes each time.

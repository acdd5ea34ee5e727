# B3541: a narrow path between holders leaves an eager client's writes in doubt

This is what is left of [B3331](B3331-a-crowded-path-ended-generations.md).

## Found by

A model, measuring [the window for each link](../crowded-paths.md#a-window-for-each-link) with real clients.

## How it showed

**It is open.** Three hosts had 200 KB/s between them, and `keelbox bench` offered over twice that. In 12 s, 2,750 requests got `UNKNOWN`, and 4,140 got `TRYAGAIN`. No tenant was fenced, and no answer was wrong.

## Cause

It has not been traced. The window holds: on the host that was asked, every commit was sealed within 2 s, and durable within 2 s more. So the time is lost in each connection's own queue. By reading, there are two leads:

- A read waits until what it saw is durable, and the requests behind it grow old meanwhile. A write is refused for its age only by the backlog of that moment, which may have just drained.
- A runner counts each reply as renewing its client's time, and a conversation does so only for some clients. It then gives its owner up after 4.4 s, and doubts every write that it has handed over, though most have not run.

## Fix

None has been tried. A crowded path could be a strain, as a crowded processor is, so that the conversation refuses its old input itself.

## Test

It has none yet. `NARROW=200000 MTU=1500 HOSTS=3 EACH=40 RATE=500 AFTER=8 FLAGS=--timeout=10s capped.py 0` shows it, from [the rig](../crowded-trunks-rig.patch).

# B597: a large upload once timed out as a starved host stopped

## Found by

`runbook.py --replicas 5`, on a development build. Its four cores also ran the simulator's seeds and a model's search.

## How it showed

A step of an upload in two parts, through another host, had no answer for 6 s. It began just as a host got SIGTERM, and just after another had restarted. No write was lost.

## Cause

Slowness, as far as it could be shown again. In those seconds that tenant's other requests took up to 5.4 s, and another tenant's took 2.8 s, so a lack of processor time is likely.

## Under a fixed quota

An owner with 25%, 10% and 3% of a core was stopped, once each, under 50 relayed writers and relayed uploads of 1 MiB. No upload waited for 6 s. None was in parts.
`test_a_starved_owner_that_stops_answers_every_relayed_write_and_upload` in `tests/clients/test_starved.py` is the first of those runs.

Later, four clients made uploads in two parts through a relay, with no time-out. Every host had a tenth of a core, and their owner got SIGTERM. The two longest steps were parts that began 1.6 s after the signal, and took 5.8 and 5.9 s.
Without the signal, the longest took 3.4 s. None of 444 steps hung, and four got the `FENCED` of an upload that a move cuts. So a starved stop comes as close to 6 s as that, and nothing was changed.

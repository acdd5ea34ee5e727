# B597: a large upload once timed out as a starved host stopped

## Found by

`runbook.py --replicas 5`, on a development build. Its four cores also ran the simulator's seeds and a model's search.

## How it showed

A step of an upload in two parts, through another host, had no answer for 6 s. It began just as a host got SIGTERM, and just after another had restarted. No write was lost.

## Cause

Unknown. In those seconds that tenant's other requests took up to 5.4 s, and another tenant's took 2.8 s, so a lack of processor time is likely. The record does not rule out an upload that hangs as its tenant is handed over. The run was not repeated.

# B3640: a host whose path to the ledger was nearly dead kept its tenants

## Found by

A model, testing the fix of [B2821](B2821-a-very-narrow-path-gets-tenants-fenced.md). No release had it.

## How it showed

One host of three lost 55 to 70% of its packets to the ledger. It kept its tenants for 26 s to over 41 s, and most of their writes got `UNKNOWN`. Before that fix it lost them in 5 to 10 s.

## Cause

A host whose path was jammed told its mirrors that its anchors were being published. One slow answer in 8 s kept that up. The excuse was meant for a jam that the whole cell shares, which the owner cannot know.

## Fix

The owner makes no excuse. A mirror takes nothing for that cause while its own path is jammed.

## Test

`a_host_whose_path_alone_loses_most_packets_loses_its_tenants`, in `checks/sim/tests/narrow_paths.rs`.

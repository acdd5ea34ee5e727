# B1285: a revocation shut out the sibling of an appointed replica

## Found by

The model that tested the operator's tools.

## How it showed

Two machines shared a name and a serial, and only one had a warrant. The first revocation of an operator shut the other out, and three groups of four stopped.

## Cause

B839's fix left a serial out of `EndSpares` if the roster had any appointment for it.

## Fix

If several machines have the serial, it is left out only if each has proved an appointment to the command.

## Test

`cargo test -p keelbox-wire --test serials`, for the proof. The whole case needs 0.7.0.

## Cost

A copy of that spare can run as a twin, as for any machine with no warrant.

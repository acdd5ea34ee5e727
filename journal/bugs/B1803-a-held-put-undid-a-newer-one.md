# B1803: a held `PUT` undid a newer one

## Found by

A model that tested the clients.

## How it showed

On a healthy fleet, a proxy held one `PUT` of default boto3, which sent it again and got a 200. A second `PUT` got a 200 too. The proxy then let the first bytes go, and the object went back to the older value.

With the first answer lost instead, `IfNoneMatch="*"` raised `PreconditionFailed` on the caller's own object.

## Cause

Each attempt was a write of its own. boto3 gives them all one `amz-sdk-invocation-id`, which Keelbox ignored. This is [B4](B4-woken-host-runs-an-abandoned-write.md) with no frozen host.

## Fix

The write's transaction stores its answer under that id. Any other attempt changes nothing, and gets that answer. [The design](../s3-calls-run-once.md) has the choices. It needs level 9.

## Test

`pytest tests/clients -k B1803` holds back an attempt of every kind of write, directly and through a relay, and across a restore and a failover. Six of its seven tests fail on 0.8.0. The seventh checks that a tenant at its quota can still delete.
`crates/s3/src/once/tests.rs` has the sweep and the limit.

## Cost

61 bytes in each small write's commit, one lookup, and a sweep. The design's page has the measurements.

## What is left

A client that sends no id, or [a new one for its repeat](B1900-rclone-repeats-under-a-new-id.md), a call that failed in every attempt, and a restore from a backup that is older than the call. [The manual](../../docs/files.md#retries) says what to do in each case.

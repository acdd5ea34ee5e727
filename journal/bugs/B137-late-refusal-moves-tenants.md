# B137: one slow packet moved the tenants of a restarted host

## Found by

The simulator's story of a host that is killed and started at once, when other changes had shifted its schedule.

## How it showed

The host was back after 20 ms and served its tenants, yet a mirror took one of them 130 ms later.

## Cause

A takeover waits for 60 ms of refused dials, and each refusal was dated by its arrival. One reset was 85 ms on its way, so it proved the port closed long after it had opened.

## Fix

The latest refusal is dated by the start of its dial.

## Test

`a_host_that_is_killed_and_started_at_once_keeps_its_tenants` failed on that schedule and passes unchanged. `a_refusal_that_arrives_late_says_nothing_of_the_time_between` does not depend on a schedule.

## Cost

A killed host is replaced one round trip between hosts later. Not measured.

## What failed

The first guess was that a link which two hosts had dialled at once, and then dropped, counted as a refusal. It does not.

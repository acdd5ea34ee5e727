# B1049: a publisher that was reset closed the subscribers

## Found by

The model that tested the fixes.

## How it showed

In a healthy fleet, some hundred resets of a client that wrote and published closed the subscribers. No release has this.

## Cause

A runner that was dropped amid a step took its outcome for unknown, and B851's fix closes subscribers for that.

## Fix

Another task awaits the step, and delivers its messages.

## Test

`pytest tests/clients -k B1049` tries the race for up to 15 s.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.

# B596: a run that had been told to stop first said that its output was held

## How it showed

With the fleet silent, a signal to stop got the notice of held output, and then the stop's own message. The stop itself was not affected.

## Cause

The watcher takes the signal's flag once a second, and acted on it only if that second had brought no answer. So a signal was forgotten if the fleet's last answer came in the same second.

## Fix

Any signal to stop keeps the notice back for 10 s, whatever the fleet answers (`3ae72d3c`).

## Test

`a_signal_in_the_second_of_the_last_answer_puts_the_notice_off_until_the_stop_is_overdue`, on a simulated clock.

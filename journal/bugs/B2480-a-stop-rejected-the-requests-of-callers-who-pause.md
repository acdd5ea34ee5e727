# B2480: a stop rejected the requests of callers who share a connection and pause

**Seen.** Never released. 15 or 40 callers shared one connection of a library that did not name itself, and each paused for 0.2 to 0.3 s between calls. Their host got SIGTERM.
node-redis 5.12 with `disableClientInfo` stood for such libraries.

| | Clients that rejected a request | Rejected by each | With 15 callers, closed after |
|---|---|---|---|
| 0.8.0 | 0 of 8 | 0 | 0.6 to 0.7 s |
| With the shorter hold | 9 of 11 | Up to 8 | 15.3 s |
| With the fix | 0 of 3 | 0 | 0.6 s |

No write ran twice, even for an unnamed ioredis whose event loop stalled for 3 s. By reading, one could: a loop that stalls at the close may drop a reply unread, and that close could now come at any time in 15 s.

**Cause.** A stopping host holds all replies back for a second, so that such callers come to rest together. [To shorten stops](../reloads.md#sigterm), it gave that up for a client that still sent after 100 ms. Callers who pause for longer than that do.

**Fix.** The hold lasts for the whole second again.

**Test.** `a_host_that_stops_gathers_callers_who_share_a_connection_and_pause_between_calls`, in `crates/resp/src/conversation/tests.rs`.

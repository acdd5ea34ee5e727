# B3122: at its limit on connections, one hung relay shuts `keelbox connect` out

## Found by

A model, testing the archive. No release had it.

## How it showed

**It is open.** A tenant used all the connections of its limit, and the host that relayed them hung. Writes got `UNKNOWN` and then `TRYAGAIN` for 60 s, though the owner was well. With one connection to spare it is a pause of 0.5 s. Every answer was true.

## Cause

The new login takes a place before it can say which spur it replaces. The old spur and its tunnels keep theirs until they have been silent for 60 s.

## Fix

None has been tried. A login could name its process, and take over the places of that process's last spur. That is a new message.

## Test

`pytest tests/clients -k B3122`, which is expected to fail.

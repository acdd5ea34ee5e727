# B3122: at its limit on connections, one hung relay shuts `keelbox connect` out

## Found by

A model, testing the archive. No release had it.

## How it showed

A tenant used all the connections of its limit, and the host that relayed them hung. Writes got `UNKNOWN` and then `TRYAGAIN` for 60 s, though the owner was well. With one connection to spare it is a pause of 0.5 s. Every answer was true.

## Cause

The new login takes a place before it can say which spur it replaces. The old spur and its tunnels keep theirs until they have been silent for 60 s.

## Fix

Once it has had a spur, the process puts its id ahead of its secret, which every relay passes on unread. If that process has a spur at the owner, the login may pass the limit by up to four. The new spur then frees the old one's place, and each client's new tunnel ends its old one.

## Test

`pytest tests/clients -k B3122`.

## Cost

A tenant that has a spur can hold four connections more than its limit. A spur that has been replaced no longer counts, and can run no request.

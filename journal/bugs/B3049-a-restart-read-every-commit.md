# B3049: a restart read every commit of each tenant's last generation

It is [B2070](B2070-a-restart-read-the-whole-last-generation.md), which was found again in 0.9.0. That page has the cause, the fix and the tests.

## Found by

A model, testing restarts on real disks.

## How it showed

A script filled one tenant on three hosts, restarted them, and counted the bytes that each had read a second after the first `GET`.

| Build | Stored | Stop | Read by each host, MB |
|---|---|---|---|
| 0.9.0 | 200 MB | Clean | 207 to 218 |
| With B2070's fix | 80 MB | Clean | Under 1 in one run; 0.1 to 21 in another |
| | 800 MB | Clean | Under 1; 0.9 to 1.9 |
| | 80 MB | Killed straight after the load | 31 to 40 |
| | 800 MB | The same | 9 to 45 |

What is left does not grow with the bytes. By reading, it is the host's log and the commits since the newest checkpoint, which have their own limits. So a small tenant that has just been loaded can still have half its bytes read.

# Limits for each tenant

## The problem

A free customer with a quota of 16 MB made 47,000 writes a second, and downloaded 4 GB in 5 s. Its neighbour's p99 went from 44 to 67 ms. The options below were set aside by argument, and only the last of each table was built.

## Where they are kept and enforced

They are in the fence, beside the suspension and the credentials, so they move with the tenant and no host can lift them. A creation brings them in its first fence: a second order would leave a moment without them, and a repeated sign-up could undo a later upgrade.
A clone takes its source's, or cloning would be a way out.

| Where | Verdict |
|---|---|
| At each host, with a part of the rate | A tenant's clients are behind a balancer, so the parts would have to be traded |
| In the scheduler, as processor time | It is not what a plan sells, and says nothing of traffic |
| **At the owner, where every front end's request already passes** | One bucket and no messages. A relay still decrypts what it then refuses |

## Waiting and refusing

| Option | Verdict |
|---|---|
| Refuse at once, as most hosted services do | Every burst gives errors, and a first `TRYAGAIN` makes go-redis resend |
| Only read more slowly | redis-py blocks in its send for over 5 s, and repeats a pipeline whose start has run |
| Wait for tokens, and look again | A download takes each token as it comes, and the tenant's Redis clients never find one |
| **Book the next turn, and refuse at once if that is over 2 s away** | In order of arrival, with no polling. A refusal books nothing, so a client that floods still gets its whole rate |

Streams book 1/64 s at a time, so 128 of them can run before a request is refused for their sake. The backlog behind a waiting request is [refused by its age](overload.md).

A reply's size is not known before it runs. Charging afterwards alone would let 50 connections each book a free turn for 1 MB, again and again. So a turn books the size of its connection's last reply, and the difference is settled.

The bills' counters were not reused for this. They count refused requests' bytes too, so a client that floods would never get out of debt.

## Volumes

A change that a program has made cannot be refused, and one frame may have 4 MiB. A run leaves an owner that is silent for 3 s, so at 100 KiB a second it would send that frame for ever. The owner therefore says `Slowed` twice a second while it waits.
The first test showed the run's notice blaming "its host is slow to answer", and it now names the limits.

A run's records share that connection, and wait behind its changes. [B2443](bugs/B2443-a-limit-on-traffic-outlasts-time-outs.md) has how they, and slow uploads, stay within their clients' time-outs.

## What it does

In the simulator, one client of a tenant with a limit of 200 sends `INCR` for 10 s, whatever its replies. The counter always equals the acknowledgements, and every error is `TRYAGAIN`.

| Sent each second | Acknowledged, at the owner; relayed | Longest wait, s |
|---|---|---|
| 400 | 2,344; 2,584 | 2.1; 2.0 |
| 5,000 | 2,748; 2,584 | 3.5; 2.0 |

The first build waited 4.7 s in the first case. Each reply gave the requests behind it more time, so they waited up to 2 s in the socket, again in the conversation, and again at the runner. Under a limit, a reply now gives none.

With no limits, a Redis transaction reads one flag of its tenant's and one of its thread's, and a login takes two locks more. That was not timed.

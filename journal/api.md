# The API, idempotency keys, and the speed of sign-ups

A hosting service's control plane had to start a command for each sign-up, keep a file of attempts for it, and read prose from most commands. It managed 26 sign-ups a second.
The goals were 200 a second, and 300 ms from the request to the first acknowledged write, with the ledger 30 ms away.

## How a caller is known

The nodes must enforce a caller's role and revocation, and a fence must name the caller. Only the last option was built.

| Option | Verdict |
|---|---|
| The API holds an operator's credential, and has tokens of its own | It would need its own store of tokens, and whoever took the process would have every tenant's secret |
| Client certificates | The API cannot pass a TLS handshake on, so the nodes would have to take its word for the caller |
| The API forwards a token with each order, and nodes check it | A second way to log in, inside the enclave and the ledger, for every order and write |
| Callers sign each request | Not possible from plain curl. One operation is also several orders, which the caller cannot foresee |
| **The token is the caller's credential, and the API dials the nodes with it** | No node changes. The token has 1,400 characters, and each caller has its own links |

The API sees private keys this way, but any bearer token gives the same power to whoever sees it.

The first version checked a token against the fleet's authority, so that a stranger could not make it open links. That fails for issued administrators, whose certificates are self-signed and listed in the ledger.
So the process reads the roster with a viewer's credential of its own. It also checks that the token's key matches its certificate, since links are kept by certificate, and a certificate is no secret.

The fleet's authority does not issue the API's certificate. Tenants trust that authority, so a process outside the enclave could then pass for a host on the same machine.

## Idempotency

A retry must work through another process, so the key's trace has to be in the ledger.

| Option | Verdict |
|---|---|
| Derive the tenant's secret from the credential and the key | No format changes. But a stolen credential and a guessed key give the secret offline, even after a revocation. And after a rotation nothing shows whose tenant it is |
| A table of keys in the ledger | It would catch a key that is reused with another name. But a key and its tenant would be in different groups, so a creation would need two writes, and the table would need expiry |
| **A mark in the creation's fence, which every later fence repeats** | One write, no expiry, and 64 bytes a fence |

The mark is a hash of the key, the request's fields and the caller's label. The enclave takes the label from the link, because any viewer can read marks. The fence also has the digest of the first sealed secret,
so the owner gives a secret out again only while it is that one. A tombstone keeps the mark, so a late retry does not bring a deleted tenant back.

## Where the time went

| Step | Trips to the ledger before | Now |
|---|---|---|
| List the hosts, to ask each whether it knows the name | 1 | 1 |
| Read the name's head | 1 | Beside the first |
| List the hosts again, to pick one | 1 | 0 |
| The owner lists the hosts, unless it has in the last 100 ms | 1 | 1 |
| The creation's fence | 1 | 1 |

The trips were the smaller part. To find the emptiest host, a creation fetched the whole report of up to 16 hosts, with a line for each tenant. It now asks for three numbers.
A command also opens all its links anew, and the API keeps them.

Every host is asked about every name, which at 300 hosts and 200 sign-ups a second would be 60,000 questions a second. Creations that begin together now share one round of questions, and rounds are spaced so that there are
at most 10,000. That is arithmetic: it has not been run on 300 hosts. A cached list of hosts would save no trip, since the head must be read anyway.

These are single runs of unoptimised builds on four cores of a busy machine, shared by three hosts, the ledger and the Python clients. So the rates and waits are only hints. Each host had 3,333 tenants.

| How | Sign-ups a second | Hosts' processor time for one |
|---|---|---|
| The old command, 16 at once, with no write | 16 | 72 ms |
| The new command, likewise | 35 | 13 ms |
| The API, 128 at once, each with a TLS login and a write | 183 | 5.8 ms |

In the last row the API took 1.1 ms of processor time for each, and the ledger 2.2 ms. With 1,000 tenants a host the hosts took 4.8 ms.
One sign-up alone took a median of 104 ms to the reply, and 181 ms to its first write; the longest of 30 took 252 ms.
A token's first request to a process took 340 ms, because it opens that caller's links. `scripts/bench sign-ups` measures the API's figures.

A host that died before the ledger's last election was waited for by every sign-up, since the new leader has never heard from it and cannot call it silent. With one host paused and the leader killed,
six sign-ups took 0.5 to 2.1 s each to their replies. Now the first takes 2.1 s, and the others wait only 50 ms for that host, and took about 135 ms.

## Libraries

axum routes requests on the hyper that was already there, and the nodes' own accept loop bounds the connections. The OpenAPI document is written out, and not derived with utoipa or aide, since deriving it would put their
traits on types that the enclave links. Tests hold the server to it: the routes must be the same, every operation must succeed once with a reply that fits its schema, and the bad requests and the roles' checks are generated from it.
The generated requests found that a missing `quota_bytes` was blamed on the body, because a custom parser had swallowed serde's error.

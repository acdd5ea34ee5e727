# Working beside a program, restarting it, and calling by name

Trying Django with PostgreSQL as a new user would showed four gaps. `keelbox run -- ls` killed production and exited 0. A deploy left 3 to 5 s without a server. No program could call
a server by its name. And a stalled fleet looked like a hung program. The options below were weighed by reasoning, and only the winners were built. Nothing here was timed.

## Who starts a job

| Option | Why it lost or won |
|---|---|
| `keelbox exec` enters the namespaces, as `nsenter` does | It would have to rebuild the seccomp filters and Landlock, and could not share the one seccomp listener. Any slip is a way around the gate |
| A thread of the sandbox's first process forks it | **Won.** Restrictions belong to a thread and pass to all that it starts, so a job cannot have fewer than the command. A test compares the two |

Two things in that process needed care. Its table of descriptors holds the files that the syncer has open, and a fork would copy them, so the forking threads have a table of their own.
And one thread must reap everything. Letting each thread wait for its own children (`__WNOTHREAD`) looked simpler, but a restart's child has to pass to the main thread, and Linux does not wake
a waiter when a zombie moves between threads of one process. So the reaper peeks with `WNOWAIT`, and takes a lock that every start holds. That also keeps the standard library from losing a child whose `exec` has failed.

The gate stays in `keelbox run`. The client gets sockets that carry only released bytes, and the job's input and terminal, which it sets up as `keelbox run` does its own. A status, and the news that
a command was not found, come from the volume too, so each waits for a barrier.

## A restart

Passing the listener to the new command, as systemd does, needs the program's help. The gate already owns the outer listener and makes each inner connection itself, so it only has to wait.

- **SIGTERM must come after the open connections have ended.** One that sits in the old server's backlog is reset when that closes, and a server with no handler dies in mid-request. The test has such a server beside gunicorn.
  Waiting for all connections would never end with a database's clients, hence 1 s, and 10 s for a client that has spoken and heard nothing.
- **A kept-alive connection cannot be saved.** The gate does not know where a request begins, and behind TLS it cannot. Such a client meets the same race as on any server.
- **What the old command leaves is killed,** or a server behind a wrapper script would keep its port. Process groups do not find it, since PostgreSQL's backends and any daemon leave theirs. So everything dies but the sessions of live jobs, and their descendants.
- **That kill closes sockets in order,** so half an answer would look whole. The run's end has the same problem, and lists the connections before the kill. A restart lists them after it too, because a job's must live on.
  Each connection keeps a pointer into the chain of those lists. A set of cut connections would have been smaller, but its stale entries would reset a later connection with the same ports.
  An outgoing connection that was still in the gate's backlog when the kill was over was at first not seen as cut ([B490](bugs/B490-a-restart-closes-a-waiting-call-in-order.md)).
- **`--restart` executes `keelbox` again,** with its first command line. That would have undone a deploy at the next failover, so the latest command replaces the first.

gunicorn's reload is SIGHUP to its master. The run sent SIGHUP to the whole process group, as a terminal does, and a worker dies of it. It now goes to the group only if a terminal has hung up.

## Names

| Option | Why it lost or won |
|---|---|
| An HTTP proxy in the sandbox | Node's `fetch` ignores proxy variables by default, and other protocols have none |
| One listener for each port, which reads the TLS server name | It serves only TLS whose client speaks first |
| A loopback address for each name | **Won.** It works for any TCP protocol. Its cost is that a program cannot listen on every address at the same port number |

`/etc/hosts` alone would serve glibc, but could not say which name was missing, so the gate also answers DNS. It never forwards a question, which would be output that no barrier had covered.
Its report of an unknown name holds the program's own bytes, so that waits for a barrier.

A wrong guess: that a loopback interface is enough for glibc. With only 127.0.0.1, it gives no answer to a lookup for IPv4 with `AI_ADDRCONFIG`, even from `/etc/hosts`. `getent ahostsv4` showed it. The interface now has a second address.

## The two notices

A notice that began with the oldest held byte would tell the machine, before any barrier, that the program had written one. So it watches only the link, which asks every second anyway.

A volume's stored holder stays after its run has ended, so it cannot say whether anybody is evicted. Clearing it at exit would cost a round trip, and would still call a killed run alive. The owner instead
notes which sessions have a connection that has sent a change or a confirmation. A rehearsal resumes the same session, and must not count. A run that is between two hosts at that moment is missed.

# An input that a signal may have cut

## The problem

A signal to a whole pipeline kills the producer, whose pipe then ends as if it had finished. Without Keelbox the consumer has the signal first. With it, the consumer got the signal late ([B3021](bugs/B3021-an-inputs-end-overtook-ctrl-c.md)) or never ([B3020](bugs/B3020-timeout-made-a-job-store-half.md)), and stored half a file.

## The options

None of the others was built.

| Option | Result |
|---|---|
| Close the input once the sandbox has confirmed the signal | It mends the race. A consumer behind a shell still gets no signal |
| Send SIGTERM to the job's whole group | It misses other groups, and a server's workers would lose their orderly stop |
| Kill all as soon as such an input ends | A supervisor that sends SIGTERM and then closes its pipes would never get an orderly stop |
| Make the next read fail | Only a socket can, and `/dev/stdin` cannot be opened on one |
| **Never end that input, and kill after 20 s** | Chosen. A program that obeys the signal is not affected, and one that waits for the end does not hang |

A file or `/dev/null` has no producer, so its end is always passed on.

## Which signals

SIGINT, SIGQUIT and SIGTERM count for good, since a producer may flush its buffers and leave at any later time. SIGHUP also asks for a reload, so it counts for 5 s. SIGUSR1, SIGUSR2 and SIGALRM cannot count at all: whoever asks `dd` for its progress each second would always get 125. They only delay the end by a second, in which a command that has no handler dies, and takes its other processes along.

## Knowing that a signal has come

A flag that a handler sets is not enough, for two reasons.

- Linux signals a group's members in turn, and the producer can die before we have ours. It holds the lock of its task list meanwhile, so a `setpgid` that fails waits for the last member.
- Any thread can take the signal, and be descheduled before its handler runs. So all threads but one block these signals, and the feeder asks that one. It cannot answer before its handlers have run.

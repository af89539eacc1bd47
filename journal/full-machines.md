# Taking turns on a full machine

## The problem

Five of the crowd's tests put 24 nodes and the control store on two processors, which their usual load fills to 90%. Two rounds had looked for the rule that kept them from recovering, and [found only ordinary work](bugs/k34-crowd-after-members-stop.md).
A new profile was as flat, but 5% of it was one loop of prefetches, so the caches were always cold. The primary's threads ran for 0.2 s of each second, and waited 1.5 s for a processor between them.

Every thread [asks for slices of 0.3 ms](background-work.md), and takes the processor as soon as it wakes. That is right beside a compaction. Among 25 processes that all do so, nobody finishes a step. I believe that a thread which
loses its processor often holds the engine's lock, and that one that wakes for every frame never finds a second one waiting.

## Options

Each figure is one run on a busy host, with 300 clients, 2,000 writes/s and as many reads, TLS and six emulated regions. All members stop for 7 s. The figure is the seconds from their return until 99% of new writes take under a second.

| Threads | Seconds | A calm write's median, ms |
|---|---|---|
| Slices of 0.3 ms | 5, 3, 5 | 299, 248, 241 |
| Slices of 3 ms | 5 | 240 |
| `SCHED_BATCH`, which takes no processor on waking, and 3 ms | 2 | 214 |
| **`SCHED_BATCH` and 10 ms** | 1 | 186 |
| The same on followers only | 3 | 178 |

I had expected the last row to win, as a priority for replication. But a short slice gives a member no larger share. I also tried having followers sleep for 8 ms whenever they ran out of work. The sync set changed before
that run's fault, so it shows only that reads took 5 ms longer. `nice` cannot be undone without privilege.

## When

A node reads how long its threads have waited for a processor, at most twice a second. That was 6 to 12 times their running time on the full machine, in either manner, and 1 to 5 times at half load.
It takes turns from four times, if that is also a quarter of all time, and goes back below two. A node that fills a machine by itself does not get there.
The lateness of a timer would be cheaper to read, but it ranged from 0.4 to 17 ms on the full machine.

## The price

A request waits for up to one slice of each neighbour. On a full machine reads were no slower for it, with a p99 of 15 to 22 ms against 20 to 41.
Beside three spinning processes on each processor, which take no turns, six nodes had a read p99 of 121 and 125 ms, against 117 and 123 before.

## The marked tests

The four tests of a crowd on two processors later passed five times in five, as written, on a host with a load average of about 30. They stay marked, since nothing has removed the causes of their failures on a slower host.

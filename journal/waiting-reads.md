# Reads that wait without a goroutine

A read that waited for a proof or a position had a goroutine, a timer and a packet of its own, and so had each watch. That took about 7 KiB for each, so 24,000 watches
[passed a node's memory](bugs/k23-overhead-of-crowds.md). It also made an outage cost more than service: in one recovery, waiting reads took 0.53 of three processors, and one proof put thousands of
goroutines ahead of the next ping.

| Option | Verdict |
|---|---|
| Park only idle watches | A watch that needs a proof, or that a write wakes, would still take one. Not built. |
| A goroutine for each thing that is waited for | Watches of different tags share nothing. Not built. |
| A timer for each request | Each timer that fires starts a goroutine, and they fire together. Not built. |
| One goroutine for the whole node | A slow client or a slow log would hold up all others. Not built. |
| One for each connection's reads and one for its watches, while any are awake | Chosen. |

The wait is now a value that `advance` takes as far as it can go. Redis commands run the same steps on their own goroutine, so the read rule is still written once.

A node of 128 MiB with 24,000 watches on one connection now takes 66 or 67 MiB, in three runs.

A connection's watches now read the log one at a time, and not two. A read that waits for the device or for a due key's delete still takes a goroutine meanwhile, and so does one
that brings no time, if no other host answers within 25 ms.

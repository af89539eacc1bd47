# The pace of a move follows each node's slack

**Problem.** At the default 8 MiB/s, a new node of 86 GB takes 3.3 hours. That rate was [chosen](moving-shards.md) for the worst case, where many nodes share a few cores and one disk.

| Option | Verdict |
|---|---|
| A higher fixed rate | At 16 MiB/s, write p99 doubled on one machine. |
| Follow the latency of real reads | A new node has none, yet it shares cores and a disk with nodes that do. A node also cannot time the wait before it wakes up, which is most of the harm. Not built. |
| Linux's pressure figures | The copy's own waits for the disk count in them. Not built. |
| **Time a stand-in for a read** | Chosen. Every 5 ms during a copy, a goroutine wakes up and reads one page from the device. |

Half a second in which at most one probe of a hundred is 2.5 ms late adds 4 MiB/s. Any other halves the pace, but never below 8. Donor and receiver each keep their own, so the slower decides, and no message changes.

It stops at 64 MiB/s, because the probe cannot see a queue in the network. For the same reason a copy between regions stays at 8. A probe across the link would lift both limits.

In `TestACopyGoesAsFastAsItsReadersAllow`, in simulated time, a minute averages over 56 MiB/s with slack, between 16 and 32 where more than 32 harms, and 8 with none.

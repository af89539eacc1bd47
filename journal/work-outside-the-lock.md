# Long and cold writes run outside the node's lock

**The problem.** A write was evaluated under the node's one lock, and may visit 100,000 members at up to 5 µs each. A primary is suspected after 0.6 s of silence.
Four mechanisms had grown around that. A trial ran each command on a large collection beforehand, only to warm the caches. A hold pinned the rows that it had fetched. Parking kept a connection's order meanwhile.
An account of overwork made a shard rest after a heavy write. None of them shortened a step, and an element that had left the cache was still read from the device under the lock. A script could not have been tried twice at all.

**The rule** is W6. A write tries within the step, on memory and with a small budget. Otherwise it is held with its keys reserved, a worker evaluates it, and a later step logs the effects.
The line of held writes already existed for those that wait for the time of day, so it now serves both. The write path also moved out of `syncset`, to `protocol/writes`.

## What it gains

Three nodes shared three processors with their clients, on a busy machine. One Redis client repeated the heavy command, beside four with small writes. A step was timed by its thread's processor time. Each row has two runs of 10 s.

| Heavy command | Longest step, before | After | Small writes a second, before | After |
|---|---|---|---|---|
| `ZDIFFSTORE` that visits 90,000 members and stores none | 60 and 108 ms | Under 1 ms in both | 47 and 37 | 1,877 and 286 |
| `ZUNIONSTORE` that stores 30,000 members | 89 and 86 ms | 59 and 57 ms | 1,819 and 133 | 2,200 and 223 |

The heavy command itself ran about twice as often in the first row, since it is no longer evaluated twice.
**The second row was a miss.** What was left was mostly the applying of 60,000 effects, which has since [left the lock too](applying-beside-the-steps.md).

Plain `SET` took 96 µs of the nodes' processor time before and 95 µs after, as the means of twelve alternating or simultaneous runs. Single runs lay between 73 and 112, so a difference of a few percent would not have shown.
`BenchmarkColdConditionalWrites` and `BenchmarkCrowdOfColdWriters` gave the same rates and latencies as before, within their noise.

The source grew by about 440 lines, although about as many went. It had been expected to shrink. Writes that end out of order, a series that stops midway, and the interface to the sync set cost more than was thought.

## Options

| Question | Options | Choice |
|---|---|---|
| What the worker reads | A pinned view, or the state as it moves | The moving state. Only the entries that were pending at the start can still change reserved keys, and an overlay of those hides them. If they touch none of the keys, the worker gets none. |
| How the engine learns of a miss | An error from each lookup, or nothing | Nothing. The evaluation notes the obstacle, stops the engine and answers "absent", and its results are thrown away. So no command has a case for it. |
| Whether a write needs the time | Look at its rows first, or find out while evaluating | The second, by the same obstacle. The first would itself have needed the disk. |
| The budget under the lock | For each write, or for each step too | Both. A frame of a thousand short writes is not short. |
| Where long work runs | With the cold work, or apart | Apart, on at most a quarter of the processors. Cold work wants 64 reads at once, and long work would starve it. |
| When the deadline counts | At the start of the work, or at its end | At its end. A sender that has given up takes any later entry as proof that its write is decided. |

## What went wrong

- The line first kept only the latest held write of each tag. Once that had ended, a `DELTAG` passed an earlier one that was still at work. Six of the simulator's random mixtures found it on their first run with cold rows. Each scope now has a count.
- The engine charges 671 bytes of a value as a visit, which made the delete of a 1 MiB value a long write. Copying is far cheaper than that, so the budget of a step counts 4 KiB as one.
- The try under the lock first searched the page cache for rows, as the connection had just done. In one run of two, a crowd of cold writers made 3,400 a second in place of 14,000. That may have been the machine, but the search was needless, and it now looks only at the node's own memory. Elements are still sought in the page cache, or each write to a large collection would need a worker.
- The next write of any key sorted all the elements of a large pending entry into the overlay. They are now sorted only when their collection is read. That by itself did not change the longest step, at 57 ms before and 59 after.

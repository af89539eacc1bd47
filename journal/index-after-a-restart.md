# The index of request ids after a power loss

**Problem.** A new primary takes no write until it has indexed three minutes of request ids (W2). In the simulator, with 0.15 cores to spare, the last of 86 shards took writes after about 31 s, and reads were back after 10.

**The real price.** 756,000 ids of 2,000 clients, which is three minutes at 4,200 writes/s, took 0.36 to 0.40 µs each from the page cache. Half of that is reading the state.
So it is 0.3 s of one core. The simulator charges 1 µs, which was left as it is.

The table gives the seconds from the power loss under seeds 1 to 4. A dash means not within 40 s.

| Option | Until 99% of shards take writes | Until 99% of copies serve for good |
|---|---|---|
| Before | 32, 36, 33, 29 | 11, 12, 9, 11 |
| Read while the recovery waits, with half of the node's time | 29, 31, 19, 39 | 13, 12, 14, – |
| The same with a quarter, and up to six pages a step once writes wait | 19, 21, 17, 16 | 18, –, 17, 16 |
| The same with a quarter, and one page a step | 30, 34, 28, 20 | 10, 11, 10, 18 |

The last row was chosen at first. It was measured after copies had begun to rest, so its small gain may not be its own. Six pages a step only moved the wait from writes to reads, and had the primary deposed under one seed.
I concluded that the machine has no time for this work whenever it is done, and that no schedule solves it. For real machines that was wrong.

## On separate machines

After a power loss under 2,000 clients, the sync set was whole 5.6 s after the restart, and the last shard took a write only after 11.3 s. The forwarders' new window was suspected, since earlier runs had been back within 7 s.
But those had lost power after 30 and 80 s of load, and this one after nearly four minutes and a burst, which leave about 900,000 ids. The shards came back one by one, and a write that
failed after 11 s said "the new primary of shard 83 is still reading the ids of recent writes".

The index got one page in each step, and then rested according to the time until the next step. So its share fell as the steps grew. It made almost no progress in the 2.7 s for which
the recovery waited on a partly idle machine, and then it shared the steps with a crowd whose writes were refused for lack of it.

## Beside the steps

The index is now a job for one goroutine, which gets a processor of its own, as a compaction does. A step only adds what was applied since the job's last page. So no step waits for the device because of it either.
A recruit's job still takes a quarter of the time. That of a primary or a restarted member has no rests.

Eighteen nodes shared three processors of a busy host, with TLS, six emulated regions, 2,000 clients, 2,000 writes/s and 900,000 ids whose files were not in the page cache. Each row is one run, and the host was busier in the first.

| Build | From the primary's start to its whole index | Of that, after the takeover | Longest write gap | The load was served again |
|---|---|---|---|---|
| A page in each step | 9.7 s | 8.4 s | 22.9 s | Not within 24 s |
| A job | 4.5 s | 2.3 s | 10.3 s | After 16 s |

Visiting a chunk's receipts with no list in between took an id from 477, 394 and 432 ns to 380, 368 and 366 (`BenchmarkIndexOfAShard`). The profile is then flat: the table 35%, the collector 16% and decompression 7%.

The price is that one member which restarts alone works at full speed until it hears that it has been replaced.

## What was left

The wait still grew with the write rate. Nearly all writes have new ids, and need only a proof of that.

| Option, not built | Cost |
|---|---|
| A member saves each client's highest count, with the positions that this covers. A higher count is new. | A new file in the folder. Ids that callers choose would still wait. |
| A write tells when its call began. One that began after the node's start cannot be in the old part. | A new field, which every hop must translate to its clock, and on which applying once would rest. |

## A sieve first

`TestSlice` still took 15 to 19 s after its power loss. The table has the seconds until 99% of 86 shards take writes, under seeds 301 to 304. The power is off for 4 to 6.5 s of them.

| Index | Seconds |
|---|---|
| At its usual price of 1 µs an id | 17.4, 15.3, 19.1, 17.5 |
| At no price, to see what it is worth | 8.2, 7.8, 7.8, 8.4 |
| At a tenth of the price | 8.2, 7.7, 7.9, 8.3 |
| At a third, which is about its real price on a quick host | 11.4, 7.8, 8.8, 8.8 |
| **A sieve first, at 0.28 of the price, and then the whole index with rests** | 11.8, 8.0, 8.8, 9.5 |

So the index was most of the wait, and a third of its price buys nearly all that there is to gain. On a busy host, `BenchmarkIndexOfAShard` took 323 to 346 ns to index an id, 94 to 112 to sieve it, and 100 to 105 with the last 5 s indexed. The simulator's price has that ratio.
The last 5 s are indexed at once because the writes that were under way are repeated at once, on every shard.

| Option, not built | Why |
|---|---|
| Each flush saves a sieve. | It needs a new format, and work on all 63 copies. Up to a third of the ids are not flushed yet, and must be read anyway. The table shows what a tenth of the price would gain. |
| Shards are indexed side by side. | It helps only where processors are spare. Three real nodes on six processors, with 17 million ids from 150 s at their full rate, took writes 5.6 and 5.9 s after a restart even with no sieve. Opening and replaying the log was over 3 s of that. |

An inquiry for a Redis watch also reads the index, and names no id that a sieve could test. My first version would have answered it from the last 5 s alone, and so missed a lost watch. It waits for the whole index.

Four real nodes were restarted three times on folders from `c8817e44`, after 25 s at their full rate. New writes were answered after 0.8 to 1.2 s, and repeats of old ones after 1.2 to 1.7 s. Each of about 900 repeats got its first answer.

## With 1,024 shards

These figures are from when the index was still read in the steps. With [refused writes rationed](tries-for-a-cohort.md), it was most of the wait for writes. Under seed 1, 99% of the shards took writes after 11.5 s when the index cost nothing, and 73% did after 31 s when it had its price.
With no writes at all it still took until 23.6 s, since the index got only 11 to 32% of the machine. Two ways around it were tried on paper, and neither was built.

- **Let a first attempt pass.** A write without `Repeat` that comes over a connection to a new process seems to be younger than that process's log. But a paused forwarder can hold it while its repeat commits by another way, and deliver it after the restart. It would then apply twice.
- **Read the last minute first.** A first attempt's deadline (W4) puts any repeat of it in the last 60 to 90 s, so it could pass after a third or a half of the work. But the index is built oldest first, and applying once would rest on a second limit, which spans the clocks of two runs.

## An attempt to break it

A model that had written neither this job nor [the ration of tries](tries-for-a-cohort.md) tested both on real processes. Twelve nodes and three control members shared four processors, with TLS and six emulated regions.
About 7,000 increments a second came from Go and Redis clients. 258 callers named each of theirs and checked every sum, and 150 others kept repeating those names, up to 100 s later. Every counter was read back.

Eleven kinds of fault came about 10 s apart. They killed everything, or some or all members, at once or in turn. Some killed or froze members again while those recovered, emptied one's folder, or froze the forwarders across the restart.

| Shards | Faults | Increments | Repeats of old names | Wrong, lost or stuck | Longest named write |
|---|---|---|---|---|---|
| 86 | 19 | 1.63 million | 128,360 | 0 | 6.8 s |
| 1,024 | 11 | 1.13 million | 80,333 | 0 | 10.0 s, across two kills, and 8.7 s across one |

A killed process keeps its page cache, so the index was read faster than after a real power loss.

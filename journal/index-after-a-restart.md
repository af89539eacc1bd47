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

## What is left

The wait still grows with the write rate. Nearly all writes have new ids, and need only a proof of that.

| Option, not built | Cost |
|---|---|
| A member saves each client's highest count, with the positions that this covers. A higher count is new. | A new file in the folder. Ids that callers choose would still wait. |
| A write tells when its call began. One that began after the node's start cannot be in the old part. | A new field, which every hop must translate to its clock, and on which applying once would rest. |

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

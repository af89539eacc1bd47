# One way to serve a Redis connection

## The problem

A node ran a connection's commands in *windows*, and a gateway in a *flow*. Beside both stood a quick path for `GET`, `MGET`, `CS.GET` and `CS.SCAN`, and two more for single queries and linearizable scans.
The two schedulers had drifted: `DEL` over several shards worked at a gateway and was refused at a node. Any read outside the quick path cost a gateway five to eight times what it costs Valkey. Blocking commands would have had to be written twice.

## One scheduler

The flow stayed, and learned the order across shards. It holds only commands of one shard, or only quick reads, or only linearizable reads. Reads run side by side, and the first in the queue is checked when its turn comes, and read again if it is out of order.
That took a few dozen lines, and nearly all tests passed at once. **The wrong guess was that the flow was as cheap as the window.** These are µs of the node's processor time for a `SET` of 200 bytes, under `valkey-benchmark` on four busy cores. Each figure is one run, so only large differences count.

| | 256 connections, 32 deep, order by shard | 1,000 connections, 256 deep | 256 connections, 32 deep, in order | 50 connections, one at a time |
|---|---|---|---|---|
| Windows, in two runs | 20, 19 | 14, 14 | 61, 51 | 90, 87 |
| The gateway's flow as it was | 41 | 132, and writes timed out | 113 | 166 |
| With the first three changes below | 23 | 37 | 90 | 131 |

- **A node keeps no seats.** A gateway orders the writes of connections that have hung up, or whose sockets are full. Each write looks at all of those, so a flood of long pipelines costs the square of their number. Nodes never promised that order. A gateway still has that cost.
- **Plain writes need no goroutine for each flight.** They join the shard's pooled entry, whose one goroutine ends them all.
- **A flow waits for input without a read.** It asks package `poll` to tell it, which spares a system call and an interruption for each flight.
- **Short waits leave the socket alone for 50 ms.** Before that, an ordered crowd spent 12% on sending single replies, and a deep one 11% on reading ahead into files.

The three were measured only together. Two faults of memory came to light in the tests of overload, and had been a gateway's all along. A flow kept an answer alive while it waited for a slow client, so 500 such clients took 650 MiB, and now 150. And 1,000 mixed pipelines had a goroutine for nearly each read, so the deep flows now share 2,048.

Pooling more often also showed that transactions of two connections could share an entry, and so a position. Transactions and scripts now stay out of the pools.

What is left is real. Windows gave 64 connections a whole pipeline each while the others waited, and shed those after a second. Flows share the room evenly, so nothing is shed, but in a crowd of 1,000 each request carries about one write.

**The order across shards still costs a commit for each change of shard.** No scheduler can change that: see [the proof](bugs/k47-shared-connection-falls-behind.md).

## Winning back the cost of writes

The profiles of the same loads were flat, but for a few things. In a crowd of 1,000, reading ahead into files took 10%, and sending pooled entries 15%, where windows had spent 8% of a far smaller sum.
Spare copies of a lane were a tenth of all memory allocated. And the test of floods once failed, because a node's router shed a write among its many small requests.

- **In a crowd, a shard's entry stays open while two earlier ones are under way,** for 50 ms at most. Windows had such a rule, and it was lost with them.
- **A node reads ahead on a plain socket only after 2.5 s.** Windows never did, and the check before each write finds a hang-up as it did for them. A finished reply may again wait for 100 ms.
- **A flow has one timer,** which is left to run out, and a flight allocates no spare lane.

These are µs of a follower's time for a `SET`, in three runs on a quiet machine. Four nodes with 64 shards shared six cores. The last two changes were measured only together, and busy cores could not tell their gain from noise.

| | 256 connections, 32 deep, order by shard | 1,000 connections, 256 deep | 256 connections, 32 deep, in order | 50 connections, one at a time |
|---|---|---|---|---|
| Windows | 23, 24, 24 | 11, 11, 11 | 44, 45, 45 | 93, 101, 107 |
| Flows with the last two changes | 21, 21, 22 | 30, 31, 32 | 49, 51, 51 | 105, 106, 114 |
| And a wait of 5 ms, crowd or not | 14, 14, 15 | 21, 22, 22 | 48, 48, 50 | 106, 109, 112 |

**The wrong guess was that so short a wait needs no condition.** It took a tenth from the rate of the 50 callers. A `SET` for every seven `GET`s cost 8.5, 9.9 and 10.2 times Valkey's time with it, and 8.2, 8.2 and 9.4 without, beside 8.0, 8.1 and 14 for windows.
So the wait now needs 1,024 lanes that are writing, which the last two columns never have. That final form passes the test of floods, but has not been timed on the quiet machine.

Windows had one more thing that flows lost. Before a burst of writes, a node asks another host whether it has been paused, if its read filled the buffer. A flow reads on before its writes start, so the last read could be a short one.
A write that had been given up then ran, in 5 of 720 runs of its test, against none for windows. Now any full read since the last write counts, and none of 1,800 runs failed.

Ordered writes still cost about a tenth more than they did, and the crowd of 1,000 twice as much. There a flow has room for 16 commands, so nearly each write pays for a flight of its own.
Flights were not reused, since a lane can outlive its flight. Nor do they run on the workers of package `poll`, which would spare the growth of their stacks, since tests in virtual time cannot share those.

## Turns

A loop takes all connections that have input, reads them, and gives their leading reads to a turn. Which commands are reads comes from the engine's table. The input is not consumed until a read has its reply, so whatever a turn cannot answer is simply dispatched as before. A connection in the middle of a batch takes a turn of one, through the same code.

| Choice | Why |
|---|---|
| Rows are looked up while the ping is away, and judged afterwards | A reply that fails is cut from the buffer again. A lone turn waits first, since its earlier replies may leave meanwhile. The first build forgot that they do, and cut at a stale place. `cascade verify` found the garbled reply. |
| A value is copied once more, from the cache to the turn and then to the reply | The table's own functions then word every reply. All copying is under 2% of the profile. |
| Every reply about one collection is cached by its version | Before, only those about large ones were. |
| A send that must wait hands the rest of the turn to another goroutine | That works under TLS too, and needs no second way to write. |
| A node's quick turns have 256 keys, and share one ping | Against turns of 2,048 keys, `GET` took 0.81 of Valkey's time for 0.83, and `HGETALL` 0.38 for 0.43. The first is within the noise. |
| A gateway sends one request for each shard, and a hot key once | Asking once took `GET` from 1.86 to 1.59, and `HGETALL` from 1.7 to 0.72. |
| A gateway gives a request up only when no answer has come for 10 ms | Giving up 10 ms after the start made a busy gateway read much twice, with a p99 of 75 ms. |
| The router is told how many reads share a request | It holds requests back only if that does not slow their callers. It judged that by requests, so 50 callers who each wait got 30,000 to 40,000 reads a second, and now 48,000 to 60,000, as before turns. |

A gateway passes the reply to a query through as it came. It still decodes rows, since a node sends them in the form that Go clients and older releases read.

## The misses

The aims were half of Valkey's time for pipelined reads, a quarter for `HGETALL`, 0.9 for thin connections, 1.0 for linearizable reads, and 0.8 for a gateway. Only a gateway's `HGETALL` meets its aim. [The manual](../docs/performance.md#the-cost-of-reads) has all medians.
These are three alternating runs on a quiet machine, beside 4,200 writes a second, as multiples of Valkey's time. They have 64 connections unless they say otherwise.

| | Before (`d6edce03`) | After |
|---|---|---|
| `GET` | 0.80, 0.89, 0.91 | 0.76, 0.90, 1.01 |
| `MGET` | 1.11, 1.14, 1.34 | 1.05, 1.13, 1.38 |
| `HGETALL` | 0.53, 0.68, 0.86 | 0.28, 0.38, 0.40 |
| `ZREVRANGE` | 1.08, 1.26, 1.39 | 0.89, 0.94, 1.05 |
| A page | 1.5, 1.6, 1.8 | 1.4, 1.5, 1.6 |
| 16 KiB | 2.1, 2.6, 4.8 | 1.6, 2.0, 2.8 |
| Linearizable `GET` | 2.4, 2.4, 3.1 | 1.7, 1.8, 2.7 |
| A gateway's `GET` | 1.3, 1.9, 2.5 | 1.0, 1.1, 1.4 |
| A gateway's `MGET` | 2.7, 2.8, 3.4 | 1.3, 1.5, 1.6 |
| A gateway's `HGETALL` | 7.5, 7.9, 8.6 | 0.39, 0.40, 0.48 |
| A gateway's `ZREVRANGE` | 6.9, 7.5, 7.8 | 0.96, 0.98, 1.3 |
| `GET`, 8 connections | 1.5, 1.6, 1.7 | 1.5, 1.6, 1.6 |
| A thin `GET` | 1.2, 1.4, 1.6 | 1.2, 1.4, 1.6 |
| A thin `GET` at a gateway | 1.06, 1.20, 1.21 | 1.24, 1.32, 1.40 |
| 16 KiB, 8 connections | 2.3, 2.8, 3.2 | 3.0, 3.5, 4.2 |
| 16 KiB, 8 Go clients | 1.9, 2.2, 2.8 | 1.9, 3.2, 3.5 |
| 20 keys, 8 Go clients | 0.97, 1.10, 1.12 | 1.17, 1.22, 1.35 |
| A `SET` for every seven `GET`s | 8.3, 8.8, 9.8 | 9.1, 10.3, 10.8 |

So **a node's `GET` and `MGET` gained nothing that these runs can show, and the last five rows are worse.** Only the last of those has been profiled. Its runs had the pool's first wait, which [is described below](#winning-back-the-cost-of-writes).
In a slightly earlier build, unpinned under `valkey-benchmark` with 32 in flight, a follower's `CS.GET` fell from 4.0 to 4.5 µs to 2.3 to 2.5, and a gateway's `GET` from 5.4 to 7.4 µs to 3.8 to 3.9. Valkey took 1.1 to 1.9. One node on six cores has not been measured.

These profiles are from one core of a busy machine, with 64 connections and 32 `GET`s in flight on each.

| Share of the processor time | Node | Gateway |
|---|---|---|
| The kernel, mostly delivering the reply over loopback | 44% | 35% |
| Parsing, and finding the command and the shard | 11% | 7% |
| Waiting for the cache's memory | 10% | |
| Finding, copying, ordering and wording | 16% | 13% |
| Building requests, and the router | | 14% |
| Decoding and keeping the answers | | 9% |
| Pings | 6% | |

The kernel's part alone is about a third of Valkey's whole time at a node, and half at a gateway. The rest is flat: no function has over 3%, but for the wait for memory and a gateway's copies. A prototype with six commands written out by hand, and without tokens, lifetimes or statistics, took 0.5 to 0.57.

- **Eight connections, and thin ones,** pay for a ping or a round for every few batches, and for waking. A turn has little to share there.
- **A page** is a `CS.SCAN`, which returns keys as well as values, and is assembled from the cache of pages under a lock. At a gateway each has a request of its own.
- **Without pinning,** Go's scheduler takes a fifth of a node that gets one read at a time, in waking and parking threads.
- **A write among the reads** costs more than it did, for the reasons in the first table. With order by shard, the linearizable reads behind it each join the flow.

Measurements on shared cores have a trap. When other programs crowd the members, the planner moves the primaries to the idle follower that is being measured. `peers` now pauses the planner, and warns if it happens all the same.

## Two faults in the repeating of reads

Random pipelines at real nodes and gateways, beside writers of the same keys, showed two faults that no test had. Both need a shard's linearizable reads to take two requests, which happens past 64 rows or when the last command comes in pieces.

- **A key went backwards,** once in 900,000 linearizable reads. The first request was of a round that was over, so it was made again. The second had already been answered in the new round, and kept its older answer. A repeated read now takes the later ones of its shard with it. A least position for the round would have kept the values in order only after a recent one, and not the positions that `CS.GET` shows.
- **A connection hung for good.** The second request found no room for its answer, and went back in front of the repeated reads, to wait for a turn that only they could give it. All jobs now go back by their place in the input.

`TestOvertakenReadsShowOneOrderOfWrites` looks for more of the kind. Its first form drew each read's key afresh, and missed the first fault in 200 pipelines. With long runs on one shard it finds that in under a second.

## The size of a large turn

With turns of 2,048 keys, 1,000 pipelines of linearizable `GET`s took a node of 256 MiB to between 312 and 337 MB, and its test allows 335. Each row is one change, in one or two runs.

| Change | Peak, MB | Million reads a second |
|---|---|---|
| No huge pages | 317, 328 | 2.5, 2.2 |
| Half as many keys from each connection | 320 | 2.4 |
| Half as much room for the collector past the limit | 269 | 2.2 |
| Turns of 512 keys, which was chosen | 287 | 2.6 |

The cause [turned out to be another](cost-of-reads.md#what-helped), and only a crowd now has the smaller turns.

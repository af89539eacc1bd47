# Cutting the cost of reads, after one scheduler

## The problem

With [one scheduler](one-way-to-serve.md), a pipelined `GET` took 0.9 of Valkey's processor time, where the aim is 0.5. Two things had also become dearer: `SET`s from a crowd of deep pipelines, and values of 16 KiB.

The trials here ran on one core of a busy machine, with 86 shards, 200,000 keys and 4,200 writes a second. The same build varies by a fifth from run to run there. So a small change was judged by its share of the profile, beside the kernel's.

## The limit

On loopback the kernel delivers each reply, and wakes its reader, inside the server's own system call. That part is the same for Valkey, and no change of ours touches it.

| 64 connections | The kernel's share | Which is, of Valkey's whole time | The aim |
|---|---|---|---|
| `GET`, 32 at a time | 46% | 0.33 | 0.5 |
| `MGET` of 20, 4 at a time | 36% | 0.35 | 0.5 |
| `HGETALL`, 32 at a time | 44% | 0.11 | 0.25 |
| `ZREVRANGE` of 20, 4 at a time | 63% | 0.54 | 0.5 |
| `CS.SCAN` of 20, 4 at a time | 46% | 0.6 | 0.5 |
| A thin `GET` | 65% | 1.1 | 0.9 |

So with four in flight, a page misses its aim by the kernel's part alone, and so does a thin read. A `GET` would have to be parsed, found, judged and worded in under 0.2 µs, with its share of the writes. That takes about 0.45.

## What helped

| Change | What it gained by itself |
|---|---|
| A read of one key is worded straight from the cache, and checked afterwards. If its row has changed, the reply is cut off and the row read under the lock. | One of two copies, which were 9% of a read of 16 KiB |
| A run of one command with only a key has its plan made once | 3.7% of a `GET`, nearly all in stalls on copied structures |
| A row is fetched six probes ahead, and not 32 at once | Waiting for memory went from 6.1 to 5.6%, while the kernel's share rose from 41 to 46%. These three were profiled together. |
| A cached page's rows are parsed in their places | 6% of a page, for the same stalls |
| Linearizable pipelines that have met a new row share their next round | 3.1 and 3.4 µs fell to 2.3 and 3.0, with a cold cache. The work outside shared turns fell from 23 to 5%. |
| A Go client's frame of large values takes a free turn at once, where it sent 32 KiB and moved to a worker | 12.1 µs fell to 10.4 in four runs, beside 11.1 at `d6edce03` |
| Turns have 2,048 keys again, unless over 256 connections are open | A gateway's `GET` fell from 0.90 to 0.76 µs, and its `MGET` from 19 to 16 |
| A router reuses its buffers for full frames and for merged calls | A gateway's page fell from 8.5 and 9.3 µs to 6.2 and 7.4 |
| The kernel is asked about a caller without telling Go's scheduler | The runtime's monitor fell from 4% of a thin read to 2% at a node, and to 1.5% at a gateway |

**Turns had been cut to 512 keys for the wrong cause.** A crowd has a lone turn for each connection, and those came from the same pool as the shared ones. So each came to hold the memory of a large turn. With two pools,
1,000 linearizable pipelines take a node of 256 MiB to 219 MB in place of 279, and the worst mix of the flood takes 276 in place of 290.

A node's quick turn now also ends at 128 KiB of expected replies, where it could word 4 MiB before it sent any. Its gain in time was within the noise.

## What failed

| Trial | Result |
|---|---|
| The slot's CRC four bytes at a time | 4.7% of an `MGET` became 4.2%, with keys of 9 bytes. |
| Finding a bucket's slot without a branch | The two functions went from 5.1 to 6.0%. The wait is for memory, and not for the branch. |
| Decoding a row's numbers a word at a time | 1.6% became 2.8%. Most numbers are short, and the loop is predicted well. |
| A tick of 2 ms for thin connections | A node's thin `GET` fell from 57 to 45 µs, or from 1.45 to 1.22 of Valkey's, and a gateway's from 42 to 40. The median wait rose from 1.1 to 1.8 ms. Reads were not to get slower, so the tick stays. |

## What is left

**A `GET`** is flat. Waiting for the cache's memory takes 6%, the shard's hash and the parser 6%, the read rule 4%, and the order of the session 3%. No other function has 2%.

**A thin `GET`** at a node comes five to a tick, and each tick wakes the node twice: for the input, and for the answer to its ping. Sending the replies takes 29%, sleeping and waking 14%, the ping and its answer 17%, and taking the feed 8%.
Valkey needs no ping, so only a longer tick would close the gap. At a gateway, the request to a node takes the ping's place.

**A linearizable `GET`** beside writes to hot keys needs several rounds for each pipeline. Nearly every run of 32 meets a row that was written during its round, and the reads of other shards behind it then need a later instant.
If a round's proofs said that they were made in one step of one primary, most such rows would need no further round. That changes the protocol, and was not tried.

**A value of 16 KiB** is measured beside 4,200 writes of that size, which are 69 MB a second. The follower logs and stores those, and Valkey keeps them only in memory. With eight Redis connections the node is also half idle,
since each turn waits for a ping to a host that is busy with those writes. So over half of that figure is the writes' cost, divided by few reads. Beside small writes, 64 connections took 7.5 to 7.9 µs, and Valkey 5.7.

## A crowd of deep pipelines of `SET`s

Each of 1,000 flows had room for 16 commands, and went on when 8 had ended. So every 8 writes paid for a packet and three questions to the kernel, which came to a fifth of the time. These are µs for a `SET`, with 256 in flight on each connection, in order by shard.

| | Two runs in turn |
|---|---|
| Before | 14.8, 16.8 |
| A flow with a small share goes on once seven eighths have ended, and a write makes three allocations fewer | 15.9, 14.9 |
| And a command may wait for every 24 KiB of memory, which doubles the default room | 10.7, 9.6 |
| Windows, at `d6edce03` | 8.5, 13.9 |

Windows were cheaper because 64 connections had all the room while the others waited, and were shed after a second. That was not brought back, since one stuck shard would then hold up every pipeline. A node of 384 MiB or less has the same room as before.

**The first trials showed a cliff of 26 to 55 µs that did not exist.** The load counted only whole pipelines, and with even shares all of those end at the same moment, every few seconds.

## Six cores

The first runs showed a node at 0.7 to 1.1 million `GET`s a second, on 1.4 of its six cores. The limit was the generator's: all its connections counted their answers under one lock.
With a tally for each connection it served 1.8, 1.0 and 1.5 million, which is 1.0 to 1.3 times Valkey with six I/O threads, where the aim is 5. `HGETALL` was at 6 to 9 times.
The node still used only 1.6 to 2.1 cores for `GET`, and the generator 3 to 6 of its 22. What holds the loop back was not found. The generator's hand-overs and the one ping that may be away are both suspects.
A lighter load, which checks no value, got 1.7 million from three busy cores, and 4.1 million with 128 in flight on 96 connections. Its profile shows no lock and no shared line.

## The result

These are three alternating runs on 32 cores, as multiples of Valkey's time. The host was contended in the last two runs of the new build, and in the last one of the old. The new build has other work on the node too.

| | Before (`5d8da843`) | After | The aim |
|---|---|---|---|
| `GET` | 0.74, 0.83, 0.78 | 1.35, 0.98, 1.04 | 0.5 |
| `GET`, 8 connections | 1.95, 1.53, 1.47 | 2.54, 1.81, 1.32 | |
| `GET` with TLS | 0.91, 0.74, 1.01 | 0.72, 0.95, 0.97 | 0.5 |
| `MGET` | 1.27, 1.10, 1.38 | 1.31, 1.04, 1.08 | 0.5 |
| `HGETALL` | 0.42, 0.34, 0.44 | 0.42, 0.34, 0.37 | 0.25 |
| `ZREVRANGE` | 1.11, 1.00, 1.43 | 1.02, 1.43, 1.67 | 0.5 |
| `CS.SCAN` | 1.53, 1.58, 1.31 | 1.10, 1.25, 1.55 | 0.5 |
| Linearizable `GET` | 2.5, 3.0, 2.9 | 1.6, 2.7, 1.7 | 1.0 |
| The same with TLS | 1.4, 1.6, 2.3 | 1.5, 2.7, 2.9 | 1.0 |
| A gateway's `GET` | 1.31, 1.28, 1.30 | 1.24, 1.35, 1.17 | 0.8 |
| A gateway's `MGET` | 1.95, 2.28, 1.65 | 1.44, 1.15, 1.17 | 0.8 |
| A gateway's `CS.SCAN` | 1.98, 2.30, 2.21 | 1.61, 1.83, 1.58 | 0.8 |
| A gateway's `ZREVRANGE` | 1.01, 1.37, 1.54 | 1.08, 1.34, 0.96 | 0.8 |
| A gateway's `HGETALL` | 0.41, 0.48, 0.75 | 0.41, 0.64, 0.63 | 0.8 |
| A thin `GET` | 1.30, 1.41, 1.32 | 1.23, 1.17, 1.35 | 0.9 |
| A thin `GET` at a gateway | 1.28, 1.24, 1.25 | 1.09, 1.10, 1.08 | 0.9 |

**Only a gateway's `HGETALL` meets its aim.** A gateway's `MGET`, page and thin `GET` gained beyond the runs' spread. **The first row is worse in all three runs.**
It is the first reading after its cluster has been filled. Five runs with both builds in one rig, on the busy machine, gave 0.87 µs (0.71 to 0.96) for the new one, and 0.88 (0.87 to 0.99) for the old. So a node's `GET` gained nothing that can be shown.

Values of 16 KiB were timed only on the busy machine, in three runs with both builds in one rig. These are µs.

| | At `d6edce03` | After | Valkey |
|---|---|---|---|
| 8 Go clients | 9.8, 11.7, 9.8 | 10.6, 8.3, 10.2 | 5.6, 5.5, 7.0 |
| 8 Redis connections | 32, 20, 17 | 24, 25, 24 | 6.8, 5.8, 4.9 |
| 64 Redis connections | 14.9, 18.2, 12.2 | 12.8, 14.2, 15.9 | 5.0, 6.6, 6.2 |

So Go clients and 64 connections are level with that build. Eight Redis connections are dearer in two runs of three, and that loss cannot be called repaired.

## Did a plain `GET` get dearer?

Runs on a contended host had suggested so. Builds 5d8da843 and c43f966b then ran alternately, four times each, as one cluster on 32 cores (`--readings '^many/(quick|linearizable)/get$' --beside 4200`). The host took time from the second and third run of the newer build.

| Multiples of Valkey | 5d8da843 | c43f966b |
|---|---|---|
| After `READONLY` | 0.90, 0.92, 0.96, 0.75 | 0.86, 0.94, 1.09, 0.85 |
| With TLS | 0.56, 0.95, 1.08, 0.74 | 0.98, 0.70, 0.81, 0.82 |
| Linearizable | 2.3, 2.7, 2.5, 1.7 | 1.4, 2.5, 1.3, 1.4 |
| With TLS | 1.8, 2.5, 2.1, 2.0 | 1.5, 1.5, 2.0, 1.3 |

So a quick `GET` costs the same within the noise, and a linearizable one about a third less.

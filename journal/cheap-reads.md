# What reads cost beside Valkey's

## The problem

Pipelined Redis reads took 2 to 26 times Valkey's processor time, although the lookup was a small part. A linearizable `GET` spent 42% on asking for rounds, with a step and a packet for each shard.
An `MGET` made a job, a request and a copy of the values for each shard, and a linearizable one a goroutine too. [Thin connections](one-loop.md) have their own entry.

Figures are from `peers --case costs`, as multiples of Valkey's time in the same run. They are medians of three short runs, on four cores of a machine with a load average of 60 to 160.
The same build differs by 30% from one sitting to the next, and at times by more, so compare only within a row.

## What each change gains

| Change | Read | Before | After |
|---|---|---|---|
| All waiting reads ask for their rounds in one step | Linearizable `GET` | 9.6 | 4.9 |
| | Linearizable `MGET` of 20 | 21 | 20 |
| `GET` and `MGET` are read straight into the reply | Quick `MGET` of 20 | 5.9 | 2.4 |
| | Linearizable `GET` | 4.9 | 3.1 |
| | Linearizable `MGET` of 20 | 20 | 3.4 |
| A quick flush no longer makes the rest of a batch wait for another ping | Quick `GET` of 16 KiB. This pair also differs by the loop. | 3.0 | 2.3 |
| A Go client's buffers are lent, and not dropped, while it waits for a turn | Go, 16 KiB, in five runs | 5.3 | 1.8 |

A prototype answered a lone linearizable `MGET` without jobs, but without the test that [its rows held at one moment](one-moment.md). That would have brought a wrong answer back.
The direct path now makes the same test for each row, and gives up a command that fails it. So it serves pipelines too, and the general path is still the only one that knows how to read again.

A read that waited for several shards asked again for one at a time, if the requests that were open had been too early. It now asks for all that are missing after each proof.

Two ideas gained nothing in the prototypes: yielding before the ping, and prefetching for `CS.GET`.
Three runs made the loop look 10 to 25% dearer for pipelined Go reads. Five runs against the same build with the loop turned off gave 2.02 and 2.06.

## What is missed, and why

[Later work](reads-in-batches.md) went on from here. The shares are from `perf` on the follower's core.

| Read | Aim | Reached | The profile | What is left to try |
|---|---|---|---|---|
| Go, thin | 0.8 | 1.4 | With the tick, sending the answer was 44% and the lookup under 10%. | The tick gives 1.1, and [doubles the p99](one-loop.md#what-each-part-gains). Only fuller packets go further. |
| Go, pipelined | 0.5 | 2.0 | The state 49%, of which 23 were misses of a cache that was not yet warm. System calls 20%, decoding 10%. | The client sends what it has whenever its writer runs, so its frames are probably emptier than a Redis pipeline. They were not counted. |
| Quick `GET`, thin | 1.1 | 1.3 | Sleeping and waking 33%, the reply 25%, the ping's answer 15%, the lookup 4%. | A turn wakes the node twice. Reading the answer with the next tick would save one of those, for another millisecond. |
| Quick `GET`, pipelined | 0.9 | 1.6 | The ping and its answer 21%, the lookup 20%, the reply 17%, waiting for memory 14%. | Valkey needs no ping, which R6 does not let us drop. |
| Quick `MGET` | 0.9 | 1.8 | The lookup 31%, waiting for memory 17%, the reply 17%, the ping 10%. | The read rule and the shard's lock are paid for each key. |
| Quick page | 0.9 | 1.9 | The reply 25%, the scan 22%, the ping 16%, encoding 9%. | A page also carries its keys, which `ZREVRANGE` does not. |
| Linearizable `GET` and `MGET` | 2.5, 3 | 3.9, 3.2 | For `GET`, the round's steps 31%, the reply 14%, the lookup 10%. | A round has a message for each shard. One for a whole sync set would remove most of that. |
| Linearizable page | | 9.6 | Not profiled. Each `CS.SCAN` of a pipeline takes a round of its own. | It could share one whenever its shard has not moved since the instant. |

The slice under a crowd was not measured again, since it needs 32 cores. Its thin clients are Go clients, so little gain is likely there. The Go client itself is unchanged.
With its checks it takes 98 µs for a thin read, where a bare Redis client takes 82, and 3.5 µs against 1.8 in a pipeline. A multi-get of 20 takes it 59 against 16, as it makes a call for each shard.
Letting a caller write its own frame would save a hand-over, but the first read of every burst would then travel alone. That was not built.

## A follower's packets

One group ran on 24 machines at `743af3a`, with the Murmur mix and a crowd of 2,000. These are packets a second for a node, in and out together: means over 14 s and the 48 nodes of four regions.
TCP's counts were kept only for the connections that a node had dialled, so those are doubled, and the clients' share is the remainder. Traffic within a machine is only in the total.

| Kind | With data | Bare acknowledgements |
|---|---|---|
| The feed, with its proofs and the standbys' positions | 190 | 102 |
| Lanes with small frames: pings, and requests for rounds | 98 | 78 |
| Of which pings and their answers, by the nodes' own counts | 24 | |
| Forwarded writes | 30 | 10 |
| The rest of 5,100: clients, and the same machine | 4,600 with acknowledgements | |

Pings and their acknowledgements are about 1% of the packets, so they were left alone: failures are found by them. Delaying the acknowledgements of small frames could save under 1%, and would slow TCP's repair of a lost one.
A client's poll for the layout is queued under the same lock as the request that prompts it, and an answer with no news joins that request's frame. So polls cost no packets of their own.

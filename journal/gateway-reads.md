# A gateway's reads

## The problem

A `GET` cost the gateway 74 µs of CPU against twemproxy's 16, and 30 against 10 in a pipeline. Each took a job, a flight with a copy of its lane, a goroutine, a context with a timer,
and an interrupted read to tell its connection. A pipeline over 16 shards merged almost nothing.

## The floor

A proxy must read a lone `GET` and write its reply, and on loopback that write also runs the client's side of TCP. In a profile of the second step below, those two calls were 33% of the time, which is 15 µs at that run's speed,
and the frames to and from the node 13%. twemproxy makes the same calls. So half of its cost is out of reach for lone reads with these system calls, and within reach for pipelines.

## The design

A read can be repeated. So the quick path handles only success, and whatever is refused, too large, slow or out of order starts again in the flow, which keeps the one copy of the rules for errors and memory.

The held keys of a batch go to `Router.Submit`, which already packs all connections' calls into a frame for each node. Two keys of one shard may be answered by different followers, so their positions are compared before they become replies.

Each figure is the proxy's CPU for a `GET` in µs, on one core of a very busy machine. Only those in one row alternated, so compare along a row.

| Step | Load | Before | After | twemproxy |
|---|---|---|---|---|
| Submit the held keys, and wait on a channel | 50 connections | 90, 98 | 40, 61 | 35, 36 |
| | Pipelines of 16 | 38, 38 | 8.6, 9.1 | 9.8, 12 |
| [The one loop](one-loop.md) | 50 connections | 40, 61 | 41, 52 | 35, 36 |
| | Pipelines of 16 | 8.6, 9.1 | 5.9, 7.1 | 9.8, 12 |
| A lone `GET` parks its connection, with no goroutine or timer | 50 connections | 38, 39, 50 | 18, 21, 32 | 18, 21, 25 |
| | 1,000 connections | 42, 43, 46 | 27, 28, 28 | 28, 31, 33 |
| All together | 50 connections | 70, 78, 82 | 17, 30, 37 | 12, 18, 22 |
| | 1,000 connections | 68, 74, 77 | 25, 26, 28 | 27, 29, 30 |
| | Pipelines of 16 | 31, 33, 34 | 5.4, 5.6, 5.6 | 9.5, 9.9, 11 |

With 50 connections, one set of runs was level with twemproxy and the other 1.4 to 1.7 times dearer. Envoy was not compared, since no package of it was at hand.

Parking idle Go clients in the same way took a gateway with 1,000 of them from 27 MB to 13, and its CPU over 3 s from 808, 848 and 901 ms to 749, 775 and 798.

| Not built | Why |
|---|---|
| Fall back to the flow whenever a fetch takes long | Under overload every read would take the dear path, and the overload would last. A fetch gives way early only if it holds something up. |
| Merge a shard's keys into one request | With thousands of shards, a batch rarely has two keys in one. |
| The same path for writes | A write cannot simply start again, so it would need a second copy of the fences and the guard. |

## Fuller frames, and the other reads

These are three alternating runs on one core of a busy machine, in µs for a read. "Before" is the build before all the work on [batches](reads-in-batches.md).

| Load | Before | The writer first lets ready connections submit, with that work | Also 256 keys a trip, and `CS.` reads | twemproxy |
|---|---|---|---|---|
| 50 connections | 14, 15, 16 | 14, 19, 20 | 15, 18, 19 | 12, 16, 16 |
| Their pipelines of 16 | 3.9, 4.9, 4.9 | 3.6, 3.8, 3.9 | 3.2, 3.7, 4.1 | 7.2, 7.4, 7.8 |
| Two pipelines of 200 | 2.4, 3.3, 3.6 | 2.6, 2.7, 3.3 | 2.2, 2.3, 2.7 | 5.4, 6.8, 7.0 |
| `CS.GET`, 50 connections | 43, 54, 57 | 38, 39, 45 | 15, 16, 18 | |
| `SET`, 50 connections | 105, 111, 113 | 95, 101, 104 | 87, 94, 103 | 11, 17, 17 |

The first row is within the noise: two earlier runs gave 16 and 21 before, and 15 after. Its profile is 60% kernel.
That of a `SET` is flat: the reply 17%, its flight 22%, starting that 13%, growing stacks 7% and the runtime's monitor 7%. Writes were left as they are.

Go clients' answers grew a new frame for each batch of over 8 KiB. Reusing those, and each request's own memory, took a pipelined get under TLS from 6.9 to 3.7 µs, a multi-get of 20 from 84 to 61, and a page from 53 to 18.

## The price

A command behind a fetch waits for it, for up to 10 ms. A read of a shard that is down fails 0.4 s later. A value that outgrows its connection's room is read twice.

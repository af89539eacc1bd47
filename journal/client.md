# Coalescing and hedging in the client

All figures come from the benchmarks in `internal/net/route`, against fake nodes that answer at once over
loopback, on a shared 32-vCPU AMD EPYC VM. They show the client's part only.

## When should a read wait for company?

A frame costs a node about 30 µs and a request about 1 µs (the design's estimates). A follower in the
slice gets 5,000 reads/s, so a frame for each would take 15% of a core, three times the node's whole
allowance. But a caller that waits for each answer loses all the time that its request is held.

Four rules were built; the three losers are in commit 095f24b. Ranges cover three runs.

| Rule | Open loop, 5,000/s: frames/s | p50 ms | p99 ms | 1 caller, µs a read | 4 callers | 32 callers |
|---|---|---|---|---|---|---|
| Never hold; pack what queues while the writer wakes | 2,808-2,988 | 0.21-0.23 | 0.5-3.5 | 46-47 | 12-13 | 2.7-3.1 |
| Always 0.9 ms between frames | 883-902 | 0.68-0.74 | 1.3-1.5 | 1,220-1,238 | 295-310 | 40-42 |
| That gap whenever reads overlap | 880-892 | 0.68-0.73 | 1.3-2.1 | 39-50 | 291-321 | 37-39 |
| That gap while the arrival rate survives it | 932-939 | 0.69-0.74 | 1.4-1.5 | 49-50 | 12-14 | 3.3-3.5 |

Overlap spares a single caller, but slows four callers 25 times: a few closed loops look just like an open
one until they are held. So the chosen rule experiments. It holds for 8 ms, compares the arrivals with the
rate before, and if they fell, rests for a time that doubles up to 4 s. It does not try at all while frames
are rare, or already hold eight reads.

It costs an open loop 0.5 ms at the median for a third of the frames. The 32-caller column is about 15%
worse than never holding, although no trial starts at that frame size; the cause was not looked for. Nagle's
rule, one frame in flight, was not built: with a 47 µs round trip and 200 µs between reads it would seldom
hold anything. Writes are never held, since the primary batches them at its fsync.

A read allocates nothing in the router. With 256 in flight, client and fake node together take 1.6 µs a read.

## Leaving a follower

The obvious rule is to leave a follower that refuses. It was rejected on reasoning: in a long failover every
copy of a shard refuses alike, and each client would walk through all the regions and end on the members.
Instead a client moves only to a node that has just served a read that its own follower did not. The same
rule covers hedges, so a frozen follower delays one batch of reads and no more. It returns by sending a spare
copy of a real read to the better node, so no caller pays for a failed return.

The hedge delay is a fixed 15 ms plus one and a half round trips. That is above the 10 ms target for p99.9,
and leaves room for a second hedge within the 50 ms allowed in a failure. An adaptive delay was not built.

With the fault halfway through each of three one-second runs, no read failed:

| Reads/s | Follower killed: p99.9 ms | Follower frozen: p99.9 ms |
|---|---|---|
| 500 | 2.5 | 16.6 |
| 5,000 | 2.1 | 15.8 |
| 100,000 | 2.6 | 17.5 |

One mistake: a retry after `OVERLOADED` was first charged to the budget twice, when refused and when sent. With
the budget nearly empty, a read paid the first charge and then sat waiting for the second, just when it should
have been shed. The overload test hung on it.

## Finding the new primary

One search for each suspect primary asks its secondaries about all its shards: every 8 ms for the first second
after a connection ends, and otherwise every 50 ms. From a takeover to the end of a waiting write, the worst of
20 runs was 9 ms after a kill and 51 ms after a freeze. A slow write is not sent again to the same primary, since
that could not finish it sooner and would add load where it hurts most.

## Order

The router does not order concurrent writes. To keep them in order across a retry, it would have to hold each
until the one before had ended, or the primary would need sequence numbers. A caller that needs order can do the
first itself, and then nobody else pays for it.

## Where the client's time goes

A profile of the slice's generator, 4.3 cores for 315,000 reads/s through 60 routers:

| Share | Work |
|---|---|
| 32% | Sending frames. Two thirds of that wakes the node's core, which on loopback is charged to the sender. |
| 23% | The router's own work: `Submit`, packing, decoding, matching answers, sessions |
| 21% | The generator's drawing and checking |
| 18% | The scheduler |
| 6% | Receiving frames |

So more than half is paid for each frame, and only fewer frames would remove it. The router's part is mostly cache misses, because
the caller, the writer and the reader each touch a call from another core. A table indexed by the call's number replaced the map, and
a frame's calls are fetched together. In alternating runs of `cascade bench --slice --keys 60000 --duration 8s`, the generator went from
3.76, 4.01 and 3.78 cores to 3.55, 3.56 and 3.67. Read p99 was 1.36 to 1.44 ms in all six.

Not built: sending from the caller's goroutine when a frame is due. It would save a wake-up for each frame, but a caller would pay
20 µs now and then, and the frame would wait for the next read as well as for its gap.

## Reads outside the session

`NoSession` is off by default, because the order of reads is a promise. It spares a read the wait for a copy that is behind the session. That gain was not measured.

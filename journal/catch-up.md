# Catching up without slowing anyone

Figures are from the slice in six emulated regions, on 18 vCPUs of a 32-vCPU AMD EPYC virtual machine, with one region cut off
for 60 s. [Later drills](figures-of-earlier-builds.md#a-follower) have newer ones.

## Problem

While the region healed, write p99 rose from 70 ms to 204, 108 and, in a third run, 94 ms. There were two suspects. Ten nodes
replay 250,000 entries each on the same machine as everything else. And the donor is a secondary, which read 512 KB of log in
each step: about 1,800 entries, each with a system call of its own, since a shard's entries lie scattered in the shared log.

The third run told them apart. Other regions' lag, which shares the machine but need not pass the donor, rose only from 77 to 81 ms.
Writes all wait for the donor. In the first two runs that lag rose by up to a third, so there the machine was probably short as well.

## Options

| Option | Verdict |
|---|---|
| Read the log on another goroutine | Frees the lock, but puts asynchronous reads, and their races with trimming and cuts, into the pure core. Not built. |
| Catch up from a follower in a third region | Spares the members, but needs a rank between regions to rule out cycles. Not built. |
| Short steps: charge each entry 512 bytes more, pump twice as often, and give a member half the budget | Chosen. A member's step reads about 200 small entries. What commits meanwhile is free, so a child always gains. |

Healing takes two to three times as long for it, which the target of 10 s allows.

## A narrow long link

On real machines two secondaries were evicted as silent while they sent a backlog. The simulator does the same once a node's long
links share one queue of 2 MB/s: the budget was 130 MB/s, and pings waited behind it. A member now starts at 1/32 of its budget,
and grows by 30% while its pings to the child show no queue. At 50 ms of queue it nearly stops, and goes on with a third.
Halving once each round trip, without the stop, left a standing queue, and the member was evicted as slow.
A busy member at first [took its own late steps for such a queue](bugs/busy-member-starves-catch-up.md).

## What the slow start broke

The first version (d015039) passed every story, and on the slice it took 32 and 28 s to heal, sent the backlog five times, and
shed 6,681 writes. The stories had one shard. With 86 taking turns, a shard saw no progress for over a second, so each follower gave
up on its head and attached to the member itself. That divided the budget again, and the primary took the crowd for lagging followers.
The old rate had only hidden this, and a narrow link would have shown it.

- A follower now judges progress for its node as a whole: the sum of its gaps must fall by more than three times its square root.
- After a cut of over 5 s, those below the head wait 2 s more, since the head must first open its connections.
- The head waits 300 ms after the first answer. It used to take the nearest member, even the primary, and move back later.
- A backlog of up to 256 entries comes on the live lane. That now counts as catching up too, and not as a parent that holds things back.

The slow start also met a hot shard. After a head's stall in six regions, 85 shards resumed at once and one 450 ms later, for a lag
of 1,192 ms. It was over 256 entries behind, so it counted as a backlog. A child that lacks at most 1.5 s of the log now stays on the live lane.

# Fewer and cheaper hops from commit to reader

**Problem.** On one machine, lag is the time that a commit takes through primary, secondary, head, parent and leaf. Each hop wakes a sleeping
processor, about 100 µs in a VM, and a parent's eight sends go one after another at 15 to 35 µs each. A reader who has just heard of the write
needs only two hops to get there.

## Kept: no head beside the secondaries

The head exists so that the stream crosses a long link once. In the secondaries' own region it was only a hop. Its children now attach to those
secondaries and share them (`cd63276`), and keep the head as their next choice, so a region that loses its members still fetches once. It
applies to regions of more than twice the fanout, and not to a narrow `--fanout`, which is how a deep tree is built on purpose. It was not
measured apart from [the work on caches](cold-caches.md). Together they took polled lag p50 on the slice from 1.12-1.33 ms to 0.81-0.99 ms, and p99
from 2.93-3.58 ms to 2.01-3.86 ms (four and six runs of `go -C peers run . --case slice`).

The price: nine followers move at a failover, where one did.

## Kept: a leaf sleeps through its feed

Nobody needs an entry on a leaf until a read comes. So a leaf sets `SO_RCVLOWAT` on its parent's connection, and each batch of reads first takes
what has arrived (`e86b5d3`). The parent's send wakes nobody, so its later children get theirs sooner. A read can no longer overtake a frame that
is already in the socket. A tick, 32 KiB, or a read that must wait ends the sleep.

Three alternating runs of `cascade bench --slice --keys 100000 --duration 8s`, alone on a 32-vCPU EPYC VM whose host was busy in the first.

| | Excess lag p50, ms | p99 | Read p50 | Server cores |
|---|---|---|---|---|
| Woken, fanout 8 | 0.46, 0.42, 0.44 | 2.11, 1.34, 1.44 | 0.85, 0.84, 0.84 | 7.78, 7.29, 7.39 |
| **Asleep, fanout 8** | 0.37, 0.31, 0.32 | 2.80, 1.28, 1.34 | 0.97, 0.88, 0.88 | 7.46, 7.20, 7.30 |
| Woken, fanout 16 | 0.53, 0.56, 0.54 | 1.93, 1.74, 1.68 | 0.86, 0.84, 0.85 | 7.51, 7.50, 7.57 |
| Asleep, fanout 16 | 0.41, 0.36, 0.35 | 1.67, 1.46, 1.53 | 0.90, 0.88, 0.87 | 7.38, 7.22, 7.05 |

The median falls by a quarter. The gains in p99 and in cores are inside the noise, and a read pays 0.04 ms for the entries that it applies.
I had expected 6% of the cores, and a wider tree to win once sends were cheap. Neither happened. An unread leaf also shows a few
milliseconds of lag on the dashboard that no reader would see, so it [stays awake while somebody watches](problems.md).

## Built and removed: secondaries that commit between them

A secondary hears of a commit one trip after the primary. In `131ab56`, a primary with no joiner offers what it has fsynced, the secondaries tell
each other what they have, and whoever first knows of all three fsyncs commits. Three clauses are needed: a joiner must hold what was
offered, no proof may pass it by, and an answer to a round must repeat what was synced before a change of epoch.

Both at once on 14 overloaded cores, 33 nodes, 8 s, so only the medians mean anything:

| | Excess lag p50, ms | Server cores |
|---|---|---|
| One region, the primary decides | 0.91, 0.78 | 2.08, 2.16 |
| One region, shared | 0.70, 0.42 | 2.13, 2.24 |
| Six regions, the primary decides | 1.18 | 1.79 |
| Six regions, shared | 0.61 | 1.90 |

The larger gain is one that the benchmark cannot see, since its probe starts in the primary's region. By the round trips in `regions.json`, with the primary
in us-east, the far secondary would commit 31 ms *before* the acknowledgement, and the farthest region would have a write 54 ms after it instead of 108 ms.

It was removed because of that "before". P2 says that a follower never shows an unconfirmed write, and confirmed means committed by the primary. The write
would be on all three disks and could never be discarded, so no client could tell it from a slow reply. But three stories of the simulator hold back an
acknowledgement and require that no copy shows the write, and they failed. That is a change to a promise, and not a tuning. If P2 is ever restated as "on
every member's disk", this is the largest gain left for the real lag. It was not soaked in the simulator, and two stories about timing also failed with it.

## Built and removed: compression between regions

`9ecc213` packs far frames with S2. Seven nodes in six regions, the Murmur mix at 4,200 writes/s for 15 s with TLS, both at once, three runs:

| | All bytes on the network, MB | Server cores |
|---|---|---|
| Plain frames | 384, 388, 385 | 1.20, 1.11, 1.18 |
| Packed | 301, 297, 296 | 1.24, 1.13, 1.19 |

That is 23% fewer bytes for 2% more CPU, with values whose second half is one repeated sentence. But a frame mixes different users' values, so under
TLS its length would tell a writer how much of a guess matched someone else's data. That is no default for a messaging app.

## Tried: no tree at all

With leaves asleep, a send wakes nobody, so the members might feed all sixty themselves. A throwaway build, three alternating runs of
`cascade bench --slice --keys 100000 --duration 6s` on 14 vCPUs:

| | Excess lag p50, ms | p99 | Server cores |
|---|---|---|---|
| **Two levels, fanout 8** | 0.22, 0.16, 0.17 | 1.10, 0.79, 0.77 | 3.87, 3.67, 3.82 |
| Each secondary feeds 30 | 0.19, 0.15, 0.15 | 0.87, 0.74, 0.80 | 3.66, 3.70, 3.27 |
| Each member feeds 20 | 0.09, 0.12, 0.10 | 0.66, 0.94, 0.68 | 3.49, 3.80, 3.64 |

The p99 is within the noise. The last row's median is lower partly because the primary answers later. Every follower would move at a failover, and a region
of ten nodes, which is what six regions have, gains nothing.

## Not built

| Option | Why not |
|---|---|
| The primary feeds the first level itself | Nine more sends would delay either its answers or the tree. By the costs above, the last leaf gains about 50 µs. |
| A leaf applies only when a read names a changed key | Under Zipf 0.99 the hottest key is both written and read every 4 ms. |
| Secondaries spin while a commit is due | About 0.14 cores for 100 µs, and only where processors sleep. |

# A pooled crowd, and a quick preload

## The problem

The run at full size failed partly because its generators fell behind. About 60% of their time went to the hop from thin clients to gateways, which no node sees. Each generator also used only one group, where real clients use all.
And storing 60,000 users took over two minutes, at a fixed 2 MB/s a group.

## Options

The figures are of one generator with 62,500 reads and 833 writes a second and 83 clients, against 13 nodes with TLS, on 32 virtual processors. They include the gateway. The aim was 10 µs, from 27 on another machine.

| Generator | µs a read | Read p99, ms |
|---|---|---|
| Busy clients, and a crowd that makes a fifth of the reads through a gateway | 53, 51, 46 | 3.8, 3.5, 3.2 |
| **99% of all requests start in stand-ins for gateways, with reads on a beat of 3 ms** | 15.7, 13.8, 13.5 | 7.4, 5.6, 5.1 |
| Also clients in runs of eight reads, users drawn ahead, and a call's key beside it | 13.9 | 5.7 |

So the aim is missed, although the cost fell to under a third. The third row halved the drawing's share of a profile on a busy machine, gained nothing on the quiet one, and was taken out again.
One thread in place of two saved 5 to 22% on the busy machine, and made p99 1.5 to 2.3 times as long, so there are two. The profile is otherwise flat: up to a quarter is in the kernel, and much of the rest looks like misses of the cache after each sleep.
Bypassing the router might reach the aim, but would no longer test the client.

With the third row's changes, two generators on four groups took 17.8, 18.0 and 16.5 µs. Nine on 47 groups, with 562,500 reads a second, took 14.6 µs, but filled the machine: read p99 was 225 ms.

A later look found no large part to remove. Generator and gateway had two processors of a shared machine, with 62,500 reads a second.

| Load | µs a read | The gateway's part |
|---|---|---|
| Four groups in eight streams, while the machine was quiet | 8.3 | 1.0 |
| 16 groups in 16 streams, as at full size, while it was busy | 15.2 to 16.5 in six runs | 1.4 to 1.9 |
| The same with `--pooled 0.998` | 13.2 | 0.6 |
| The same with the heap on huge pages, which was not kept | 14.6, 14.9 | 1.6, 1.7 |
| 47 groups, three generators of 80 streams each, on five processors of another machine whose host took much | 22, 22 | 1.4, 1.6 |

System calls are 23% of the profile, and no other function has 4%. So the cost goes by the frames, and by what the neighbours do to the caches.

Stand-ins share a session on top of each client's own, as a gateway does, so their reads wait where a gateway's would. They merge no reads: a generator has few users, whose hottest would be far hotter than a real site's.

## What failed

- **A lock that kept frames back during a beat.** A late stream took it again at once, so each drawing let one frame out, and the generator never recovered. A channel now releases all frames together.
- **At most two beats in a drawing.** Frames then could not grow when the generator was late, and it stayed 7 s behind. It now takes up to eight.
- **The least busy follower of each second.** Turns make that low at light loads, although every follower gets its share. A stage is now judged as a whole.

## The preload

The fixed pace kept generators from filling the long links together. A window does that too, and costs no time where there is room: 4 MB a group may be on its way, and the slowest copy may be 16 MB behind.
The check for other programs' keys no longer waits for the primary. Six generators stored 60,000 users on 63 nodes in six emulated regions in 39 to 56 s, in one run on those 32 processors. The old pace needs 125 s.
Larger rounds were not tried. Every row goes to 63 copies, which by estimate kept about half of the machine busy.

At full size a generator has 1,400 shards and rounds of 1.7 MB, so in the users' own order nearly each took a batch of her own: 18,430 for 20,367 users. In shuffled runs of 16 that share a shard, they take 1,949.
The 50 rounds do not depend on the number of groups. On 16 groups of four nodes, 20,000 users took 4 to 5 s either way, and the preload of 47 full groups has not been run.

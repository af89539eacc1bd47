# Under a crowd, writes come back late after a region is cut

Status: open.

The project's runs on separate machines found gaps of 17 to 30 s under a crowd, after a region went deaf, mute or was cut off. The tester of histories also saw a median of 25 s with no crowd,
with 86 shards and a timeout of 1 s.

The second case is fixed. Clients learned the new primary one shard at a time, and the [search](../finding-the-way.md) now moves all shards at once, in 4 to 5 s.

The first remains where processor time is short. A whole region's clients must shake hands with nodes elsewhere, while a new sync set is recruited and a backlog drains. With 24 nodes on two
cores and 300 clients, only 10% of writes were answered within a second 10 s after the cut. On twelve cores all were, and since the primary [shares its steps](crowd-on-scant-processors.md), three were enough in one run. There is no run on separate machines since.

Two more causes are fixed: the new primary [waited again for its deaf predecessor](silent-member-excused-again.md), and every follower that the crowd tried [opened bundles](k20-crowd-after-power-loss.md).
On two processors, the new sync set was whole only 14 to 20 s after the cut in three traced runs of six before the first fix. With both it took 6.5 to 8.3 s, in four runs of four, which also had the narrow lanes that were left out.
The backlog then took until 14 to 18 s after the cut in three of those, and longer in the fourth, since the usual load [nearly fills those processors](k34-crowd-after-members-stop.md).

Since nodes [take turns](../full-machines.md), writes are usually in time again 5 to 7 s after the cut. On a slow host the test still showed the bug in three runs of four. In two traced slow runs, the takeover came after 5.6 s,
which is the whole [wait for a busy member](../busy-members.md), and the deaf secondary was evicted only after 9 to 10 s.

Of six later runs, only one showed the bug. The host was so busy then that the whole test took twice as long as usual. That run was not traced, and no rule was changed for it.

A deaf member now [gets no such wait](../deaf-or-busy.md). With 44% of the two processors taken, the bug showed in four runs of five before, with 3 to 50% of writes in time. It showed in one of six after, with 96%.

`TestCrowdIsServedWhileThePrimariesRegionIsDeaf` shows it, and is expected to fail.

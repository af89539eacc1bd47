# A node that has just been given a shard can count as a lost disk

Status: a limit, which [the guarantees state](../../docs/guarantees.md#when-a-loss-must-be-accepted-for-nothing).

**Found by** the tester of the operator's tools, in random runs that wiped a node when the power and the control store were lost.

**How it shows.** `cascade recover` asks for `--accept-loss`, and names a node that has its own disk, often with a full copy. It takes two such nodes, or one beside a disk that is really lost.
The flag then promotes the longest log, so it loses nothing if every node runs and at most one has lost its disk.

**Cause.** A node that has ever freed a copy or had another folder must show that a new copy is complete. It can do so only once the copy has had a proof and that is saved. Until then there are four gaps.

| The node | What blames it | Shown |
|---|---|---|
| It has seen an earlier rebuild. | Each copy that it opens empty is marked as refilled, also long after that rebuild. The mark's end is saved up to 2 s after the proof. | A follower was drained and brought back. It was blamed in 8 of 10 stops within 1 s of its first read. |
| It was emptied. | Its folder is recorded as caught up about 0.1 s after the last proof. | It was blamed in 4 of 4 stops at its first read, and in none of 6 from 0.2 s on. |
| It was once the shard's member from another folder. | Its new copy has no proof from after that seat, so the folder looks like one that it had left. This holds while it is still arriving, too. | In two random runs. |
| Its copy is still empty. | The rebuild's layout no longer shows it [arriving](merged-nodes-count-as-lost-disks.md), because the group needed it before the store was lost. In a cluster that is not wholly upgraded, the planner can also end that during the rebuild. | By reading. |

**Options.** These two were not built, since each weakens a guard against [a real loss](stale-layout-refills-freed-copies.md), and the bug itself loses nothing.

- Saving the seats sooner only shortens the first gap. It would also put the record on the disk before a follower's log more often, and after a power loss a copy would then claim a proof that it no longer holds.
- Marking a copy only while a rebuild is unfinished would close the first gap. But a node that slept through a rebuild from a stale layout would then refill its freed copy unmarked, and an earlier release drops the layout's sign that a rebuild is unfinished.

**The second and third gaps are forced,** though not their length. In another run, an accepted loss promotes the two nodes while the members are stopped, and they confirm writes alone. They lose their folders with the store, start empty, and copy the shard from the returning members. Until a proof is saved, their folders show no more in the first run than in that one.

**What is fixed.** From feature level 4, a folder lists the shards that it has freed. For every other shard it counts as one that has freed nothing, as a new node's does. That closes the first and fourth gaps after moves and merges of other shards. `TestNewCopiesCountOnNodesThatHaveFreedOnlyOtherShards` and `TestAFolderListsItsFreedShardsOnlyIfItKnowsThemAll` show it.

They stay open for a node that gets back a shard which it once freed, or that freed any before level 4. I meant to record the layout that took the shard, and to trust the node under any later one. That is unsafe: a move can be called off and begun again while the node hears only of its first start, and a rebuild from the layout between would take its refilled copy for complete.

**The folders cannot settle those either.** Take that called-off move. The members hear that it is off, and stop. The two nodes have heard only of its start, and an accepted loss promotes them. They confirm writes, the move begins again, and they free their copies on a proof from the new group.
Only then does the layout between reach them, and they open empty copies. The power, the store and the new group are lost. The folders that answer are those of two nodes that have just got the shard back, and the writes are in none of them.

| Option | Why it was not built |
|---|---|
| Record the commit at which a copy was freed, and count the copy once some log reaches that | A surplus copy can reach it, and still lack what the new group wrote later. The record would have to name that group too, and the two forced gaps would keep the advice in any case. |
| Count such copies once `--no-other-nodes` is given, which is false in that run | An operator knows of accepted losses, and not where the planner has moved a shard. Today a wrong word about a move [drops nothing](stale-layout-refills-freed-copies.md). |

A second reader checked the called-off move on paper, and found that run possible: each node takes its layouts in order. No test plays it. It shows only that today's folders are alike in both runs. With the record of the first option they would differ, so this gap is a choice, and the other two are forced.

**Test.** `TestNodesWithNewCopiesHaveLostNoDisk` is expected to fail.

# Moving shards: the planner states, primaries act, and a node frees a copy only on a proof

## Problem

Shards must move between groups under load, with three members throughout, while the planner, the store or any node
may die and layouts reach nodes seconds apart. The one step that cannot be undone is freeing a copy.

## When may a node free a copy?

"When the layout no longer lists it" loses data. A primary on an older layout can recruit that node after the planner
has looked, and an acknowledgement can arrive after the copy is gone. The node is then a verified member with an empty log.

| Option | Verdict |
|---|---|
| Draw a new boot before freeing | Safe, but it ends the node's roles in every other shard, for each move. |
| Make each swap conditional on the layout's version | Keeps members among the holders in the store. But a node that is slow to take layouts can be recruited under version 7 and then obey version 6. |
| Wait a while after the move | A promise would rest on time. |
| **Free on a proof that is newer than the copy's last acknowledgement (S11)** | Chosen. A round waits for every member and counted joiner, so such a proof shows that the primary waits for no run of this node. It needs no new message, since an offer carries the proof, and nothing from the planner. |

Only the last was built. It has one hole, a joiner whose old answer is still on its way. So a primary proposes a joiner
only if its last answer is to a round as new as the newest proof, and takes its position from that answer alone.

Because safety does not rest on the planner, a quarter of the simulator's reshaping runs give it false reports: every
copy serves, and every sync set is as planned. Breaking the rule on purpose loses a committed entry at seed 5 if a node
frees whenever the layout says so, and at seed 8 if it also checks that its config does not list it. Without the joiner's
clause, 659 seeds found nothing, so a scripted test covers that.

The log is emptied and synced before the state. In the other order, a crash between the two would look like damage.

## Other choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do orders and stages live? | In the layout, so a planner has no memory, `status` needs no store, and a rebuilt store keeps them. | Keys of their own: a second thing to rebuild and keep in step. |
| How does the planner learn of progress? | It asks the nodes, about 100 a second. | Reports through etcd: as many consensus writes, on the failover path's store. |
| The tree during a move | One for each group. | One heap over both: every new node would change its parent when the move ends. |
| Telling 3,000 nodes | The store holds the last change beside the layout. Adding a 48th group took 46 layouts, and a step of its moves was at most 629 bytes. Applying one takes 0.15 ms. A node saves only those that concern it. | The whole layout: 472 KB to parse and fsync on every node, for each step. |
| What does a drain leave? | Nothing. | A hidden follower, which makes undoing free. But the node would not be empty, and a restart needs no drain. |

`go test ./internal/placement -run - -bench 'Grow|Apply|Rest' -cpu 2` gives those figures, and 10 ms for a planner's round at
that size, which it makes once a second at rest.

## What doubling costs

`BenchmarkDoubling` in `internal/lab/bench/drill`, from 21 nodes to 42 on 18 cores, with other work on the machine and its
disk. One run each. Figures are p99 in ms, before and during the moves.

| Build | Disk | Reads | Writes | Failed |
|---|---|---|---|---|
| Unpaced; clients learn of a move when refused | real | 1.21, 2.92 | 11.9, 17.0 | 0 |
| Clients also ask every second | memory | 1.22, 1.95 | 3.93, 6.33 | 0 |
| Paced at 16 MiB/s | memory | 1.18, 1.30 | 3.83, 5.49 | 79 |
| Arriving copies are not counted as lagging | real | 1.22, 1.41 | 4.25, 7.21 | 0 |

With log replay, at 8 MiB/s write p99 rose by 41, 64 and 64%, and at 4 MiB/s by 35 and
38%, so that was the default for a time. Why writes feel it more than reads was not established; all nodes shared one disk.

From 9 nodes, the first build gave 1.16, 1.25 and 4.44, 7.56, and the fourth 1.14, 1.22 and 6.62, 6.30.

Asking every second cut the slowest read from 246 to 63 ms: before, all of a shard's readers were refused at once. The 79
failures were a surprise. Paced copies lag on purpose, they were most of the shard's followers, and so the primary shed writes.

## Snapshots instead of replay

`verify --scenario interrupted-move`, with `cascade bench` writing a million keys and then 4,200 a second beside it, missed its
minute. New copies replayed the whole log, a parent's children shared one rate, and each entry was charged 512 bytes more.

| Build | That scenario | Doubling 21 nodes takes |
|---|---|---|
| Replay, with 4 MiB/s shared by the children | Missed, while shards were copying | 122 s |
| Each child has the rate, and newcomers are paced (bb72452) | Missed, while newcomers were copying | |
| Snapshots (3096c56), at 8 MiB/s | Missed likewise | 68 s |
| The same at 16 MiB/s | Passed; its slowest round took 46 s | 53 and 54 s |

One run of the scenario each, on a busy machine. So the limit is a matter of bytes over rate, and 4 MiB/s would have given a
node six hours for a group's 86 GB. So 16 MiB/s became the default.

Write p99 during those two doublings was 54 and 16 ms. A quiet node runs on one processor, and the donor is a secondary, so commits
could wait behind the chunks that it read. With a processor for each snapshot (3ce3fe5) it was 8.7 ms. Other work on those
cores varied, so this does not isolate the cause. [Later runs](figures-of-earlier-builds.md#doubling-and-restarting) have more.

At 16 MiB/s write p99 rose by 73 to 99% on one machine, so the default went back to 4 MiB/s. It then rose by 32, 52 and 42%.

## What delayed writes, and what slowed a move

A trace of every write was laid beside every long step, flush, install and saved layout on all 42 nodes.

| Found | Change |
|---|---|
| Most slow writes fell in the first 20 s. A log of under 4,096 entries was replayed, and the preload's entries are large. The new nodes' steps took 30 to 70 ms, and some of those nodes were members by then. | Every new copy is a snapshot. |
| Each level of the new tree waited for the one above, and a donor has four places for eight children. | The old group's followers are the donors (ededd8a). The doubling takes 62 s, not 91. |
| A paced replay was charged 512 bytes more for each entry, so entries of 1 KB came at two thirds of the rate. A test had been given larger entries, which hid it. | The pace counts bytes alone. |
| All nodes now took each step together. | Each waits a random moment first (a7fb86b). With 18 nodes on 8 vCPUs, write p99 was 11.2 and 10.3 ms without that, and 8.97 and 9.10 with it. At 16 MiB/s it was 38.1 and 10.5. |
| 16 nodes would finish a snapshot within 0.1 s, each with over a megabyte to sync, and commits stalled for 20 to 40 ms. | A snapshot is written back as it arrives (b58cee7). Write p99 went from 8.27 ms to 5.50, 5.91 and 5.93. Other work used the disk in the first of these runs only, so this does not isolate the cause. |

On separate machines none of this showed in p99: the build from before went from 8.02 to 9.84 ms, in 99 s. The docs' runs there are
of ededd8a, before the last two changes. Two groups alone raise p99 by about a tenth there.

Taking the snapshot from one node and the log after it from another would fail for large shards: a gigabyte takes longer than
a busy log lasts, and only the donor holds its log back. So the donor is the first parent too. The simulator then found a copy that stayed with
a donor which had freed the shard (seed 1126), and a node that chose itself (1563).

At 4 MiB/s, 21 nodes doubled in 62 s and write p99 rose by 23, 37 and 24%. At 16 the aim was met on separate machines and on 32 cores, but missed by far on 18.
At 4, `faulty-move` [missed its minute](#how-long-a-change-may-take) after about 4.5 minutes. The default is now 8. A merge copies one and a half
times the data. Letting a closing group keep its copies would save a third at best, and nothing where the log is trimmed before the merge
ends. Feeding those copies meanwhile needs a node in two groups. Neither was built.

## How long a change may take

`verify` gave every change a minute, whatever there was to copy. In `faulty-move --duration 5m --seed 1` a merge missed that, though
the nodes' byte counters rose by 4 MiB/s during each copy. In `4c4ba67` the data was measured before the change. What the rate could copy in a minute
still got a minute. More got its bytes over the rate, a tenth for the writes meanwhile, and 5 s for each move.

The size of the folders would have been far too kind: a log of 256 MiB is mostly freed copies and padding. So `verify` opened a copy of each
node's log in memory, and counted the entries. That delayed each change by a second or two.

| Run, at 4 MiB/s | MiB measured | Limit | Took |
|---|---|---|---|
| One merge of `grow`, with 100 MiB of extra rows | 268 | 94 s | 87 s |
| The same, in a build that copies at half the rate | 274 | 96 s | Over 156 s: fails |
| The last merge of `faulty-move --duration 5m --seed 1` | 202 | 60 s | About 71 s: fails |

**So that command still failed.** Its data fits the minute at the rate, in 51 s. But the switches take about 3 s each, and the writes
meanwhile add a tenth or more. A merge of roughly 170 to 240 MiB can thus miss its minute while it keeps the rate, and a long run passes through
those sizes. The longer limit for all sizes would have allowed 76 s. It was not taken, since it would pass runs that used to fail.

In that merge one of two newcomers that were watched also copied nothing for 3 s and for 1 s, when it began to take its shards from the other.
The cause is not known. The other never paused, and was 5 s late too.

That check was removed. It was looser than the minute for large changes, and took its limit from the product's own logs. The default rate was doubled instead, since both 4 and
16 MiB/s had met the aim for a doubling. At 8 the command passes within the plain minute, with a merge of 192 MiB, and so does a run of ten minutes, with 347. Those runs shared
their cores. This moves the size at which the minute is missed, to about 400 MiB, and does not remove it. The price may be a thinner margin for a doubling: one run of three rose by 49%.

## A disk that fills

A move away starts at half of the spare room that a move toward a disk needs, so nothing goes back and forth. It stops when data is
under half of what fills the disk. Otherwise one runaway file on one node would empty a group of 63 onto the others.

## A change feed that is behind a move

A new copy's log began at its snapshot, so a `Watch` from before that got `TRIMMED` once the old nodes had freed theirs.

| Option | Verdict |
|---|---|
| Switch only when the feeds in progress have passed the snapshot | Nodes do not know of a reader that is between two requests, or stopped at a checkpoint. |
| Old nodes keep their copies for a while | Delays every drain, and the time is a guess. |
| **Send the donor's log after the snapshot** | Chosen, and the only one built. It is appended and never applied, and T7 already keeps a log that passes through the state. It adds at most a log's 256 MiB to all of a group's shards. |

If that transfer fails, it [goes on from another source](bugs/donor-restart-drops-the-past.md), and the copy goes on without it only once all have failed. A donor's own log [may be short](bugs/move-takes-short-log.md).

## Size and load, on real processes

Six nodes and eight shards, left alone. With 600 MB in one shard, or with 60,000 reads/s on one key, two groups went from
four shards each to three and five, once the planner had watched for its ten minutes. With two sync sets in one group nothing
used to move. Now a shard changed its primary a minute after that.

## Wrong guesses

- That a paced node may fetch four snapshots at once. It held all of its donor's places, so siblings were served one after
  another. One at a time, four shards of 56 MB reached six nodes in 58 s instead of 115.
- That a node which refuses a backup's read has failed. After a move all the old holders refuse that shard, and a backup then
  ranked them all alike for their other shards, members too.
- That a weighted mean over 10 minutes is calm enough. On real machines it moved a shard after a hot spell of 20 s, five
  after a change of planner, and about ten while a region was cut off. Samples are now capped, a new planner moves only
  toward fewer shards, and nothing starts while a tenth of the nodes are silent.
- That a new planner's first sample is as good as any. One that started during a bulk load kept that skew for minutes, and left two
  groups at three shards and five (seed 3 of the scenario above). In its first ten minutes a planner now forgets load faster than it learns it.
- That a group that is short of hosts can always close. If every group is, each waits for another. A model found this, and
  the simulator found its twin: a member from outside the group stayed for ever if the planned one was drained.
- The simulator's operator accepted a loss while the old primary was only frozen. On waking, that primary confirmed a write
  of the abandoned generation, from acknowledgements in its socket. This is what `--members-stopped` rules out, so
  the operator now stops such a primary first.
- That a copy which serves is ready for the switch. It may lag by 5 s, and its new primary then throttles all of its shards.
  Splitting 40 nodes at 5,000 writes/s refused 14 writes. With a bound of 1 s on a moving copy it refused none (one run each).

## One node for each id

A second process with a node's id used to take its place, and the two then pulled their peers to and fro. But a node with
an empty or old folder must be able to take its own id back, also on another machine. So the folder cannot decide; only
whether the holder still runs.

| Option | Verdict |
|---|---|
| Dial the holder's address | A node that waits for the first layout greets nobody, and that is when ids collide most. A copy of a cluster would also find the original's nodes, and refuse to start. |
| An etcd lease for each node | 3,000 heartbeats on the failover path's store, and every restart after a crash waits for one to run out. |
| **A claim in the store, which the holder answers by storing its registration again** | Chosen, and the only one built. It costs an idle watch, and 3 s only when an address changes. A node exits only on a live answer, so a store that went back stops nobody. |

Its test found that peers kept their lanes to a frozen holder, so its successor never caught up. They now hang up when an address changes.

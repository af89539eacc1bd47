# How many disks a commit needs

## Problem

A primary dropped a lost member at once, or a far one after a second, and went on with the rest. With every far node silent it confirmed
951 writes within one region, and 900 were lost with that region. After every death of a member it also confirmed writes on two disks
for about 100 ms, beside healthy followers. The README promised three.

Rule S12 now decides which configs may commit, in one place (`syncset/spread.go`). The simulator checks it at each commit, from its own
knowledge of regions, links and disks.

## When no far node answers

| Option | Verdict |
|---|---|
| Drop the far member, refuse writes, and go on with proofs | Reads at home would go on. But the far member holds every confirmed write and could no longer take over. If the home region is the one that is cut off, two healthy regions stay without a primary. If it is then destroyed, an operator must accept a loss that never happened. Not built. |
| Keep the far member in the config | Chosen. The other regions take over by themselves: `TestS12TheSideWithTwoRegionsGoesOn`, and the scenario `silent-regions`. The price is that reads at home end after 5 s, since no proof can be made while a member that could take over is silent. |

No rule gives both without leases. So a cluster of two regions stops when it loses one, until `cascade one-region allow`.

I first took the planned sync set as the sign that a shard spans regions, as the old code did. The planner reseats a node that has been
silent for ten minutes, which would have lifted the rule with nobody's consent. A dead node now counts until an operator drains or
removes it, and stays in its group. The planner also formed groups within one region when far nodes were scarce, and now forms fewer.

## The third disk

On four hosts or more, [a later rule](never-two-disks.md) has replaced the concession below.

A faulty member stays until a joiner takes its place, so a repair takes one swap and not two. Two members commit only once every
other holder is ruled out: it answers no ping, has no copy, did not sync within a second, or still lags after 2.5 s.

My first version gave up on the whole search after 2.5 s. That would commit on two disks beside a healthy follower, whenever three bad
ones ranked above it. Trying each for a second would take a minute. So the number invited at once grows with the square of the failures.

I also took a follower for one without a copy if the primary's log no longer reached back to it. The simulator's check failed on 3 of 1,861 seeds,
where that follower was only a moment behind. It now gets the same 2.5 s as any that lags.

The gap in commits in the simulator, as the median of nine seeds, in ms:

| Fault | Before | Three members (chosen) | A counted joiner is enough |
|---|---|---|---|
| The primary is killed, one region | 10 | 10 | 10 |
| The same, six regions | 128 | 129 | 129 |
| The far member is killed | 256 | 194 | 194 |
| The primary's region is cut off | 1,477 | 1,396 | 1,396 |

The last column commits one swap earlier, and was a change of one line that was never committed. It gained nothing there, and a joiner cannot
take over, so its disk would count for less than a member's.

The first build had a gap of 157 ms for a killed secondary. Two waits had been hidden while two disks were enough: a recruit's first
answer was noticed only at the next tick, and its first round was rejected with its first append. A lone survivor also found its two
joiners one after the other, and now proposes them together.

With real processes (12 nodes, 86 shards, 2,000 writes/s, eight kills of a primary, on a 32-vCPU machine with a load average near 60):

| Median, worst, in ms | Write gap | Three members |
|---|---|---|
| `99a3844` | 45, 74 | 160, 193 |
| With S12 | 70, 100 | 78, 116 |

Two habits had to go. Shards waited for the recruit that their neighbours had, and now do so only while a slow member still
acknowledges. And a slow member with no replacement was evicted. It now stays unless it takes over a second, since it can be reached.

## Hung disks

Slow meant far slower than the slowest of the others. Two hung disks hid each other, and nobody was compared during a failover or
before syncing the start entry. Comparing with the fastest would blame both secondaries for the primary's own uplink, so I did not build that.

A disk now hangs if it syncs nothing for 2 s. The evidence for another node is its answer to a round that was sent 2 s after the entries,
on the same lane, so a slow link cannot look like it. The same test covers a joiner, which a lone survivor used to wait for without end.
In `cascade verify` the longest gap was 2.7 s with two hung members, and 2.2 s with one that hung before a failover.

At first it was 4.2 s, because the waits came one after the other. With hung disks as a lasting fault, 2 of 594 random runs in the simulator
then let followers run out of proof. Now a hung primary replaces a hung secondary before it hands over, since its own rounds still give proofs.
And a joiner that has owed an fsync for 300 ms gets a rival. Comparing the two members' positions did not work: disks that hang 20 ms apart stop at different ones.

## Only empty nodes are left

A shard then waits for one snapshot. That one competed with every other empty node's for the survivor's four places and 200 MB/s, and
a newcomer took it at the pace of a move. It is now exempt from all three, and the survivor's other snapshots slow to 1 MiB/s meanwhile.

Five nodes held a million values of 1,000 bytes in 16 shards, and four were wiped. Each cell has two runs, on the same busy machine:

| | Until the last shard took a write, s | Until `cascade status` was healthy, s |
|---|---|---|
| `99a3844` | 8.6, 8.8 | 12.8, 13.0 |
| Now | 3.8, 3.8 | 12.2, 12.2 |

The gap could be made constant by a joiner that keeps only the log until its snapshot arrives. That joiner could not take over, so a write
would be confirmed while one disk held the shard. I did not build it.

## The simulator's seed 2373065070

The product was wrong. A misled planner had taken a shard from its only intact member before the shard had an entry. After a restart
nothing on that disk named the shard, so the node ignored the others' inquiries. No promise may rest on the planner, so a node now opens any
shard whose recovery lists one of its boots. With only that change the seed passes at `99a3844`.

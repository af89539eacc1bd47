# Restarting in waves

## The problem

The manual said to restart one node at a time. That took 39 s for 63 local processes with little data. At 5 s for each real node, 3,000 take four hours.

## Options

| Option | Verdict |
|---|---|
| One node of each group at a time | 63 steps, and more where a host has nodes of several groups. |
| One region at a time | It stops a primary and its near secondary together, and all of a region's readers. |
| One list of waves, printed at the start | Each member that stops gives its seat to a follower. Two of those can be in the same later wave. |
| Drain each wave first | A drained node frees its data, and copies it again. |
| Plan each wave from a fresh survey | Chosen. |

Every rule is a quota over some nodes, and hosts are added to a wave while all their quotas have room. The hosts in most quotas go first, since a sync set can give only one member to a wave.

## Knowing what is done

A start time would need a new field, which the old release lacks just when it is being upgraded, and clocks that agree. Every release tells its boot. So a file keeps the first boot seen of each node, and the last wave.
If a host of that wave has not restarted, it is named again and no other joins it, because a supervisor may be about to stop it.

A silent node of the last wave stops everything, since the new release may be the cause. Any other silent node only uses up its quotas. Among 3,000 nodes one is always down.

## Figures

`TestTheWavesDoNotGrowWithTheFleet` plays a restart on a model with the planner's real layouts, in six regions and groups of 63.

| Hosts | Nodes a host | Waves |
|---|---|---|
| 63 | 1 | 6 |
| 3,000 | 1 | 6 |
| 1,000 | 3 | 7 |
| 300 | 10 | 8 |

Planning for 3,000 nodes and 4,096 shards takes 0.22 s on a busy machine (`BenchmarkAdvance`), beside the survey. Real processes have been restarted this way only in two groups of eight.
Those took 4 or 5 waves in each of ten runs, and no request failed. The manual's loop also upgraded such a cluster from `3b92399` in 5 waves and about 20 s, with a longest write gap of 278 ms.

## The price

A quarter of a region's copies are away at once, so a cluster at its limit should not be restarted this way. A release that starts and then misbehaves reaches a fifth of the nodes in one step, so try it on one host first.
A failure between a survey and its wave can seat a node of that wave. That is the risk of any restart beside a failure, and costs time but no data.

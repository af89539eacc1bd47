# A paused follower made its clients shed reads

Status: fixed, for a cause that is inferred.

In [the second run on separate machines](../rig-runs.md), a machine with two followers paused for 8 s, and 185 reads in its region failed with `OVERLOADED`.
The reason was that of the client's own gate: "the shard answers more slowly than it is asked". No node was overloaded.

A gate took every late answer for a sign of a queue, even one that a second node gave at once after the read had waited for the first. Such answers were 15 ms late while clients had spare connections.
Since [hedges dial less](../after-an-outage.md), they can be late enough to count. I believe that this closed the gates there, but did not see it again with real processes on one machine.

A late answer now counts only if the read no longer waits for a node that it asked earlier. `TestReadsThatWaitedForAnotherNodeAreNoSignOfAQueue` covers the rule.
In that run, 7% of the region's reads also took over a second at first. This does not change that, and its cause is not established.

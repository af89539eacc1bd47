# Starved members kept their seats

Status: fixed.

**Found** on separate machines. Three primaries of 47 were on full machines, and shed up to nine tenths of their writes. Two handed over after 40 s, and got their shards back from the plan. The third had a starved far secondary too, and stayed for minutes.
On one machine, 40 spinning processes on the primary's processor show the same.

| Cause | Fix |
|---|---|
| A member [counts as busy when both others answer it late](../busy-members.md), so the calm one said that it was busy. | It pings three followers, and counts only their lateness as its own. If both others say that their machines are far fuller, it needs no follower. |
| Lateness cannot tell a machine's neighbours from a burst of requests, so a primary waited 40 s. | Nodes tell each other [how long their threads wait for a processor](../whose-load-it-is.md). A busy primary hands over after 3 s to a secondary on a far emptier machine. |
| Only the nearest secondary could take the shards. | The other one does, if the nearest is busy too. |
| Two starved secondaries excused each other. | They do not, while the primary keeps up. |
| The plan returned the shards to a node that kept up only because it had none. | It waits until that machine has had room for 10 s, or for [twice the usual calm](nice-job-keeps-a-shard-off-its-plan.md). Such a node is also a late choice of recruit. |

**Cost.** One new message, from feature level 4. A burst on a shared machine can move the shards once. Two saturated secondaries are now replaced as one always was, although their successors may fare no better.

**Limits.** [Where the kernel does not count the waits](unseen-starvation.md), the old waits remain.

**Tests.** `TestTwoStarvedMembersLeaveTheShardsToTheCalmOne`, and `internal/lab/sim/full_machine_test.go`.

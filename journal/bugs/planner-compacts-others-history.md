# The planner compacted other programs' history

Status: fixed.

**How it showed.** With `--etcd`, the planner compacted the store once half of its quota was in use, to keep it from [filling](k24-outside-etcd-fills.md). A compaction is of all keys, so another program's reads and watches of old revisions then failed.

| Option | Verdict |
|---|---|
| Never compact | An etcd that serves only Cascade, and has no automatic compaction, would fill again and block every failover. |
| Refuse to start in an etcd that has other keys | It stops clusters that share a well-kept etcd, and misses a program that comes later. |
| Compact if no other key exists now | A deleted key still has a history. |
| Watch all keys from the first revision | etcd would load and send every stored layout, which is up to 1 GiB. |
| Count the other keys at each revision that would go | Chosen. etcd answers a count from its index. |

**Fix.** Before it compacts, the planner counts the keys outside `/cascade/v1/` at each revision that is left, 32 revisions at a time. If it finds one, it leaves the etcd alone, also when that is full, and logs what the operator must do.
It then asks only about that revision, until somebody else has compacted it away.

**Cost.** A shared etcd needs its own `--auto-compaction-retention`, or it fills and failovers stop. In one that is not shared, a compaction starts later, by one round of calls for every 32 revisions.

**Test.** `TestThePlannerLeavesOtherProgramsTheirHistory` and `TestThePlannerCompactsAgainOnceTheOthersHistoryIsGone`. The two older tests filled the store through a foreign key, and now use one of Cascade's.

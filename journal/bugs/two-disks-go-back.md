# Two members that go back together can lose what no witness has

Status: open.

This is what is left of [a wider loss](k1-disk-rollback.md). Two members' volumes are restored in place, and they start while the intact third is down. If the followers and the store
know of no later commit, they take over. Those lack the shard's last second, and any time in which the primary reached neither half of the followers nor the store.

A secondary that is resumed from a snapshot of its memory, while both other members are down, is in the same place, since it has not restarted. It resigns if the store or a recruit
shows it a commit that it lacks, but it does not poll the followers. That case is from reading the code.

Two disks that agree are taken for the truth. Asking for all three would make every power cut that loses one machine wait for an operator.

`TestS13TheLastSecondHasWitnessesToo` shows it.

# A newcomer that fell silent replaced a dead node

Status: fixed.

**Found by** asking how a shard's [count of hosts](../never-two-disks.md) can fall with no operator. The planner releases a dead node once its replacement has caught up, but did not wait for one that had fallen silent.
A shard on four hosts then counted three, and after one more death would have confirmed writes on two disks.

**Fix.** A silent newcomer replaces nobody, so the dead node stays in its group.

**Test.** `TestANewcomerThatFallsSilentReplacesNoDeadNode`.

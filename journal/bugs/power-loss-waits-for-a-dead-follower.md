# A small group waits for a dead follower after a loss of power

Status: a limit, for a dead node's first minute and in a group of three. After that minute the node [is excused](../what-a-recovery-waits-for.md), and `--no-snapshot-restores` ends the wait in any case. The rest of this page is about the limit.

**Found by** the tester of the protocol's fixes, on real processes.

**How it shows.** A group has under ten nodes. Its members are rebooted together with a control member, and a follower is down. The shard waits until that follower starts or an operator gives it up. An orderly stop of the whole cluster does not help. [Fewer reboots can be enough](rollback-past-a-killed-member.md).

A larger group waits in the same way if more are silent than half of its witnesses, less four. That is two nodes of ten, or 28 of 63. A rebuild of the control store asks for `--accept-loss` in place of waiting.

**What was removed.** The shard also waited if the store's restart was long past. A vouch now names its run, so a restart that the listed runs have outlived costs nothing. `TestS10AnOldRestartOfTheStoreMakesNoRecoveryWait` failed before.

**The rest is forced.** Take two runs that are the same until the members and the store stop, in order or not. In the first, the follower is destroyed, and the others start. In the second, their disks are saved and they start, the follower replaces a member, and a write is confirmed. All stop, the saved disks are put back, and the follower is slow to start. The nodes that answer have the same bytes in both. In the second, the follower is an intact member, so P1 forbids going on. A vouch or a record of an orderly stop is on the saved disks in both runs, so neither tells them apart.

One narrow case is not forced: [a follower that restarts just after its first proof](young-follower-strands-a-shard.md) since a reboot.

A large group [makes the other choice](rollback-that-no-follower-saw.md), since there the second run needs half of the followers to go back or be cut off too, and the first is the usual case.

**Test.** `TestASmallGroupRecoversFromALossOfPowerWithoutADeadFollower` is expected to fail.

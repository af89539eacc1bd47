# A small group waits for a dead follower after a loss of power

Status: open.

**Found by** the tester of the protocol's fixes, on real processes.

**How it shows.** A group has under ten nodes. Every member has been rebooted, and a follower has been down since before a control member last restarted. The shard waits until that follower starts or an operator gives it up. The store's restart may be long past, and an orderly stop of the whole cluster does not help.

**Cause.** This is the price of the fix for [a rollback past a silent member](rollback-past-a-silent-member.md). The nodes that answer have the same disks as if they had been restored to before that follower joined. The fix stays, since that loss is worse than the wait.

**Not tried.** If a vouch named its boot, a recovery could see that the listed runs had outlived the store's restart, and would not have to wait for a restart of long ago.

**Test.** `TestASmallGroupRecoversFromALossOfPowerWithoutADeadFollower` is expected to fail.

# A young follower's restart counted as a reboot, and held a failover up

Status: fixed.

**Found by** `TestNodesLearnFromEachOtherWhereTheStoreHasMoved`, which began to fail with [the fix for a loss](rollback-past-a-killed-member.md). The wait was first taken for a forced one, and the test lost its failover for a while. The tester of the control store then showed it on real processes, in three attempts of four. With the fix, five of five took writes within 1 s.

**How it showed.** In a new cluster of four nodes, the control store and the follower restarted, and the primary was killed. The shard took no write until the primary returned. A cluster that was 4 s old failed over.

**Cause.** A follower speaks for a silent member only if its note covers the run in which it last had a proof. That run is saved a moment later, so a young follower had none to show.

**Fix.** A note that covers the node's very first run does as well, since that folder has never gone back. The first run is known only from [a store that cannot have gone back](new-nodes-count-as-lost-disks.md), so an emptied or restored folder cannot pass for a new one. Taking the folder's oldest boot would have allowed that. The fix costs nothing.

**What is left.** A follower still counts as rebooted until its next proof if it restarts before it has saved its first one since a reboot. So does a young one that joined after a restart of the store.

**Test.** `TestNodesLearnFromEachOtherWhereTheStoreHasMoved` has its failover again, and fails without the fix.

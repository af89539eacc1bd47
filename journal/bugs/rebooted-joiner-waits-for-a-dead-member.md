# A shard waits for a dead member, if a rebooted joiner could have gone on with it

Status: open.

**Found by** working out what is left of [a wider wait](rebooted-joiner-stops-failover.md), and shown in the simulator. It is a cost of [the fix for the heir of an unheard win](heir-of-an-unheard-win-goes-back.md).

**How it shows.** While the control store is down, one secondary stalls, and the primary proposes a joiner in its place. That secondary returns, the other one dies, and the joiner is rebooted.
Once the store has restarted, the shard serves nothing until the dead member starts or is given up. `cascade status` names it.
By the same count it waits if the sync set had only two members, or if the rebooted and the silent nodes are half of a proposed config's witnesses.

**Why it stays.** In a second run the first swap lands. The secondary that it kept and the joiner are a majority of that config, so they take over and confirm a write. Then the joiner and the store are restored from snapshots.
The intents are the same in both runs, and a restored disk looks like a rebooted one. The third story of `TestS10TheHeirOfAnUnheardWinMayHaveGoneBack` plays such a run, in which one follower is silent too.
Where a write needs three disks and every follower answers, a finer rule might go on. None was tried, since the count for the present config does not rely on that either.

**Test.** `TestAFailoverOutlastsARebootedJoinerAfterBothSecondariesFailed` is expected to fail.

# A restored store gave out an epoch again, if the heir of an unheard win was restored with it

Status: fixed from feature level 4.

**Found by** reading [the fix for unheard wins](unheard-win-is-forgotten.md), and then shown in the simulator. It has not been tried on real processes.

**How it showed.** A swap lands just as its proposer is cut off. A secondary or the joiner reads the config from the store, takes over with two followers, and confirms a write.
That node and the store are then restored to before the swap, and the two followers are cut off. The old members went on, and dropped the write.

**Cause.** The wait for silent nodes, when some node may have gone back, counted only the present config's members and witnesses. So it missed a secondary that had gone on with new witnesses, and it took a joiner for a follower, which cannot take over.
A joiner's vouch also passed for its word that no later config exists, although a vouch shows nothing of its disk.

**Fix.** That count is now also made among the witnesses of each proposed config, with the joiners as members. A joiner that has vouched and has not answered may have gone back.
The count is the same as before unless an open intent names a joiner or other witnesses.

**Cost.** If the store restarts during such a swap, and a member or the joiner has been rebooted or has died since, the shard can also wait for a silent node among its next witnesses. `cascade status` names it, and a removed node is not waited for.
At first it also [stopped a plain failover](rebooted-joiner-stops-failover.md), and [a narrower wait](rebooted-joiner-waits-for-a-dead-member.md) remains.

**Test.** Both stories of `TestS10TheHeirOfAnUnheardWinMayHaveGoneBack` failed under three seeds of three without the fix. Eight random mixtures of rollbacks, resumes and forgotten swaps passed 6,437 new seeds with it.

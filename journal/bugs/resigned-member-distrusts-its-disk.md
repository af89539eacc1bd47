# A member that resigns after an absence distrusts its own intact disk

Status: fixed.

**Found by** seed 3872791887 of `TestRandomOnTwoHosts`. It has been shown only in the simulator.

**How it showed.** A member's machine seems to have been away. Both others restart from folders that are copied or damaged, and one of those has a longer log. The first member resigns, as S19 has it, and then reports its disk as not intact. The shard waits for `cascade recover --accept-loss`, although nothing is lost.

**Cause.** A restarted member has [lacked a commit](../../docs/protocol.md#s9-recovery) if one lies past where its log ended at the start. That end is noted when the process opens the copy, and not when it draws a new boot. So the member's own commits since then count against it.

**Tried.** Noting the end again as it resigns ended the wait. But a member that really was resumed may by then have been fed some of the commits that it lacks, and that evidence would be gone.

**Fix.** The noted end follows the log for as long as the copy is a member's, and stands still from the first sign of an absence until that doubt ends. So only what arrives after the sign can count against it. This also covers the node's other shards, which one shard's resignation gives a new boot too.

**Test.** `TestAMemberThatWasAwayRecoversBesideLongerLogsThatAreNotIntact`.

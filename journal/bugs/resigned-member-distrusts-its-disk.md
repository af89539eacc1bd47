# A member that resigns after an absence distrusts its own intact disk

Status: open.

**Found by** seed 3872791887 of `TestRandomOnTwoHosts`. It has been shown only in the simulator.

**How it shows.** A member's machine seems to have been away. Both others restart from folders that are copied or damaged, and one of those has a longer log. The first member resigns, as S19 has it, and then reports its disk as not intact. The shard waits for `cascade recover --accept-loss`, although nothing is lost.

**Cause.** A restarted member has [lacked a commit](../../docs/recovery.md#s9-recovery) if one lies past where its log ended at the start. That end is noted when the process opens the copy, and not when it draws a new boot. So the member's own commits since then count against it.

**Tried.** Noting the end again as it resigns ended the wait in three seeds of three. That is not kept yet, since it has had no random runs. It must also be shown that a member which really was resumed cannot have been fed the missing commits before it resigns, for that evidence would be gone.

**Test.** `TestAMemberThatWasAwayRecoversBesideLongerLogsThatAreNotIntact` is expected to fail.

# A follower that must move to a slow link can stay stale too long

Status: fixed.

**How it showed.** `TestAFollowerDoesNotLeaveAPromptParentForSlowLinks` fails under seed 34, of the first 100. A follower's parent gets no proofs, and its other sources are 1.24 s away.
Nine seconds later it has a new parent, but no entry or proof from it, and so refuses reads. No answer is wrong.

**Cause.** A follower waits 2 s longer before it leaves for a member after a long cut, so that the region's head can open its connections first. It took any expired copy as the sign of such a cut.
Here the copy expired while it was already waiting, with its rival's offers arriving all along. The wait of 3.5 s then became 5.5 s, and the first proof came just as the story's time ran out. So every seed was within a few ticks of failing.

**Fix.** The extra wait applies only if a copy had expired when the rival was found.

**Test.** The story is unchanged. `TestAFollowerThatExpiresBesideARivalWaitsForNoCutToHeal` gives it 1.5 s less, and fails without the fix.

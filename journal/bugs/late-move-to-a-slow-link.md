# A follower that must move to a slow link can stay stale too long

Status: open.

**How it showed.** `TestAFollowerDoesNotLeaveAPromptParentForSlowLinks` fails under seed 34, of the first 100. A follower's parent gets no proofs, and its other sources are 1.24 s away.
Nine seconds later it has a new parent, but no entry or proof from it, and so refuses reads. No answer is wrong.

**Cause.** It has not been traced. The story passed all 100 seeds at `ee169c9`. Since then, a follower keeps a parent that is only as slow as its other sources, but any change also shifts what a seed draws.

`TestAFollowerServesSoonAfterMovingToASlowLink` replays that seed, and is expected to fail.

# `members replace` removed the old member before it refused the new one

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** `cascade control members replace c2 d=ADDR`, with another member's address or name, failed after it had removed the healthy c2 for good. That left two members, so any one failure stopped all failovers.

**Cause.** `Replace` checked only the syntax before it removed. The check for a clash was in `Invite`, which came afterwards.

**Fix.** Both call `checkNewcomer`. `Replace` does so first, and leaves the old member out of the comparison.

**Test.** `TestARefusedReplacementRemovesNobody`.

**Cost.** One more listing of the members for each replacement.

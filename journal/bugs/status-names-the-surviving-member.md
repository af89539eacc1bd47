# With two control members down, `status` called the third unreachable too

Status: fixed before any release.

**Found by** the tester of the fixes to `status`.

**How it showed.** The operator was told to start or replace all three, and could not tell which two were down.

**Cause.** A member that takes no part in the store had begun to count as unreached, and none takes part without a quorum.

**Fix.** While half of the members are unreached, one that still answers is not named.

**Test.** `TestAMemberThatHearsNoOtherFailsSoundingsButIsNotNamedAmongTheDead`.

# A rebuild took a member that was still starting for one that it had heard

Status: fixed.

**Found by** reading the rule. A node answers for its status while it opens its folder, but shows no copy. `cascade recover --members-stopped --no-other-nodes` took that answer for the [third member's](../whole-disks.md),
and went on from the other two, whose disks may have been restored. That member is slowest to start just when an operator has started it as `recover` asked.

**Fix.** A member that owes a copy and shows none has not been heard.

**Test.** `TestAMemberThatIsStillStartingHasNotBeenHeard`.

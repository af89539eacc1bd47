# A renamed host made three machines need three disks for good

Status: fixed.

**Found by** the tester of the fixes to placement, waves and upgrades.

**How it showed.** Three machines had two nodes each. Those of one restarted in turn with a new `--host`. When another machine died later, writes stopped for all of the 25 s that it was watched.

**Cause.** Between the two restarts the shard had four host names, so its need rose. The second restart brought it back to three, and the planner [held the need](../hosts-that-count.md) as if it had dropped a host itself. No release had this bug.

**Fix.** A change of a node's host begins no hold. The shard has lost no node, and really has three hosts. A hold that has another cause stays.

**Cost.** If a scheduler moves all of a fourth machine's nodes onto the other three, the shard is [one with three hosts](three-hosts-confirm-on-two-disks.md), as it is at level 3.

**Test.** `TestThreeHostsAreThreeAgainOnceOneIsRenamed` in `internal/placement`. `TestARenamedHostEndsNoNeedThatIsHeld` guards the other holds.

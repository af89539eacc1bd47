# A slow member stayed twice as long in the shard that was last to evict it

Status: fixed.

**Found by** playing every story under 100 seeds. `TestAMemberThatOneShardHasEvictedIsStillSlowForTheOthers` failed on 8.

**Cause.** Evicting a slow member doubles the time that the next one gets, unless that has once kept up. The doubling applied to the evicted member too, in the shards that still had it, if it had been slow almost from its start.

**A wrong guess.** A wait that has not ended is only a lower bound, and seemed to pull the member's average delay under the limit now and then. Leaving such samples out changed not one of the eight seeds. Printing the counters at each tick showed the cause at once.

**Fix.** A member that some shard has evicted keeps the short time.

**Cost.** None.

**Test.** That story.

# A shard waits without a second region, or without the control store

Status: open.

The manual has long said that a cluster of two regions stops when it loses one, and that a shard which loses a member stops while the control store has no majority. Both last longer than P5's 10 s.

No fix keeps the other promises. The region that is left cannot tell a lost region from a cut. If it confirmed writes alone and was then lost itself, they would be gone. That breaks the manual's promise of two regions, though not P1,
since the far member would have left the sync set. Likewise, two members without the store cannot know that the third has not taken over through it. Going on without that member would allow two primaries.

So the shard waits, and `status` says for what. `cascade one-region allow` ends the first wait at that risk, and a third region avoids it. Starting a majority of the store ends the second.

A second reader checked this argument, and found no gap in the first wait. The second is forced only while the store alone decides swaps. A lone member needs half of the witnesses (S10), so two members could fence it without the store, by a promise from enough witnesses to meet any such half. That would be a second protocol of agreement beside the store, and was not built.

`TestP5HoldsWhenOneOfTwoRegionsIsLost` and `TestP5HoldsWhenAMemberIsLostWithoutTheStore` check those messages, and are expected to fail on the 10 s.

A third reading agrees, and adds a price. Two members that fence the third confirm nothing on four hosts or more until a follower has joined. So that protocol would have to give out configs by itself, and the store could no longer be taken to hold the latest one in any failover.

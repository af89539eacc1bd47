# A shard waits without a second region, or without the control store

Status: open.

The manual has long said that a cluster of two regions stops when it loses one, and that a shard which loses a member stops while the control store has no majority. Both last longer than P5's 10 s.

No fix keeps the other promises. The region that is left cannot tell a lost region from a cut. If it confirmed writes alone and was then lost itself, they would be gone. That breaks the manual's promise of two regions, though not P1,
since the far member would have left the sync set. Likewise, two members without the store cannot know that the third has not taken over through it. Going on without that member would allow two primaries.

So the shard waits, and `status` says for what. `cascade one-region allow` ends the first wait at that risk, and a third region avoids it. Starting a majority of the store ends the second.

A second reader checked this argument, and found no gap in the first wait. The second is forced only while the store alone decides swaps. A lone member needs half of the witnesses (S10), so two members could fence it without the store, by a promise from enough witnesses to meet any such half. That would be a second protocol of agreement beside the store.

`TestP5HoldsWhenOneOfTwoRegionsIsLost` and `TestP5HoldsWhenAMemberIsLostWithoutTheStore` check those messages, and are expected to fail on the 10 s.

A third reading agrees, and adds a price. Two members that fence the third confirm nothing on four hosts or more until a follower has joined. So that protocol would have to give out configs by itself, and the store could no longer be taken to hold the latest one in any failover.

## Going on without the store

That was built as a trial in the simulator, for a group of five. Once a secondary had been silent for 3 s, the primary recruited a follower without the store, and had four of the five nodes save its intent. It then committed with the
other secondary and the joiner. A second build also fenced the dropped member, which sent no swap if a witness had told it of that intent. Each story ran under ten seeds, with the store down until the two members died.

| Story | As it is | The trial | With the fence |
|---|---|---|---|
| A secondary dies. | No write in 10 s | Writes in all ten, after 3.1 s under the first | Writes in all ten |
| It is cut off, and the other two members die after 2.5 s, before any further commit. | It takes over. | It takes over. | No write in 10 s, in all ten |
| The same after 8 s | It takes over. | No write in 10 s, in all ten | No write in 10 s, in all ten |

The trial breaks the simulator's check of P1 at its first commit, under every seed, so the table's runs had that check off. The stored config still lists the dropped member, which is intact and lacks confirmed writes. In the last row they are left on followers alone,
and only those keep that member from taking over without them. So the trial only moves the wait to a failover that works today, and it gives up the rule that any intact member has every confirmed write. It was not kept.

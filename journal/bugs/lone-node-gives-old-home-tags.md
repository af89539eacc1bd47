# A node that had missed a restore, and reached no other, gave the old tags

Status: fixed. [Two such nodes](two-nodes-give-old-home-tags.md) took a stricter rule, which replaced this one.

**Found by** a reading of [the fix for old tags](old-home-tags.md), of which it was what is left, and then shown on real processes in eleven runs of eleven.

**How it showed.** A node was removed while it was down, and a restore then replaced the cluster's homes. The node started again, and reached neither the control store nor another node. `CS.TAG` gave the tag from before the restore, and a program that keeps it misses that user's rows.

**Cause.** The node checked its saved homes with whichever node answered, and the router's last resort is the node itself. It then never asked again. If nobody answered in a second, it vouched for those homes to Go clients all the same.

**Fix.** Its own answer does not count. Until another node or the store has answered, it refuses tags, and refuses to tell a client that its layout is current.

**Cost.** A node that starts without the store gives no tag until it reaches a node that holds shard 0. Each client's check of its layout can wait a second there meanwhile.

**Test.** `TestARemovedNodeGivesNoTagsFromBeforeARestore`.

# A node that restarted without the control store failed reads of a shard that had moved between other groups

Status: fixed.

**Found by** the tester of the protocol.

**How it showed.** The cluster had grown, the control store was down, and the followers were restarted. One then answered every `GET` of a healthy shard with `NOCOPY`.

**Cause.** A node does not save a move between other groups, so it started with the shard in its old group. It asked a node there for the changes, which had restarted too and no longer had them. A client then asks its seeds, but a node has none.

**Fix.** The node's router fetches the whole layout from the node that lacks the changes.

Saving every move also passed the tester's trial. But every node would then write the whole layout for each move anywhere, and one that was down during the move would still miss it.

**Cost.** At most one layout every 2 s, until the node has a newer one.

**Test.** `TestANodeFindsAMovedShardAlthoughItsOldGroupHasForgottenTheChanges`.

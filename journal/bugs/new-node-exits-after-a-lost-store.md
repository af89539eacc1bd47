# A node that had just been added exited when the control store was lost

Status: fixed.

**Found by** reading how a node chooses its cluster, and then shown on real processes.

**How it showed.** The power failed after a new node had taken its cluster's id, and before it had saved a layout. The control store was lost too. The node then exited at each start, saying that its folder belonged to another cluster.

**Cause.** An emptied store draws a new id. Only a node with a saved layout doubted that id.

**Fix.** A node with another id and no layout leaves its folder alone, and waits until the store has placed shards. It then joins, or refuses the folder as before.

**Cost.** A folder without a layout that really is another cluster's gets a warning every 5 s, and its node exits only once the new cluster has placed its shards.
If the store was lost before any shard was placed, there is nothing to recover, and the warning says to empty the folder.

**Test.** `TestANodeThatWasJustAddedWaitsForTheRebuild`.

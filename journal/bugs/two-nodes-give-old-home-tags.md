# Two nodes that have missed a restore confirmed each other's old tags

Status: fixed.

**Found by** a reading of [the fix for a lone node](lone-node-gives-old-home-tags.md), of which it is what is left, and then shown on real processes.

**How it showed.** Two nodes were removed while they were down, or have old folders, and a restore has replaced the cluster's homes. They start while the control store is out of reach, and one asks the other first. It then gives the tags from before the restore until it hears the store.

**Cause.** A node took any other node's word for its homes.

**A wrong guess.** It seemed that no rule could help, since two such nodes see just what two would that have missed nothing. But only healthy shards are promised to go on without the control store, and those two have none.
Asking every node was weighed too. It would not help two that are alone, and costs a request to each of 3,000 nodes.

**Fix.** The node asks a primary whose sync set has just confirmed it, as for a read of several shards at one moment. A removed node leads nothing, and a folder from before the restore lacks the writes of its locks. Such a node can lead again only through the store, which gives it the layout. No message changed.

**Cost.** A node that starts without the store gives no tag, and vouches for no layout, until it has reached the primary of a healthy shard. At first it [tried only one shard](tag-tries-one-shard.md).
In a cluster of three nodes, one restart without the store leaves no healthy shard, so that node gives no tag until the store is back. It gave one before this fix.
After a restart of every node without the store, no shard serves, and now no node gives a tag either. A trial that expected tags there failed, and a `GET` beside it got `STALE`.

**Test.** The end of `TestARemovedNodeGivesNoTagsFromBeforeARestore`. Its first part checks that tags do not need the store.
As first written, it passed without the fix in seven runs of seven, which the tester of the fix found: it asked a node that had just found the other one down.
That node now starts after the other, and both are asked for 10 s. Without the fix, the test failed in three runs of three.

# An empty joiner kept an intact node out

Status: fixed.

The tester of the sync set left a lone primary with an empty node whose disk was too small, and then started an intact node. That one was never invited, and no write was confirmed.

After a failed search the primary wanted one joiner, and the empty node counted as that one for as long as it kept answering.

A joiner that is late or far behind no longer stops others from being invited. A second one is fed only if it lags less, or once the first has had ten seconds, so that one snapshot still gets the whole link.
Writes resume 0.3 s after the intact node starts. The cost is one invitation a second to each other empty node.

`TestAJoinerThatNeedsASnapshotBlocksNoIntactOne` shows it.

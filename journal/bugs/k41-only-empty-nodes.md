# With only empty nodes left, writes wait for a whole snapshot

Status: open.

Measurements for the manual showed that a lone survivor takes no writes until an empty node has copied the shard. That passes 10 s at about 2.5 GB.

A write needs two disks that each hold the whole shard. A joiner that kept only the log could not take over, so its write would be confirmed while one disk held the shard. The wait is
therefore the data over the speed of the link. That snapshot already goes first and has no rate limit.

`status` now names the node that is copying, and [a node that returns with its data](last-resort-blocks-intact-node.md) ends the wait at once.

`TestP5HoldsWhenOnlyEmptyNodesAreLeft` checks that message, and is expected to fail on the 10 s.

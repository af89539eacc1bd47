# A seat could go to a node that served only one of its shards

Status: fixed.

The design review read that the planner judged all of a sync set's shards by the first. A drain could then wait for a node that lacked the others.

A node must now serve them all. That costs the planner a look at each shard.

`TestASeatGoesToANodeThatServesAllOfItsShards` shows it.

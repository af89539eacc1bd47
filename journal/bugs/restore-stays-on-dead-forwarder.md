# A restore stayed on a dead forwarder

Status: fixed.

A tester of restores killed the only follower of a group of four. The restore's writes then went to the dead node for their whole minute.

The new [search](../finding-the-way.md) takes a member as its way only when a probe gets through, and a shard that is being restored refused the probe like any other write.

A router that restores now probes with a test of the shard's lock, which every release lets pass. A probe that is shed also counts as having got through, since no other way would
do better. It costs nothing more.

`TestARestoreLeavesADeadForwarder` and `TestAWriteLeavesADeadForwarderForAPrimaryThatSheds` show it.

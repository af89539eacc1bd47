# `status` said Healthy while a restore held every shard

Status: fixed.

**Found by** the testers of the erasing fixes and of the operator's tools.

**How it showed.** After an interrupted restore, every read and write was refused, and `cascade status` reported no problem.

**Cause.** A lock is a row, and a node's status told only of the protocol and the disk.

**Fix.** A primary looks at its lock when it gives its status. `status` names the shards, and says to wait or resume.

**Cost.** One lookup in memory for each shard that a node leads, and one on the disk in each generation. So a lock from before the renewal that has left memory shows only once a write has met it. The shards count as unwritable in the metrics too.

**Test.** `TestStatusNamesTheShardsThatARestoreHolds`.

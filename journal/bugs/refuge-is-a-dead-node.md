# A node that was cut off sent phpredis to a dead owner

Status: fixed.

**Found by** the tester of the fixes for clients. It came with [the fix for a cut-off owner](drain-crashes-phpredis.md), where the heir had happened to be in the client's map.

**How it showed.** One of three owners had been down for 6 s when a PHP program started. Then its key's owner was cut off, and the program crashed, whichever owner that was.

**Cause.** The node named another owner by the layout alone. That was the dead one, which the program's map lacked.

**Fix.** To a node that is cut off all others are silent, so it compares their last answers. If another owner answered over 2 s later than the usual one, it names that. It prefers one that owns a shard while all are up, and otherwise takes the dead one's stand-in. It counts that node among its own stand-ins when it comes back.
All three programs then lived and read again, as did one on a cluster of two shards.

A node probes the others only while cluster clients ask it for maps or lone reads. A death that it had no cause or no time to notice stays with [the open bug](drain-crashes-phpredis.md).

**Test.** `TestARefugeThatWasDownBeforeTheCutIsPassedOver`.

# Collections that expired filled the disk

Status: fixed.

**Found by** the tester of storage.

**How it showed.** A client wrote 2,000 hashes of 3 KB a second, each with a lifetime of 3 s. After about two minutes, disks of 640 MiB were full with under 20 MB of live keys. At 100 a second, a node grew by 11 GB a day.

**Cause.** An expiry deleted only a collection's head, where `DEL` clears its elements too. They were left to a sweep that looked at 1,024 collections after each flush, which is about 23 a second on a quiet node.

**Fix.** One function makes the effects of every deletion of a key. A string that replaces a collection still leaves its elements, since that write reads nothing. So the sweep's work now follows the bytes of elements that are flushed, and it goes on
while it finds many leftovers, on a full disk too. A minute after a start it looks at all collections, which clears a folder that has already leaked. It runs beside the flushes, and no longer between them.

Having each flush look for the elements of every key that it writes would need no sweep, but would add a read of the disk to every write of a string. It was not built.

**Cost.** The expiry of a large collection logs one more effect. Each start costs a lookup for each large collection, on a quarter of a core.

**Tests.** `TestALargeCollectionThatExpiresLosesItsElements` and `TestTheSweepOfElementsCatchesUp`.

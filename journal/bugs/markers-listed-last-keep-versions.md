# A bucket that lists its markers last kept the pruned versions

Status: fixed.

**Found by** the tester of [the fix for buckets with versioning](versioned-bucket-keeps-pruned-files.md), by reading.

**How it showed.** A mock that lists a page's delete markers after its versions kept every pruned file, and the archiver said nothing. SeaweedFS 4.18 does not list so.

**Cause.** The listing ended at the first name that was still needed. Amazon documents one order for both kinds, by key and then from the newest. But its answer has two kinds of element, which its own SDKs put in two lists, so another store may group them.

**Fix.** The archiver reads the whole listing.

No order could cost a needed file. A version is deleted by its id, and only if its name sorts before the oldest needed number, which has a fixed width, and the store calls a marker its newest version. The pruning removes all such names anyway.

**Cost.** Each pruning lists the versions of the files that are kept too.

**Test.** `TestOnlyTheVersionsOfEarlierRemovedFilesAreDropped`.

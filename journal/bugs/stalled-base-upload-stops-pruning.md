# An upload that the bucket stopped reading hung for good

Status: fixed.

**Found by** the tester of imports and restores.

**How it showed.** One base's upload stalled. The shard got no other, so deleted data stayed in the archive, and nothing said so.

**Cause.** The S3 client limits only the wait for an answer, which begins once the body is sent. Downloads had no limit either.

**Fix.** Any request to a bucket that moves no byte for a minute is ended and repeated. That replaces the limit on a segment's whole upload.

**Cost.** None. A call to a folder that hangs in the kernel still cannot be ended.

**Test.** `TestARequestThatStallsMidwayIsRepeated`.

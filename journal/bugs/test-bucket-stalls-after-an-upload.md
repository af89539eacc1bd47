# The tests' S3 server seemed to stall after a large upload

Status: fixed.

**Found by** repeated runs of the tests with the race detector, on busy processors. `TestAnUploadInPartsKeepsItsCondition` ended with "the storage has stalled".

**Cause.** The server read a whole part into a growing buffer, and only then decoded it into another. The race detector makes such copies slow, and the tests' client takes 2 s without a byte for a stall. Each repeat met the same.

**Fix.** The server decodes a request as it comes, into one buffer of the right size. The test, its limits and the product did not change.

**Cost.** None.

**Test.** That test, with the race detector, on one processor beside 14 busy loops. It failed after 81 s before the fix, and passed in 17 s with it.

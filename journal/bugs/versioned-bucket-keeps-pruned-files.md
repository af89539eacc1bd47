# A bucket with versioning keeps the files that an archiver has pruned

Status: open.

**Found by** the tester who compared the code with the services that it relies on, by reading.

**How it shows.** Deleted data stays in the bucket past the retention, as noncurrent versions. Nothing is lost. No real bucket with versioning was tried.

**Cause.** The archiver's deletes name no version, so such a bucket only hides the file.

**What is left.** The archiver could list and delete the versions. That was not tried, since operators turn versioning on so that the archiver's credentials cannot destroy the archive.
A rule of the bucket that expires noncurrent versions bounds how long they stay.

**Test.** `TestPruningFreesABucketWithVersioning` is expected to fail.

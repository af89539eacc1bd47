# A bucket with versioning kept the files that an archiver had pruned

Status: fixed.

**Found by** the tester who compared the code with the services that it relies on, by reading.

**How it shows.** Deleted data stayed in the bucket past the retention, as noncurrent versions. SeaweedFS 4.18 kept a removed file and its marker.

**Cause.** The archiver's deletes name no version, so such a bucket only hides the file.

**Fix.** After each pruning the archiver lists the versions up to the oldest file that it needs, and deletes those of the files that a marker hides. The markers go last, so no file comes back.
That also finds what earlier runs and releases have left, which naming the version in each delete would not.

**Cost.** Two listings for each pruning. Versioning no longer undoes a `--retain` that was too short, unless the bucket's owner forbids the deletion of versions or locks them. The archiver then says so once, and goes on.

**Tests.** `TestPruningFreesABucketWithVersioning`, `TestOnlyTheVersionsOfEarlierRemovedFilesAreDropped`, and `TestS3` with SeaweedFS.

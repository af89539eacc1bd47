# One late upload could spoil a finished backup on a bucket that obeys conditions

Status: fixed.

**Found by** the tester of backups, on real processes.

**How it showed.** A second run's upload was held up. A third run stored the very bytes of the first, and finished. The upload then landed, and the backup could not be restored.

**Cause.** A bucket's version of a file is a hash of its bytes, so the late upload's condition held again.

**Fix.** Every run but the first begins its files with its own name, in a frame that zstd passes over.

**Cost.** About 40 bytes a file.

**Test.** `TestALaterRunNeverStoresTheBytesOfAnEarlierOne`.

# A disk that was full for a moment barred a snapshot for ten minutes

Status: fixed.

**Found by** the tester of the fixes to sync sets and storage.

**How it showed.** After 2 s of a full disk, or when four snapshots had crowded each other out, a copy waited ten minutes beside plenty of room. A shard that needed that copy took no writes.

**Cause.** The first [fix for snapshots that do not fit](snapshot-without-room-loops.md) took one failure for proof of the size.

**Fix.** The rest starts at 2 s, and grows fourfold with each failure.

**Cost.** A snapshot that really does not fit is fetched six times in the first quarter of an hour.

**Test.** `TestASnapshotThatMetAFullDiskIsSoonTriedAgainAndThenSeldom`.

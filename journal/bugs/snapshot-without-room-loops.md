# A follower without room for two copies of a shard fetched it for ever

Status: fixed.

**Found by** the tester of storage.

**How it showed.** It filled its disk with the snapshot, threw that away and began again: 9.7 GB in a minute.

**Cause.** A failed fetch was repeated after half a second, whatever had made it fail.

**Fix.** A snapshot that has filled the disk rests until an eighth more is free, or for a time that grows from 2 s to ten minutes. `cascade status` says what the copy waits for.

**Cost.** If the shard does not fit even [in place of the old copy](follower-needs-room-twice.md), the follower serves it only once an operator has made room.

**Test.** `TestASnapshotThatDoesNotFitWaitsForRoom`.

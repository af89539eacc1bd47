# Deleting many tags stopped every write

Status: fixed.

**Found by** the tester of floods and, separately, the tester of storage.

**How it showed.** After about 320,000 `DELTAG`s, no flush ended on any node, and every shard refused writes as overloaded. A restart replayed the same deletes.

**Cause.** A flush wrote one range tombstone for each tag into its one file. Pebble keeps them in one block, which outgrew the block cache, so each new iterator
decoded it again. The next flush opened an iterator for each tag.

**Fix.** One iterator serves a whole flush. A tag with no stored rows gets no tombstone, one with up to 16 gets point deletes, and the rest get a range. A flush starts
a new file after 1,024 ranges. A folder that already has a crowded file compacts it away when it opens.

Point deletes alone would have been simpler, but one small request could then need gigabytes of a full disk. Splitting the files alone leaves compactions free to gather
many ranges that cover almost nothing, and Pebble is in no hurry to compact those.

**Cost.** A tag with few rows is read twice in the flush. No format changed.

**Tests.** `TestAPurgeOfTagsLeavesFewRangeTombstonesInAnyFile` and `TestAFileOfRangeTombstonesIsCompactedAtStart`.

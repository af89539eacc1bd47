# Batches of tag deletes deposed one primary after another

Status: fixed.

**Found by** the tester of floods and, separately, the tester of storage.

**How it showed.** With large batches of puts and of `DELTAG`s pending on one shard, a single `INCR` held the node's lock for seconds. Its successor got the same writes.

**Cause.** The primary's overlay of unapplied entries passed over all its rows for each deleted tag.

**Fix.** The overlay numbers its effects, and a lookup compares its row's number with that of its tag's last delete. It costs a word for each row.

**Test.** `TestManyPendingTagDeletesBesideManyPendingRows`.

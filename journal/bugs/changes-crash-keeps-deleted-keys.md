# After a kill among the present data, the stream of changes missed deletes

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** `cascade changes --from-start` printed the first changes of a shard that had been empty, and was killed. The next run never gave the deletes of those keys, in 8 tries of 8.

**Cause.** Only a shard with rows was saved as begun before its first line. For any other, the checkpoint went on saying that the reader had nothing of it, for up to a second.

**Fix.** The one function that writes lines first saves the checkpoint, if that still says so of the shard.

**Test.** `TestAShardThatWasEmptyIsSavedBeforeItsFirstChange`.

**Cost.** At most one more save for each shard, once.

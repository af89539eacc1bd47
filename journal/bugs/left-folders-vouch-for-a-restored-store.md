# Followers that return to their old folders vouch for a restored store

Status: open.

**Found by** the tester of the fix for [rebuilding members](rebuilding-member-blocks-failover.md), on real processes.

**How it shows.** In a group of five, the control store is saved, and both followers then run from folders at other paths. Two members die, and the third seats the followers and confirms a write.
It dies too, the store is restored, and the followers return to their first folders. The two old members start, and go on without the write.

**Cause,** by reading. Only the store's record of a node's last boot shows that it has run from another folder, and that has gone back. The first folder's note still proves that the folder has lost nothing.

That fix made it wider. Before it, the first folders had to be intact. Now ones that are half rebuilt lose the write too, in three runs of three, where the shard used to wait.

**What was tried.** A half-rebuilt folder's proof from an earlier boot was counted only for a member. Two stories of ordinary restarts then stopped their shard, and intact folders are beyond that rule, so it was not kept.

**Left to try.** A part of the note could be kept by cluster and node, so that a run from another folder on the same machine voids it. That would leave a move to another machine and back.

**Test.** `TestFollowersThatReturnToOldFoldersDoNotVouchForARestoredStore` takes those steps and is marked as expected to fail. It did not show the loss in its one run, so it does not yet guard a fix.

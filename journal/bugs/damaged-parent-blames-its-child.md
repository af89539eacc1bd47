# A parent with a damaged entry blamed its child

Status: fixed.

**Found by** a new seed of `TestReshaping`.

**How it showed.** A node's log had a wrong hash below its state, where no start checks the chain. A sound child attached at just that entry, and was told that it had diverged. It raised the alarm, stopped serving, and erased its boots, so its disk no longer counted in a recovery. On a real disk, the damage must also pass the log's checksums.

**Cause.** A parent checked the chain of the stored entries that it sent, but not of the one with which it compared a child.

**A wrong guess.** The simulator's check was first relaxed, on the ground that a sound copy cannot tell which of two entries is damaged. The parent can, since its next entry does not follow. The check is as it was again.

**Fix.** Before it blames a child, a parent reads that next entry. If the chain is broken, it stops its own copy, and the child looks for another parent.

**Test.** `TestT2AParentWithADamagedEntryBlamesNoChild`.

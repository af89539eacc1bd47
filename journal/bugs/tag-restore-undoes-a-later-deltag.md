# `restore --tag` undid a `CS.DELTAG` that came after its list

Status: fixed.

**Found by** the tester of the operator's tools, on real processes, 5 times of 5.

**How it showed.** The list had only keys to add. At the prompt a client deleted the tag. The restore added its keys and exited with 0, so an erased user was half back.
Besides, when the log had been trimmed since the list, the command said that the tag might be partly restored, though it had sent no write.

**Cause.** [The search of the tag's log](tag-restore-undoes-a-later-delete.md) noted only puts, and a tag's feed leaves out the puts that a deletion of the tag has erased.
The search then moved past that deletion, so the primary's condition did not cover it either.

**Fix.** A deletion of the tag counts as a write to each of its keys, as it does for the primary and for `WATCH`. The other readers of a feed that look for deletes already handle it.
The command says "Nothing was changed" unless some write was applied or has an unknown outcome.

**Left as it is.** A write that changes nothing, such as `DEL` of an absent key, is in no log. The restore is an ordinary write that comes after it.

**Test.** `TestPuttingATagBackUndoesNoDeletionOfTheTagThatFollowedItsList` and `TestATagIsNotCalledPartlyRestoredIfNoWriteWasSent`.

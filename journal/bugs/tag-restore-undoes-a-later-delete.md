# `restore --tag` undid a delete that came after its list

Status: fixed.

**Found by** the tester of backups, on real processes.

**How it showed.** The list said that it would add a key. At the prompt a client set and deleted that key, and the restore added it all the same.

**Cause.** Its condition was only that the key be absent.

**Fix.** Before each write that adds keys, it searches the tag's log since the list. For the moment between that and the write, each such op has the condition that `WATCH` uses, from feature level 4. A separate check for each key was tried first, but a write of 1,000 keys has no room for those.
That check alone would fail after any long prompt, since a primary remembers deletes only for a while.
Below level 4 that moment was at first unguarded, and the command ended well with the key back. No older primary knows the condition. So the command searches the log again after its write, deletes such a key if it is still as written, and fails.
Readers can see the key in between, and it stays if the command is killed just then.

**Cost.** If the nodes have trimmed their logs since the list, the command must be run again.

**Test.** `TestPuttingATagBackUndoesNoDeleteThatFollowedItsList` and `TestADeleteAfterTheSearchOfATagsLogFailsTheWrite`.

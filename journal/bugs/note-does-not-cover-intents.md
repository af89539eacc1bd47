# The note vouched for a folder that had lost an intent

Status: fixed.

**Found by** reading the code. A test of the folder then showed the false proof. The loss itself has not been played on real processes.

**How it showed.** A witness saves an intent and is killed. Its volume is restored in place to just before that, and its log has not grown meanwhile. The note in shared memory then proved the folder whole, so the witness testified that it had forgotten nothing. Beside a control store that has gone back too, that lets a proposer go on without the silent nodes that know of the forgotten swap.

**Cause.** The note was made for the log, and recorded only its end. Rule S10 later came to rely on it for intents, which are in a file of their own. The simulator drops a note with every restore, so it could not show this.

**Fix.** The note has a digest of the intents. It takes the next digest before the file is replaced, and gives up the last one before the node testifies, so a kill at any point keeps the proof. With any other file the note proves nothing, as after a loss of power.

**Test.** `TestANoteCoversTheIntents`.

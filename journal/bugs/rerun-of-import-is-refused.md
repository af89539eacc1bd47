# A killed import could not go on from the line that it had named

Status: fixed.

**Found by** the tester of the fixes to backups and imports, on real processes.

**How it showed.** A file had a hash of two lines, and then a string under that key. The import was killed once it had stored all three, and had named the first. From line 2 it failed on the type.

**Cause.** A run may store lines beyond the one that it names. A line that continues a collection took the key's type for a fault of the file.

**Fix.** The import notes the type of each collection that it passes over. If a line continues one of those and the key is of another type, it replaces the key, as the later line then does again.

**Cost.** About 50 bytes of memory for each collection that is passed over.

**Test.** `TestAnImportGoesOnWithinACollectionThatALaterLineHasReplaced`.

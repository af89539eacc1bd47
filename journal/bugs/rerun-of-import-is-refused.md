# A killed import may not go on from the line that it has named

Status: open.

**Found by** the tester of the fixes to backups and imports, on real processes.

**How it showed.** A file had a hash of two lines, and then a string under that key. The import was killed once it had stored all three, and had named the first. From line 2 it failed on the type.

**Cause.** A run may store lines beyond the one that it names. A line that continues a collection took the key's type for a fault of the file.

**Tried.** A line that continued a collection which the run had passed over replaced a key of another type. Its tester showed that this also overwrote a program's write with half a collection, and ended well. So it was undone.
What is left to try is to hold such a line back, and to fail at the end unless a later one has replaced its key.

**Test.** `TestAnImportGoesOnWithinACollectionThatALaterLineHasReplaced` is expected to fail.

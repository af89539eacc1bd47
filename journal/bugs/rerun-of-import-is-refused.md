# A killed import could refuse the line that it had named

Status: fixed.

**Found by** the tester of the fixes to backups and imports, on real processes.

**How it showed.** A file had a hash of two lines, and then a string under that key. The import was killed once it had stored all three, and had named the first. From line 2 it failed on the type.

**Cause.** A run may store lines beyond the one that it names. A line that continues a collection took the key's type for a fault of the file.

**Tried.** A line that continued a collection which the run had passed over replaced a key of another type. Its tester showed that this also overwrote a program's write with half a collection, and ended well. So it was undone.

**Fix.** Such a line is held back if a later one replaces its key, and the import names no line past it until then. It looks ahead in a file, so any other such line still stops it at once.
It cannot in a pipe. With `--from-line` it then holds the line back in any case, and fails at the end unless the key was replaced.

**Cost.** The rest of the file is read once more. A run from a pipe with `--from-line` stores the lines after one that turns out to be bad in this way.

**Tests.** `TestAnImportGoesOnWithinACollectionThatALaterLineHasReplaced` and `TestALineThatIsHeldBackFailsUnlessItsKeyIsReplaced`.

# An import stored lines after one that continued a key of another type

Status: fixed.

**Found by** the reader who listed the promises, as a contradiction between `import --help` and the manual.

**How it showed.** Line 1,001 of 2,001 continued a stored string as a set. The import ended with `WRONGTYPE` and named no line. Some earlier lines were missing, and the batches of other shards could store later ones.

**Cause.** Only the primary compared the types, when the round's other batches were already on their way.

**Fix.** Before it writes a round, the import reads the keys that the round continues. The first line that does not fit ends the round, like any other bad line.
Storing each such line alone would also do, but would take a round trip for every line of a file that adds to many collections in turn.

**Cost.** One read for each thousand such keys of a shard. An export continues at most one key in a round.

**Test.** `TestALineThatContinuesAStoredKeyOfAnotherTypeIsTheLastToBeRead`.
